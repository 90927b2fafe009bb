//! Works out a request's receipt from the state before the request.
//!
//! A write and its dry run therefore run the same code, and neither holds up the log. The bounds
//! count steps and read no clock, so every node gives the same receipt.

mod above;
mod overlay;
mod paths;
mod tuples;

use std::io;
use std::sync::mpsc::Receiver;

use foldhash::HashSet;
use inforce_api::{Finding, Receipt};
use inforce_index::{Edge, Id, Pinned, Relation};

use self::overlay::{Intent, Overlay};
use self::paths::Paths;
use crate::expiries::ExpiryByGrant;
use crate::lockouts::is_mere_object;
use crate::stores::{Store, Stores};
use crate::{Ledger, Op};

/// The edges that each of a receipt's searches may read: some tens of milliseconds.
const STEPS: usize = 200_000;

/// What each change adds to the search for other paths, whose work grows with the request.
const STEPS_PER_CHANGE: usize = 64;

/// The search for what is left of a role or a ward: 1 ward of 5,000 charts, or a burst of roles.
const PART_STEPS: usize = 50_000;
const PART_STEPS_PER_CHANGE: usize = 32;

/// As much of the state before a request as its receipt needs.
pub struct Baseline {
    index: Pinned,
    expiries: ExpiryByGrant,
    stores: Stores,
    /// If the request is a model, the labels of its store that have tuples, sorted.
    labels_in_use: Vec<u32>,
    /// Only if the request suspends somebody, offboards where there are stores, or may revoke on a
    /// resource that has children.
    reverse: Option<io::Result<Receiver<Pinned>>>,
}

impl Ledger {
    /// Pins what the receipt of `changes` needs. It copies nothing, and waits for nothing.
    pub fn baseline(&self, changes: &[Op<'_>]) -> Baseline {
        let links = changes.iter().any(|op| matches!(op, Op::SetParent { .. }));
        let looks_down = |op: &Op<'_>| match *op {
            Op::Suspend { .. } => true,
            Op::Revoke { grant } | Op::Grant { grant, expires_unix_ms: Some(_) } => {
                links || self.parents.contains(self.index.view(), grant.resource)
            }
            _ => false,
        };
        let needs_reverse =
            changes.iter().any(looks_down) || self.stores.are_offboarded_by(changes);
        let reverse = needs_reverse.then(|| self.reverse.pin_later());
        let (expiries, stores) = (self.expiries.by_grant().clone(), self.stores.clone());
        let labels = remodelled(&stores, changes).into_iter().flat_map(|it| &it.0.labels).copied();
        let labels_in_use = labels.filter(|&it| self.names.has_tuples(Id(it))).collect();
        Baseline { index: self.index.pin(), expiries, stores, labels_in_use, reverse }
    }
}

impl Baseline {
    /// What `changes` do to this state, if the leader's clock reads `unix_ms`.
    pub fn receipt(self, changes: &[Op<'_>], unix_ms: u64) -> Receipt {
        let needs_reverse = self.reverse.is_some();
        let reverse = self.reverse.and_then(|pin| pin.ok()?.recv().ok());
        let mut state = Overlay::new(self.index.view(), &self.expiries, &self.stores);
        let mut receipt = Receipt::default();
        let mut intents = Vec::with_capacity(changes.len());
        state.apply(changes, unix_ms, reverse.as_ref().map(Pinned::view), |intent, changed| {
            receipt.changed += u32::from(changed);
            receipt.unchanged.extend((!changed).then_some(intents.len() as u32));
            intents.push(intent);
        });
        follow_paths(&state, &intents, &mut receipt);
        if needs_reverse == reverse.is_some() {
            find_parts(&state, reverse.as_ref(), &intents, &mut receipt);
        } else {
            receipt.unchecked.extend(unsettled(&intents, &receipt).iter().map(|it| it.0));
            let emptied = (0..).zip(&intents).filter(|it| matches!(it.1, Intent::Empty(_)));
            receipt.unchecked.extend(emptied.map(|it| it.0));
        }
        count_people(&state, reverse.as_ref(), &intents, &mut receipt);
        if !state.touched.is_empty() {
            let before = Overlay::new(self.index.view(), &self.expiries, &self.stores);
            tuples::follow_tuples([&before, &state], &mut receipt);
        }
        if let Some((store, json)) = remodelled(&self.stores, changes)
            && store
                .model(None)
                .is_some_and(|it| tuples::lifts_blocks(it, json, &self.labels_in_use))
        {
            receipt.now_allowed.push(Finding::bare(0));
        }
        // One change, such as a `revoke_all`, can concern both grants and tuples.
        for findings in [&mut receipt.still_allowed, &mut receipt.still_denied] {
            findings.sort_by_key(|finding| finding.change);
            findings.dedup_by_key(|finding| finding.change);
        }
        receipt.unchecked.sort_unstable();
        receipt.unchecked.dedup();
        receipt
    }
}

/// The store to which a request writes a model, and that model's JSON.
fn remodelled<'a>(stores: &'a Stores, changes: &[Op<'a>]) -> Option<(&'a Store, &'a str)> {
    let [Op::WriteModel { store, definition, .. }] = *changes else { return None };
    Some((stores.find(store)?, definition))
}

/// Finds the access that is still allowed, and the subjects that are still locked out.
fn follow_paths(state: &Overlay<'_>, intents: &[Intent], receipt: &mut Receipt) {
    // A group can hold any number of grants, so leaving one must not use up the revocations' steps.
    let is_open_ended = |intent| matches!(intent, Intent::Leave { .. } | Intent::Empty(_));
    for (open_ended, steps) in [(false, STEPS + STEPS_PER_CHANGE * intents.len()), (true, STEPS)] {
        state.allow_steps(steps);
        let mut paths = Paths::new(state);
        for (change, intent) in state.prefetched(intents, |it| is_open_ended(it) == open_ended) {
            let (found, list) = match intent {
                Intent::Revoke(grant) => (paths.allowing(grant), &mut receipt.still_allowed),
                Intent::Leave { subject, group } => {
                    (paths.kept(subject, group), &mut receipt.still_allowed)
                }
                Intent::Empty(subject) => {
                    (paths.kept(subject, subject), &mut receipt.still_allowed)
                }
                Intent::Admit(subject) => (paths.locking_out(subject), &mut receipt.still_denied),
                Intent::Suspend(_) | Intent::Other => continue,
            };
            paths.report(change, found, list, &mut receipt.unchecked);
        }
    }
}

/// Finds what is left of a revoked role, or of a revoked resource that has others under it.
fn find_parts(
    state: &Overlay<'_>,
    reverse: Option<&Pinned>,
    intents: &[Intent],
    receipt: &mut Receipt,
) {
    let (reverse, mut revoked) = (reverse.map(Pinned::view), unsettled(intents, receipt));
    state.allow_steps(usize::MAX);
    revoked.retain(|(_, grant)| {
        state.edges(Relation::Actions, grant.action).next().is_some()
            || state.children(reverse, grant.to).next().is_some()
    });
    state.allow_steps(PART_STEPS + PART_STEPS_PER_CHANGE * revoked.len());
    let mut paths = Paths::new(state);
    for (change, grant) in revoked {
        let found = paths.allowing_part(grant, reverse);
        paths.report(change, found, &mut receipt.still_allowed, &mut receipt.unchecked);
    }
}

/// The revocations of which `receipt` says nothing yet.
fn unsettled(intents: &[Intent], receipt: &Receipt) -> Vec<(u32, Edge)> {
    let found = receipt.still_allowed.iter().map(|finding| finding.change);
    let settled = HashSet::from_iter(found.chain(receipt.unchecked.iter().copied()));
    let revoked = (0..).zip(intents).filter_map(|(change, intent)| match *intent {
        Intent::Revoke(grant) if !settled.contains(&change) => Some((change, grant)),
        _ => None,
    });
    revoked.collect()
}

/// Counts those who are under the request's suspensions, and have no members of their own.
fn count_people(
    state: &Overlay<'_>,
    reverse: Option<&Pinned>,
    intents: &[Intent],
    receipt: &mut Receipt,
) {
    // Without the reverse index, for want of a thread, every suspension is left unchecked.
    state.allow_steps(if reverse.is_some() { STEPS + 8 * intents.len() } else { 0 });
    let mut seen = HashSet::<Id>::default();
    let members =
        |group| reverse.into_iter().flat_map(move |reverse| state.members(reverse.view(), group));
    for (change, intent) in state.prefetched(intents, |it| matches!(it, Intent::Suspend(_))) {
        let Intent::Suspend(subject) = intent else { continue };
        let people = receipt.people_reached.get_or_insert(0);
        if !state.contains(Edge::suspension(subject)) {
            continue;
        }
        let is_object = |reverse: &Pinned| is_mere_object([state.before, reverse.view()], subject);
        let is_nobody = (!state.holds_anything(subject) || reverse.is_some_and(is_object))
            && members(subject).next().is_none();
        let mut unvisited = Vec::from_iter((!is_nobody && seen.insert(subject)).then_some(subject));
        while let Some(next) = unvisited.pop() {
            let mut members = members(next).peekable();
            *people += u32::from(members.peek().is_none() && !state.is_exhausted());
            unvisited.extend(members.filter(|&member| seen.insert(member)));
        }
        if state.is_exhausted() {
            receipt.unchecked.push(change);
        } else if is_nobody {
            receipt.reached_nobody.push(change);
        }
    }
}

/// The first edge that a set could hold.
fn start_of(relation: Relation, from: Id) -> Edge {
    Edge::link(relation, from, Id(0))
}

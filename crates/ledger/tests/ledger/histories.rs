//! Random histories over a few names, so that cycles, repeats and reused ids are everywhere.
//!
//! One history drives the reference model, two ledgers and a cache. Checks, lists, explanations,
//! receipts and exports must all agree with the reference model, and so with each other.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use inforce_api::{
    AccessPage, Because, Change, Cursor, Grant, HeldGrant, HoldersQuery, Must, Name, NameKind,
    NamesQuery, PermissionsQuery, Precondition, Receipt, Timestamp, Verdict, WriteRequest,
};
use inforce_index::Delta;
use inforce_ledger::{Ledger, Pin, Request};
use rand::prelude::*;

use crate::receipts::{Past, assert_receipt};
use crate::reference::{Links, Model, above};
use crate::replica::Replica;

const SEEDS: u64 = 150;
const ROUNDS: usize = 25;

/// Subjects, actions and resources all draw on these, to show that their names do not mix.
const NAMES: [&str; 6] = ["a", "ab", "b", "3.b", "ward/4", "é"];

#[test]
fn every_answer_agrees_with_the_reference_model() {
    compare_with_the_reference_model(History::new);
}

/// Nearly every `revoke_all` and expiry goes the way of a large one, and the sweep lags behind.
#[test]
fn every_answer_agrees_while_removals_wait_for_the_sweep() {
    compare_with_the_reference_model(|seed| {
        let mut history = History::new(seed);
        history.ledger.limit_removals(NonZeroUsize::MIN);
        history.restored.limit_removals(NonZeroUsize::MIN);
        history
    });
}

fn compare_with_the_reference_model(history: fn(u64) -> History) {
    let mut allowed = 0;
    let mut denied = 0;
    let mut receipts = Vec::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut history = history(seed);
        for _ in 0..ROUNDS {
            history.advance();
            // The pin must go on showing its own position while the ledger moves on.
            let pin = history.ledger.pin();
            let expected: BTreeSet<_> = checks().filter(|c| history.model.allows(c)).collect();
            assert_checks(&history, &pin);
            assert_names_and_export(&history.model, &pin, history.ledger.needs_sweep());
            history.advance();
            assert_lists(&pin, &expected, &mut history.random);
            allowed += expected.len();
            denied += checks().count() - expected.len();
        }
        receipts.append(&mut history.receipts);
    }
    let having = |has: fn(&Receipt) -> bool| receipts.iter().filter(|it| has(it)).count();
    assert!(having(|it| !it.still_allowed.is_empty()) > 100);
    assert!(having(|it| !it.still_denied.is_empty()) > 100);
    assert!(having(|it| !it.reached_nobody.is_empty()) > 100);
    assert!(having(|it| it.people_reached > Some(1)) > 10);
    assert!(allowed > denied / 10 && denied > allowed / 10, "{allowed} allowed, {denied} denied");
}

struct History {
    random: StdRng,
    now: i64,
    sent: Vec<WriteRequest>,
    receipts: Vec<Receipt>,
    model: Model,
    past: Past,
    ledger: Ledger,
    /// Keeps being replaced by its own snapshot, and must still choose the same ids.
    restored: Ledger,
    cache: Replica,
}

impl History {
    fn new(seed: u64) -> Self {
        let ledger = Ledger::new().unwrap();
        Self {
            random: StdRng::seed_from_u64(seed),
            now: 1_000,
            sent: Vec::new(),
            receipts: Vec::new(),
            model: Model::default(),
            past: Past::default(),
            cache: Replica::of(&ledger.pin()),
            ledger,
            restored: Ledger::new().unwrap(),
        }
    }

    /// Appends a few entries. The cache gets them merged, perhaps on top of a snapshot from among them.
    fn advance(&mut self) {
        let mut merged = Delta::default();
        for _ in 0..self.random.random_range(1..5) {
            if self.random.random_ratio(1, 20) {
                self.cache = Replica::of(&self.restored.pin());
            }
            merged.merge(self.append());
        }
        self.cache.apply(&merged, self.ledger.position());
        if self.random.random_ratio(1, 5) {
            let mut snapshot = Vec::new();
            self.restored.snapshot().write(&mut snapshot).unwrap();
            self.restored = Ledger::restore(&snapshot[..]).unwrap();
        }
    }

    fn append(&mut self) -> Delta {
        self.past.note(&self.model);
        self.now += self.random.random_range(0..4);
        let at = self.ledger.position().next();
        let now = self.now as u64;
        let [delta, again] = if self.ledger.needs_sweep() && self.random.random_ratio(1, 3) {
            [&mut self.ledger, &mut self.restored].map(|ledger| ledger.sweep(at).unwrap())
        } else if self.random.random_ratio(1, 8) {
            self.model.expire(self.now);
            [&mut self.ledger, &mut self.restored].map(|ledger| ledger.expire(at, now).unwrap())
        } else {
            let request = self.request();
            let before = self.model.facts();
            let logged = Request::new(&request, "admin").encode();
            let expected = self.model.apply(at, self.now, &request);
            let receipts = [&self.ledger, &self.restored].map(|ledger| {
                let request = Request::decode(&logged).unwrap();
                assert_eq!(ledger.dry_run(&request, None), expected);
                ledger.baseline(&request.changes)
            });
            let deltas = [&mut self.ledger, &mut self.restored].map(|ledger| {
                let request = Request::decode(&logged).unwrap();
                let (outcome, delta) = ledger.apply(at, now, &request).unwrap();
                assert_eq!(outcome, expected);
                delta
            });
            // A baseline must go on showing the state before the request.
            let changes = Request::decode(&logged).unwrap().changes;
            let [receipt, again] = receipts.map(|baseline| baseline.receipt(&changes, now));
            assert_eq!(receipt, again, "a restored node gave another receipt");
            assert_receipt(&self.past, &before, &request.changes, self.now, &receipt);
            self.receipts.push(receipt);
            deltas
        };
        assert_eq!(delta.encode(), again.encode(), "a restored node chose other ids");
        let next_expiry = self.model.grants.values().flatten().min().map(|&time| time as u64);
        let found = self.ledger.next_expiry();
        assert_eq!(found, self.restored.next_expiry());
        // A grant that has ended with its set keeps its place among the expiries until it is swept.
        let is_early = found.is_some_and(|time| next_expiry.is_none_or(|next| time < next));
        assert!(found == next_expiry || (is_early && self.ledger.needs_sweep()));
        delta
    }

    fn request(&mut self) -> WriteRequest {
        let earlier = self.sent.choose(&mut self.random).cloned();
        let changes = (0..self.random.random_range(0..8)).map(|_| self.change()).collect();
        let mut request = WriteRequest::new(changes);
        match (self.random.random_range(0..10), earlier) {
            (0, Some(earlier)) => request = earlier,
            (1, Some(earlier)) => request.id = earlier.id,
            (2 | 3, _) => request.preconditions = vec![self.precondition(), self.precondition()],
            _ => {}
        }
        self.sent.push(request.clone());
        request
    }

    fn precondition(&mut self) -> Precondition {
        let Grant { subject, action, resource } = self.often_held();
        let must = if self.random.random() { Must::Exist } else { Must::NotExist };
        Precondition { must, subject, action, resource }
    }

    fn change(&mut self) -> Change {
        let [one, other, third] = [(); 3].map(|()| self.name());
        let expiring = Timestamp::from_millisecond(self.now + self.random.random_range(-2..30));
        let expires_at = expiring.ok().filter(|_| self.random.random());
        let Grant { subject, action, resource } = self.often_held();
        let parent = self.model.parents.iter().choose(&mut self.random).cloned();
        let (child, parent) = parent.unwrap_or((one.clone(), other.clone()));
        match self.random.random_range(0..40) {
            0..4 => Change::Grant { subject, action, resource, expires_at },
            4..9 | 30.. => {
                Change::Grant { subject: one, action: other, resource: third, expires_at }
            }
            9..13 => Change::Revoke { subject, action, resource },
            13 | 14 => Change::RevokeAll { subject: one },
            15 => Change::Suspend { subject: one },
            16..20 => Change::Resume { subject: one },
            20 | 21 => Change::Join { subject: one, group: other },
            22 => Change::Leave { subject: one, group: other },
            23 => Change::DefineRole { role: one, actions: vec![other, third] },
            24 | 25 => Change::DefineRole { role: one, actions: Vec::new() },
            26 | 27 => Change::SetParent { resource: one, parent: other },
            _ => Change::UnsetParent { resource: child, parent },
        }
    }

    fn often_held(&mut self) -> Grant {
        let held = self.model.grants.keys().choose(&mut self.random).cloned();
        let any = Grant { subject: self.name(), action: self.name(), resource: self.name() };
        held.filter(|_| self.random.random_ratio(2, 3)).unwrap_or(any)
    }

    fn name(&mut self) -> Name {
        names().choose(&mut self.random).unwrap()
    }
}

fn names() -> impl Iterator<Item = Name> {
    NAMES.into_iter().map(|name| name.parse().unwrap())
}

fn checks() -> impl Iterator<Item = Grant> {
    let pairs = NAMES.into_iter().flat_map(|subject| NAMES.map(|action| (subject, action)));
    pairs.flat_map(|(subject, action)| NAMES.map(|at| Grant::new(subject, action, at).unwrap()))
}

fn assert_checks(History { model, cache, .. }: &History, pin: &Pin) {
    for check in checks() {
        let allowed = model.allows(&check);
        assert_eq!(cache.allows(&check), allowed, "{check:?}");
        let explanation = pin.explain(&check);
        assert_eq!(explanation.decision, Verdict::of(allowed), "{check:?}");
        assert_eq!(matches!(explanation.because, Because::Granted { .. }), allowed);
        if let Because::Granted { .. } | Because::NotGranted { .. } = explanation.because {
            assert_eq!(pin.paths(&check).paths.is_empty(), !allowed, "{check:?}");
        }
        assert_reason(model, &check, explanation.because);
    }
}

pub(crate) fn assert_reason(model: &Model, check: &Grant, because: Because) {
    match because {
        Because::Related { .. } | Because::Excluded { .. } | Because::NotRelated { .. } => {
            panic!("no model was asked")
        }
        Because::Granted { grant, groups, roles, parents } => {
            assert_chain(&model.groups, &check.subject, &groups, &grant.subject);
            assert_chain(&model.roles, &check.action, &roles, &grant.action);
            assert_chain(&model.parents, &check.resource, &parents, &grant.resource);
            let HeldGrant { subject, action, resource, expires_at } = grant;
            let expiry = expires_at.map(Timestamp::as_millisecond);
            assert_eq!(model.grants.get(&Grant { subject, action, resource }), Some(&expiry));
        }
        Because::Suspended { suspended, groups } => {
            assert!(model.suspended.contains(&suspended));
            assert_chain(&model.groups, &check.subject, &groups, &suspended);
        }
        Because::NotGranted { groups, roles, parents } => {
            assert!(above(&model.groups, &check.subject).is_disjoint(&model.suspended));
            let with =
                |names: Vec<Name>, own: &Name| names.into_iter().chain([own.clone()]).collect();
            assert_eq!(above(&model.groups, &check.subject), with(groups, &check.subject));
            assert_eq!(above(&model.roles, &check.action), with(roles, &check.action));
            assert_eq!(above(&model.parents, &check.resource), with(parents, &check.resource));
        }
    }
}

fn assert_chain(links: &Links, from: &Name, steps: &[Name], to: &Name) {
    let end = steps.iter().fold(from, |below, above| {
        assert!(links.contains(&(below.clone(), above.clone())), "{below} is not under {above}");
        above
    });
    assert_eq!(end, to);
}

fn assert_lists(pin: &Pin, allowed: &BTreeSet<Grant>, random: &mut StdRng) {
    for name in names() {
        let action = names().choose(random).filter(|_| random.random());
        let limit = random.random_range(1..8).try_into().unwrap();
        let wanted = allowed.iter().filter(|row| action.as_ref().is_none_or(|a| *a == row.action));

        let mut expected: Vec<_> = wanted.clone().filter(|row| row.subject == name).collect();
        expected.sort_by_key(|row| (&row.resource, &row.action));
        let listed = all_pages(|after| {
            let subject = name.clone();
            let action = action.clone();
            pin.permissions(
                &PermissionsQuery { subject, action, only_stores: false, after, limit },
                &|| false,
            )
        });
        assert_eq!(Vec::from_iter(&listed), expected);

        let listed = all_pages(|after| {
            let resource = name.clone();
            let action = action.clone();
            pin.holders(
                &HoldersQuery { resource, action, only_stores: false, after, limit },
                &|| false,
            )
        });
        assert!(listed.iter().eq(wanted.filter(|row| row.resource == name)), "{listed:?}");
    }
}

fn all_pages(page: impl Fn(Option<Cursor>) -> AccessPage) -> Vec<Grant> {
    let after = |last: &AccessPage| Some(last.next.as_ref()?.to_string().parse().unwrap());
    let pages = std::iter::successors(Some(page(None)), |last| Some(page(Some(after(last)?))));
    let rows = pages.flat_map(|page| page.access);
    rows.map(|row| Grant { subject: row.subject, action: row.action, resource: row.resource })
        .collect()
}

/// A search may find a name that only ended grants mention, until those are swept.
fn assert_names_and_export(model: &Model, pin: &Pin, needs_sweep: bool) {
    use NameKind::{Action, Group, Resource, Role, Subject};
    let kinds = [Subject, Group, Action, Role, Resource];
    let searches = |kind| [(kind, "", ""), (kind, "a", ""), (kind, "", "B"), (kind, "", "1")];
    for (kind, prefix, contains) in kinds.into_iter().flat_map(searches) {
        let limit = 2.try_into().unwrap();
        let page = |after| {
            pin.names(&NamesQuery {
                kind,
                prefix: prefix.into(),
                contains: contains.into(),
                after,
                limit,
            })
        };
        let pages =
            std::iter::successors(Some(page(None)), |last| Some(page(Some(last.next.clone()?))));
        let mut listed: Vec<_> = pages.flat_map(|page| page.names).collect();
        if needs_sweep {
            listed.retain(|name| model.names(kind).contains(&name));
        }
        let expected = model
            .names(kind)
            .into_iter()
            .filter(|name| name.starts_with(prefix) && name.to_uppercase().contains(contains));
        assert!(listed.iter().eq(expected), "{kind:?} {prefix:?}: {listed:?}");
    }
    let mut exported = Vec::new();
    pin.each_grant(|s, a, r| Grant::new(s, a, r).map(|grant| exported.push(grant))).unwrap();
    exported.sort();
    assert!(exported.iter().eq(model.grants.keys()), "{exported:?}");
}

//! Takes each step in the product and in the reference model, and has the outcome judged.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::num::NonZeroUsize;

use anyhow::{Context as _, Result, bail, ensure};
use inforce_api::{Receipt, WriteRequest};
use inforce_index::relate::Unanswerable;
use inforce_protocol::Position;
use inforce_rights::Actor;
use inforce_standalone::MAX_FUEL;
use serde_json::json;

use crate::coverage::{Coverage, Seen, SeenScoped, SeenStaged};
use crate::foundings;
use crate::model::Key;
use crate::names::{Name, StoreName};
use crate::product::{Product, Staged, read};
use crate::scopes::Scoper;
use crate::staging::SeenTroubled;
use crate::statements::{self, Scene};
use crate::step::{
    Change, Emergency, Mentions, NewTuple, Provision, Request, Step, Trouble, WAIT_MINUTES,
};
use crate::world::{Check, Context, Duty, Venue, World};

/// Early in a day, so that the audit trail's first segment stays open.
const START_MS: u64 = 1_799_971_200_000 + 3_600_000;

/// Each step has a time of its own, by which the audit trail can be asked about it.
const STEP_MS: u64 = 1_000;

/// How many sweeps may follow a step that leaves ended facts. Each reclaims one of them.
const SWEEPS: [usize; 6] = [0, 0, 0, 1, 3, usize::MAX];

/// In a history with stages, the fuel that a step's requests get.
const FUELS: [u32; 7] = [0, 12, 17, 25, 60, MAX_FUEL, MAX_FUEL];

/// How many entries of an open stage are logged before a step.
const ADVANCES: [u64; 5] = [1, 3, 8, 25, u64::MAX];

/// How the product treats a removal of a few facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Removals {
    /// It deletes them, as a node does.
    Small,
    /// It only ends them, as a node does with many thousands, and the sweep lags behind.
    Large,
}

pub(crate) struct Trial {
    product: Product,
    /// The empty world, and then the one after each step.
    moments: Vec<Moment>,
    pub(crate) coverage: Coverage,
    has_stages: bool,
    scoper: Option<Scoper>,
    /// The request that is being staged, and the time from which its lifetimes count.
    staged: Option<(Request, Staged, u64)>,
}

/// The truth after one step.
pub(crate) struct Moment {
    pub(crate) world: World,
    pub(crate) allowed: BTreeSet<Check>,
    pub(crate) step: Step,
    pub(crate) is_applied: bool,
    /// The names in each change that it asked for, and in each fact that it added or removed.
    pub(crate) mentions: Vec<Mentions>,
    /// That of the step's last entry.
    pub(crate) position: Position,
}

impl Moment {
    /// One that no step has led to.
    pub(crate) fn first(world: World) -> Self {
        Self {
            allowed: world.allowed(),
            world,
            step: Step::Restart,
            is_applied: false,
            mentions: Vec::new(),
            position: Position::ZERO,
        }
    }
}

impl Trial {
    pub(crate) fn new(removals: Removals, has_stages: bool) -> Self {
        let first = Moment::first(World { now_ms: START_MS, ..World::default() });
        let mut product = Product::new(START_MS);
        if has_stages {
            product.node.add_follower();
        }
        if removals == Removals::Large {
            product.node.limit_removals(NonZeroUsize::MIN);
        }
        Self {
            product,
            moments: vec![first],
            coverage: Coverage::default(),
            has_stages,
            scoper: None,
            staged: None,
        }
    }

    pub(crate) fn with_scopes(mut self) -> Self {
        self.product.node.cut_ranges();
        Self { scoper: Some(Scoper::default()), ..self }
    }

    pub(crate) fn with_foundings(mut self) -> Self {
        self.product.node.keep_log().expect("it is written to memory");
        self
    }

    pub(crate) fn world(&self) -> &World {
        &self.moments.last().expect("there is a first").world
    }

    pub(crate) fn take(&mut self, step: &Step, salt: u64) -> Result<()> {
        let mut world = self.world().clone();
        // No lifetime ends within a minute after a wait, so nothing expires during another step.
        world.pass(if matches!(step, Step::Wait) { WAIT_MINUTES as u64 * 60_000 } else { STEP_MS });
        let mut committed =
            matches!(step, Step::Commit).then(|| self.take_staged(&world)).flatten();
        let written = committed.as_ref().map(|(request, _, due_ms)| {
            world.pass(due_ms.saturating_sub(world.now_ms));
            Step::Write(request.clone())
        });
        let step = written.as_ref().unwrap_or(step);
        self.disturb(step, salt);
        self.refound(committed.as_mut().map(|it| &mut it.1), salt)?;
        self.product.node.machine.now_ms = world.now_ms;
        let was_departing = self.product.is_departing();
        let mut next = world.clone();
        let mut receipt = None;
        let mut overdue = (Vec::new(), Vec::new());
        let is_applied = match *step {
            Step::Write(ref request) => {
                receipt = match committed {
                    Some((_, staged, _)) => self.commit(request, staged, &mut next)?,
                    None => self.write(request, &mut next)?,
                };
                receipt.is_some()
            }
            Step::Stage { ref request, between, trouble } => {
                self.stage(request, trouble, world.now_ms + (between + 1) * STEP_MS, salt);
                false
            }
            Step::Commit => false,
            Step::Provision(provision) => self.provision(provision, &mut next)?,
            Step::WriteUnlessThere(new) => self.write_unless_there(new, &mut next)?,
            Step::BreakGlass(emergency) => self.break_glass(emergency, &mut next)?,
            Step::OffboardAndBury(name, new) => self.offboard_and_bury(name, new, &mut next)?,
            Step::Wait => {
                overdue.0 = self.product.check_overdue(world.checks());
                overdue.1.extend(world.checks().step_by(3).map(|it| self.product.plan_overdue(it)));
                true
            }
            Step::Restart => self.product.restart().map(|()| true)?,
            Step::Reimport(store) => {
                self.reimport(store, &mut next).context("export and import")?
            }
            Step::Namesake(store) => self.namesake(store)?,
        };
        self.settle(salt)?;
        let is_departing = self.product.is_departing();
        self.coverage.note_if(is_departing, Seen::JudgedDuringDeparture);
        let world = if is_applied { next } else { world };
        let asked = if let Step::Write(request) = step { &request.changes[..] } else { &[] };
        let writes_tuple =
            is_applied && asked.iter().any(|it| matches!(it, Change::WriteTuple(..)));
        self.coverage
            .note_if(was_departing && is_departing && writes_tuple, Seen::WrittenDuringDeparture);
        let position = self.product.node.position();
        let touched = facts_between(self.world(), &world);
        let mentions = asked.iter().cloned().chain(touched).map(|it| it.mentions()).collect();
        self.moments.push(Moment {
            allowed: world.allowed(),
            world,
            step: step.clone(),
            is_applied,
            mentions,
            position,
        });
        self.judge_apart(salt)?;
        let scene = Scene::new(&self.product, &self.moments, &mut self.coverage, salt);
        statements::judge(scene, receipt.as_ref(), &overdue.0, &overdue.1)
    }

    /// May begin a new history, in which the open request, or the `due` one, is sent again.
    fn refound(&mut self, due: Option<&mut Staged>, salt: u64) -> Result<()> {
        if self.product.node.keeps_log
            && foundings::refound(&mut self.product, &mut self.coverage, salt)?
            && let Some(staged) = due.or(self.staged.as_mut().map(|it| &mut it.1))
        {
            self.product.node.retry(staged);
        }
        Ok(())
    }

    /// Judges the scoped copies, and what a skip would leave.
    fn judge_apart(&mut self, salt: u64) -> Result<()> {
        if let (Some(scoper), Some(Moment { world, .. })) = (&self.scoper, self.moments.last()) {
            scoper.judge(&self.product, world, &mut self.coverage)?;
        }
        if self.product.node.keeps_log {
            foundings::judge_a_loss(&self.product, &self.moments, &mut self.coverage, salt)?;
        }
        Ok(())
    }

    /// The request to commit now. If its lifetimes would count from the past, either its sender has
    /// died, or it is committed a whole number of minutes late.
    fn take_staged(&mut self, world: &World) -> Option<(Request, Staged, u64)> {
        let (mut request, staged, mut due_ms) = self.staged.take()?;
        if world.now_ms > due_ms && request.changes.iter().any(Change::expires) {
            (staged.trouble != Trouble::None).then_some(())?;
            let minutes = (world.now_ms - due_ms).div_ceil(60_000);
            request.changes.iter_mut().for_each(|it| it.age(minutes as i64));
            due_ms += minutes * 60_000;
            self.coverage.note(SeenTroubled::OwnFactsExpired);
        }
        Some((request, staged, due_ms))
    }

    /// May change a scope, and then lets the sweep go on and the caches catch up.
    fn settle(&mut self, salt: u64) -> Result<()> {
        if let Some(scoper) = &mut self.scoper {
            self.coverage.note_if(scoper.disturb(&mut self.product, salt)?, SeenScoped::Changed);
        }
        let sweeps = SWEEPS[salt as usize % SWEEPS.len()];
        let is_behind = self.product.settle(sweeps)?;
        self.coverage.note_if(is_behind, Seen::JudgedBeforeSweep);
        self.note_stages();
        Ok(())
    }

    fn note_stages(&mut self) {
        if let Some(is_committed) = self.has_stages.then(|| self.product.staged_edges()).flatten() {
            self.coverage
                .note_if(self.staged.is_some() && !is_committed, SeenStaged::JudgedBetweenPieces);
            self.coverage.note_if(is_committed, SeenStaged::JudgedBeforeStageWasSwept);
        }
        self.coverage
            .count(SeenStaged::OutOfFuel, std::mem::take(&mut self.product.node.jobs) as usize);
    }

    /// Chooses the step's fuel, and lets an open stage go on, or lose its leader.
    fn disturb(&mut self, step: &Step, salt: u64) {
        if !self.has_stages {
            return;
        }
        let node = &mut self.product.node;
        let fuel = FUELS[(salt >> 8) as usize % FUELS.len()];
        // A write that ran out of fuel might take the stage, so most have enough.
        let is_plenty = self.staged.is_some()
            && matches!(step, Step::Write(_))
            && !(salt >> 16).is_multiple_of(4);
        node.fuel = Some(if is_plenty { MAX_FUEL } else { fuel });
        let Some((_, staged, _)) = &mut self.staged else { return };
        node.advance(staged, ADVANCES[(salt >> 24) as usize % ADVANCES.len()]);
        let is_open = node.machine.ledger().has_open_stage();
        self.coverage
            .note_if(is_open && matches!(step, Step::Write(_)), SeenStaged::WrittenBetweenPieces);
        self.coverage
            .note_if(is_open && matches!(step, Step::Restart), SeenStaged::RestartBetweenPieces);
        SeenTroubled::of(step)
            .filter(|_| is_open)
            .into_iter()
            .for_each(|it| self.coverage.note(it));
        if is_open && (salt >> 32).is_multiple_of(16) {
            node.elect();
            self.coverage.note(SeenStaged::ElectionBetweenPieces);
        }
    }

    fn stage(&mut self, request: &Request, trouble: Trouble, due_ms: u64, salt: u64) {
        let now_ms = std::mem::replace(&mut self.product.node.machine.now_ms, due_ms);
        let write = self.product.encode(request);
        let node = &mut self.product.node;
        node.machine.now_ms = now_ms;
        let write = WriteRequest { id: read(&format!("staged-{now_ms}").into()), ..write };
        let mut staged = node.stage(write, trouble);
        node.advance(&mut staged, ADVANCES[(salt >> 24) as usize % ADVANCES.len()]);
        self.staged = Some((request.clone(), staged, due_ms));
    }

    /// A staged request must do just what it would have done in one entry, in the place of its commit.
    fn commit(
        &mut self,
        request: &Request,
        mut staged: Staged,
        world: &mut World,
    ) -> Result<Option<Receipt>> {
        let mut duty = world.request(request);
        if staged.trouble == Trouble::Dismissal {
            self.product.node.dismiss(&mut staged);
            self.coverage.note_if(duty == Duty::Accept, SeenTroubled::Dismissal);
            duty = Duty::Refuse;
        }
        let dry_run = WriteRequest { dry_run: true, ..staged.write.clone() };
        let tried = self.product.node.write(&staged.sender, &dry_run).map(|it| it.receipt);
        let (written, misses) = self.product.node.finish(staged);
        // A commit would have closed the stage.
        let was_one_entry = self.product.node.machine.ledger().has_open_stage();
        self.coverage.note_if(was_one_entry && written.is_ok(), SeenTroubled::OneEntryAfterAll);
        let was_too_early = tried.as_ref().is_err_and(|it| it.status == 503);
        ensure!(
            tried == written || was_too_early,
            "the dry run gave {tried:?}, and the stage {written:?}"
        );
        self.coverage.count(SeenStaged::CommitCameTooLate, misses);
        self.coverage.note(if written.is_ok() {
            SeenStaged::Committed
        } else {
            SeenStaged::Refused
        });
        self.as_is_due(duty, &written)?;
        Ok(written.ok())
    }

    fn write(&mut self, request: &Request, world: &mut World) -> Result<Option<Receipt>> {
        let duty = world.request(request);
        let write = self.product.encode(request);
        let mut send = |write| self.product.node.write(&Actor::root(), write).map(|it| it.receipt);
        let dry_run = WriteRequest { dry_run: true, ..write.clone() };
        let tried = send(&dry_run);
        let written = send(&write);
        // A change to a store may have to wait for a sweep, which no dry run brings about.
        let was_too_early = tried.as_ref().is_err_and(|it| it.status == 503);
        ensure!(
            tried == written || was_too_early,
            "the dry run gave {tried:?}, and the request {written:?}"
        );
        let is_model = matches!(request.changes[..], [Change::WriteModel(..)]);
        self.coverage.note_if(is_model && was_too_early, Seen::ModelOverUnsweptTuples);
        let is_safeguard = |it: &inforce_api::Problem| json!(it.kind) == "lifts_lockout";
        self.coverage.note_if(written.as_ref().is_err_and(is_safeguard), Seen::SafeguardRefusal);
        self.as_is_due(duty, &written)?;
        Ok(written.ok())
    }

    fn provision(&mut self, provision: Provision, world: &mut World) -> Result<bool> {
        let is_known = world.provisioned.contains(&provision.target());
        let duty = world.provision(provision);
        let reply = self.product.provision(provision);
        match (&reply, provision) {
            (Ok(None), _) => {}
            (Ok(Some(document)), Provision::Rename { new, .. }) => {
                ensure!(Some(document) == self.product.document(new).as_ref())
            }
            (Ok(Some(document)), _) => {
                ensure!(Some(document) == self.product.document(provision.target()).as_ref())
            }
            (Err(status), _) => {
                let is_missing = !is_known && !matches!(provision, Provision::Create(_));
                ensure!(
                    *status == if is_missing { 404 } else { 409 },
                    "SCIM's reply is a {status}"
                );
                self.coverage.note(Seen::ScimRefusal);
            }
        }
        self.as_is_due(duty, &reply)
    }

    fn write_unless_there(&mut self, new: NewTuple, world: &mut World) -> Result<bool> {
        let duty = world.write_unless_there(new);
        let reply = self.product.write_unless_there(new);
        self.as_is_due(duty, &reply)
    }

    fn offboard_and_bury(&mut self, name: Name, new: NewTuple, world: &mut World) -> Result<bool> {
        if world.offboard_and_bury(name, new) != Duty::Accept {
            return Ok(false);
        }
        let reply = self.product.offboard_and_bury(name, new);
        self.as_is_due(Duty::Accept, &reply)
    }

    fn break_glass(&mut self, emergency: Emergency, world: &mut World) -> Result<bool> {
        let has_right = world.may_break_glass(emergency);
        let store = world.stores_for(emergency).pop();
        let duty = world.break_glass(emergency);
        let reply = self.product.break_glass(emergency);
        if reply.is_ok() {
            let access =
                self.product.node.machine.administrators().review_list.page(&read(&json!({})));
            let end = access.accesses.first().map(|it| inforce_api::unix_ms(it.expires_at));
            ensure!(
                end == Some(world.now_ms + WAIT_MINUTES as u64 * 60_000),
                "it is said to end at {end:?}"
            );
        }
        self.coverage.note(match (&reply, store) {
            (Ok(()), None) => Seen::GlassBrokenInGrants,
            (Ok(()), Some(_)) => Seen::GlassBrokenInStore,
            (Err(_), _) if has_right => Seen::GlassRefusedForBlock,
            (Err(_), _) => Seen::GlassRefused,
        });
        self.as_is_due(duty, &reply)
    }

    fn reimport(&mut self, store: StoreName, world: &mut World) -> Result<bool> {
        if world.reimport(store) != Duty::Accept {
            return Ok(false);
        }
        let export = self.product.export(store)?;
        self.product
            .write(vec![read(&json!({"op": "delete_store", "store": store.to_string()}))])?;
        for line in export {
            self.product.write(vec![line.clone()]).with_context(|| json!(line).to_string())?;
        }
        let has_tombstones = world.stores[&store].tuples.values().any(|it| it.is_tombstone);
        self.coverage.note_if(has_tombstones, Seen::TombstoneImported);
        Ok(true)
    }

    /// While two stores have one name, a check by that name has no answer.
    fn namesake(&mut self, store: StoreName) -> Result<bool> {
        let in_store =
            |it: &Check| matches!(it, Check::Tuple(venue, _) if *venue == Venue::newest(store));
        let Some(check) = self.world().checks().find(in_store) else { return Ok(false) };
        let create =
            json!({"op": "create_store", "name": store.to_string(), "allow_same_name": true});
        let id = self.product.write(vec![read(&create)])?;
        self.product.settle(usize::MAX)?;
        let answer = self.product.check(check, Context::Full);
        ensure!(answer == Err(Unanswerable::AmbiguousStore), "{check} gives {answer:?}");
        self.product.write(vec![read(&json!({"op": "delete_store", "store": id}))])?;
        Ok(true)
    }

    /// Whether the request applied, which it must have done or not as its `duty` says.
    fn as_is_due<T, E: Debug>(&mut self, duty: Duty, reply: &Result<T, E>) -> Result<bool> {
        match (duty, reply) {
            (Duty::Accept, Err(why)) => bail!("the request is refused: {why:?}"),
            (Duty::Refuse, Ok(_)) => bail!("the request is accepted, and should have been refused"),
            _ => self.coverage.note_if(reply.is_err(), Seen::Refusal),
        }
        Ok(reply.is_ok())
    }
}

/// The facts that only one of two worlds has. A store that starts or stops reading the tuples which
/// others share changes none of those.
fn facts_between<'a>(old: &'a World, new: &'a World) -> impl Iterator<Item = Change> {
    let bound = |world: &World| {
        Vec::from_iter(world.stores.iter().filter(|it| it.1.is_bound).map(|it| *it.0))
    };
    let [before, after] = [old, new].map(bound);
    let only_shares = before != after && !before.is_empty() && !after.is_empty();
    let is_shared =
        |it: &Change| matches!(it, Change::DeleteTuple(_, tuple) if Key::of(*tuple) == Key::BOUND);
    new.facts_beyond(old)
        .chain(old.facts_beyond(new))
        .filter(move |it| !(only_shares && is_shared(it)))
}

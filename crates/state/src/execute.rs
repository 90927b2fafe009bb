//! Applies each command to the state. Rights are judged here, at the command's own position.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use inforce_api::{Administration, AuditOutcome};
use inforce_audit::{Event, EventKind, TrailInput};
use inforce_ledger::{Baseline, Findings, Heading, Ledger, Op, Outcome, Request};
use inforce_protocol::{Position, Version};
use inforce_rights::{Act, Administrators, Context, Credential, Done, Refusal};
use inforce_scim::Operation;

use super::command::{Command, Edition, FirstSent, Write};
use super::repeats::Keyless;
use super::second_edition::spoils_plans;
use super::shortfalls::Attempt;
use super::stage::Verdict;
use super::{At, Consequences, State, register};

/// What the leader's search for a write has come to.
type Found<'a> = (&'a Verdict, &'a Findings);

impl At {
    /// How much earlier than its stamp the entry may have been made, if the clocks were further
    /// apart than a reading is delayed.
    pub(crate) fn doubt_ms(self) -> Option<u64> {
        let is_disputed = (1_000..self.unix_ms).contains(&self.lead_ms);
        (is_disputed && self.edition >= Edition::Third).then_some(self.lead_ms)
    }
}

impl State {
    /// Carries out a command, charges its sender whatever the
    /// outcome, and returns the reply.
    pub(crate) fn execute(
        &mut self,
        at: At,
        command: &Bytes,
        search: Option<Found<'_>>,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let (decoded, rest) =
            Command::decode(command).map_err(|error| unreadable(at.position, error))?;
        self.note_edition(at.edition);
        self.ledger.note_stamp(at.unix_ms);
        let sender = decoded.sender(rest);
        let before = self.usage();
        let news_before = consequences.news.len();
        let rest = command.slice_ref(rest);
        let spoils_plans = spoils_plans(&decoded);
        let reply = self.carry_out(at, decoded, rest, search, consequences)?;
        self.shortfalls.forget_applied(&consequences.news[news_before..]);
        if at.edition < Edition::Third && spoils_plans(&reply) {
            self.last_change = at.position;
        }
        if let Some(sender) = sender {
            let recorded = consequences.news[news_before..].iter().map(recorded_bytes).sum();
            self.charge(&sender, command.len().max(recorded), before, at.unix_ms);
        }
        Ok(reply)
    }

    /// Carries out `command` if this `fuel` is enough. Otherwise the reply is empty.
    fn execute_fueled(
        &mut self,
        fuel: u32,
        at: At,
        command: &Bytes,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let attempt = Attempt::of(fuel, command);
        if let Some(attempt) = attempt.filter(|&it| self.shortfalls.rule_out(it)) {
            let sender = Command::decode(command).ok().and_then(|(it, rest)| it.sender(rest));
            sender.inspect(|it| self.charge(it, command.len(), self.usage(), at.unix_ms));
            return self.fall_short(attempt);
        }
        // What a skipped entry would have done may now be left for this one.
        if self.decides_anew(at) {
            return self.execute(at, command, None, consequences);
        }
        self.ledger.give_fuel(fuel);
        // An act cannot be taken back halfway. Only its sender's groups can make it costly.
        if let Ok((Command::Act(act, ..), _)) = Command::decode(command) {
            self.directory.locks_out(&act.actor.name, |it| self.ledger.locks_out(it));
            let is_out_of_fuel = self.ledger.is_out_of_fuel();
            consequences.work += self.ledger.take_fuel();
            if is_out_of_fuel {
                self.charge(&act.actor.name, command.len(), self.usage(), at.unix_ms);
                return Ok(Bytes::new());
            }
        } else if !matches!(
            Command::decode(command),
            Ok((Command::Write { .. } | Command::Provision(_), _))
        ) {
            self.ledger.take_fuel();
        }
        let reply = self.execute(at, command, None, consequences);
        consequences.work += self.ledger.take_fuel();
        match (reply?, attempt) {
            (reply, Some(attempt)) if reply.is_empty() => self.fall_short(attempt),
            (reply, _) => Ok(reply),
        }
    }

    /// Carries out `write` unless its `search` may be out of date. Then the reply is empty.
    fn execute_searched(
        &mut self,
        search: &Command,
        at: At,
        write: &Bytes,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let is_after_skip = self.after_skip.is_some();
        let found = match search {
            Command::Searched(_) if self.decides_anew(at) => None,
            Command::Searched(it) if !is_after_skip && self.confirm(&it.premise) => {
                Some((&it.verdict, &it.findings))
            }
            Command::SearchedInSecond(it) if self.is_unchanged_since(it.as_of) => {
                (!is_after_skip).then_some((&it.verdict, &it.findings))
            }
            _ => return Ok(Bytes::new()),
        };
        self.execute(at, write, found, consequences)
    }

    fn carry_out(
        &mut self,
        at @ At { position, unix_ms, .. }: At,
        decoded: Command,
        rest: Bytes,
        search: Option<Found<'_>>,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        // Before the command, which may end the very token.
        let api_token = Command::credential(&decoded).and_then(|it| self.administrators.token(it));
        let (outcome, kind, in_force) = match decoded {
            Command::Write { credential, in_force, first_sent } => {
                let timely = self.admit_entry(at, first_sent);
                let outcome = self.write(at, credential, timely, &rest, search, consequences)?;
                let Some(outcome) = outcome else { return Ok(Bytes::new()) };
                let kind = EventKind::Write(rest, self.ledger.take_effects());
                (outcome, kind, in_force)
            }
            Command::Act(act, in_force, first_sent) => {
                let (done, kind) = match self.admit_entry(at, first_sent) {
                    Ok(()) => self.act(at, act, &rest, consequences)?,
                    Err(refusal) => (Err(refusal), EventKind::Act(act)),
                };
                (done.map(outcome_of), kind, in_force)
            }
            Command::Sweep(_) if self.sweeps_for_stage() > 0 => {
                return self.sweep_stage(at, consequences).map(|()| Bytes::new());
            }
            Command::Sweep(in_force) if at.edition != Edition::First && self.has_old_leavers() => {
                return self.sweep_old_leavers(at, in_force, consequences).map(|()| Bytes::new());
            }
            Command::Expire(in_force, _) | Command::Sweep(in_force) => {
                let delta = match decoded {
                    Command::Expire(_, by) => self.ledger.expire(position, unix_ms.min(by)),
                    _ => self.ledger.sweep(position),
                };
                consequences.delta.merge(delta.map_err(io::Error::other)?);
                let effects = self.ledger.take_effects();
                if effects.is_empty() {
                    return Ok(Bytes::new());
                }
                (Ok(Outcome::Applied), EventKind::Expiry(effects), in_force)
            }
            Command::Provision(provision) => {
                let operation = Operation::decode(&rest).map_err(|it| unreadable(position, it))?;
                return self.provision(at, &provision, &operation, consequences);
            }
            Command::Within(cost) => return self.execute_within(cost, at, &rest, consequences),
            Command::Fueled(fuel) => return self.execute_fueled(fuel, at, &rest, consequences),
            Command::Searched(_) | Command::SearchedInSecond(_) => {
                return self.execute_searched(&decoded, at, &rest, consequences);
            }
            Command::Stage(command) => return self.execute_stage(at, command, rest, consequences),
            Command::Settle(_)
            | Command::Replace(_)
            | Command::Found(..)
            | Command::Upgrade(_)
            | Command::Declined(_)
            | Command::Forget(_)
            | Command::Holds { .. }
            | Command::Stamp(_) => {
                self.keep_house(position, decoded, consequences);
                return Ok(Bytes::new());
            }
        };
        if let Some(outcome) = audited(&outcome) {
            let doubt_ms = at.doubt_ms();
            let event = Event { position, unix_ms, doubt_ms, in_force, outcome, kind, api_token };
            consequences.news.push(event.into());
        }
        postcard::to_stdvec(&outcome).map(Bytes::from).map_err(io::Error::other)
    }

    /// V1. A plan that was made by the old rules must not be carried out by the new ones, so its job
    /// begins again, as it does under a new leader.
    fn raise_version(&mut self, position: Position, version: Version) {
        // L8: a backup from before there was a record has been restored, and the lost cluster may have had one.
        let lacks_record = self.mode.held && self.edition() < Edition::Fourth;
        if Edition::at(version) > self.edition() {
            self.forget_jobs();
        }
        self.choose_first_ceiling(version);
        self.version = self.version.max(version);
        self.latest.edition = self.edition();
        if lacks_record {
            self.lose_track_of_agents(position);
        }
    }

    /// Carries out a command of the nodes' own that has no reply, and changes no fact.
    fn keep_house(
        &mut self,
        position: Position,
        command: Command,
        consequences: &mut Consequences,
    ) {
        match command {
            Command::Settle(change) => self.rosters.settle(change),
            Command::Replace(origins) => self.replace(origins),
            Command::Found(kind, replaces) => self.found(kind, replaces),
            Command::Upgrade(version) => self.raise_version(position, version),
            Command::Stamp(in_force) => consequences.news.push(TrailInput::InForceStamp(in_force)),
            Command::Holds { server, agent, stint } => {
                self.on_record.note(position, server, agent, stint)
            }
            Command::Forget(ran_out) => self.forget_shortfalls(&ran_out),
            Command::Declined(_) => {}
            _ => unreachable!("{command:?} has work of its own"),
        }
    }

    pub(crate) fn admit_age(&self, first_sent: Option<FirstSent>) -> Result<(), Refusal> {
        first_sent.map_or(Ok(()), |it| it.admit(self.ledger.log_seconds()))
    }

    fn admit_entry(&self, at: At, first_sent: Option<FirstSent>) -> Result<(), Refusal> {
        self.declined::<Result<Outcome, Refusal>>(at).transpose()?;
        self.admit_age(first_sent)
    }

    fn act(
        &mut self,
        at @ At { position, unix_ms: now_ms, .. }: At,
        act: Box<Act>,
        rest: &[u8],
        consequences: &mut Consequences,
    ) -> io::Result<(Result<Done, Refusal>, EventKind)> {
        if let Err(refusal) = self.mode.admit_actor(&act) {
            return Ok((Err(refusal), EventKind::Act(act)));
        }
        if act.id.is_some() {
            Arc::make_mut(&mut self.administrators).attempts.forget_old(self.ledger.log_seconds());
        }
        let done = match act.action {
            Administration::BreakGlass { .. } => {
                return self.break_glass(at, act, &mut consequences.delta);
            }
            Administration::Review { position: of, unjustified } => {
                self.review(at, &act, of, unjustified)
            }
            // A server proves its name on its link, and needs no right.
            Administration::Enrol { ref token, ref key, issued_at, .. } => {
                self.enrol(&act.actor.name, (token, issued_at), key, now_ms)
            }
            Administration::RenewCertificate { ref key, .. } => {
                self.enrolments.renew(&act.actor.name, key, now_ms).map(|()| Done::Now)
            }
            _ => {
                let min_retention = postcard::from_bytes(rest).unwrap_or_default();
                let locked_out =
                    &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
                let context = Context { now_ms, locked_out };
                let scopes = self.scopes_after(&act.action, position);
                let allowed = match act.action {
                    // Its retention counts back from the stamp, and nothing can undo it.
                    Administration::Trim { .. } if at.lead_ms > At::MAX_LEAD_MS => {
                        Err(Refusal::NoTime)
                    }
                    Administration::SetScope { .. } => {
                        scopes.as_ref().map(drop).map_err(Clone::clone)
                    }
                    _ => self.admit_appointment(&act),
                };
                let is_kept = &|id, expires_at| {
                    at.edition >= Edition::Third
                        && (inforce_api::time(at.witnessed_ms()) < expires_at
                            || self.enrolments.rely_on(id, at.witnessed_ms()))
                };
                let administrators = Arc::make_mut(&mut self.administrators);
                let done = self.mode.admit_act(&act.action).and_then(|()| {
                    administrators.apply(position, &act, min_retention, allowed, is_kept, context)
                });
                let done = done.and_then(|done| self.revoke_certificate(&act).map(|()| done));
                let done = done.inspect(|_| self.enrolments.note(&act, at));
                if done == Ok(Done::Now) {
                    self.change_capacity(&act.action);
                    scopes.into_iter().flatten().for_each(|it| self.set_scopes(it.into()));
                    self.note_appointment(&act.action);
                    if let Administration::StrikeOff { server, agents } = &act.action {
                        self.on_record.strike_off(*server, agents);
                    }
                    if let Administration::Restore {} = act.action {
                        self.lose_track_of_agents(position);
                    }
                    if self.mode.held && matches!(act.action, Administration::Release {}) {
                        self.settle_left_out(position, &mut consequences.delta)?;
                    }
                }
                done.inspect(|_| self.change_mode(&act.action))
            }
        };
        Ok((done, EventKind::Act(act)))
    }

    /// There is no outcome if the fuel runs out.
    fn write(
        &mut self,
        at @ At { position, unix_ms, .. }: At,
        credential: Credential,
        timely: Result<(), Refusal>,
        encoded: &Bytes,
        search: Option<Found<'_>>,
        Consequences { delta, receipts, .. }: &mut Consequences,
    ) -> io::Result<Option<Result<Outcome, Refusal>>> {
        let write =
            &postcard::from_bytes::<Write>(encoded).map_err(|it| unreadable(position, it))?;
        let request = &write.request;
        if !self.ledger.pay_for(request.changes.len() + request.preconditions.len()) {
            return Ok(None);
        }
        if let Some(Ok(outcome)) = self.declined::<Result<Outcome, Refusal>>(at) {
            let outcome = self.ledger.decline(position, request, outcome);
            self.note_refusal(position, request, outcome);
            return Ok(Some(Ok(outcome)));
        }
        let verdict = timely.and_then(|()| match search {
            Some((verdict, _)) => (self.admit_again(credential, request.actor, unix_ms))
                .and(verdict.clone())
                .map(|objection| {
                    let stale = self.ledger.objection_to_advance(request.changes.first());
                    stale.or(objection).or_else(|| self.repeats.objection(request, &self.ledger))
                }),
            None => self.screen(at.edition, unix_ms, credential, write),
        });
        match self.sweep_for(at, credential, write, verdict, delta)? {
            _ if self.ledger.is_out_of_fuel() => return Ok(None),
            Err(refusal) => {
                self.ledger.pass(position);
                return Ok(Some(self.unless_applied(&request.heading(), refusal)));
            }
            Ok(Some(objection)) => {
                let outcome = self.ledger.refuse(position, request, objection);
                self.note_refusal(position, request, outcome);
                return Ok(Some(Ok(outcome)));
            }
            Ok(None) => {}
        }
        // The ledger dates a new store by this. Otherwise it ends the grants that are already due.
        let unix_ms = match request.changes[..] {
            [Op::CreateStore { .. }] => unix_ms,
            _ => at.witnessed_ms(),
        };
        // A repeat, or a request whose precondition fails, has no receipt of its own to pay for.
        let begin_receipt = |ledger: &Ledger| {
            let changes = &request.changes;
            if !shows_receipt(&self.administrators, ledger, request) {
                return;
            }
            if let Some(receipts) = receipts.as_ref().filter(|_| ledger.has_plain_receipt(changes))
            {
                return receipts.note_plain(position);
            }
            let owned = || self.administrators.rights(request.actor)?.confinement();
            let names = || register::of(&self.directory, &self.administrators);
            let baseline = || ledger.baseline(changes).with_register(names()).confined_to(owned());
            receipts.iter().for_each(|it| it.begin(position, unix_ms, encoded, changes, &baseline));
        };
        let findings = search.map(|(_, findings)| findings);
        let applied = self.ledger.apply_with(position, unix_ms, request, findings, begin_receipt);
        let Some((outcome, effect)) = applied.map_err(io::Error::other)? else { return Ok(None) };
        if outcome == Outcome::Applied {
            self.ledger.follow_sources(request.changes.first());
            self.directory.follow(&request.changes, credential == Credential::Root, &self.ledger);
            if self.mode.held {
                self.directory.list_repeated_members(&request.changes, &self.ledger);
            } else {
                self.ledger.forget_taken(&request.changes, position);
            }
            self.repeats.note(request, position, &self.ledger);
        }
        delta.merge(effect);
        Ok(Some(Ok(outcome)))
    }

    /// Lets the retry of a write without a key be known for one.
    fn note_refusal(&mut self, position: Position, request: &Request<'_>, outcome: Outcome) {
        if let Some(write) = Keyless::of(request, &self.ledger) {
            self.repeats.note_outcome(write, outcome, position, &self.ledger);
        }
    }

    /// The outcome that a write would have at the next position.
    pub fn dry_run(
        &self,
        unix_ms: u64,
        credential: Credential,
        write: &Write<'_>,
    ) -> Result<Outcome, Refusal> {
        match self.screen(self.edition(), unix_ms, credential, write) {
            Ok(objection) => Ok(self.ledger.dry_run(&write.request, objection)),
            Err(refusal) => self.unless_applied(&write.request.heading(), refusal),
        }
    }

    /// Judges the sender's rights, the room, and then the safeguards.
    pub(crate) fn screen(
        &self,
        edition: Edition,
        now_ms: u64,
        credential: Credential,
        Write { request, refuse }: &Write<'_>,
    ) -> Verdict {
        let locked_out = &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
        let context = Context { now_ms, locked_out };
        self.administrators.admit_write(credential, request, &self.ledger, context)?;
        self.mode.admit_write(credential, request)?;
        self.spare_providers(request)?;
        // While a restore is held, root repeats what was lost, and a feed's revocations are among that.
        if let Some(objection) = self.ledger.objection_of_sources(&request.changes, self.mode.held)
        {
            return Ok(Some(objection));
        }
        self.admit_size(request, now_ms)?;
        if edition != Edition::First {
            self.admit_to_index(&request.changes)?;
        }
        let is_no_group = |name: &str| self.directory.is_no_group(name, &self.ledger);
        let objection =
            self.ledger.objection(&request.changes, refuse, is_no_group, |it| self.is_person(it));
        if objection.is_some() || edition == Edition::First {
            return Ok(objection);
        }
        let repeat = self.repeats.objection(request, &self.ledger);
        Ok(repeat.or_else(|| self.directory.objection(&request.changes, &self.ledger)))
    }

    /// What the receipt of `request` needs of this state.
    pub fn baseline(&self, Request { actor, changes, .. }: &Request<'_>) -> Baseline {
        let owned = self.administrators.rights(actor).and_then(|it| it.confinement());
        self.ledger
            .baseline(changes)
            .with_register(register::of(&self.directory, &self.administrators))
            .confined_to(owned)
    }

    /// Whether somebody has this name even while they hold nothing.
    pub(super) fn is_person(&self, name: &str) -> bool {
        self.directory.has_user(name) || self.administrators.contains(name)
    }

    /// The right may have been lost since an attempt that applied, even by that attempt.
    pub(crate) fn unless_applied(
        &self,
        heading: &Heading<'_>,
        refusal: Refusal,
    ) -> Result<Outcome, Refusal> {
        self.ledger
            .recall(heading)
            .filter(|it| matches!(it, Outcome::Repeated { .. }))
            .ok_or(refusal)
    }
}

/// Whether `request` gets a receipt. That of an owner without `read` is worked out on their stores
/// alone, so it would be false of any other change, or tell of what they may not know.
pub(crate) fn shows_receipt(all: &Administrators, ledger: &Ledger, request: &Request<'_>) -> bool {
    let owned = all.rights(request.actor).and_then(|it| it.confinement());
    owned.is_none_or(|owned| ledger.stay_within(&request.changes, owned))
}

/// The bytes of a write as the audit trail is given it. A provider's short request can be a long write.
fn recorded_bytes(news: &TrailInput) -> usize {
    let TrailInput::Event(event) = news else { return 0 };
    if let EventKind::Write(request, _) = &event.kind { request.len() } else { 0 }
}

fn outcome_of(done: Done) -> Outcome {
    match done {
        Done::Now => Outcome::Applied,
        Done::Before(first) => Outcome::Repeated { first },
    }
}

/// How the trail records an outcome. It has a repeated request that applied already, and will have
/// a model that was only told to wait.
pub(crate) fn audited(outcome: &Result<Outcome, Refusal>) -> Option<AuditOutcome> {
    match outcome {
        Ok(Outcome::Applied) => Some(AuditOutcome::Applied),
        Ok(Outcome::Repeated { .. }) => None,
        Ok(outcome) if outcome.must_wait() => None,
        Ok(Outcome::IdConflict | Outcome::PreconditionFailed { .. } | Outcome::Refused(_)) => {
            Some(AuditOutcome::Rejected)
        }
        Err(refusal) => Some(refusal.outcome()),
    }
}

pub(super) fn unreadable(position: Position, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "cannot read the entry at {position}, perhaps a newer release's: {error}"
    ))
}

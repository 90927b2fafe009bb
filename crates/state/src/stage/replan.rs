//! S1: the entries after a skipped one were planned for a state that will never be.
//!
//! A plan knows names by their ids, and holds verdicts. Both may be wrong once an earlier entry is
//! left out. So none of it is used: each request is judged again, and applied whole, at the position
//! where it was decided. The node serves nobody meanwhile, so no entry needs to be short.

use std::collections::{BTreeSet, HashMap};
use std::io;

use bytes::Bytes;
use inforce_api::AuditOutcome;
use inforce_audit::{Event, EventKind, TrailInput};
use inforce_index::Delta;
use inforce_ledger::{Op, Outcome, Request};
use inforce_log::{Body, Committed};
use inforce_protocol::Position;
use inforce_rights::{Credential, Refusal};
use inforce_scim::Directory;
use serde::de::DeserializeOwned;

use super::{Judgement, StageCommand, Step, Verdict};
use crate::command::{Command, Provision, Write};
use crate::execute::unreadable;
use crate::provision::{Answer, encode_answer};
use crate::shortfalls::{Attempt, RanOut};
use crate::{At, Consequences, State};

/// What the entries after an attempt show to have become of it.
#[derive(Clone, Default)]
pub(crate) struct Hindsight {
    /// The attempts that decided nothing.
    undecided: BTreeSet<Position>,
    /// The replies to those that were turned down.
    declined: HashMap<Position, Bytes>,
    /// The command of the entry that is about to be skipped.
    pub(crate) skipped: Bytes,
}

impl Hindsight {
    /// For an attempt that is known to have decided its request, and may have been `declined`.
    pub(crate) fn knowing(declined: Option<(Position, Bytes)>) -> Self {
        Self { declined: declined.into_iter().collect(), ..Self::default() }
    }
}

/// What an entry's success would have ended.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Effort {
    Stage(u64),
    Job(u64),
    /// By its sender and its key.
    Request(String, String),
    /// A provider's, by the key that its node has made up.
    Provision(String),
    /// By its entry, since it need not have a key.
    Act(Vec<u8>),
}

/// The request that `entry` starts with.
fn request_in(entry: &[u8]) -> Option<Effort> {
    let (id, actor) = match Command::decode(entry).ok()? {
        (Command::Write { .. }, rest) => postcard::from_bytes(rest).ok()?,
        (Command::Provision(it), _) => return Some(Effort::Provision(it.id.to_string())),
        (Command::Act(..), _) => return Some(Effort::Act(entry.to_vec())),
        _ => return None,
    };
    Some(Effort::Request(actor, id))
}

/// Follows each effort through the entries after a skipped one.
#[derive(Default)]
struct Attempts {
    /// The last attempt so far of each effort, with its number if it is a stage's step.
    latest: HashMap<Effort, (Position, u32)>,
    /// The attempts of each write that none with [more fuel](crate::shortfalls) has followed yet, and
    /// their own fuel.
    fueled: HashMap<Effort, Vec<(Position, u32)>>,
    /// Those writes, by the digests under which the state remembers them.
    digests: HashMap<u64, Effort>,
    open_stage: Option<u64>,
    /// Its stage, and its number there.
    first_step: Option<(u64, u32)>,
    /// The request of each stage.
    staged: HashMap<u64, Option<Effort>>,
    /// The request of each attempt, and the attempts of each request.
    requests: HashMap<Position, Effort>,
    of_request: HashMap<Effort, Vec<Position>>,
    hindsight: Hindsight,
}

impl Attempts {
    /// The leader goes on with `effort`. A repeat of a step has no higher `rank`.
    fn go_on(&mut self, effort: Option<Effort>, rank: u32) {
        let earlier = effort.and_then(|it| self.latest.remove(&it));
        self.hindsight.undecided.extend(earlier.filter(|it| it.1 < rank).map(|it| it.0));
    }

    /// The attempts of `request` so far that had less than this `fuel` have run out.
    fn outdo(&mut self, request: &Effort, fuel: u32) {
        let earlier = self.fueled.get_mut(request).into_iter();
        let with_less = earlier.flat_map(|all| all.extract_if(.., |it| it.1 < fuel));
        self.hindsight.undecided.extend(with_less.map(|it| it.0));
    }

    /// The leader lists writes that have run out, although no attempt with more fuel has followed.
    fn believe(&mut self, RanOut { as_of, writes }: &RanOut) {
        for (digest, fuel) in writes {
            let all = self.digests.get(digest).and_then(|it| self.fueled.get_mut(it)).into_iter();
            let listed =
                all.flat_map(|all| all.extract_if(.., |it| it.0 <= *as_of && it.1 <= *fuel));
            self.hindsight.undecided.extend(listed.map(|it| it.0));
        }
    }

    /// The entry at `position` works on `request`. An earlier attempt that had run out keeps its fuel.
    fn work_on(&mut self, request: Option<Effort>, position: Position, fuel: u32) {
        self.go_on(request.clone(), u32::MAX);
        if let Some(request) = request {
            self.outdo(&request, fuel);
            self.requests.insert(position, request.clone());
            self.of_request.entry(request).or_default().push(position);
        }
    }

    /// A key keeps such an outcome, so it was also that of any earlier attempt whose sender had left.
    fn decline(&mut self, position: Position, reply: &Bytes) {
        let outcome = postcard::from_bytes::<Result<Outcome, Refusal>>(reply);
        if let Ok(Ok(Outcome::Repeated { first })) = outcome
            && let write @ Some(Effort::Request(..)) = self.requests.get(&position)
            && write == self.requests.get(&first)
        {
            self.hindsight.undecided.remove(&first);
        }
        let is_kept =
            matches!(outcome, Ok(Ok(Outcome::PreconditionFailed { .. } | Outcome::Refused(_))));
        let attempts = self.requests.get(&position).filter(|_| is_kept);
        let attempts = attempts.and_then(|it| self.of_request.get_mut(it));
        let earlier = attempts.into_iter().flat_map(|all| all.extract_if(.., |it| *it < position));
        for attempt in earlier {
            self.hindsight.declined.entry(attempt).or_insert_with(|| reply.clone());
        }
        self.hindsight.declined.insert(position, reply.clone());
    }

    fn note(&mut self, position: Position, entry: &[u8]) {
        let Ok((command, rest)) = Command::decode(entry) else { return };
        let mut attempt = None;
        match command {
            Command::Fueled(fuel) => {
                self.work_on(request_in(rest), position, fuel);
                match (request_in(rest), Attempt::of(fuel, rest)) {
                    (Some(write), Some(it)) => {
                        self.digests.insert(it.digest(), write.clone());
                        self.fueled.entry(write).or_default().push((position, fuel));
                    }
                    (other, _) => attempt = other.map(|it| (it, 0)),
                }
            }
            Command::Forget(ran_out) => self.believe(&ran_out),
            Command::Write { .. } | Command::Provision(_) | Command::Act(..) => {
                self.work_on(request_in(entry), position, u32::MAX);
            }
            Command::SearchedInSecond(_) => self.work_on(request_in(rest), position, u32::MAX),
            Command::Searched(search) => {
                self.work_on(request_in(rest), position, u32::MAX);
                self.go_on(Some(Effort::Job(search.premise.job)), u32::MAX);
                attempt = Some((Effort::Job(search.premise.job), 0));
            }
            Command::Stage(StageCommand::Step { id, nth, step }) => {
                self.open_stage = Some(id);
                self.first_step.get_or_insert((id, nth));
                self.go_on(Some(Effort::Stage(id)), nth);
                // A stage's first bytes have the start of its request. A provider's follow a rewind.
                if let Step::Bytes = step {
                    self.staged.entry(id).or_insert_with(|| request_in(rest));
                }
                self.work_on(self.staged.get(&id).cloned().flatten(), position, u32::MAX);
                if let Step::Commit(_) | Step::CommitInSecond(..) = step {
                    attempt = Some((Effort::Stage(id), nth));
                }
            }
            Command::Stage(StageCommand::Abort) => {
                self.go_on(self.open_stage.map(Effort::Stage), u32::MAX);
            }
            Command::Stage(StageCommand::Open { id, .. }) => self.open_stage = Some(id),
            Command::Declined(of) if rest.is_empty() => {
                self.requests.get(&of).cloned().inspect(|it| self.outdo(it, u32::MAX));
                self.hindsight.undecided.insert(of);
            }
            Command::Declined(of) => self.decline(of, &Bytes::copy_from_slice(rest)),
            _ => {}
        }
        self.latest.extend(attempt.map(|(effort, rank)| (effort, (position, rank))));
    }
}

impl State {
    fn attempts_in(&self, skipped: &[u8], later: &[Committed]) -> Attempts {
        let mut attempts = Attempts::default();
        let begun = self.staging.as_ref().filter(|_| !self.staged_entry.is_empty());
        attempts.staged.extend(begun.map(|it| (it.id, request_in(&self.staged_entry))));
        let decoded = Command::decode(skipped).map(|it| it.0);
        // If it was overtaken, a later commit has decided its request.
        if let Ok(Command::Stage(StageCommand::Step { step: Step::Commit(_), .. })) = decoded {
            attempts.note(self.ledger.position().next(), skipped);
        }
        for entry in later {
            if let Body::Proposed { command: Some(command), .. } = &entry.body {
                attempts.note(entry.position, command);
            } else if entry.body == Body::Blank {
                // A new leader may abort a stage whose commit it has not applied yet.
                attempts.open_stage = None;
            }
        }
        attempts
    }

    /// Goes on as if the entries up to `last`, which an archive has lost, had been skipped. No cluster
    /// may serve this state. It only shows what the later entries had asked for.
    pub fn pass_lost(&mut self, last: Position, term: u64) -> io::Result<()> {
        while self.ledger.position() < last {
            let blank =
                Committed { position: self.ledger.position().next(), term, body: Body::Blank };
            self.apply(&blank, &mut Consequences::default())?;
        }
        Ok(())
    }

    /// Shows such a state the entries that come next, in place of any that it was shown before.
    pub fn look_ahead(&mut self, later: &[Committed]) {
        self.after_skip = Some(self.attempts_in(&[], later).hindsight);
    }

    /// Whether such a state has just failed to apply a request that `entry` had applied.
    pub fn has_dropped(&self, entry: &Committed, reply: &[u8], news: &[TrailInput]) -> bool {
        let Body::Proposed { command: Some(command), .. } = &entry.body else { return false };
        let had_applied = |it: &Hindsight| {
            !it.undecided.contains(&entry.position) && !it.declined.contains_key(&entry.position)
        };
        let is_refusal = |it: &TrailInput| matches!(it, TrailInput::Event(it) if it.outcome != AuditOutcome::Applied);
        let is_commit = || match Command::decode(command) {
            Ok((Command::Stage(StageCommand::Step { step, .. }), _)) => {
                matches!(step, Step::Commit(_) | Step::CommitInSecond(..))
            }
            _ => false,
        };
        self.after_skip.as_ref().is_some_and(had_applied)
            && (news.iter().any(is_refusal) || (reply.is_empty() && is_commit()))
    }

    /// Takes note that the entry with this `command` is about to be skipped, and that these come
    /// `later`. Returns the staged request that is lost with it, if one is.
    pub fn prepare_skip(&mut self, command: &Bytes, later: &[Committed]) -> Bytes {
        let attempts = self.attempts_in(command, later);
        let decoded = Command::decode(command).map(|it| it.0);
        // A stage whose request is whole can do without an unreadable piece, since none is used any more.
        let received = self.staged_entry.len();
        if let Some((id, nth)) = attempts.first_step.filter(|_| decoded.is_err())
            && let Some(staging) = self.open_staging(id).filter(|it| it.bytes as usize == received)
        {
            staging.next_step = staging.next_step.max(nth);
        }
        self.after_skip.get_or_insert(attempts.hindsight).skipped = command.clone();
        match decoded {
            Ok(Command::Stage(it @ StageCommand::Step { .. }))
                if !self.only_carries(self.ledger.position().next(), &it) =>
            {
                self.staged_entry.clone().freeze()
            }
            _ => Bytes::new(),
        }
    }

    /// Whether, after a skip, `command` does no more than bring a request's bytes to its commit. That
    /// reads no fact and changes none, so it is done even if its own entry is the skipped one.
    pub(crate) fn only_carries(&self, position: Position, command: &StageCommand) -> bool {
        match command {
            StageCommand::Open { .. } => true,
            StageCommand::Step { step, .. } => match step {
                Step::Bytes | Step::Rewind(_) | Step::Piece(_) => true,
                Step::Commit(_) | Step::CommitInSecond(..) => {
                    !self.decides_anew(At { position, ..self.latest })
                }
                Step::Amend(_) => false,
            },
            StageCommand::Abort | StageCommand::Guard { .. } | StageCommand::Nothing => false,
        }
    }

    /// Whether an entry has been skipped, and this one decided its request.
    pub(crate) fn decides_anew(&self, at: At) -> bool {
        self.after_skip.as_ref().is_some_and(|it| !it.undecided.contains(&at.position))
    }

    /// What the sender of this entry was told before a skip, if it was turned down. That stands.
    pub(crate) fn declined<Reply: DeserializeOwned>(&self, at: At) -> Option<Reply> {
        postcard::from_bytes(self.after_skip.as_ref()?.declined.get(&at.position)?).ok()
    }

    /// Does here the sweeping that `verdict` would have `write` wait for. The log has only the sweeps
    /// that were needed before the skip, and nobody will send the request again.
    pub(crate) fn sweep_for(
        &mut self,
        at: At,
        credential: Credential,
        write: &Write<'_>,
        mut verdict: Verdict,
        delta: &mut Delta,
    ) -> io::Result<Verdict> {
        while let Ok(Some(objection)) = verdict
            && self.decides_anew(at)
            && Outcome::Refused(objection).must_wait()
            && !self.ledger.is_out_of_fuel()
            && !self.ledger.has_key_of(&write.request)
        {
            self.ledger.take_fuel();
            let piece = self.ledger.sweep_ahead_of(&write.request.changes, objection.hazard);
            let Some(piece) = piece.map_err(io::Error::other)? else { break };
            delta.merge(piece);
            if !self.has_open_stage() && self.sweeps_for_stage() == 0 {
                self.staging = None;
            }
            verdict = self.screen(at.edition, at.unix_ms, credential, write);
        }
        Ok(verdict)
    }

    /// Makes way for the stage `id`. The skipped entry may have been the last one's commit, and the log
    /// has only the sweeps that it needed before the skip.
    pub(super) fn clear_last_stage(
        &mut self,
        at: At,
        id: u64,
        consequences: &mut Consequences,
    ) -> io::Result<()> {
        if self.open_staging(id).is_none() {
            self.abort_stage();
        }
        if self.sweeps_for_stage() == 0 {
            return Ok(());
        }
        while self.staging.as_ref().is_some_and(|it| it.following.is_some()) {
            self.follow_some(at.position)?;
        }
        let delta = self.ledger.clear_stage(at.position).map_err(io::Error::other)?;
        consequences.delta.merge(delta);
        self.staging = None;
        Ok(())
    }

    /// Stands in for a commit. Release 0.2 staged only writes, and they need no `judgement`.
    pub(super) fn commit_anew(
        &mut self,
        at: At,
        judgement: Option<&Judgement>,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let entry = std::mem::take(&mut self.staged_entry).freeze();
        let directory = self.staged_directory().cloned();
        self.abort_stage();
        let (command, rest) = Command::decode(&entry).map_err(|it| unreadable(at.position, it))?;
        let (Command::Provision(provision), Some(Judgement::Provision { outcome, answer })) =
            (command, judgement)
        else {
            return self.execute(at, &entry, None, consequences);
        };
        let request = Request::decode(rest).map_err(|it| unreadable(at.position, it))?;
        // Its sender may have lost the right between its plan and its commit.
        let (outcome, answer) = match self.declined::<Answer>(at) {
            Some(Err(refusal)) => (refusal.outcome(), encode_answer(&Err(refusal))),
            _ => (*outcome, answer.clone()),
        };
        self.provide_anew(at, &provision, request, directory, outcome, consequences)?;
        Ok(answer)
    }

    /// A rename also moves the tuples that only an older model admits, which a check may pin.
    fn fits_any_model(&self, op: &Op<'_>) -> bool {
        let fits = |op: Op<'_>| self.ledger.objection(&[op], &[], |_| false, |_| true).is_none();
        let fits_older = || {
            let pin: inforce_ledger::Pin = self.ledger.pin();
            let ids = Vec::from_iter(pin.store(op.store()?).ok()?.models().map(|it| it.id()));
            Some(ids.iter().any(|id| {
                let mut pinned: Op<'_> = Clone::clone(op);
                if let Op::WriteTuple { model, .. } = &mut pinned {
                    *model = Some(id);
                }
                fits(pinned)
            }))
        };
        fits(Clone::clone(op)) || fits_older() == Some(true)
    }

    /// The log has a provider's staged request only as the write that it came to. That goes by names,
    /// and applies but for the tuples that no longer fit their store.
    fn provide_anew(
        &mut self,
        at @ At { position, unix_ms, .. }: At,
        &Provision { ref actor, in_force, .. }: &Provision,
        mut request: Request<'_>,
        directory: Option<Directory>,
        outcome: AuditOutcome,
        consequences: &mut Consequences,
    ) -> io::Result<()> {
        request.changes.retain(|op| op.tuple().is_none() || self.fits_any_model(op));
        if outcome == AuditOutcome::Applied {
            let people = directory.as_ref().map(|it| self.new_people(it)).unwrap_or_default();
            let applied = self
                .ledger
                .with_new_people(people, |it| it.apply(position, at.witnessed_ms(), &request));
            if let Some(directory) = directory {
                self.ledger.succeed(directory.successions_since(&self.directory));
                self.directory = directory;
            }
            consequences.delta.merge(applied.map_err(io::Error::other)?.1);
        } else {
            self.ledger.pass(position);
        }
        let kind = EventKind::Write(request.encode().into(), self.ledger.take_effects());
        let api_token = self.administrators.token(actor.credential);
        consequences.news.push(
            Event {
                position,
                unix_ms,
                doubt_ms: at.doubt_ms(),
                in_force,
                outcome,
                kind,
                api_token,
            }
            .into(),
        );
        Ok(())
    }
}

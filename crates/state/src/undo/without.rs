//! An undo is a skip (S1) of requests that have applied, while a restore replays the archive.
//!
//! The archive is replayed twice. The first replay is the true one, and notes what became of each
//! attempt at a request. The second leaves out the mistakes. In it, an attempt that had decided nothing
//! does nothing, and one that was turned down is turned down again. Every other is judged again and
//! applied whole, with no plan and no limit on its fuel. So nothing has to be guessed from later
//! entries, as it must after an entry that no node can apply. What a later request does is worked out
//! from what it asked for, and a rename or a removal cannot carry the mistake along.

use std::collections::{BTreeSet, HashMap};
use std::io;

use bytes::Bytes;
use inforce_api::{Administration, AuditOutcome, Name, Reason};
use inforce_audit::{EventKind, TrailInput};
use inforce_ledger::{Outcome, Request};
use inforce_log::{Body, Committed, Skipped, Stamp};
use inforce_protocol::{NodeName, Position};
use inforce_rights::{Context, Done, ROOT_ACTOR};
use inforce_scim::{Naming, Operation};

use crate::command::Command;
use crate::provision::{Answer, Progress};
use crate::stage::{Hindsight, StageCommand, Step};
use crate::{At, Consequences, State};

/// What the true replay has shown.
#[derive(Default)]
pub struct Undo {
    /// The positions to leave out.
    mistakes: BTreeSet<Position>,
    /// Those at which a request has applied.
    found: BTreeSet<Position>,
    /// An attempt that is not listed has applied as it stands in the log.
    fates: HashMap<Position, Fate>,
    /// The provider's requests that have run out of fuel, by their keys. A stage may follow.
    ran_out: HashMap<String, Bytes>,
    renames: Vec<[Name; 2]>,
}

#[derive(Clone)]
enum Fate {
    /// It ran out of fuel, was overtaken, was told to wait, or was a retry.
    Undecided,
    /// With this reply.
    Declined(Bytes),
    /// Root has repeated a provider's request that an earlier restore had left out, as its changes.
    Repeated,
    /// A provider's request has applied.
    Provided {
        /// There is none if it was staged at once, since a stage has only the write that it came to.
        command: Option<Bytes>,
        is_partial: bool,
    },
}

/// How a later request may have come out otherwise than its sender meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It had applied, and without the mistakes it does not, or not wholly.
    Dropped,
    /// It has been applied as it was worked out with the mistakes.
    NotJudged,
    /// It stays refused, although [it may have been only for the mistakes](State::is_refused_for_mistakes).
    Refused,
}

/// An entry that can decide a request.
enum Attempt {
    /// With this command, less its fuel or its search.
    Whole(Bytes),
    Commit,
}

impl Undo {
    /// Of the requests at these positions.
    pub fn of(mistakes: impl IntoIterator<Item = Position>) -> Self {
        Self { mistakes: mistakes.into_iter().collect(), ..Self::default() }
    }

    /// In the order of the log.
    pub fn mistakes(&self) -> &BTreeSet<Position> {
        &self.mistakes
    }

    /// The first of them at which the true replay has applied no request.
    pub fn first_unfound(&self) -> Option<Position> {
        self.mistakes.difference(&self.found).next().copied()
    }

    /// The old and the new name of each user or group that a mistake has renamed.
    pub fn renames(&self) -> &[[Name; 2]] {
        &self.renames
    }

    fn note(&mut self, position: Position, fate: Fate) {
        if self.mistakes.first().is_some_and(|&first| first < position) {
            self.fates.insert(position, fate);
        }
    }
}

impl Attempt {
    fn of(entry: &Committed) -> Option<(Self, Stamp, &Bytes)> {
        let Body::Proposed { stamp, command: Some(command) } = &entry.body else { return None };
        Some((Self::within(command.clone())?, *stamp, command))
    }

    fn within(command: Bytes) -> Option<Self> {
        use Command::*;
        match Command::decode(&command).ok()? {
            (Write { .. } | Act(..) | Provision(_), _) => Some(Self::Whole(command)),
            (Within(_) | Fueled(_) | Searched(_) | SearchedInSecond(_), rest) => {
                Self::within(command.slice_ref(rest))
            }
            (Stage(StageCommand::Step { step, .. }), _) => {
                matches!(step, Step::Commit(_) | Step::CommitInSecond(..)).then_some(Self::Commit)
            }
            _ => None,
        }
    }
}

impl State {
    /// [Applies](Self::apply) an entry of the true replay, and notes in `undo` what has become of it.
    pub fn apply_noting(
        &mut self,
        entry: &Committed,
        consequences: &mut Consequences,
        undo: &mut Undo,
    ) -> io::Result<()> {
        let Some((attempt, ..)) = Attempt::of(entry) else {
            return self.apply(entry, consequences).map(drop);
        };
        let position = entry.position;
        let providers_key = providers_key(match &attempt {
            Attempt::Whole(command) => command,
            Attempt::Commit => &self.staged_entry,
        });
        let before_mistake = undo.mistakes.contains(&position).then(|| self.directory.clone());
        let reply = self.apply(entry, consequences)?;
        let fate = match (outcome_at(position, consequences), providers_key, attempt) {
            (None, Some(key), Attempt::Whole(command)) => {
                // The entry may be a slice of a whole record of the archive.
                undo.ran_out.insert(key, Bytes::copy_from_slice(&command));
                Fate::Undecided
            }
            (None, ..) => Fate::Undecided,
            (Some(AuditOutcome::Applied), key, attempt) => {
                if let Some(before) = before_mistake {
                    undo.found.insert(position);
                    undo.renames.extend(self.directory.renames_since(&before));
                }
                let is_partial = key.is_some() && is_partial(&reply);
                let command = match (key, attempt) {
                    (Some(key), Attempt::Commit) => undo.ran_out.get(&key).cloned(),
                    (_, Attempt::Whole(command)) if is_partial => Some(command),
                    _ if self.mode.held && repeats_provider(consequences) => {
                        undo.note(position, Fate::Repeated);
                        return Ok(());
                    }
                    _ => return Ok(()),
                };
                Fate::Provided { command, is_partial }
            }
            (Some(_), ..) => Fate::Declined(reply),
        };
        undo.note(position, fate);
        Ok(())
    }

    /// Applies an entry of the second replay. The state may be served only in a history of its own.
    pub fn apply_undoing(
        &mut self,
        entry: &Committed,
        consequences: &mut Consequences,
        undo: &Undo,
    ) -> io::Result<Option<Mishap>> {
        let position = entry.position;
        let is_affected = undo.mistakes.first().is_some_and(|&first| first <= position);
        let Some((attempt, stamp, logged)) = Attempt::of(entry).filter(|_| is_affected) else {
            return self.apply(entry, consequences).map(|_| None);
        };
        let fate = undo.fates.get(&position);
        let declined = match fate {
            Some(Fate::Declined(reply)) => Some((position, reply.clone())),
            _ => None,
        };
        self.after_skip = Some(Hindsight::knowing(declined));
        if undo.mistakes.contains(&position) {
            assert!(undo.found.contains(&position), "only a request that has applied is undone");
            self.skip_mistake(entry, stamp, logged, consequences)?;
            if let Attempt::Commit = attempt {
                self.abort_stage();
            }
            return Ok(None);
        }
        let command = match (fate, attempt) {
            // Its stage goes on, or else the next one clears it away.
            (Some(Fate::Undecided), _) => None,
            (Some(Fate::Provided { command: Some(command), .. }), Attempt::Commit) => {
                self.abort_stage();
                Some(command.clone())
            }
            (_, Attempt::Whole(command)) => Some(command),
            (_, Attempt::Commit) => Some(logged.clone()),
        };
        let is_providers = command.as_deref().and_then(providers_key).is_some();
        let body = Body::Proposed { stamp, command };
        let reply = self.apply(&Committed { position, term: entry.term, body }, consequences)?;
        let has_applied = outcome_at(position, consequences) == Some(AuditOutcome::Applied);
        Ok(match fate {
            Some(Fate::Undecided | Fate::Declined(_)) => {
                assert!(!has_applied, "the request at {position} had not applied");
                None
            }
            _ if !has_applied => Some(Mishap::Dropped),
            Some(Fate::Repeated | Fate::Provided { command: None, .. }) => Some(Mishap::NotJudged),
            Some(Fate::Provided { is_partial: true, .. }) => None,
            _ => (is_providers && is_partial(&reply)).then_some(Mishap::Dropped),
        })
    }

    /// Whether the next `entry` of the second replay was turned down, and might apply without the
    /// mistakes. After a mistaken removal, a real one is told that there is nobody to remove. Its sender
    /// takes that for done, and the undo would let that person back in.
    pub fn is_refused_for_mistakes(&self, entry: &Committed, undo: &Undo) -> bool {
        let Some(Fate::Declined(_)) = undo.fates.get(&entry.position) else { return false };
        // A stage cannot be tried without carrying it out.
        let Some((Attempt::Whole(command), stamp, _)) = Attempt::of(entry) else { return true };
        let Stamp { unix_ms, lead_ms, .. } = stamp;
        let at = At { position: entry.position, unix_ms, lead_ms, edition: self.edition() };
        match Command::decode(&command) {
            Ok((Command::Write { credential, .. }, rest)) => postcard::from_bytes(rest)
                .is_ok_and(|it| self.dry_run(unix_ms, credential, &it) == Ok(Outcome::Applied)),
            Ok((Command::Provision(provision), rest)) => Operation::decode(rest).is_ok_and(|it| {
                self.judge_provision(at, &provision, &it).outcome() == AuditOutcome::Applied
            }),
            Ok((Command::Act(act, ..), _)) if matches!(act.action, Administration::Rights(_)) => {
                let locked_out =
                    &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
                let context = Context { now_ms: unix_ms, locked_out };
                let allowed = self.admit_appointment(&act);
                let mut trial = (*self.administrators).clone();
                trial.apply(at.position, &act, Default::default(), allowed, &|_, _| true, context)
                    == Ok(Done::Now)
            }
            _ => false,
        }
    }

    fn skip_mistake(
        &mut self,
        &Committed { position, term, .. }: &Committed,
        stamp: Stamp,
        command: &Bytes,
        consequences: &mut Consequences,
    ) -> io::Result<()> {
        self.after_skip.get_or_insert_default().skipped = command.clone();
        // The archive keeps its bytes, and no node does.
        let skipped = Skipped {
            position,
            operator: ROOT_ACTOR.to_owned(),
            maybe_acknowledged: true,
            node: NodeName::from(0),
            file: Default::default(),
        };
        let body = Body::Skipped { stamp, skipped };
        self.apply(&Committed { position, term, body }, consequences)?;
        if let Some(TrailInput::Event(event)) = consequences.news.last_mut()
            && let EventKind::Act(skip) = &mut event.kind
        {
            skip.reason = Reason::new("undone by restore --without").ok();
        }
        Ok(())
    }
}

fn providers_key(command: &[u8]) -> Option<String> {
    match Command::decode(command).ok()?.0 {
        Command::Provision(provision) => Some(provision.id.to_string()),
        _ => None,
    }
}

/// Whether the last request has a line that names a provider's user or group.
fn repeats_provider(consequences: &Consequences) -> bool {
    let Some(TrailInput::Event(event)) = consequences.news.last() else { return false };
    let EventKind::Write(request, _) = &event.kind else { return false };
    Request::decode(request).is_ok_and(|it| it.changes.iter().any(|it| Naming::of(it).is_some()))
}

fn is_partial(reply: &[u8]) -> bool {
    matches!(postcard::from_bytes::<Answer>(reply), Ok(Ok(Ok(Progress::Partial))))
}

/// What the audit trail is to record of the request at `position`, if anything.
fn outcome_at(position: Position, consequences: &Consequences) -> Option<AuditOutcome> {
    let events = consequences.news.iter().rev().filter_map(|it| match it {
        TrailInput::Event(event) => Some(event),
        TrailInput::InForceStamp(_) => None,
    });
    let mut events = events.take_while(|it| it.position == position);
    events.find(|it| !matches!(it.kind, EventKind::Expiry(_))).map(|it| it.outcome)
}

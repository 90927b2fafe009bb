//! Extends what earlier releases did to their users to the other spellings of their names.
//!
//! Each pass takes a piece in each entry of the sweep. The first repeats the deactivations that release
//! 0.1 made. The others make [people](super::people) of the users and the leavers of 0.1 and 0.2.

use std::io;

use inforce_api::{AuditOutcome, DEACTIVATED, Name};
use inforce_audit::{Event, EventKind, InForceStamp};
use inforce_ledger::{Op, Request};
use inforce_rights::EXPIRY_ACTOR;
use inforce_scim::Id;
use serde::{Deserialize, Serialize};

use super::command::Edition;
use super::{At, Consequences, State};

const LEAVERS_PER_ENTRY: usize = 2_000;

/// How far those passes have come.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum OldLeavers {
    /// The id of the next subject to look at.
    From(u32),
    /// The first pass has ended, which was the only one before the third edition.
    Done,
    /// The next user to make a person of.
    Users(Option<Id>),
    /// The next subject to do that for, if it is deactivated.
    FormerUsers(u32),
    AllDone,
}

impl Default for OldLeavers {
    fn default() -> Self {
        Self::From(0)
    }
}

impl State {
    /// Whether an entry of the sweep has something to do.
    pub fn needs_sweep(&self) -> bool {
        self.sweeps_for_stage() > 0
            || self.has_old_leavers()
            || (self.old_leavers != OldLeavers::AllDone && self.directory.is_in_use())
            || self.ledger.needs_sweep()
    }

    pub(super) fn has_old_leavers(&self) -> bool {
        match self.old_leavers {
            OldLeavers::From(_) => self.directory.may_have_leavers(&self.ledger),
            OldLeavers::Users(_) | OldLeavers::FormerUsers(_) => true,
            OldLeavers::Done | OldLeavers::AllDone => false,
        }
    }

    /// There is no pass to make if nobody had left before the first entry of a later `edition`.
    pub(super) fn note_edition(&mut self, edition: Edition) {
        let is_in_first_pass = matches!(self.old_leavers, OldLeavers::From(_));
        if edition != Edition::First && is_in_first_pass && !self.has_old_leavers() {
            self.old_leavers = OldLeavers::Done;
        }
        if edition >= Edition::Third && self.old_leavers == OldLeavers::Done {
            self.old_leavers = match self.directory.is_in_use() {
                true => OldLeavers::Users(None),
                false => OldLeavers::AllDone,
            };
            self.match_old_administrators();
        }
    }

    pub(super) fn sweep_old_leavers(
        &mut self,
        at @ At { position, unix_ms, .. }: At,
        in_force: InForceStamp,
        consequences: &mut Consequences,
    ) -> io::Result<()> {
        let mut changes = Vec::new();
        let mut people = Vec::new();
        let reason = if let OldLeavers::From(first) = self.old_leavers {
            let (leavers, next) =
                self.ledger.page_of_members(DEACTIVATED, first, LEAVERS_PER_ENTRY);
            self.old_leavers = next.map_or(OldLeavers::Done, OldLeavers::From);
            changes = self.with_staff(|staff| {
                self.directory.extend_deactivations(&leavers, &self.ledger, staff)
            });
            "SCIM: extend deactivations to other spellings"
        } else {
            // That changes no fact. It does change answers, so the audit trail needs its time.
            people = self.next_old_people();
            "SCIM: extend lock-outs and blocks to other spellings"
        };
        if changes.is_empty() && people.is_empty() {
            return Ok(());
        }
        let request = Request {
            id: &position.to_string(),
            actor: EXPIRY_ACTOR,
            reason: Some(reason),
            preconditions: Vec::new(),
            changes: changes.iter().map(Op::from).collect(),
        };
        let applied = self.ledger.with_new_people(people, |it| it.apply(position, 0, &request));
        let (_, delta) = applied.map_err(io::Error::other)?;
        consequences.delta.merge(delta);
        let kind = EventKind::Write(request.encode().into(), self.ledger.take_effects());
        let outcome = AuditOutcome::Applied;
        consequences.news.push(
            Event {
                position,
                unix_ms,
                doubt_ms: at.doubt_ms(),
                in_force,
                outcome,
                kind,
                api_token: None,
            }
            .into(),
        );
        Ok(())
    }

    fn next_old_people(&mut self) -> Vec<Name> {
        let mut names = Vec::new();
        self.old_leavers = match self.old_leavers {
            OldLeavers::Users(first) => {
                let rest;
                (names, rest) = self.directory.page_of_users(first, LEAVERS_PER_ENTRY);
                rest.map_or(OldLeavers::FormerUsers(0), |it| OldLeavers::Users(Some(it)))
            }
            OldLeavers::FormerUsers(first) => {
                let rest;
                (names, rest) = self.ledger.page_of_members(DEACTIVATED, first, LEAVERS_PER_ENTRY);
                rest.map_or(OldLeavers::AllDone, OldLeavers::FormerUsers)
            }
            other => other,
        };
        self.new_people_among(names, &self.directory)
    }
}

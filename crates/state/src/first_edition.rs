//! Replays the entries of release 0.1 that were held to a cost. It predicted what a request would
//! cost, and one that was taken for cheaper applied nothing. So nothing here may ever change.

use std::cell::Cell;
use std::io;

use bytes::Bytes;
use inforce_scim::Operation;
use serde::{Deserialize, Serialize};

use super::command::{Command, Edition, Write};
use super::execute::unreadable;
use super::{At, Consequences, State};

/// What applying a command was taken to cost. The order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cost {
    /// As much as its size says.
    Usual,
    /// A millisecond or two.
    Brief,
    /// A search of the state, of up to about 100 ms.
    Search,
    /// As much as the longest command.
    OpenEnded,
}

/// The memberships above a sender that judging their rights may read: about 25 µs, and 1 ms.
const USUAL_STEPS: usize = 500;
const BRIEF_STEPS: usize = 20_000;

impl State {
    /// Carries out `command` if it costs no more than `cost`. Otherwise the reply is empty.
    pub(super) fn execute_within(
        &mut self,
        cost: Cost,
        at: At,
        command: &Bytes,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let (decoded, rest) =
            Command::decode(command).map_err(|error| unreadable(at.position, error))?;
        let sender = decoded.sender(rest);
        let is_judged_in = |steps| sender.as_ref().is_none_or(|it| self.judges_within(it, steps));
        let ignores_case = at.edition != Edition::First;
        let is_within = match cost {
            Cost::Usual | Cost::Brief
                if ignores_case && self.has_many_spellings(&decoded, rest) =>
            {
                false
            }
            Cost::Usual => is_judged_in(USUAL_STEPS) && !self.renames_user(&decoded, rest),
            Cost::Brief => {
                is_judged_in(BRIEF_STEPS) && self.applies_briefly(&decoded, rest, ignores_case)
            }
            Cost::Search | Cost::OpenEnded => true,
        };
        if is_within {
            return self.execute(at, command, None, consequences);
        }
        if let Some(sender) = sender {
            self.charge(&sender, command.len(), self.usage(), at.unix_ms);
        }
        Ok(Bytes::new())
    }

    /// Whether this many `steps` tell if `sender` is locked out, under all of their names.
    fn judges_within(&self, sender: &str, steps: usize) -> bool {
        let left = Cell::new(steps);
        let is_enough = Cell::new(true);
        self.directory.locks_out(sender, |name| {
            let mut steps = left.get();
            is_enough.set(self.ledger.has_groups_within(name, &mut steps));
            left.set(steps);
            !is_enough.get()
        });
        is_enough.get()
    }

    /// A request that repeats a user's name is taken for cheap, but a rename may have overtaken it.
    fn renames_user(&self, command: &Command, rest: &[u8]) -> bool {
        let Command::Provision(_) = command else { return false };
        Operation::decode(rest).is_ok_and(|operation| {
            operation.user_name().is_some_and(|(id, name)| !self.directory.is_named(id, name))
        })
    }

    fn has_many_spellings(&self, command: &Command, rest: &[u8]) -> bool {
        matches!(command, Command::Provision(_))
            && Operation::decode(rest)
                .is_ok_and(|it| !self.directory.has_few_spellings(&it, &self.ledger))
    }

    fn applies_briefly(&self, command: &Command, rest: &[u8], ignores_case: bool) -> bool {
        match command {
            Command::Write { .. } => {
                postcard::from_bytes(rest).is_ok_and(|it| self.writes_briefly(&it))
            }
            Command::Provision(_) => Operation::decode(rest).is_ok_and(|operation| {
                self.directory.applies_briefly(&operation, &self.ledger, ignores_case)
            }),
            _ => true,
        }
    }

    fn writes_briefly(&self, Write { request, refuse }: &Write<'_>) -> bool {
        let Self { ledger, administrators, .. } = self;
        let changes = &request.changes;
        let has_scope = administrators.rights(request.actor).is_some_and(|it| !it.change);
        ledger.offboards_briefly(changes)
            && ledger.redefines_briefly(changes)
            && ledger.guards_briefly(changes, refuse)
            && (!has_scope
                || (ledger.checks_ancestry_briefly(changes)
                    && ledger.checks_tuples_briefly(changes)))
    }
}

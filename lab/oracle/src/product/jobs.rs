//! What a leader does with a request that one entry cannot apply, and a follower that must keep up.

use bytes::Bytes;
use inforce_api::{Administration, Problem, Receipt, WriteRequest};
use inforce_ledger::{Outcome, Request};
use inforce_rights::{Actor, Credential, Refusal};
use inforce_standalone::{Applied, Entry, Job, Standalone, Storage, Wanted, fueled, is_amendment};
use serde_json::json;

use super::node::{Node, decode};
use super::read;
use crate::step::Trouble;

/// Who sends the requests whose sender is dismissed. No history has the name otherwise.
const CLERK: &str = "clerk";

/// The follower starts again from its snapshot after so many entries.
const RESTART_EVERY: u64 = 13;

/// It takes one after so many too. So it starts from a base and many deltas.
const SAVE_EVERY: u64 = 5;

/// A request whose job is under way.
pub(crate) struct Staged {
    pub(crate) write: WriteRequest,
    pub(crate) sender: Actor,
    pub(crate) trouble: Trouble,
    job: Job,
    /// Its last entry, if that has been made and is yet to be logged.
    late: Option<Bytes>,
}

/// Applies the leader's entries to another state, which must come to the very same.
pub(super) struct Follower(pub(super) Standalone, Storage);

impl Follower {
    pub(super) fn of(machine: Standalone) -> Self {
        Self(machine, Storage::default())
    }

    pub(super) fn follow(&mut self, entry: Option<&Bytes>, now_ms: u64, leaders: &Applied) {
        self.0.now_ms = now_ms;
        let own = match entry {
            Some(entry) => self.0.apply(entry),
            None => self.0.elect(),
        };
        let outcome = |it: &Applied| (it.reply.clone(), it.delta.clone(), it.work);
        assert_eq!(outcome(&own), outcome(leaders), "a follower has gone another way");
        let position = self.0.ledger().position().0;
        if position.is_multiple_of(SAVE_EVERY) || position.is_multiple_of(RESTART_EVERY) {
            self.1.save(&mut self.0).expect("a node takes a snapshot");
        }
        if position.is_multiple_of(RESTART_EVERY) {
            self.1.restart(&mut self.0).expect("a node reads its own snapshot");
        }
    }
}

impl Node {
    /// Logs `entry` with the node's fuel, and has a job do it if that runs out.
    pub(super) fn submit(&mut self, entry: &Bytes) -> Bytes {
        let Some(fuel) = self.fuel else { return self.append(entry) };
        let mut reply = self.append_for_job(&fueled(fuel, entry));
        let mut job = Job::new(entry.clone(), self.position().0 << 16);
        self.jobs += u64::from(reply.is_empty());
        while reply.is_empty() {
            let wanted = self.machine.next_of(&mut job).expect("it has not finished");
            reply = self.append_for_job(&wanted.entry);
        }
        self.note_outcome(entry, &reply);
        reply
    }

    fn append_for_job(&mut self, entry: &Bytes) -> Bytes {
        let reply: Bytes = self.append(entry);
        if reply.is_empty() && !is_amendment(entry) {
            self.idle_entries.push(self.position());
        }
        if *entry == Entry::Sweep.encode() {
            self.idle_sweeps.push(self.position());
        }
        reply
    }

    pub(crate) fn stage(&mut self, write: WriteRequest, trouble: Trouble) -> Staged {
        let sender = if trouble == Trouble::Dismissal { self.appoint() } else { Actor::root() };
        let job = Job::with_stage(Entry::Write(&sender, &write).encode(), self.position().0 << 16);
        let job =
            if let Trouble::FewPlans(plans) = trouble { job.with_plans_left(plans) } else { job };
        Staged { write, sender, trouble, job, late: None }
    }

    /// Its sender tries again, since the job has ended with its history.
    pub(crate) fn retry(&self, staged: &mut Staged) {
        let entry: Bytes = Entry::Write(&staged.sender, &staged.write).encode();
        staged.job = Job::with_stage(entry, self.position().0 << 16);
        staged.late = None;
    }

    fn appoint(&mut self) -> Actor {
        let clerk = json!({"name": CLERK, "rights": {"change": true}, "directory": "outside"});
        let appointment = Administration::Rights(read(&json!({"appoint": clerk})));
        self.act(Actor::root(), appointment).expect("root appoints anybody");
        let credential = Credential::Provider { expires_unix_ms: u64::MAX };
        Actor { name: read(&CLERK.into()), credential }
    }

    /// Dismisses the sender of a request that lacks only its last entry.
    pub(crate) fn dismiss(&mut self, staged: &mut Staged) {
        self.advance(staged, u64::MAX);
        let dismissal = Administration::Rights(read(&json!({"dismiss": {"name": CLERK}})));
        self.act(Actor::root(), dismissal).expect("root dismisses anybody");
    }

    /// Logs at most so many `entries` of the job, but not its last.
    pub(crate) fn advance(&mut self, staged: &mut Staged, entries: u64) {
        for _ in 0..if staged.late.is_none() { entries } else { 0 } {
            match self.machine.next_of(&mut staged.job).expect("it has not finished") {
                Wanted { entry, is_last: true } => {
                    staged.late = Some(entry);
                    return;
                }
                Wanted { entry, .. } => _ = self.append_for_job(&entry),
            }
        }
    }

    /// Gets the request applied, and gives its receipt and how often its last entry came too late.
    pub(crate) fn finish(&mut self, mut staged: Staged) -> (Result<Receipt, Problem>, usize) {
        let sender = staged.sender.clone();
        let mut misses = 0;
        loop {
            self.advance(&mut staged, 1);
            let Some(last) = staged.late.take() else { continue };
            let before = self.machine.fork(&sender, &staged.write);
            let reply = self.append_for_job(&last);
            if reply.is_empty() {
                misses += 1;
                continue;
            }
            self.note_outcome(&Entry::Write(&sender, &staged.write).encode(), &reply);
            let outcome = decode::<Result<Outcome, Refusal>>(&reply);
            if outcome.as_ref().is_ok_and(|it| it.must_wait()) {
                self.reclaim(usize::MAX);
                staged = self.stage(staged.write, Trouble::None);
                continue;
            }
            let request = Request::new(&staged.write, &sender.name);
            let accepted =
                outcome.map_err(Problem::from).and_then(|it| it.accept(&request.changes));
            self.writes.extend(accepted.is_ok().then_some(self.position()));
            let receipt =
                || before.baseline(&request).receipt(&request.changes, self.machine.now_ms);
            return (accepted.map(|()| receipt()), misses);
        }
    }
}

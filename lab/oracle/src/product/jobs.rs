//! What a leader does with a request that one entry cannot apply, and a follower that must keep up.

use bytes::Bytes;
use inforce_api::{Problem, Receipt, WriteRequest};
use inforce_audit::Trail;
use inforce_ledger::{Outcome, Request};
use inforce_rights::{Actor, Refusal};
use inforce_standalone::{Applied, Entry, Job, Standalone, Wanted, fueled};

use super::node::{Node, decode};

/// The follower starts again from its snapshot after so many entries.
const RESTART_EVERY: u64 = 13;

/// A request whose job is under way.
pub(crate) struct Staged {
    pub(crate) write: WriteRequest,
    job: Job,
    /// Its last entry, if that has been made and is yet to be logged.
    late: Option<Bytes>,
}

/// Applies the leader's entries to another state, which must come to the very same.
pub(super) struct Follower(pub(super) Standalone);

impl Follower {
    pub(super) fn follow(&mut self, entry: Option<&Bytes>, now_ms: u64, leaders: &Applied) {
        self.0.now_ms = now_ms;
        let own = match entry {
            Some(entry) => self.0.apply(entry),
            None => self.0.elect(),
        };
        let outcome = |it: &Applied| (it.reply.clone(), it.delta.clone(), it.work);
        assert_eq!(outcome(&own), outcome(leaders), "a follower has gone another way");
        if self.0.ledger().position().0.is_multiple_of(RESTART_EVERY) {
            self.0.restart(&mut Trail::default()).expect("a node reads its own snapshot");
        }
    }
}

impl Node {
    /// Logs `entry` with the node's fuel, and has a job do it if that runs out.
    pub(super) fn submit(&mut self, entry: &Bytes) -> Bytes {
        let Some(fuel) = self.fuel else { return self.append(entry) };
        let mut reply = self.append(&fueled(fuel, entry));
        let mut job = Job::new(entry.clone(), self.position().0 << 16);
        self.jobs += u64::from(reply.is_empty());
        while reply.is_empty() {
            let wanted = self.machine.next_of(&mut job).expect("it has not finished");
            reply = self.append(&wanted.entry);
        }
        reply
    }

    pub(crate) fn stage(&mut self, write: WriteRequest) -> Staged {
        let entry = Entry::Write(&Actor::root(), &write).encode();
        Staged { write, job: Job::with_stage(entry, self.position().0 << 16), late: None }
    }

    /// Logs at most so many `entries` of the job, but not its last.
    pub(crate) fn advance(&mut self, staged: &mut Staged, entries: u64) {
        for _ in 0..if staged.late.is_none() { entries } else { 0 } {
            match self.machine.next_of(&mut staged.job).expect("it has not finished") {
                Wanted { entry, is_last: true } => {
                    staged.late = Some(entry);
                    return;
                }
                Wanted { entry, .. } => _ = self.append(&entry),
            }
        }
    }

    /// Gets the request applied, and gives its receipt and how often its last entry came too late.
    pub(crate) fn finish(&mut self, mut staged: Staged) -> (Result<Receipt, Problem>, usize) {
        let root = Actor::root();
        let mut misses = 0;
        loop {
            self.advance(&mut staged, 1);
            let Some(last) = staged.late.take() else { continue };
            let before = self.machine.fork(&root, &staged.write);
            let reply = self.append(&last);
            if reply.is_empty() {
                misses += 1;
                continue;
            }
            let outcome = decode::<Result<Outcome, Refusal>>(&reply);
            if outcome.as_ref().is_ok_and(|it| it.must_wait()) {
                self.reclaim(usize::MAX);
                staged = self.stage(staged.write);
                continue;
            }
            let request = Request::new(&staged.write, &root.name);
            let accepted =
                outcome.map_err(Problem::from).and_then(|it| it.accept(&request.changes));
            let receipt =
                || before.baseline(&request).receipt(&request.changes, self.machine.now_ms);
            return (accepted.map(|()| receipt()), misses);
        }
    }
}

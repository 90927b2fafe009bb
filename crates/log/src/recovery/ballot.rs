//! D10: a majority votes for a skip's or a forced excuse's history before it is founded.
//!
//! The founding is then an entry of a leader that was elected in the term of its generation. If the
//! old history goes on all the same, it does so in a later term, so the ends of two logs show which
//! of them is stale.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_protocol::NodeName;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::OperateError;
use crate::disk::{Contents, Disk, Edit, off_thread};
use crate::history::HistoryId;
use crate::net::{Request, RpcClient};
use crate::operate::{FORMATION_POLL, command, unreachable};
use crate::run::Run;
use crate::types::{LogId, Vote};

/// Many rounds of a repair, each of which ends with a look at the ballots.
const VOTE_TIMEOUT: Duration = Duration::from_secs(30);

/// The calls that wait for the node's vote.
pub(crate) type Ballots = Mutex<Vec<(Ballot, oneshot::Sender<bool>)>>;

/// A request to vote for a history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub(crate) history: HistoryId,
    /// The history and the end of the log that it is to be founded from.
    pub(crate) source: Option<HistoryId>,
    pub(crate) last: Option<LogId>,
}

impl Ballot {
    /// Raises the generation above a voter's `term`, whatever the clock has said.
    pub(crate) fn above(self, term: u64) -> Self {
        let term = term.max(self.last.map_or(0, |id| id.leader_id.term));
        let generation = self.history.generation.max(term + 1);
        Self { history: HistoryId { generation, ..self.history }, ..self }
    }

    /// As in Raft, a node votes once in a term, and for no log that is lower than its own.
    pub(crate) fn is_granted_by(&self, log: &Contents) -> bool {
        log.term() < self.history.generation
            && log.history() <= self.source
            && log.last() <= self.last
    }

    /// What records the vote. An empty log needs nothing, since it is no witness.
    pub(crate) fn record(&self, voter: NodeName, log: &Contents) -> Option<Edit> {
        log.last().map(|_| Edit::Vote(Vote::new(self.history.generation, voter)))
    }

    /// Succeeds once each of `voters` has its vote on its disk.
    pub(crate) async fn put_to(
        self,
        voters: impl Iterator<Item = &RpcClient>,
    ) -> Result<(), OperateError> {
        let votes = join_all(voters.map(|voter| command(voter, Request::Ballot(self))));
        votes.await.into_iter().collect()
    }
}

impl Run {
    /// Leaves the vote to whoever owns the disk, so that no copy replaces it and Raft never misses it.
    pub(crate) async fn await_vote(&self, ballot: Ballot) -> Result<(), OperateError> {
        let (reply, vote) = oneshot::channel();
        self.repairing.ballots.lock().push((ballot, reply));
        let repaired = async {
            while self.history.get().is_none() {
                sleep(FORMATION_POLL).await;
            }
            self.repairing.ballots.lock().clear();
        };
        let is_granted = tokio::select! {
            biased;
            vote = timeout(VOTE_TIMEOUT, vote) => vote == Ok(Ok(true)),
            () = repaired => false,
        };
        if is_granted { Ok(()) } else { Err(self.no_vote()) }
    }

    pub(crate) fn no_vote(&self) -> OperateError {
        unreachable(
            self.name,
            "it has restarted or gone on; repeat the command if the nodes still wait",
        )
    }

    pub(crate) async fn answer_ballots(&self, disk: &Disk) -> io::Result<()> {
        let ballots = std::mem::take(&mut *self.repairing.ballots.lock());
        for (ballot, reply) in ballots {
            _ = reply.send(self.vote(disk, ballot).await?);
        }
        Ok(())
    }

    /// False if the vote is refused.
    pub(crate) async fn vote(&self, disk: &Disk, ballot: Ballot) -> io::Result<bool> {
        if !ballot.is_granted_by(&disk.contents()) {
            return Ok(false);
        }
        let record = ballot.record(self.name, &disk.contents());
        record.into_iter().for_each(|edit| disk.write(edit));
        disk.sync().await?;
        let memory = self.memory.clone();
        off_thread(move || memory.note_vote(ballot.history.generation)).await?;
        *self.repairing.voted_for.lock() = Some(ballot.history);
        Ok(true)
    }
}

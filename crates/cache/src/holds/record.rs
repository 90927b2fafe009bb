//! Keeps this agent on the log's record for as long as it may have sessions (L8).
//!
//! The cache's thread says whether it needs to be on record, and takes no hold until the log says so. A task
//! tells the nodes. It first notes the agent's name in a file, so that after a crash the server's next agent
//! can take that name off the record.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inforce_link::{Dialer, LinkError, Purpose};
use inforce_protocol::{
    AgentId, HoldsStatement, NodeAddress, Origin, Position, RecordRequest, Recorded, RelayId, Stint,
};
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Desk;
use crate::Progress;
use crate::backoff::{dial, pause};
use crate::state::THIS_AGENT;

/// In the agent's directory. It exists while the agent that it names may be on record.
const FILE: &str = "on-record";

/// A hold waits no longer for a slow disk. Without the file, a crash leaves the server missing.
const DISK_TIMEOUT: Duration = Duration::from_millis(500);

/// The next node is asked too if one has not answered by then.
const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// Outlasts an election. By then the list of nodes may have changed.
const START_OVER_AFTER: Duration = Duration::from_secs(10);

/// An operator may strike off a server that is well, so it says again that it is on record. That takes no
/// entry if it still is.
const REPEAT_EVERY: Duration = Duration::from_secs(30);

/// The same while the cluster's version keeps no record.
const RETRY_EVERY: Duration = Duration::from_secs(3);

/// What the agent wants the log of one history to say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Wish {
    origin: Origin,
    stint: Stint,
}

/// What the cache's thread and the task share.
#[derive(Default)]
pub(super) struct Record {
    wish: watch::Sender<Wish>,
    /// The last wish that has come true, and from which position on.
    granted: watch::Sender<Option<(Wish, Position)>>,
    is_covered: watch::Sender<bool>,
}

impl Record {
    /// Says whether the agent, which follows `origin`, may have sessions.
    pub(super) fn state(&self, origin: Origin, has_sessions: bool) {
        let last = *self.wish.borrow();
        let wish = Wish { origin, stint: last.stint.saying(has_sessions) };
        if wish != last {
            self.wish.send_replace(wish);
        }
    }

    pub(super) fn note_cover(&self, is_covered: bool) {
        if *self.is_covered.borrow() != is_covered {
            self.is_covered.send_replace(is_covered);
        }
    }

    /// An agent that went on record before it was on the rolls would be missing in between.
    async fn until_due(&self, stint: Stint) {
        _ = self.is_covered.subscribe().wait_for(|&it| it || !stint.is_on_record()).await;
    }

    /// The agent has been cut off, so an operator may have struck it off. It begins another stint.
    pub(super) fn renew(&self) {
        self.wish.send_if_modified(|Wish { stint, .. }| {
            if stint.is_on_record() {
                *stint = stint.saying(false).saying(true);
            }
            stint.is_on_record()
        });
    }

    /// Whether a cache at `position` may take a hold. Every node keeps the later entries apart (L3).
    pub(super) fn admits(&self, position: Position) -> bool {
        let wish = *self.wish.borrow();
        wish.stint.is_on_record()
            && self.granted.borrow().is_some_and(|(it, at)| it == wish && at <= position)
    }

    /// Whether the agent has last said that it may have sessions.
    pub(super) fn is_wanted(&self) -> bool {
        self.wish.borrow().stint.is_on_record()
    }

    /// Whether the agent is known to be off the record.
    pub(super) fn is_clear(&self) -> bool {
        let wish = *self.wish.borrow();
        wish.stint == Stint::default()
            || !wish.stint.is_on_record() && self.granted.borrow().is_some_and(|it| it.0 == wish)
    }

    pub(super) async fn until_clear(&self) {
        let mut granted = self.granted.subscribe();
        while !self.is_clear() {
            _ = granted.changed().await;
        }
    }
}

/// The task that tells the nodes.
pub(crate) struct Clerk {
    pub(crate) desk: Desk,
    pub(crate) dialer: Dialer,
    pub(crate) progress: watch::Receiver<Progress>,
    /// The agent's directory.
    pub(crate) directory: Option<PathBuf>,
}

impl Clerk {
    pub(crate) async fn run(mut self) {
        _ = self.progress.wait_for(|it| !it.nodes.is_empty()).await;
        let record = self.desk.record();
        let mut wishes = record.wish.subscribe();
        if let Some(agent) = self.in_file(read).await.flatten() {
            let statement = || {
                let Wish { origin, .. } = *record.wish.borrow();
                HoldsStatement { origin, agent, stint: Stint::LAST }
            };
            self.insist(statement).await;
            self.in_file(std::fs::remove_file).await;
        }
        let mut is_in_file = false;
        _ = wishes.wait_for(|it| it.stint != Stint::default()).await;
        loop {
            let wish @ Wish { origin, stint } = *wishes.borrow_and_update();
            if stint.is_on_record() && !std::mem::replace(&mut is_in_file, true) {
                self.in_file(|file| inforce_files::write(&file, THIS_AGENT.to_string())).await;
            }
            let statement = HoldsStatement { origin, agent: *THIS_AGENT, stint };
            let position = tokio::select! {
                position = self.insist(|| statement) => position,
                _ = wishes.wait_for(|it| *it != wish) => continue,
            };
            if !stint.is_on_record() && std::mem::take(&mut is_in_file) {
                self.in_file(std::fs::remove_file).await;
            }
            record.granted.send_replace(Some((wish, position.unwrap_or(Position::ZERO))));
            self.desk.wake();
            let again = if position.is_some() { REPEAT_EVERY } else { RETRY_EVERY };
            tokio::select! {
                _ = wishes.changed() => {}
                () = sleep(again), if stint.is_on_record() => {}
            }
        }
    }

    /// A failure only leaves the server missing after a crash, so it stops no hold.
    async fn in_file<T: Send + 'static>(&self, work: fn(PathBuf) -> io::Result<T>) -> Option<T> {
        let file = self.directory.as_ref()?.join(FILE);
        match timeout(DISK_TIMEOUT, spawn_blocking(move || work(file))).await.ok()?.ok()? {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%error, "cannot use the file {FILE:?} in the agent's directory");
                None
            }
            done => done.ok(),
        }
    }

    /// From which position the log says so, or nothing if the cluster keeps no record.
    async fn insist(&self, statement: impl Fn() -> HoldsStatement) -> Option<Position> {
        loop {
            let Progress { mut nodes, relay, .. } = self.progress.borrow().clone();
            nodes.shuffle(&mut rand::rng());
            // The node that the cache follows is known to answer.
            nodes.sort_by_key(|node| relay != Some(RelayId::Node(node.name)));
            let statement = statement();
            let attempts = (0..).zip(&nodes).map(|(nth, it)| self.keep_asking(nth, it, statement));
            let mut attempts = FuturesUnordered::from_iter(attempts);
            if let Ok(Some(position)) = timeout(START_OVER_AFTER, attempts.next()).await {
                return position;
            }
            tracing::warn!(
                "no node has noted whether this server has sessions, and new holds wait for that"
            );
        }
    }

    async fn keep_asking(
        &self,
        nth: u32,
        node: &NodeAddress,
        statement: HoldsStatement,
    ) -> Option<Position> {
        if nth > 0 {
            sleep(HEDGE_AFTER * nth).await;
        }
        let mut failures = 0;
        loop {
            match self.ask(node, statement).await {
                Ok(Recorded::At(position)) => return Some(position),
                Ok(Recorded::NotKept) => return None,
                Ok(Recorded::Failed(why)) => tracing::debug!(%node, why, "not on record"),
                Err(error) => tracing::debug!(%node, %error, "not on record"),
            }
            failures += 1;
            pause(failures).await;
            self.desk.record().until_due(statement.stint).await;
        }
    }

    async fn ask(&self, node: &NodeAddress, it: HoldsStatement) -> Result<Recorded, LinkError> {
        let mut link = dial(&self.dialer, &node.clone().into(), Purpose::Records, 0).await?;
        self.desk.record().until_due(it.stint).await;
        link.send(&RecordRequest::Holds(it)).await?;
        link.receive().await
    }
}

fn read(file: PathBuf) -> io::Result<Option<AgentId>> {
    let agent = std::fs::read_to_string(file)?.parse().map_err(io::Error::other)?;
    Ok(Some(agent).filter(|&it| it != *THIS_AGENT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_waits_for_the_entry_of_its_own_stint_and_history() {
        let record = Record::default();
        let grant = |at| record.granted.send_replace(Some((*record.wish.borrow(), Position(at))));
        record.state(Origin(1), true);
        assert!(!record.admits(Position(9)) && !record.is_clear());
        grant(5);
        assert_eq!([4, 5].map(|at| record.admits(Position(at))), [false, true]);
        // The request to be taken off may have applied, although no reply has come.
        record.state(Origin(1), false);
        record.state(Origin(1), true);
        assert!(!record.admits(Position(9)));
        grant(7);
        record.state(Origin(2), true);
        assert!(!record.admits(Position(9)));
        record.state(Origin(2), false);
        assert!(!record.is_clear());
        grant(8);
        assert!(record.is_clear() && !record.admits(Position(9)));
    }
}

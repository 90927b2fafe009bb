//! The task that tells the nodes whether this agent may have sessions, and that those before it have none
//! that it does not answer for (L8, L9).

use std::path::PathBuf;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use inforce_index::boottime;
use inforce_link::{Dialer, LinkError, Purpose};
use inforce_protocol::{
    AgentId, HOLDS_END_WITHIN, HoldsStatement, Moment, NodeAddress, Position, RecordRequest,
    Recorded, RelayId, Stint, Version,
};
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Desk;
use super::predecessors::Predecessors;
use super::record::Wish;
use crate::Progress;
use crate::backoff::{dial, pause};
use crate::state::THIS_AGENT;

/// The next node is asked too if one has not answered by then.
const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// Outlasts an election. By then the list of nodes may have changed.
const START_OVER_AFTER: Duration = Duration::from_secs(10);

/// An operator may strike off a server that is well, so it says again that it is on record. That takes no
/// entry if it still is.
const REPEAT_EVERY: Duration = Duration::from_secs(30);

/// The same while the cluster's version keeps no record.
const RETRY_EVERY: Duration = Duration::from_secs(3);

/// How often it looks whether an earlier agent's sessions have ended.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// This long into a boot, no agent of an earlier one is on a relay's roll, or on a node's.
const ROLLS_FORGET_WITHIN: Duration = HOLDS_END_WITHIN.saturating_mul(4);

/// What shows that an agent's sessions are no longer its own to answer for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ground {
    /// The agent itself, or the register, which only an agent of this boot can have left.
    Knowledge,
    /// It ran in another boot, unless this machine is a copy of its own.
    Reboot,
}

/// The task.
pub(crate) struct Clerk {
    pub(crate) desk: Desk,
    pub(crate) dialer: Dialer,
    pub(crate) progress: watch::Receiver<Progress>,
    /// The agent's directory.
    pub(crate) directory: Option<PathBuf>,
}

impl Clerk {
    pub(crate) async fn run(mut self) {
        let file = &Predecessors::in_directory(self.directory.clone()).await;
        _ = self.progress.wait_for(|it| !it.nodes.is_empty()).await;
        let of_this_boot = self.desk.register().agents();
        let of_earlier_boots = file.of_earlier_boots().await;
        tokio::join!(
            join_all(of_this_boot.into_iter().map(|agent| self.succeed(agent, file))),
            join_all(of_earlier_boots.into_iter().map(|agent| self.outlive(agent, file))),
            self.speak_for_itself(file),
        );
    }

    async fn speak_for_itself(&self, file: &Predecessors) {
        let record = self.desk.record();
        let mut wishes = record.wish.subscribe();
        _ = wishes.wait_for(|it| it.stint != Stint::default()).await;
        loop {
            let wish @ Wish { origin, stint } = *wishes.borrow_and_update();
            if stint.is_on_record() {
                self.desk.register().add_agent(*THIS_AGENT);
                file.note(*THIS_AGENT, true).await;
            }
            let statement = HoldsStatement { origin, agent: *THIS_AGENT, stint };
            let recorded = tokio::select! {
                recorded = self.insist(|| statement, Ground::Knowledge) => recorded,
                _ = wishes.wait_for(|it| *it != wish) => continue,
            };
            let (position, again) = match recorded {
                Recorded::At(position) => (Some(position), REPEAT_EVERY),
                Recorded::Passed(later) if record.go_beyond(later) => continue,
                Recorded::Passed(_) if stint.is_on_record() => {
                    tracing::error!(
                        "an agent of release 0.4 has taken this one off the record for good, from \
                         a copy of its disk: it takes no hold until it is restarted"
                    );
                    (None, REPEAT_EVERY)
                }
                _ => (Some(Position::ZERO), RETRY_EVERY),
            };
            if !stint.is_on_record() {
                self.desk.register().remove_agent(*THIS_AGENT);
                file.note(*THIS_AGENT, false).await;
            }
            record.granted.send_replace(position.map(|it| (wish, it)));
            self.desk.wake();
            tokio::select! {
                _ = wishes.changed() => {}
                () = sleep(again), if stint.is_on_record() => {}
            }
        }
    }

    /// Takes an earlier `agent` of this boot off the record, once each of its sessions has ended, or is a
    /// leftover of which the nodes have heard from this one.
    async fn succeed(&self, agent: AgentId, file: &Predecessors) {
        if self.desk.register().has_unseen(agent) {
            tracing::warn!(
                "the last agent has left sessions whose processes this one cannot see: the server is \
                 missing until they are confirmed, or an operator runs `inforce strike-off`"
            );
        }
        while !self.take_over_from(agent) {
            sleep(LOOK_EVERY).await;
        }
        self.take_off(agent, Ground::Knowledge).await;
        self.desk.register().remove_agent(agent);
        file.note(agent, false).await;
    }

    fn take_over_from(&self, agent: AgentId) -> bool {
        let is_on_record = self.desk.record().admits(Position(u64::MAX));
        let mut register = self.desk.register();
        let can = !register.has_unseen(agent) && (is_on_record || !register.has_sessions(agent));
        can.then(|| register.hand_over(agent, *THIS_AGENT)).is_some()
    }

    /// The same for one of an earlier boot. If it is heard now, it is not this machine's to speak for.
    async fn outlive(&self, agent: AgentId, file: &Predecessors) {
        sleep((Moment::ZERO + ROLLS_FORGET_WITHIN).since(boottime())).await;
        if self.take_off(agent, Ground::Reboot).await == Recorded::Heard {
            tracing::warn!("this agent's directory is a copy of one whose agent is running");
        }
        file.note(agent, false).await;
    }

    async fn take_off(&self, agent: AgentId, ground: Ground) -> Recorded {
        let mut recorded = Recorded::Passed(Stint::default());
        while let Recorded::Passed(later) = recorded
            && let Some(stint) = later.far_beyond(false)
        {
            let origin = || self.desk.record().wish.borrow().origin;
            let statement = || HoldsStatement { origin: origin(), agent, stint };
            recorded = self.insist(statement, ground).await;
        }
        recorded
    }

    /// The first reply that is no failure.
    async fn insist(&self, statement: impl Fn() -> HoldsStatement, ground: Ground) -> Recorded {
        loop {
            let Progress { mut nodes, relay, .. } = self.progress.borrow().clone();
            nodes.shuffle(&mut rand::rng());
            // The node that the cache follows is known to answer.
            nodes.sort_by_key(|node| relay != Some(RelayId::Node(node.name)));
            let statement = statement();
            let attempt = |(nth, node)| self.keep_asking(nth, node, statement, ground);
            let mut attempts = FuturesUnordered::from_iter((0..).zip(&nodes).map(attempt));
            if let Ok(Some(recorded)) = timeout(START_OVER_AFTER, attempts.next()).await {
                return recorded;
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
        ground: Ground,
    ) -> Recorded {
        if nth > 0 {
            sleep(HEDGE_AFTER * nth).await;
        }
        let mut failures = 0;
        loop {
            match self.ask(node, statement, ground).await {
                Ok(Recorded::Failed(why)) => tracing::debug!(%node, why, "not on record"),
                Ok(recorded) => return recorded,
                Err(error) => tracing::debug!(%node, %error, "not on record"),
            }
            failures += 1;
            pause(failures).await;
            self.desk.record().until_due(statement.stint).await;
        }
    }

    async fn ask(
        &self,
        node: &NodeAddress,
        statement: HoldsStatement,
        ground: Ground,
    ) -> Result<Recorded, LinkError> {
        let mut link = dial(&self.dialer, &node.clone().into(), Purpose::Records, 0).await?;
        self.desk.record().until_due(statement.stint).await;
        let request = match ground == Ground::Reboot && link.version() >= Version::FIFTH {
            true => RecordRequest::HoldsUnlessHeard(statement),
            false => RecordRequest::Holds(statement),
        };
        link.send(&request).await?;
        link.receive().await
    }
}

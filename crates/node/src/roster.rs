//! Adding, removing and draining nodes under load: looks at the cluster, and takes the steps that
//! the [`plan`] finds safe.

mod plan;

use std::time::Duration;

use inforce_api::{Administration, Drain, Progress, RosterChange};
use inforce_log::{Change, ChangeError, Members};
use inforce_protocol::{NodeName, Position, Roster};
use inforce_rights::Actor;
use tokio::time::{Instant, sleep};

pub(crate) use self::plan::Refusal;
use self::plan::{Step, View};
use crate::leases::Service;
use crate::{Node, WriteError};

/// How long one call waits for a step, before it says what for.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

/// Why an operation has not got further. What it has done so far is harmless, and stays.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RosterError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Forbidden(#[from] inforce_rights::Refusal),
    #[error(transparent)]
    Log(#[from] ChangeError),
    #[error(transparent)]
    Unavailable(#[from] WriteError),
}

impl Node {
    /// R3.
    pub(crate) async fn change_roster(
        &self,
        actor: Actor,
        change: &RosterChange,
    ) -> Result<Progress, RosterError> {
        let deed = Administration::Roster(change.clone());
        self.pursue(Some((actor, deed)), |view| view.step_towards(change)).await
    }

    pub(crate) async fn drain(&self, drain: &Drain) -> Result<Progress, RosterError> {
        self.pursue(None, |view| view.step_to_drain(drain)).await
    }

    /// The voters and learners, by a state that is known to be current.
    pub(crate) async fn members(&self) -> Result<Vec<NodeName>, RosterError> {
        self.catch_up().await?;
        Ok(self.log.status().members.nodes.iter().map(|node| node.name).collect())
    }

    /// Whether the roster is known, and this node is joining it or has left it.
    pub(crate) fn is_off_the_roster(&self) -> bool {
        let Roster(roster) = &self.leases.membership().roster;
        !roster.is_empty() && !roster.contains(&self.name)
    }

    /// The `request` is audited before the first change, so a call that only waits leaves no entry.
    async fn pursue(
        &self,
        mut request: Option<(Actor, Administration)>,
        next: impl Fn(&View) -> Result<Step, Refusal>,
    ) -> Result<Progress, RosterError> {
        let deadline = Instant::now() + PATIENCE;
        let mut since = self.catch_up().await?;
        loop {
            let members = self.log.status().members;
            let (basis, view) = (members.since, self.view(members, since).await);
            let progress = |waiting_for| {
                Ok(Progress { waiting_for, roster: view.roster.0.iter().copied().collect() })
            };
            match next(&view)? {
                Step::Done => return progress(None),
                Step::Wait(lack) if Instant::now() >= deadline => return progress(Some(lack)),
                Step::Wait(_) => {
                    sleep(POLL).await;
                    continue;
                }
                Step::HandOver(from) => self.log.hand_over_leadership(from).await?,
                Step::Change(change) => {
                    if let Some((actor, deed)) = request.take() {
                        self.announce(actor, deed).await??;
                    }
                    let leaves = change == Change::RemoveLearner(self.name);
                    self.log.change_members(change, basis).await?;
                    if leaves {
                        // This node is sent no further entry, so it cannot look again.
                        return progress(None);
                    }
                }
            }
            since = self.catch_up().await?;
        }
    }

    /// Waits until all that has committed so far is in force, and returns its position.
    async fn catch_up(&self) -> Result<Position, WriteError> {
        let barrier = self.log.barrier().await?;
        self.wait_until_in_force(barrier).await.map(|_| barrier)
    }

    /// Only a vouch for `since` shows that a node has been alive and current since then.
    async fn view(&self, members: Members, since: Position) -> View {
        let look = self.with_state(|state| (state.rosters.clone(), state.head.history.position()));
        let (rosters, applied) = look.await;
        let service = |name: NodeName| {
            let service = self.leases.service_of(&name)?;
            let vouching = service.vouching && self.leases.vouched_by(&name) >= since;
            Some((name, Service { vouching, ..service }))
        };
        View {
            leader: self.log.status().leader,
            services: members.nodes.iter().filter_map(|member| service(member.name)).collect(),
            is_settled: rosters.unsettled().is_none()
                && applied >= members.since
                && members.voters.as_ref() == Some(&rosters.latest().0),
            roster: rosters.latest().clone(),
            members: members.nodes,
        }
    }
}

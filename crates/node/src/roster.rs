//! Adds, removes and drains nodes under load: looks at the cluster, and takes the steps that the
//! [`plan`] finds safe.

pub(crate) mod drained;
mod plan;

use std::collections::BTreeSet;
use std::time::Duration;

use inforce_api::{Administration, Drain, Progress, RosterChange};
use inforce_index::boottime;
use inforce_log::{Change, ChangeError, Members};
use inforce_protocol::{NodeName, Position};
use inforce_rights::{Actor, Context, Credential, Need};
use inforce_state::{AppliedRights, State};
use tokio::time::{Instant, sleep};

use self::drained::Drained;
pub(crate) use self::plan::Refusal;
use self::plan::{Step, View};
use crate::peers::Service;
use crate::read::StateReader;
use crate::shared_state::with_state;
use crate::write::{WriteError, Writer};

/// How long one call waits for a step, before it says what for.
const TIMEOUT: Duration = Duration::from_secs(1);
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

/// Carries out an operator's requests about the roster.
pub(crate) struct RosterDriver<'a> {
    pub(crate) reader: &'a StateReader,
    pub(crate) writer: &'a Writer,
}

impl RosterDriver<'_> {
    /// Takes the steps towards `change` that are safe now (R3).
    pub(crate) async fn change(
        &self,
        actor: Actor,
        change: &RosterChange,
    ) -> Result<Progress, RosterError> {
        let action = Administration::Roster(change.clone());
        self.drive(actor, Some(action), |view| view.step_towards(change)).await
    }

    pub(crate) async fn drain(&self, actor: Actor, drain: &Drain) -> Result<Progress, RosterError> {
        self.drive(actor, None, |view| Ok(self.alone(drain, view, view.step_to_drain(drain)?)))
            .await
    }

    /// A drain is done only once no other can have begun unheard. A node that is down holds up the next.
    fn alone(&self, &Drain { node, force }: &Drain, view: &View, step: Step) -> Step {
        let mut own = self.reader.peers.drain.lock();
        let drained = view.services.get(&node).map(|it| Drained { node, run: it.run });
        let drained = drained.or_else(|| self.reader.peers.last_process(node));
        if step == Step::Done {
            // This drain does without that node, which may have left for good.
            own.current(boottime(), |it| it.node != node && !view.services.contains_key(&it.node));
        }
        match (step, drained) {
            (Step::Done, Some(drained)) if !own.claim(drained, boottime()) && !force => {
                Step::Wait("word of any other drain".into())
            }
            (Step::Done, _) => Step::Done,
            (step, _) => {
                own.give_way(node);
                step
            }
        }
    }

    /// The `request` is audited before the first change, so a call that only waits leaves no entry.
    async fn drive(
        &self,
        actor: Actor,
        mut request: Option<Administration>,
        next: impl Fn(&View) -> Result<Step, Refusal>,
    ) -> Result<Progress, RosterError> {
        let deadline = Instant::now() + TIMEOUT;
        let mut since = self.reader.catch_up().await?;
        loop {
            self.admit(&actor, since).await?;
            let members = self.reader.log.status().members;
            let basis = members.since;
            let view = self.view(members, since).await;
            let progress = |waiting_for| {
                Ok(Progress { waiting_for, roster: view.roster.0.iter().copied().collect() })
            };
            match self.unless_unheard(next(&view)?, &view).await {
                Step::Done => return progress(None),
                Step::Wait(lack) if Instant::now() >= deadline => {
                    return progress(Some(self.name_a_cache(lack).await));
                }
                Step::Wait(_) => {
                    sleep(POLL).await;
                    continue;
                }
                Step::HandOver(from) => self.reader.log.hand_over_leadership(from).await?,
                Step::Change(change) => {
                    if let Some(action) = request.take() {
                        self.writer.announce(actor.clone(), action).await??;
                    }
                    let leaves = change == Change::RemoveLearner(self.writer.name);
                    self.reader.log.change_members(change, basis).await?;
                    if leaves {
                        // This node is sent no further entry, so it cannot look again.
                        return progress(None);
                    }
                }
            }
            since = self.reader.catch_up().await?;
        }
    }

    /// A learner joins only once it answers, so that the leader can see which history it holds (D8).
    /// Every cache dials a member, and would refuse from the moment that one showed it another (H1).
    async fn unless_unheard(&self, step: Step, view: &View) -> Step {
        if let Step::Change(Change::AddLearner(node)) = &step
            && !view.roster.0.contains(&node.name)
            && !self.reader.log.is_answered_by(node).await
        {
            return Step::Wait(format!("{} to answer", node.name));
        }
        step
    }

    /// Judges `actor` as of `position`. The log judges no hand-over, and a request can outlast the
    /// right with which it arrived.
    async fn admit(&self, actor: &Actor, position: Position) -> Result<(), RosterError> {
        if actor.credential != Credential::Root {
            self.reader.apply_through(position).await?;
        }
        let applied @ AppliedRights { administrators, .. } = &*self.reader.rights.get();
        let now_ms = self.reader.peers.wall_clock.unix_ms();
        let locked_out = &|it: &str| applied.locks_out(it);
        administrators.admit(actor, Need::Operate, Context { now_ms, locked_out })?;
        self.reader.leases.admit_until(administrators.expiry_ms(actor.credential))?;
        Ok(())
    }

    /// The other nodes only count their links. But a server or a relay that reaches too few nodes may
    /// have no link to this one either.
    async fn name_a_cache(&self, lack: String) -> String {
        let leases = &self.reader.leases;
        let links = self.writer.credentials.open_links();
        let linked = BTreeSet::from_iter(links.iter().filter_map(|(peer, _)| peer.server()));
        let caches = leases.caches().await.into_iter();
        let servers =
            caches.filter(|(_, site, it)| site.is_none() && !it.refusing).map(|it| it.2.name);
        let server = servers.filter(|it| !linked.contains(it)).min().map(|it| it.to_string());
        let relay = leases.relays().into_iter().find(|it| !it.is_linked && it.site.is_some());
        match server.or(relay.map(|it| it.id.to_string())) {
            Some(member) => format!("{lack}; {member} has no link to {}", self.writer.name),
            None => lack,
        }
    }

    /// Only a vouch for `since` shows that a node has been alive and current since then.
    async fn view(&self, members: Members, since: Position) -> View {
        let look = |state: &State| {
            let dropped = Vec::from_iter(state.dropped_learners.iter().map(|it| it.name));
            (
                state.rosters.clone(),
                state.former_members.clone(),
                dropped,
                state.head.history.position(),
            )
        };
        let (rosters, former_members, dropped_learners, applied) =
            with_state(self.reader.state.clone(), look).await;
        let service = |name: NodeName| {
            let service = self.reader.leases.service_of(&name)?;
            let vouching = service.vouching && self.reader.leases.vouched_by(&name) >= since;
            Some((name, Service { vouching, ..service }))
        };
        View {
            leader: self.reader.log.status().leader,
            services: members.nodes.iter().filter_map(|member| service(member.name)).collect(),
            is_settled: rosters.unsettled().is_none()
                && applied >= members.since
                && members.voters.as_ref() == Some(&rosters.latest().0),
            roster: rosters.latest().clone(),
            members: members.nodes,
            former_members,
            dropped_learners,
        }
    }
}

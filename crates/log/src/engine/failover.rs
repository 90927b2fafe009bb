//! Fast failover: replaces a lost leader sooner than Raft's election timeout would.
//!
//! A dead leader closes its connections and refuses new ones. A frozen or unreachable one is known
//! by its silence, once a majority has noticed that and it accepts no new connection. Either way a
//! follower drops the leader's Raft lease, and campaigns. A false alarm deposes nobody: the pre-vote
//! fails unless a majority has come to the same view. Raft's own longer timeouts are the fallback.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inforce_link::{NodeAddress, Purpose};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::applier::Raft;
use super::{ELECTION_TIMEOUT_MS, HEARTBEAT_MS};
use crate::net::{CallError, Reply, Request};
use crate::run::Run;
use crate::types::{Types, Vote, node_address};

const TICK: Duration = Duration::from_millis(15);

/// A silence of this length means that a heartbeat is late.
const LATE: Duration = Duration::from_millis(HEARTBEAT_MS * 3 / 2);

/// The silence that ends a leader which has never stalled before.
const MIN_TIMEOUT: Duration = Duration::from_millis(200);

/// After a silence of this length, Raft campaigns by itself.
const MAX_TIMEOUT: Duration =
    Duration::from_millis(ELECTION_TIMEOUT_MS.start + ELECTION_TIMEOUT_MS.end);

/// A leader that comes back from a silence makes the timeout this multiple of that silence. The
/// timeout then shrinks by one part in `DECAY` each tick, which halves it in about 10 s.
const BACKOFF_FACTOR: u32 = 2;
const DECAY: u32 = 1000;

/// A refusal takes one round trip. Anything slower counts as silence.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);
const REDIAL_BACKOFF: Duration = Duration::from_millis(10);

/// Time for the other followers to notice too.
const CAMPAIGN_DELAY: Duration = Duration::from_millis(10);

/// The followers campaign in the order of their names, this far apart, so as not to split the vote.
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(40);

/// The follower with the longest log may have had its turn before the others had noticed.
const CAMPAIGN_ROUNDS: usize = 3;

type Outcome<T> = Result<T, Fatal<Types>>;

pub(super) async fn watch(run: &Run, raft: &Raft) -> Outcome<Infallible> {
    let mut silence_timeout = MIN_TIMEOUT;
    loop {
        let hung_up = timeout(TICK, run.running.leader_hung_up.notified()).await.is_ok();
        silence_timeout = (silence_timeout - silence_timeout / DECAY).max(MIN_TIMEOUT);
        run.running.spares.close_old();
        if !hung_up && silence(raft) < LATE {
            continue;
        }
        let Some(suspect) = Suspect::new(run, raft) else { continue };
        suspect.peers.iter().for_each(|peer| run.dial_spares(peer));
        if let Some(stall) = suspect.judge(hung_up, silence_timeout).await? {
            silence_timeout = (stall * BACKOFF_FACTOR).clamp(silence_timeout, MAX_TIMEOUT);
        }
    }
}

/// This node's answer to another follower that has stopped hearing from the leader.
pub(crate) fn misses_leader(raft: &Raft) -> bool {
    silence(raft) >= MIN_TIMEOUT
}

fn silence(raft: &Raft) -> Duration {
    raft.metrics().borrow_watched().last_leader_contact.map_or(MAX_TIMEOUT, |at| at.elapsed())
}

/// A leader that has hung up or is late, as one of its followers sees it.
struct Suspect<'a> {
    run: &'a Run,
    raft: &'a Raft,
    leader: NodeAddress,
    vote: Vote,
    /// The voters besides this node and the leader.
    peers: Vec<NodeAddress>,
    majority: usize,
}

impl<'a> Suspect<'a> {
    fn new(run: &'a Run, raft: &'a Raft) -> Option<Self> {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let members = &metrics.membership_config;
        let address = |name| Some(node_address((&name, members.get_node(&name)?)));
        let leader = metrics.current_leader.filter(|name| *name != run.name).and_then(address)?;
        let peers = members.voter_ids().filter(|name| ![run.name, leader.name].contains(name));
        let peers = peers.filter_map(address).collect();
        let majority = members.voter_ids().count() / 2 + 1;
        let is_voter = members.voter_ids().any(|name| name == run.name);
        is_voter.then_some(Self { run, raft, leader, vote: metrics.vote, peers, majority })
    }

    /// Like [`wait_out`](Self::wait_out), but does not wait if a leader that has `hung_up` is gone. Behind
    /// a proxy nothing shows that, so its silence counts meanwhile.
    async fn judge(&self, hung_up: bool, limit: Duration) -> Outcome<Option<Duration>> {
        let waited = async {
            sleep(LATE.saturating_sub(silence(self.raft))).await;
            self.wait_out(limit).await
        };
        tokio::select! {
            biased;
            Ok(is_gone) = timeout(REFUSAL_TIMEOUT, self.is_gone()), if hung_up => {
                if is_gone { self.replace().await.map(|()| None) } else { Ok(None) }
            }
            stall = waited => stall,
        }
    }

    /// A connection that breaks proves nothing: whatever broke the last one may have broken it too.
    async fn is_gone(&self) -> bool {
        let leader = self.run.client(self.leader.clone());
        loop {
            match leader.call(Request::Report).await {
                Ok(Reply::Report(report)) => return !report.leads,
                Ok(_) | Err(CallError::Refused) => return true,
                Err(CallError::NotSent(_) | CallError::Lost) => sleep(REDIAL_BACKOFF).await,
            }
        }
    }

    /// Replaces the leader if its silence lasts for `limit`. Returns the length of the silence if
    /// that was only a stall, whether or not the leader kept its place.
    async fn wait_out(&self, limit: Duration) -> Outcome<Option<Duration>> {
        let began = Instant::now() - silence(self.raft).min(MAX_TIMEOUT);
        // Counting ticks leaves out the time for which this node was stalled itself.
        let ticks = (limit - LATE).div_duration_f32(TICK) as usize;
        let lost = async { tokio::join!(self.tick(ticks), self.majority_misses_leader()).0 };
        // Other threads than Raft's accept connections, so this tells a busy leader from a lost one.
        let handshake = self.run.config.dialer.dial(&self.leader, Purpose::Raft);
        tokio::select! {
            biased;
            ended = self.silence_ends() => ended?,
            Ok(_) = handshake => self.silence_ends().await?,
            ticked = lost => {
                ticked?;
                self.replace().await?;
            }
        }
        if !self.is_unchanged().await? {
            let deposed = self.run.client(self.leader.clone()).call(Request::Report);
            let Ok(Ok(_)) = timeout_at(began + MAX_TIMEOUT, deposed).await else { return Ok(None) };
        }
        Ok(Some(began.elapsed()).filter(|stall| *stall < MAX_TIMEOUT))
    }

    async fn tick(&self, ticks: usize) -> Outcome<()> {
        for _ in 0..ticks {
            sleep(TICK).await;
            self.is_unchanged().await?;
        }
        Ok(())
    }

    async fn silence_ends(&self) -> Outcome<()> {
        while self.is_unchanged().await? && silence(self.raft) >= LATE {
            sleep(TICK).await;
        }
        Ok(())
    }

    /// A dropped lease stays dropped for the whole term. So a follower asks first, or two that were
    /// cut off at different times could later depose a healthy leader.
    async fn majority_misses_leader(&self) {
        let agrees = async |peer: &NodeAddress| {
            let peer = self.run.client(peer.clone());
            while !matches!(peer.call(Request::MissesLeader).await, Ok(Reply::MissesLeader(true))) {
                sleep(TICK).await;
            }
        };
        let peers: FuturesUnordered<_> = self.peers.iter().map(agrees).collect();
        peers.chain(futures_util::stream::pending()).take(self.majority - 1).count().await;
    }

    async fn replace(&self) -> Outcome<()> {
        self.run.router.note_lost(self.vote.leader_id.term);
        // openraft's word for "this leader has resigned". Transferring the leadership to the leader
        // itself elects nobody.
        let resignation = TransferLeaderRequest::new(self.vote, self.leader.name, None);
        _ = self.raft.handle_transfer_leader(resignation).await?;

        // A node that was lost with the leader gets no turn.
        let running = self.peers.iter().filter(|peer| self.run.running.spares.may_reach(peer));
        let ahead = running.filter(|peer| peer.name < self.run.name).count();
        let mut pause = CAMPAIGN_DELAY + CAMPAIGN_STAGGER * ahead as u32;
        for _ in 0..CAMPAIGN_ROUNDS {
            sleep(pause).await;
            if !self.is_unchanged().await? {
                break;
            }
            self.raft.trigger().elect(true).await?;
            pause = CAMPAIGN_STAGGER * (self.peers.len() as u32 + 1);
        }
        Ok(())
    }

    /// Whether no election has begun. Asks Raft's task, whose metrics lag while it syncs a vote.
    async fn is_unchanged(&self) -> Outcome<bool> {
        Ok(self.raft.with_raft_state(|state| *state.vote_ref()).await? == self.vote)
    }
}

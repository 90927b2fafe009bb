//! A real follower, whose syncs the test holds up, and a leader that the test plays.

pub(crate) mod dates;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures_util::FutureExt;
use inforce_link::{
    Acceptor, Arrival, Authority, Credentials, Dialer, Identity, NodeAddress, Purpose,
};
use inforce_protocol::{NodeName, Position};
use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::{Reply, Request, RpcClient, serve};
use crate::disk::{DataDir, Disk, Edit};
use crate::engine::tests::Stateless;
use crate::history::HistoryId;
use crate::poison::Marker;
use crate::run::Run;
use crate::types::{Addresses, Entry, LogId, Membership, Vote, log_id};
use crate::{Config, WallClock, engine};

const TERM: u64 = 4;

/// It only bounds how long a failing test hangs.
const TIMEOUT: Duration = Duration::from_secs(20);

/// A node that has voted for the leader, and has not heard from it since.
struct Follower {
    disk: Disk,
    from_leader: RpcClient,
    _dir: (DataDir, TempDir),
}

impl Follower {
    async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::create(&dir.path().join("authority")).unwrap();
        let issue = |name: NodeName| {
            let place = dir.path().join(name.as_str());
            authority.issue(&Identity::Node(name), Authority::DEFAULT_LIFETIME, &place).unwrap();
            Credentials::load(place).unwrap()
        };
        let name = NodeName::from(2);
        let credentials = issue(name);
        let config = Config {
            data: dir.path().join("data"),
            watermark: None,
            dialer: Dialer::new(credentials.clone(), Vec::new()),
            seeds: Vec::new(),
            snapshot_every: None,
            clock: WallClock::default(),
        };
        let run = Arc::new(Run::new(config, Handle::current()).unwrap());
        let (data_dir, disk) = DataDir::open(run.config.data.clone(), run.halt.clone()).unwrap();
        let members = Addresses::from([leader(), name].map(|it| (it, "127.0.0.1:1".into())));
        let payload = EntryPayload::Membership(Membership::from(members));
        let history = *run.history.get_or_init(|| HistoryId::after(0, 0));
        *run.disk.lock() = Some(disk.clone());
        disk.write(Edit::Join(history));
        disk.write(Edit::Append(vec![Entry { log_id: log_id(0, 0), payload }]));
        disk.vote(Vote::new(TERM, leader())).await.unwrap();
        let marker = Marker::open(&run.config.data, Position::ZERO).unwrap();
        let raft = engine::start(&run, disk.clone(), Box::new(Stateless), marker.into()).await;
        raft.unwrap();

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = NodeAddress { name, address: listener.local_addr().unwrap().to_string() };
        tokio::spawn(async move {
            let (socket, _) = listener.accept().await.unwrap();
            let Arrival { peer, purpose, link } =
                Acceptor::new(credentials).accept(socket).await.unwrap();
            serve(run, peer, purpose, link).await
        });
        let dialer = Dialer::new(issue(leader()), Vec::new());
        let from_leader =
            RpcClient::new(&Handle::current(), dialer, address, Purpose::Raft, Some(history));
        Self { disk, from_leader, _dir: (data_dir, dir) }
    }

    /// No sync ends until the result is dropped.
    fn hold_up_syncs(&self) -> mpsc::Sender<()> {
        let (hold, released) = mpsc::channel();
        self.disk.keep_watermark(Box::new(move |_| {
            _ = released.recv();
            Ok(())
        }));
        hold
    }

    fn append(&self, prev_log_id: Option<LogId>, entries: Vec<Entry>) -> impl Future<Output = ()> {
        let vote = Vote::new_committed(TERM, leader());
        let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None };
        let reply = self.from_leader.call(Request::Append(request));
        reply.map(|reply| assert!(matches!(reply, Ok(Reply::Appended(Ok(_)))), "{reply:?}"))
    }
}

fn leader() -> NodeName {
    NodeName::from(1)
}

/// Both requests travel in one batch, so Raft takes them in one turn, as it may on a busy machine.
#[tokio::test]
async fn a_heartbeat_just_behind_a_leaders_first_entry_does_not_wait_for_its_sync() {
    let last = Some(log_id(0, 0));
    // A new leader knows of no entry that matches. One whose follower has restarted does.
    for matching in [None, last] {
        let follower = Follower::start().await;
        let hold = follower.hold_up_syncs();
        let entry = Entry { log_id: log_id(TERM, 1), payload: EntryPayload::Blank };
        let mut appended = Box::pin(follower.append(last, vec![entry]));
        let heartbeat = follower.append(matching, Vec::new());

        timeout(TIMEOUT, heartbeat).await.expect("the heartbeat is answered");
        assert!(appended.as_mut().now_or_never().is_none(), "the entry is not synced yet");
        drop(hold);
        appended.await;
    }
}

#[tokio::test]
async fn the_reply_to_a_commit_waits_for_company_but_leaves_in_the_end() {
    let follower = Follower::start().await;
    let entry = Entry { log_id: log_id(TERM, 1), payload: EntryPayload::Blank };
    follower.append(Some(log_id(0, 0)), vec![entry]).await;
    let began = std::time::Instant::now();
    timeout(TIMEOUT, follower.append(Some(log_id(TERM, 1)), Vec::new())).await.unwrap();
    assert!(began.elapsed() >= super::wire::LINGER);
}

/// A leader whose term has lapsed holds such a vote for a peer that has not yet heard of it (D7).
#[tokio::test]
async fn a_pre_vote_is_granted_only_for_a_later_term() {
    let follower = Follower::start().await;
    for (term, is_granted) in [(TERM, false), (TERM + 1, true)] {
        let request = VoteRequest::new(Vote::new(term, leader()), Some(log_id(0, 0)));
        let reply = follower.from_leader.call(Request::PreVote(request)).await;
        let Ok(Reply::Voted(response)) = reply else { panic!("{reply:?}") };
        assert_eq!(response.vote_granted, is_granted, "in term {term}");
    }
}

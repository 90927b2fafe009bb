//! Tests of whole nodes in one process, where holding a node's state keeps it from applying the log.

mod costly;
mod full_disks;
mod starting;

use std::sync::mpsc;

use inforce_api::{Administration, Rights, RightsChange, WriteRequest};
use inforce_ledger::Outcome;
use inforce_link::Authority;
use inforce_log::{Body, Phase, ProposeError};
use inforce_protocol::Position;
use inforce_rights::{Act, Actor, Credential};
use inforce_scim::{Id, Kind, Operation, Revision};
use inforce_state::command::{Command, FirstSent, MAX_FUEL};
use inforce_state::provision::Answer;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::timeout;

use tokio::net::TcpSocket;

use super::*;
use crate::write::{Proposal, WriteError};

const TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Cluster {
    pub(crate) nodes: Vec<Node>,
    _dir: TempDir,
}

impl Cluster {
    pub(crate) async fn start(size: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(&dir.path().join("ca")).unwrap();
        let issue = |identity: Identity| {
            let tls = dir.path().join(identity.to_string());
            authority.issue(&identity, Authority::DEFAULT_LIFETIME, &tls).unwrap();
            Credentials::load(&tls).unwrap()
        };
        // A socket that is bound and does not listen keeps its port for the node.
        let sockets = Vec::from_iter((0..size).map(|_| TcpSocket::new_v4().unwrap()));
        let address = |(n, socket): (usize, &TcpSocket)| {
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            format!("node-{n}={}", socket.local_addr().unwrap()).parse().unwrap()
        };
        let peers: Vec<NodeAddress> = sockets.iter().enumerate().map(address).collect();
        let config = |(peer, socket): (&NodeAddress, &TcpSocket)| Config {
            credentials: issue(Identity::Node(peer.name)),
            data: dir.path().join(peer.name.as_str()),
            watermark: None,
            listen: socket.local_addr().unwrap(),
            peers: peers.clone(),
            routes: Vec::new(),
            snapshot_every: None,
            min_retention: Duration::ZERO,
            certificate_lifetime: Authority::DEFAULT_LIFETIME,
            caches_per_server: NonZeroU32::new(64).unwrap(),
            longest_lease: inforce_protocol::DEFAULT_LONGEST_LEASE,
            clock: inforce_protocol::ClockSetting::Steady,
            upgrade_trial: Duration::ZERO,
        };
        let nodes = peers.iter().zip(&sockets).map(|it| Node::start(config(it)).unwrap());
        let nodes = Vec::from_iter(nodes);
        let operator = Dialer::new(issue(Identity::Operator("ops".parse().unwrap())), Vec::new());
        eventually(async || nodes.iter().all(|it| it.log().status().phase == Phase::AwaitingInit))
            .await;
        let plan = crate::Plan::of_init(crate::FoundingKind::First, Vec::new());
        crate::init(&operator, &peers, &plan).await.unwrap();
        for node in &nodes {
            eventually(async || {
                node.reader.leases.is_granting() && node.reader.catch_up().await.is_ok()
            })
            .await;
        }
        Self { nodes, _dir: dir }
    }

    pub(crate) async fn stop(self) {
        for node in &self.nodes {
            node.log().stop().await;
        }
    }
}

async fn eventually(condition: impl AsyncFn() -> bool) {
    let holds = async {
        while !condition().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, holds).await.expect("it never came true");
}

impl Node {
    /// It applies nothing until the result is dropped.
    pub(crate) fn hold_up(&self) -> mpsc::SyncSender<()> {
        let (release, released) = mpsc::sync_channel(0);
        let state = self.reader.state.clone();
        std::thread::spawn(move || {
            let _state = state.lock();
            released.iter().count()
        });
        release.send(()).unwrap();
        release
    }

    async fn write(&self, changes: Value) -> Result<Position, WriteError> {
        self.write_as(&Actor::root(), changes).await
    }

    async fn write_as(&self, actor: &Actor, changes: Value) -> Result<Position, WriteError> {
        let request = json!({"id": inforce_api::RequestId::random(), "changes": changes, "refuse": ["lifts_lockout"]});
        let request: WriteRequest = serde_json::from_value(request).unwrap();
        let proposal = Proposal::write(&self.writer, actor, &request, FirstSent(u32::MAX));
        let (outcome, token, _) = self.writer.write(proposal, |_| ()).await?;
        assert!(matches!(outcome, Ok(Outcome::Applied | Outcome::Repeated { .. })), "{outcome:?}");
        Ok(token.position)
    }

    /// The SCIM operations that it takes in the log, each after the way in which it is logged.
    async fn provision(&self, operation: &Operation) -> Vec<(Way, Vec<u8>)> {
        let before = self.reader.catch_up().await.unwrap();
        let proposal = Proposal::provision(&self.writer, &Actor::root(), operation, before);
        let (answer, ..) = self.writer.commit::<Answer>(proposal, |_, _| true).await.unwrap();
        assert!(matches!(answer, Ok(Ok(_))), "{operation:?} was refused");
        let commands = self.commands_after(before).into_iter();
        let provisions =
            commands.filter(|(_, command, _)| matches!(command, Command::Provision(_)));
        provisions.map(|(way, _, operation)| (way, operation)).collect()
    }

    /// Each committed command, between the way in which it is logged and what follows it.
    fn commands_after(&self, after: Position) -> Vec<(Way, Command, Vec<u8>)> {
        let entries = self.log().committed_after(after, Position(u64::MAX), usize::MAX);
        let commands = entries.into_iter().filter_map(|entry| match entry.body {
            Body::Proposed { command, .. } => command,
            _ => None,
        });
        let decode = |bytes: bytes::Bytes| {
            let (way, inner) = match Command::decode(&bytes).unwrap() {
                (Command::Fueled(MAX_FUEL), inner) => (Way::WithMostFuel, inner),
                (Command::Fueled(_), inner) => (Way::WithLittleFuel, inner),
                (Command::Searched(_), inner) => (Way::Unmetered, inner),
                _ => (Way::Unmetered, &bytes[..]),
            };
            let (command, rest) = Command::decode(inner).unwrap();
            (way, command, rest.to_vec())
        };
        commands.map(decode).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    WithLittleFuel,
    WithMostFuel,
    Unmetered,
}

#[tokio::test]
async fn only_a_request_that_proves_costly_waits_its_turn_and_its_lock_out_goes_ahead() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let hire = async |name: &str, groups: usize| {
        let id = Id::random(Kind::User);
        let user =
            Revision::of_document(Kind::User, json!({"userName": name}).as_object().unwrap());
        node.provision(&Operation::Create(id, user.unwrap())).await;
        let join = |n: usize| json!({"op": "join", "subject": name, "group": format!("team-{n}")});
        node.write((0..groups).map(join).collect()).await.unwrap();
        id
    };
    let dismiss = |id, name| {
        let value = json!({"userName": name, "active": false});
        let patch = json!({"Operations": [{"op": "replace", "value": value}]});
        Operation::Revise(id, Revision::of_patch(Kind::User, patch.as_object().unwrap()).unwrap())
    };

    let cheap = dismiss(hire("ana", 5).await, "former-ana");
    assert_eq!(node.provision(&cheap).await, [(Way::WithLittleFuel, cheap.encode())]);

    let before = node.reader.catch_up().await.unwrap();
    let leave = json!([{"op": "leave", "subject": "former-ana", "group": "team-0"}]);
    node.write(leave).await.unwrap();
    let commands = node.commands_after(before).into_iter();
    let writes = commands.filter(|(_, command, _)| matches!(command, Command::Write { .. }));
    assert_eq!(Vec::from_iter(writes.map(|(way, ..)| way)), [Way::WithLittleFuel]);

    // From 20,000 groups on, the provider's search gives up and suspends the user.
    let renamed = hire("bo", 18_000).await;
    let deleted = hire("cy", 18_000).await;
    for (id, costly) in
        [(renamed, dismiss(renamed, "former-bo")), (deleted, Operation::Delete(deleted))]
    {
        let deactivation = dismiss(id, "").deactivation().unwrap();
        let expected = [
            (Way::WithLittleFuel, costly.encode()),
            (Way::WithMostFuel, costly.encode()),
            (Way::WithLittleFuel, deactivation.encode()),
        ];
        assert_eq!(node.provision(&costly).await, expected);
    }
    let ledger = node.reader.read(|state| {
        ["bo", "former-bo", "cy"].map(|it| {
            (
                state.ledger.locks_out(it),
                state.ledger.is_suspended(it),
                state.ledger.is_member(it, "team-0"),
            )
        })
    });
    assert_eq!(
        ledger.await.unwrap(),
        [(true, false, false), (true, false, true), (true, false, false)]
    );
    cluster.stop().await;
}

/// Here the deactivation ends the right of the very sender.
#[tokio::test]
async fn a_request_whose_deactivation_has_gone_ahead_is_not_said_to_be_refused() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let id = Id::random(Kind::User);
    let user = Revision::of_document(Kind::User, json!({"userName": "ana"}).as_object().unwrap());
    node.provision(&Operation::Create(id, user.unwrap())).await;
    let grant = |n: usize| json!({"op": "grant", "subject": "ana", "action": "read", "resource": n.to_string()});
    let arrived = node.write((0..10_000).map(grant).collect()).await.unwrap();
    let credential = Credential::Provider { expires_unix_ms: u64::MAX };
    let ana = Actor { name: "ana".parse().unwrap(), credential };
    let rights = Rights { provision: true, ..Rights::default() };
    let appoint = RightsChange::Appoint { name: ana.name.clone(), rights, directory: None };
    node.writer.announce(Actor::root(), Administration::Rights(appoint)).await.unwrap().unwrap();

    let value = json!({"userName": "former-ana", "active": false});
    let patch = json!({"Operations": [{"op": "replace", "value": value}]});
    let rename = Revision::of_patch(Kind::User, patch.as_object().unwrap()).unwrap();
    let rename = Operation::Revise(id, rename);
    let dismiss = async || {
        let proposal = Proposal::provision(&node.writer, &ana, &rename, arrived);
        let committed = node.writer.commit::<Answer>(proposal, |_, _| true).await;
        committed.map(|(answer, ..)| answer.map(drop))
    };
    let first = dismiss().await;
    assert!(node.reader.read(|state| state.ledger.locks_out("ana")).await.unwrap());
    assert!(matches!(first, Err(WriteError::Log(ProposeError::Unknown))), "{first:?}");
    assert!(matches!(dismiss().await, Ok(Err(_))));
    cluster.stop().await;
}

/// The node sends the certificate once this returns, unless a revocation has ended the link by then.
#[tokio::test]
async fn the_renewal_of_a_certificate_waits_until_its_own_node_has_applied_it() {
    let cluster = Cluster::start(3).await;
    let slow = cluster.nodes.iter().find(|it| !it.writer.leads()).unwrap();
    let held_up = slow.hold_up();
    let action = Administration::RenewCertificate { key: "key".into(), issuer: "node".into() };
    let proposal = Proposal::limited_act(&slow.writer, Act::new(Actor::root(), action, None), None);
    let renewed = timeout(Duration::from_secs(3), slow.writer.write(proposal, |_| ())).await;
    assert!(!matches!(renewed, Ok(Ok(_))), "{renewed:?}");
    drop(held_up);
    cluster.stop().await;
}

#[tokio::test]
async fn a_follower_that_lags_replies_once_another_node_finds_the_write_in_force_and_no_sooner() {
    let cluster = Cluster::start(3).await;
    let terms = || Vec::from_iter(cluster.nodes.iter().map(|it| it.log().status().term));
    // An election makes a leader of a node that is held up, and then the scene must be set again.
    let was_undisturbed = async || {
        let before = terms();
        let followers = Vec::from_iter(cluster.nodes.iter().filter(|it| !it.writer.leads()));
        let [slow, other] = followers[..] else { return false };
        let _held_up = slow.hold_up();
        let other_held_up = other.hold_up();
        // It is back with entries that the others have lost.
        slow.reader.leases.hear_finding("excused".parse().unwrap(), Position(u64::MAX));
        let mut write = std::pin::pin!(slow.write(json!([{"op": "suspend", "subject": "ana"}])));
        let written = match timeout(Duration::from_secs(2), &mut write).await {
            Ok(early) => Err(format!("{early:?}, with no majority to vouch for it")),
            Err(_) => {
                drop(other_held_up);
                let written = timeout(Duration::from_secs(10), write).await;
                written.map_err(|it| it.to_string()).and_then(|it| it.map_err(|it| it.to_string()))
            }
        };
        terms() == before && {
            let (applied, _) = slow.reader.rights.progress();
            assert!(applied < written.unwrap());
            true
        }
    };
    eventually(was_undisturbed).await;
    cluster.stop().await;
}

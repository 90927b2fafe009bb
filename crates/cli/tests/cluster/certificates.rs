//! Mutual TLS between members: roles, renewal, revocation and foreign authorities.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use inforce_api::WriteRequest;
use inforce_index::Reader;
use inforce_link::{
    Acceptor, Arrival, Certificate, Credentials, Dialer, Frame, Link, LinkError, NodeAddress,
    Purpose,
};
use inforce_protocol::{
    FromFeeder, FromGrantor, Health, Incarnation, LeaseReply, LeaseRequest, MAX_LEASE, Mark,
    Origin, RequestId, ToFeeder, ToGrantor, Withheld,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, eventually, lease_if_fixed, reader};

pub(crate) fn dialer(tls: &Path) -> Dialer {
    Dialer::new(Credentials::load(tls).unwrap(), Vec::new())
}

fn request(incarnation: u8) -> LeaseRequest {
    let incarnation = Incarnation([incarnation; 16]);
    let length = MAX_LEASE.try_into().unwrap();
    LeaseRequest {
        incarnation,
        id: Default::default(),
        length,
        applied: Default::default(),
        health: Default::default(),
    }
}

async fn ask(link: &mut Link, incarnation: u8) -> Result<LeaseReply, LinkError> {
    link.send(&ToGrantor::Request(request(incarnation))).await?;
    next_reply(link).await
}

async fn next_reply(link: &mut Link) -> Result<LeaseReply, LinkError> {
    loop {
        if let FromGrantor::Reply(reply) = link.receive().await? {
            return Ok(reply);
        }
    }
}

#[tokio::test]
async fn a_caches_certificate_cannot_speak_raft_vouch_write_or_run_a_node() {
    let cluster = Cluster::start(1).await;
    let cache = dialer(&cluster.server(0).tls);
    let node = &cluster.nodes()[0];
    // Proposals reach the leader over Raft links, and the HTTP API takes no certificate at all.
    for purpose in [Purpose::Raft, Purpose::Vouch, Purpose::Operate] {
        let refused = cache.dial(&node.address, purpose).await.unwrap_err();
        assert!(matches!(refused, LinkError::Forbidden { .. }), "{purpose}: {refused}");
    }
    node.kill();
    let as_a_node = node.argv()[1..].join(" ").replace("tls/node-1", "tls/server-1");
    cluster.inforce(&as_a_node).run().await.ended(1, "server-1.cache.inforce");
}

/// Tells `node`, in every way that a cache can, that `victim` has caught up and has left.
async fn lie_about(
    victim: Incarnation,
    liar: &Dialer,
    node: &NodeAddress,
) -> Result<(), LinkError> {
    let mut lease = liar.dial(node, Purpose::Lease).await?;
    let mut applied = Mark::default();
    let mut origin = Origin::default();
    for id in (0..2).map(RequestId::from) {
        let length = Duration::from_millis(20).try_into().unwrap();
        let health = Health::default();
        let request = LeaseRequest { incarnation: victim, id, length, applied, health };
        lease.send(&ToGrantor::Request(request)).await?;
        LeaseReply { latest: applied, origin, .. } = next_reply(&mut lease).await?;
    }
    let mut feed = liar.dial(node, Purpose::Feed).await?;
    feed.send(&ToFeeder::Follow { incarnation: victim, origin, applied, relayed: false }).await?;
    feed.send(&ToFeeder::Applied(applied)).await?;
    lease.send(&ToGrantor::Left(victim)).await
}

#[tokio::test]
async fn a_cache_cannot_report_or_leave_for_another() {
    let cluster = Cluster::start_with_lease(2, lease_if_fixed(MAX_LEASE)).await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check(&ana).await, Allow);
    let victim = Reader::open(&cluster.server(0).cache).unwrap().incarnation();
    let liar = dialer(&cluster.server(1).tls);

    cluster.server(0).freeze();
    let lies = cluster.nodes().iter().map(async |node| {
        loop {
            lie_about(victim, &liar, &node.address).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    tokio::select! {
        _ = join_all(lies) => unreachable!(),
        _ = cluster.write([ana.clone().revoke()]) => {}
    }
    assert_eq!(worker.check(&ana).await, Refused);
}

#[tokio::test]
async fn a_revoked_server_is_shut_out_until_it_is_renewed_and_nobody_restarts() {
    let cluster = Cluster::start(2).await;
    let mut revoked = cluster.worker(0);
    let mut other = cluster.worker(1);
    let ana = reader("ana");
    let revoke =
        "cert revoke tls/server-1/cert.pem --ca ca --publish tls/node-1 tls/node-2 tls/node-3";
    cluster.inforce(revoke).run().await.ended(0, "3 members");
    eventually("it has lost its leases", async || revoked.check(&ana).await == Refused).await;
    cluster.inforce("doctor").run().await.ended(1, "revoked");
    cluster.write([ana.clone().grant()]).await;
    assert_eq!((revoked.check(&ana).await, other.check(&ana).await), (Refused, Allow));

    cluster.inforce("cert renew tls/server-1 --ca ca").run().await.ended(0, "valid until");
    assert_eq!(revoked.check_waiting(&ana).await, Allow);
}

#[tokio::test]
async fn a_revocation_in_the_log_closes_idle_links_is_audited_and_outlasts_a_snapshot() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 2;
        config.node_args = vec!["--snapshot-every=4".into()];
    })
    .await;
    let mut revoked = cluster.worker(0);
    let mut other = cluster.worker(1);
    let ana = reader("ana");
    let thief = dialer(&cluster.server(0).tls);
    let idle = cluster.nodes().iter().map(|node| thief.dial(&node.address, Purpose::Lease));
    let idle = join_all(idle).await;
    cluster.inforce("cert revoke tls/server-1/cert.pem").run().await.ended(0, "in force");
    assert_eq!((revoked.check(&ana).await, other.check_waiting(&ana).await), (Refused, Deny));
    for link in idle {
        let ended = link.unwrap().receive_within::<u8>(Duration::from_secs(10)).await;
        assert!(matches!(ended, Err(LinkError::Closed)), "{ended:?}");
    }
    cluster.inforce("audit export").run().await.ended(0, "cert revoke server-1.cache.inforce");

    // What a cache does with the list is the same for every certificate on it.
    let pem = std::fs::read_to_string(cluster.server(0).tls.join("cert.pem")).unwrap();
    let listed = [Certificate::from_pem(&pem).unwrap().id];
    for _ in 0..12 {
        cluster.write([ana.clone().grant()]).await;
    }
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    for node in cluster.nodes() {
        let head = async || {
            let mut feed =
                dialer(&cluster.server(1).tls).dial(&node.address, Purpose::Feed).await?;
            feed.send(&ToFeeder::Load).await?;
            let _records = feed.receive_frame().await?;
            feed.receive::<FromFeeder>().await
        };
        eventually("the node passes the list on", async || {
            matches!(head().await, Ok(FromFeeder::Snapshot(it)) if it.membership.revoked == listed)
        })
        .await;
        assert!(matches!(thief.dial(&node.address, Purpose::Feed).await, Err(LinkError::Revoked)));
    }
    cluster.inforce("cert renew tls/server-1 --ca ca").run().await.succeeded();
    assert_eq!(revoked.check_waiting(&ana).await, Allow);
}

#[tokio::test]
async fn a_node_that_has_restarted_refuses_revoked_certificates_before_it_has_applied_the_log() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    nodes[2].kill();
    let stolen = [(&*nodes[2].tls, Purpose::Raft), (cluster.operator_tls(), Purpose::Operate)];
    for (tls, _) in &stolen {
        cluster.inforce("cert revoke").arg(tls.join("cert.pem")).run().await.ended(0, "in force");
    }
    nodes[..2].iter().for_each(|node| node.kill());
    nodes[0].start().unwrap();
    eventually("it answers", async || cluster.client.only(0).status().await.is_ok()).await;
    for (tls, purpose) in stolen {
        let link = dialer(tls).dial(&nodes[0].address, purpose).await;
        assert!(matches!(link, Err(LinkError::Revoked)), "{purpose}: {link:?}");
    }
}

#[tokio::test]
async fn a_node_with_a_wiped_disk_serves_a_revoked_cache_nothing() {
    let cluster = Cluster::start(1).await;
    let thief = dialer(&cluster.server(0).tls);
    let nodes = cluster.nodes();
    cluster.inforce("cert revoke tls/server-1/cert.pem").run().await.ended(0, "in force");
    let origin = cluster.write([]).await.token.origin;
    nodes.iter().for_each(|node| node.kill());
    std::fs::remove_dir_all(&nodes[0].data).unwrap();
    nodes[0].start().unwrap();
    let dial = async |purpose| thief.dial(&nodes[0].address, purpose).await;
    eventually("it listens", async || dial(Purpose::Lease).await.is_ok()).await;

    let LeaseRequest { incarnation, applied, .. } = request(0);
    for first in [ToFeeder::Load, ToFeeder::Follow { incarnation, origin, applied, relayed: true }]
    {
        let mut feed = dial(Purpose::Feed).await.unwrap();
        feed.send(&first).await.unwrap();
        if first == ToFeeder::Load {
            assert_eq!(
                feed.receive::<FromFeeder>().await.unwrap(),
                FromFeeder::Records(Vec::new())
            );
        }
        feed.receive_frame().await.unwrap_err();
    }
    let mut lease = dial(Purpose::Lease).await.unwrap();
    nodes[1..].iter().for_each(|node| node.start().unwrap());
    // It asks all through the repair, until the node learns of the revocation and hangs up.
    while let Ok(reply) = ask(&mut lease, 0).await {
        assert_eq!((reply.floor, reply.latest), (Err(Withheld::Starting), Mark::default()));
    }
    assert!(matches!(dial(Purpose::Lease).await, Err(LinkError::Revoked)));
}

#[tokio::test]
async fn relayed_and_direct_requests_share_one_rate_limit() {
    const A_SECOND: f64 = 100.0;
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.node_args = vec!["--caches-per-server=2".into()];
    })
    .await;
    let rogue = dialer(&cluster.server(0).tls);
    let node = &cluster.nodes()[0].address;
    cluster.server(0).kill();
    let dial = async |purpose| loop {
        if let Ok(link) = rogue.dial(node, purpose).await {
            break link;
        }
    };
    let origin = cluster.write([]).await.token.origin;
    let answered = Cell::new(0.0);
    let start = Instant::now();
    let direct = async {
        let mut link = dial(Purpose::Lease).await;
        loop {
            ask(&mut link, 0).await.unwrap();
            answered.update(|it| it + 1.0);
        }
    };
    let relayed = [0, 1].map(async |id| {
        let mut link = dial(Purpose::Feed).await;
        let request = request(id);
        let incarnation = request.incarnation;
        let applied = request.applied;
        link.send(&ToFeeder::Follow { incarnation, origin, applied, relayed: true }).await.unwrap();
        let length = Duration::from_millis(20).try_into().unwrap();
        while answered.get() < 8.0 * A_SECOND {
            if let FromFeeder::Grants(_) = link.receive().await.unwrap() {
                link.send(&ToFeeder::Renew(LeaseRequest { length, ..request })).await.unwrap();
                answered.update(|it| it + 1.0);
            }
        }
    });
    tokio::select! {
        () = direct => {}
        _ = join_all(relayed) => {}
    }
    let took = start.elapsed().as_secs_f64();
    assert!(answered.get() < A_SECOND * (took + 1.1), "{answered:?} in {took} s");
}

#[tokio::test]
async fn an_agent_learns_from_the_log_that_a_nodes_certificate_is_revoked() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    let node = &cluster.nodes()[2];
    let stolen = Credentials::load(&cluster.nodes()[2].tls).unwrap();
    node.kill();
    cluster.inforce("cert revoke tls/node-3/cert.pem").run().await.ended(0, "in force");
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check_waiting(&ana).await, Allow);

    let impostor = TcpListener::bind(&node.address.address).await.unwrap();
    let acceptor = Acceptor::new(stolen);
    let mut caches_seen = 0;
    while caches_seen < 3 {
        let socket = impostor.accept().await.unwrap().0;
        if let Ok(Arrival { purpose: Purpose::Lease, mut link, .. }) = acceptor.accept(socket).await
        {
            link.receive::<ToGrantor>().await.unwrap_err();
            caches_seen += 1;
        }
    }
}

#[tokio::test]
async fn one_certificate_gets_only_so_many_links_incarnations_and_reports() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 2;
        config.node_args = vec!["--caches-per-server=2".into()];
    })
    .await;
    cluster.server(1).kill();
    let rogue = dialer(&cluster.server(1).tls);
    let node = &cluster.nodes()[0].address;
    let dial = async |purpose| loop {
        // The node may not have noticed yet that the last link has closed.
        if let Ok(link) = rogue.dial(node, purpose).await {
            break link;
        }
    };
    let mut links = [dial(Purpose::Lease).await, dial(Purpose::Lease).await];
    assert!(matches!(rogue.dial(node, Purpose::Lease).await, Err(LinkError::OverLimit)));
    ask(&mut links[0], 0).await.unwrap();
    ask(&mut links[0], 1).await.expect_err("a link speaks for one incarnation");
    drop(links);

    let mut answered = Vec::new();
    for id in 1..40 {
        answered.extend(ask(&mut dial(Purpose::Lease).await, id).await.is_ok().then_some(id));
    }
    assert!((1..20).contains(&answered.len()), "{answered:?}");
    // The node remembers only the last 4, and admits another each second.
    let known = answered[answered.len() - 1];
    let LeaseReply { latest: applied, origin, .. } =
        ask(&mut dial(Purpose::Lease).await, known).await.unwrap();

    let mut feed = dial(Purpose::Feed).await;
    let incarnation = Incarnation([known; 16]);
    feed.send(&ToFeeder::Follow { incarnation, origin, applied, relayed: false }).await.unwrap();
    feed.send_frames(&vec![Frame::encode(&ToFeeder::Applied(applied)); 1_000]).await.unwrap();
    let closed = async { while feed.receive_frame().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(20), closed).await.unwrap();

    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
}

#[tokio::test]
async fn a_cache_cannot_save_up_reports_to_send_at_once() {
    const SAVED: usize = 1_200;
    let cluster = Cluster::start(1).await;
    cluster.server(0).kill();
    let rogue = dialer(&cluster.server(0).tls);
    let LeaseRequest { incarnation, applied, .. } = request(0);
    let origin = cluster.write([]).await.token.origin;
    // Nearly every write makes a frame of its own.
    for _ in 0..SAVED * 5 / 4 {
        let write = WriteRequest::new(vec![reader("ana").grant()]);
        cluster.client.only(0).write(&write).await.unwrap();
    }
    let mut feed = rogue.dial(&cluster.nodes()[0].address, Purpose::Feed).await.unwrap();
    feed.send(&ToFeeder::Follow { incarnation, origin, applied, relayed: true }).await.unwrap();
    for _ in 0..SAVED {
        feed.receive_frame().await.unwrap();
    }
    feed.send_frames(&vec![Frame::encode(&ToFeeder::Applied(applied)); SAVED]).await.ok();
    let closed = async { while feed.receive_frame().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(20), closed).await.unwrap();
}

#[tokio::test]
async fn a_spare_feed_link_can_be_put_to_use_and_cannot_be_flooded() {
    let cluster = Cluster::start(1).await;
    let cache = dialer(&cluster.server(0).tls);
    let LeaseRequest { incarnation, applied, .. } = request(0);
    let origin = cluster.write([]).await.token.origin;
    let is_fed_after = async |stand_bys| {
        let mut feed = cache.dial(&cluster.nodes()[0].address, Purpose::Feed).await.unwrap();
        let mut frames = vec![Frame::encode(&ToFeeder::StandBy); stand_bys];
        frames.push(Frame::encode(&ToFeeder::Follow {
            incarnation,
            origin,
            applied,
            relayed: true,
        }));
        feed.send_frames(&frames).await.is_ok() && feed.receive_frame().await.is_ok()
    };
    // A write's reply shows that this node has started, and so feeds.
    cluster.client.only(0).write(&WriteRequest::new(vec![reader("ana").grant()])).await.unwrap();
    assert!(is_fed_after(3).await);
    assert!(!is_fed_after(100).await);
}

#[tokio::test]
async fn a_running_node_presents_its_renewed_certificate() {
    let cluster = Cluster::start(1).await;
    let cache = &cluster.server(0).tls;
    let node = &cluster.nodes()[0].address;
    let revoke = "cert revoke tls/node-1/cert.pem --ca ca --publish tls/server-1";
    cluster.inforce(revoke).run().await.succeeded();
    assert!(matches!(dialer(cache).dial(node, Purpose::Lease).await, Err(LinkError::Revoked)));
    cluster.inforce("cert renew tls/node-1 --ca ca").run().await.succeeded();
    eventually("it does", async || dialer(cache).dial(node, Purpose::Lease).await.is_ok()).await;
}

/// Replaces every member's credentials with ones from an RSA root and an intermediate.
const OWN_AUTHORITY: &str = r#"set -e
new() { openssl req -new -newkey rsa:2048 -nodes -subj "/CN=$1" -keyout "$2"; }
sign() { printf "$2" > ext; openssl x509 -req -days 90 -CA $1.pem -CAkey $1.key -CAcreateserial -extfile ext; }
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout root.key -out root.pem
new middle middle.key | sign root 'basicConstraints=critical,CA:TRUE' > middle.pem
for name in node-1.node node-2.node node-3.node server-1.cache; do
  tls=tls/${name%.*}
  new $name $tls/key.pem | sign middle "subjectAltName=DNS:host.example,DNS:$name.inforce" > leaf
  cat leaf middle.pem > $tls/cert.pem
  cp root.pem $tls/ca.pem
done"#;

#[tokio::test]
async fn an_operators_own_authority_works_and_shuts_out_the_former_one() {
    let cluster = Cluster::start(1).await;
    cluster.stop().await;
    let made =
        Command::new("sh").args(["-c", OWN_AUTHORITY]).current_dir(cluster.dir()).output().await;
    assert!(made.as_ref().unwrap().status.success(), "{made:?}");
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    cluster.server(0).start().unwrap();
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    assert_eq!(worker.check_waiting(&ana).await, Deny);
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check_waiting(&ana).await, Allow);

    let former = cluster.operator_tls();
    std::fs::copy(cluster.dir().join("root.pem"), former.join("ca.pem")).unwrap();
    dialer(former).dial(&cluster.nodes()[0].address, Purpose::Operate).await.unwrap_err();
}

#[tokio::test]
async fn a_node_of_another_wire_version_is_a_clear_error() {
    let cluster = Cluster::start(1).await;
    let tls = &cluster.nodes()[0].tls;
    let chain = vec![CertificateDer::from_pem_file(tls.join("cert.pem")).unwrap()];
    let key = PrivateKeyDer::from_pem_file(tls.join("key.pem")).unwrap();
    let provider = rustls::crypto::CryptoProvider::get_default().unwrap().clone();
    let config = rustls::ServerConfig::builder_with_provider(provider);
    let mut config = config
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .unwrap();
    config.alpn_protocols = vec![b"inforce/999/lease".to_vec()];
    let future_node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let doctor = format!("doctor --node node-1={}", future_node.local_addr().unwrap());
    let handshake = async {
        let socket = future_node.accept().await.unwrap().0;
        tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(socket).await.unwrap_err()
    };
    tokio::join!(cluster.inforce(&doctor).run(), handshake).0.ended(1, "wire version");
}

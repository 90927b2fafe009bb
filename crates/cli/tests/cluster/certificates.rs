//! Mutual TLS between members: roles, renewal, revocation and foreign authorities.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use inforce_index::Reader;
use inforce_link::{
    Acceptor, Arrival, Certificate, Credentials, Dialer, Frame, Link, LinkError, NodeAddress,
    Purpose,
};
use inforce_protocol::{
    CacheRequest, FromFeeder, FromRelay, Grant, Incarnation, MAX_LEASE, Mark, Origin, Readiness,
    RequestId, ToFeeder, ToRelay, Want,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, TIMEOUT, eventually, lease_if_fixed, reader};

pub(crate) fn dialer(tls: &Path) -> Dialer {
    Dialer::new(Credentials::load(tls).unwrap(), Vec::new())
}

pub(crate) fn numbered(number: u64) -> RequestId {
    RequestId { number, ..RequestId::default() }
}

/// Asks only how the relay is.
fn probe(incarnation: u8) -> CacheRequest {
    CacheRequest {
        incarnation: Incarnation([incarnation; 16]),
        id: Default::default(),
        origin: Origin::default(),
        applied: Mark::default(),
        want: Want::News,
        follow: None,
        health: Default::default(),
    }
}

/// Asks at once for the longest lease, and for the whole log of `origin`.
pub(crate) fn subscription(origin: Origin) -> CacheRequest {
    let want = Want::Lease { length: MAX_LEASE, least: Duration::ZERO, at_once: true };
    CacheRequest { origin, want, follow: Some(1), ..probe(0) }
}

/// The grant that answers `request`. None of the log may come before it.
pub(crate) async fn ask(link: &mut Link, request: CacheRequest) -> Result<Grant, LinkError> {
    link.send(&ToRelay::Request(request)).await?;
    loop {
        match link.receive_within(TIMEOUT).await? {
            FromRelay::Grant(grant) if grant.id == request.id => return Ok(grant),
            FromRelay::Range(_) | FromRelay::Part(_) => panic!("it was sent some of the log"),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_caches_certificate_cannot_speak_raft_vouch_write_or_run_a_node() {
    let cluster = Cluster::start(1).await;
    let cache = dialer(&cluster.server(0).tls);
    let node = &cluster.nodes()[0];
    // Proposals reach the leader over Raft links, and the HTTP API takes no certificate at all.
    for purpose in
        [Purpose::Raft, Purpose::Vouch, Purpose::Operate, Purpose::Uplink, Purpose::Follow]
    {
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
    let mut link = liar.dial(node, Purpose::Lease).await?;
    let Grant { latest: applied, origin, .. } = ask(&mut link, probe(0)).await?;
    let mut link = liar.dial(node, Purpose::Lease).await?;
    let report = CacheRequest { incarnation: victim, origin, applied, ..probe(0) };
    for follow in [None, Some(1)] {
        link.send(&ToRelay::Request(CacheRequest { want: Want::Nothing, follow, ..report }))
            .await?;
    }
    link.send(&ToRelay::Left(victim)).await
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
    // The dead node has not heard that the operator's is revoked.
    for ((tls, _), code) in stolen.iter().zip([0, 3]) {
        let revoked = cluster.inforce("cert revoke").arg(tls.join("cert.pem")).run().await;
        revoked.ended(code, "in force");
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

    let mut feed = dial(Purpose::Feed).await.unwrap();
    feed.send(&ToFeeder::Load).await.unwrap();
    assert_eq!(feed.receive::<FromFeeder>().await.unwrap(), FromFeeder::Records(Vec::new()));
    feed.receive_frame().await.unwrap_err();
    let mut lease = dial(Purpose::Lease).await.unwrap();
    nodes[1..].iter().for_each(|node| node.start().unwrap());
    // It asks all through the repair, until the node learns of the revocation and hangs up.
    for id in (1..).map(numbered) {
        let Ok(grant) = ask(&mut lease, CacheRequest { id, ..subscription(origin) }).await else {
            break;
        };
        assert_eq!((grant.lease, grant.readiness), (None, Readiness::Starting));
        assert_eq!(grant.latest, Mark::default());
    }
    assert!(matches!(dial(Purpose::Lease).await, Err(LinkError::Revoked)));
}

#[tokio::test]
async fn all_links_of_a_server_share_one_rate_limit() {
    const A_SECOND: usize = 20_000;
    const LINKS: u8 = 3;
    let cluster = Cluster::start(1).await;
    let rogue = dialer(&cluster.server(0).tls);
    cluster.server(0).kill();
    let start = Instant::now();
    let floods = (0..LINKS).map(async |id| {
        let mut link = rogue.dial(&cluster.nodes()[0].address, Purpose::Lease).await.unwrap();
        let report = ToRelay::Request(CacheRequest { want: Want::Nothing, ..probe(id) });
        link.send_frames(&vec![Frame::encode(&report); A_SECOND]).await.unwrap();
        // The reports are paid for once they have been read, so it is the second answer that waits.
        for number in [1, 2] {
            ask(&mut link, CacheRequest { id: numbered(number), ..probe(id) }).await.unwrap();
        }
    });
    join_all(floods).await;
    let took = start.elapsed().as_secs_f64();
    assert!(f64::from(LINKS) < took + 1.1, "{LINKS} seconds' worth in {took} s");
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
            link.receive::<ToRelay>().await.unwrap_err();
            caches_seen += 1;
        }
    }
}

#[tokio::test]
async fn one_certificate_gets_only_so_many_links_and_incarnations() {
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
    ask(&mut links[0], probe(0)).await.unwrap();
    ask(&mut links[0], probe(1)).await.expect_err("a link speaks for one incarnation");
    drop(links);

    let mut answered = Vec::new();
    for id in 1..40 {
        answered
            .extend(ask(&mut dial(Purpose::Lease).await, probe(id)).await.is_ok().then_some(id));
    }
    assert!((1..20).contains(&answered.len()), "{answered:?}");
    // The node remembers only the last 4, and admits another each second.
    let known = answered[answered.len() - 1];
    ask(&mut dial(Purpose::Lease).await, probe(known)).await.unwrap();

    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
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

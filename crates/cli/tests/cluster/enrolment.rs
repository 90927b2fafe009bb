//! Servers that enrol with a one-time token, and renew their own certificates.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_api::{EnrolmentRequest, TokenRequest, WriteRequest};
use inforce_enrol::{Reply, Request, Token};
use inforce_faults::Wipe;
use inforce_link::{Dialer, Generation, Issuer, LinkError, Purpose, new_key};
use inforce_local::Server;
use rcgen::{CertificateParams, KeyPair, PublicKeyData};
use reqwest::Method;
use tokio::time::sleep;
use x509_parser::pem::parse_x509_pem;

use crate::backups::restore;
use crate::certificates::dialer;
use crate::expiry::{
    build_false_clock, restart_two_with_clocks_that_could_both_be_right,
    restart_two_with_one_clock_before_the_log, with_false_clocks,
};
use crate::harness::Answer::{Allow, Refused};
use crate::harness::{Cluster, Ran, eventually, http, reader, reply};

impl Cluster {
    pub(crate) async fn make_tokens(&self, names: &str) {
        self.inforce(&format!("cert tokens {names} --out tokens")).run().await.succeeded();
    }

    /// Enrols the directory `tls` with the token of `name`, or renews it, at one node.
    pub(crate) async fn enrol(&self, name: &str, tls: &str, node: usize) -> Ran {
        let token = format!("tokens/{name}.token");
        let node = &self.nodes()[node].address;
        let line = format!("cert enrol --tls {tls} --enrol-token-file {token} --node {node}");
        self.inforce(&line).run().await
    }

    /// A server with no credentials but a token, once it answers checks.
    pub(crate) async fn add_enrolled_server(&self) -> Arc<Server> {
        let server = self.plan_server(&self.config().server).unwrap();
        let token = self.dir().join(format!("tokens/{}.token", server.name));
        server.edit_argv(|argv| argv.push(format!("--enrol-token-file={}", token.display())));
        self.enrol_anew(&server).await;
        server
    }

    pub(crate) async fn enrol_anew(&self, server: &Arc<Server>) {
        self.make_tokens(&server.name).await;
        fs::remove_dir_all(&server.tls).unwrap();
        server.start().unwrap();
        self.wait_for_servers(std::slice::from_ref(server)).await.unwrap();
    }

    /// The token of `name`, as credentials.
    fn token_dialer(&self, name: &str) -> Dialer {
        let text = fs::read_to_string(self.dir().join(format!("tokens/{name}.token"))).unwrap();
        let dir = tempfile::tempdir_in(self.dir()).unwrap().keep();
        text.parse::<Token>().unwrap().unpack(&dir).unwrap();
        dialer(&dir)
    }

    /// Waits until the trail shows `words` this many times.
    async fn has_audited(&self, words: &str, times: usize) {
        let trail = async || self.inforce("audit --limit 10000").run().await.succeeded();
        eventually(words, async || trail().await.matches(words).count() == times).await;
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-r").args([from, to]).status().unwrap().success()
    );
}

#[tokio::test]
async fn a_token_works_once_across_nodes_leaders_snapshots_and_a_lost_reply() {
    let cluster = Cluster::start_with(|it| it.node_args = vec!["--snapshot-every=5".into()]).await;
    let fleet = Vec::from_iter((1..=1200).map(|number| format!("web-{number}")));
    cluster.make_tokens(&fleet.join(" ")).await;
    assert_eq!(fs::read_dir(cluster.dir().join("tokens")).unwrap().count(), 1200);

    let race = (0..3).map(async |node| cluster.enrol("web-1", &format!("race-{node}"), node).await);
    let (won, lost): (Vec<_>, _) =
        join_all(race).await.into_iter().partition(|it| it.code == Some(0));
    assert_eq!(won.len(), 1);
    won[0].ended(0, "web-1.cache.inforce");
    lost.iter().for_each(|ran| ran.ended(1, "has been used already"));

    // The server has made its key and sent its request, and dies with the leader that took it.
    let key = new_key().unwrap();
    let leader = cluster.leader().await.unwrap();
    fs::create_dir(cluster.dir().join("own")).unwrap();
    fs::write(cluster.dir().join("own/key.pem"), key.serialize_pem()).unwrap();
    let mut link =
        cluster.token_dialer("web-2").dial(&leader.address, Purpose::Enrol).await.unwrap();
    link.send(&Request { public_key: key.subject_public_key_info() }).await.unwrap();
    cluster.has_audited("enrol with token", 4).await;
    for filler in 0..20 {
        cluster.write([reader(filler).grant()]).await;
    }
    leader.kill();
    leader.wipe().and_then(|()| leader.start()).unwrap();
    for node in 0..3 {
        cluster.enrol("web-2", &format!("thief-{node}"), node).await.ended(1, "used already");
    }
    cluster.enrol("web-2", "own", 0).await.ended(0, "web-2.cache.inforce");
    let trail = cluster.inforce("audit --actor web-2.cache.inforce").run().await.succeeded();
    assert_eq!(trail.matches("enrol with token").count(), 5, "{trail}");
}

#[tokio::test]
async fn a_token_expires_pins_its_authority_and_opens_no_other_link() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes()[0];
    cluster.make_tokens("web-1").await;
    for purpose in Purpose::ALL.into_iter().filter(|it| *it != Purpose::Enrol) {
        let refused = cluster.token_dialer("web-1").dial(&node.address, purpose).await;
        assert!(matches!(refused, Err(LinkError::Forbidden { .. })), "{purpose}");
    }
    let mut link = cluster.token_dialer("web-1").dial(&node.address, Purpose::Enrol).await.unwrap();
    link.send(&Request { public_key: b"no key".to_vec() }).await.unwrap();
    assert!(matches!(link.receive().await.unwrap(), Reply::Refused(_)));
    cluster.enrol("server-1", "tls/server-1", 0).await.ended(1, "never enrolled");
    let reading = cluster.appoint("maria", "--read --change").await;
    let unentitled =
        cluster.inforce("cert tokens web-9 --out tokens").env("INFORCE_TOKEN", reading);
    unentitled.run().await.ended(1, "`operate`");
    cluster.inforce("cert tokens web-9 --out tokens --expires 8d").run().await.ended(2, "7 days");

    cluster.inforce("cert tokens web-2 --out tokens --expires 2s").run().await.succeeded();
    sleep(Duration::from_secs(4)).await;
    cluster.enrol("web-2", "late", 0).await.ended(1, "Expired");

    // A node of the right name, which trusts the token, but has another authority.
    cluster.inforce("cert init --ca other").run().await.succeeded();
    node.kill();
    let trusted = fs::read(node.tls.join("ca.pem")).unwrap();
    cluster.inforce("cert renew tls/node-1 --ca other").run().await.succeeded();
    fs::write(node.tls.join("ca.pem"), trusted).unwrap();
    node.start().unwrap();
    cluster.enrol("web-1", "misled", 0).await.ended(1, "invalid peer certificate");
    cluster.enrol("web-1", "misled", 1).await.succeeded();
}

#[tokio::test]
async fn a_nodes_issuer_can_make_no_node_or_operator_and_its_revocation_ends_what_it_made() {
    let cluster = Cluster::start(0).await;
    let home = &cluster.nodes()[0].tls;
    let node = &cluster.nodes()[1].address;
    let forge = |identity: &str| {
        let dir = cluster.dir().join(identity);
        let key = new_key().unwrap();
        let holder = identity.parse().unwrap();
        let chain = Issuer::open(home).unwrap().sign(
            &holder,
            Generation::default(),
            false,
            &key,
            Duration::from_hours(1),
        );
        copy(home, &dir);
        fs::write(dir.join("cert.pem"), chain.unwrap()).unwrap();
        fs::write(dir.join("key.pem"), key.serialize_pem()).unwrap();
        dialer(&dir)
    };
    for identity in ["node-3.node.inforce", "mallory.operator.inforce"] {
        let refused = forge(identity).dial(node, Purpose::Operate).await;
        assert!(matches!(refused, Err(LinkError::Tls(_))), "{identity}: {refused:?}");
    }
    let server = forge("web-1.cache.inforce");
    server.dial(node, Purpose::Lease).await.unwrap();
    cluster.inforce("cert revoke tls/node-1/issuer.pem --ca ca").run().await.succeeded();
    let is_revoked =
        async || matches!(server.dial(node, Purpose::Lease).await, Err(LinkError::Revoked));
    eventually("the node has applied it", is_revoked).await;

    // An issuer with no such limit is never used.
    fs::copy(cluster.dir().join("ca/ca.pem"), home.join("issuer.pem")).unwrap();
    fs::copy(cluster.dir().join("ca/ca-key.pem"), home.join("issuer-key.pem")).unwrap();
    assert!(Issuer::open(home).unwrap_err().to_string().contains("name constraint"));
}

#[tokio::test]
async fn revoking_a_server_ends_all_its_certificates_and_tokens_even_after_a_restore() {
    let cluster = Cluster::start(0).await;
    let server = cluster.add_enrolled_server().await;
    let dir = cluster.dir();
    let ana = reader("ana");
    let mut worker = cluster.worker(0);
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check_waiting(&ana).await, Allow);
    // A thief has renewed a copy, and an unused token lies about, and so does a manual certificate.
    copy(&server.tls, &dir.join("stolen"));
    cluster.enrol("server-1", "stolen", 1).await.succeeded();
    cluster.make_tokens("server-1").await;
    cluster.inforce("cert issue cache server-1 --ca ca --out manual").run().await.succeeded();
    cluster.inforce("backup before").run().await.succeeded();

    cluster.inforce("cert revoke-server server-1").run().await.succeeded();
    assert_eq!(worker.check(&ana).await, Refused);
    for (node, tls) in ["stolen", "manual", "fresh"].into_iter().enumerate() {
        cluster.client.only(node).write(&WriteRequest::new(vec![])).await.unwrap();
        cluster.enrol("server-1", tls, node).await.ended(1, "revoked");
    }
    server.kill();
    cluster.enrol_anew(&server).await;
    assert_eq!(worker.check_waiting(&ana).await, Allow);

    // A cluster that has lost the revocation shuts the successor out. No revocation lets it in.
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    restore(&cluster, 0..3, "before --old-nodes-are-stopped").run().await.succeeded();
    cluster.inforce("release").run().await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    cluster.enrol("server-1", "tls/server-1", 0).await.ended(1, "revoked");
    cluster.inforce("cert revoke stolen/cert.pem --ca ca").run().await.succeeded();
    assert!(is_refused(&cluster, &server.tls).await);
    server.kill();
    cluster.enrol_anew(&server).await;
    assert_eq!(worker.check_waiting(&ana).await, Allow);
    cluster.has_audited("cert revoke server-1.cache.inforce", 1).await;
}

/// Whether the first node, once it is current, gives the holder of `tls` no link for the state.
async fn is_refused(cluster: &Cluster, tls: &Path) -> bool {
    cluster.client.only(0).write(&WriteRequest::new(vec![])).await.unwrap();
    let dialed = dialer(tls).dial(&cluster.nodes()[0].address, Purpose::Feed).await;
    matches!(dialed, Err(LinkError::Revoked))
}

/// The backup lacks both of the server's later enrolments, each after another kind of revocation.
#[tokio::test]
async fn revoking_a_server_lets_in_no_key_whose_enrolment_a_restore_has_lost() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    let server = cluster.add_enrolled_server().await;
    let by_certificate = "cert revoke tls/server-1/cert.pem --ca ca";
    let by_name = "cert revoke-server server-1 --allow-unknown";
    let stolen = ["first", "second", "third"].map(|it| cluster.dir().join(it));
    copy(&server.tls, &stolen[0]);
    cluster.inforce("backup before").run().await.succeeded();
    for (revoke, thief) in [by_certificate, by_name].into_iter().zip(&stolen[1..]) {
        cluster.inforce(revoke).run().await.succeeded();
        server.kill();
        cluster.enrol_anew(&server).await;
        copy(&server.tls, thief);
    }
    let node = &cluster.nodes()[0];
    node.kill();
    node.wipe().and_then(|()| node.start()).unwrap();
    restore(&cluster, 0..1, "before --old-nodes-are-stopped").run().await.succeeded();
    cluster.inforce("release").run().await.succeeded();

    for revoke in [by_name, by_certificate, by_name] {
        cluster.inforce(revoke).run().await.succeeded();
        for tls in stolen.iter().chain([&server.tls]) {
            assert!(is_refused(&cluster, tls).await, "{tls:?} is in after `{revoke}`");
        }
        server.kill();
        cluster.enrol_anew(&server).await;
    }
}

#[tokio::test]
async fn renewals_refuse_nothing_while_certificates_expire_and_nodes_restart() {
    const LIFETIME: Duration = Duration::from_secs(15);
    let lifetime = format!("--certificate-lifetime={}s", LIFETIME.as_secs());
    let cluster = Cluster::start_with(|config| config.node_args = vec![lifetime]).await;
    let servers = [cluster.add_enrolled_server().await, cluster.add_enrolled_server().await];
    let first = cluster.dir().join("first");
    copy(&servers[0].tls, &first);
    let refused = cluster.under_load(async |load| {
        sleep(LIFETIME + Duration::from_secs(1)).await;
        // Every link is made anew, which the first certificates could not do.
        for (index, node) in cluster.nodes().iter().enumerate() {
            cluster.inforce(&format!("drain {}", node.name)).run().await.succeeded();
            node.restart().unwrap();
            cluster.wait_for_node(index).await.unwrap();
            load.goes_on().await;
        }
    });
    assert_eq!(refused.await, 0);
    cluster.enrol("server-1", "first", 0).await.ended(1, "Expired");
}

#[tokio::test]
async fn a_server_renews_at_the_nodes_that_the_log_names_once_its_seeds_have_gone() {
    let lifetime = "--certificate-lifetime=30s".to_owned();
    let cluster = Cluster::start_with(|config| {
        config.servers = 0;
        config.node_args = vec![lifetime];
    })
    .await;
    let [seed, others @ ..] = cluster.nodes() else { unreachable!() };
    let server = cluster.add_enrolled_server().await;
    server.kill();
    server.edit_argv(|argv| {
        for node in others {
            let is_its = |pair: &[String]| pair[0] == "--node" && pair[1].starts_with(&node.name);
            let flag = argv.windows(2).position(is_its).unwrap();
            argv.drain(flag..flag + 2);
        }
    });
    cluster.enrol_anew(&server).await;
    seed.kill();
    // The seed may have signed the first.
    for _ in 0..2 {
        let certificate = || fs::read(server.tls.join("cert.pem")).unwrap();
        let before = certificate();
        crate::harness::eventually("it has renewed", async || certificate() != before).await;
    }
}

/// Fills `dir` with what a thief can sign with the issuer in `home`: a certificate for any `names`.
fn forge(home: &Path, names: &[&str], dir: &Path) {
    let [issuer, issuer_key] =
        ["issuer.pem", "issuer-key.pem"].map(|it| fs::read_to_string(home.join(it)).unwrap());
    let signer = rcgen::Issuer::from_ca_cert_pem(&issuer, KeyPair::from_pem(&issuer_key).unwrap());
    let key = new_key().unwrap();
    let names = Vec::from_iter(names.iter().map(ToString::to_string));
    let forged = CertificateParams::new(names).unwrap().signed_by(&key, &signer.unwrap()).unwrap();
    copy(home, dir);
    fs::write(dir.join("cert.pem"), forged.pem() + &issuer).unwrap();
    fs::write(dir.join("key.pem"), key.serialize_pem()).unwrap();
}

#[tokio::test]
async fn what_a_stolen_issuer_signs_cannot_be_traded_for_another_issuers_certificate() {
    let cluster = Cluster::start(0).await;
    cluster.make_tokens("web-1").await;
    cluster.enrol("web-1", "web-1", 0).await.succeeded();
    for role in ["cache", "enrolling.cache"] {
        for name in ["web-1", "mallory"] {
            let forged = format!("{name}.{role}.inforce");
            let names = [&forged, "0.generation.cache.inforce"];
            forge(&cluster.nodes()[0].tls, &names, &cluster.dir().join(&forged));
            cluster.enrol(name, &forged, 1).await.ended(1, "the log knows of no");
        }
    }
    cluster.enrol("web-1", "web-1", 1).await.succeeded();
}

/// Administrators verify a node's https by the same authority, and send it their tokens.
#[tokio::test]
async fn a_nodes_issuer_can_certify_no_ip_address() {
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    for (host, is_valid) in [("cache.inforce", true), ("10.0.0.1", false), ("fd00::1", false)] {
        let dir = cluster.dir().join(host);
        forge(&node.tls, &["web-1.cache.inforce", host], &dir);
        let link = dialer(&dir).dial(&node.address, Purpose::Lease).await;
        assert_eq!(link.is_ok(), is_valid, "{host}");
    }
}

#[tokio::test]
async fn a_revoked_issuer_signs_nothing_and_renewing_its_node_replaces_it() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("cert revoke tls/node-1/issuer.pem --ca ca").run().await.succeeded();
    cluster.client.only(0).write(&inforce_api::WriteRequest::new(vec![])).await.unwrap();
    // The first node is asked first, and leaves it to the next.
    cluster.make_tokens("web-1").await;
    cluster.enrol("web-1", "web-1", 1).await.succeeded();
    let tls = cluster.dir().join("web-1");
    let node = &cluster.nodes()[0].address;
    let key = KeyPair::from_pem(&fs::read_to_string(tls.join("key.pem")).unwrap()).unwrap();
    let mut link = dialer(&tls).dial(node, Purpose::Enrol).await.unwrap();
    link.send(&Request { public_key: key.subject_public_key_info() }).await.unwrap();
    let reply = link.receive().await.unwrap();
    assert!(matches!(&reply, Reply::Unavailable(why) if why.contains("revoked")), "{reply:?}");

    cluster.inforce("cert renew tls/node-1 --ca ca").run().await.succeeded();
    cluster.enrol("web-1", "web-1", 0).await.succeeded();
    // So does a change of authority, though all that `cert init` makes have the same name.
    let issuer = || fs::read(cluster.nodes()[2].tls.join("issuer.pem")).unwrap();
    let first = issuer();
    cluster.inforce("cert renew tls/node-3 --ca ca").run().await.succeeded();
    assert!(issuer() == first);
    cluster.inforce("cert init --ca other").run().await.succeeded();
    cluster.inforce("cert renew tls/node-3 --ca other").run().await.succeeded();
    assert!(issuer() != first);
}

#[tokio::test]
async fn a_server_keeps_no_useless_certificate_from_a_node_whose_clock_is_wrong() {
    let cluster = Cluster::start(0).await;
    cluster.make_tokens("web-1").await;
    cluster.enrol("web-1", "web-1", 0).await.succeeded();
    let wrong = &cluster.nodes()[2];
    let ahead = cluster.dir().join("ahead");
    fs::write(&ahead, (10 * 86_400).to_string()).unwrap();
    let preload = format!("LD_PRELOAD={}", build_false_clock(cluster.dir()).display());
    let prefix = ["env".to_owned(), preload, format!("AHEAD={}", ahead.display())];
    wrong.edit_argv(|argv| drop(argv.splice(..0, prefix)));
    wrong.restart().unwrap();
    cluster.wait_for_node(2).await.unwrap();

    // The others would accept what it signed, and that would last too long.
    let tls = cluster.dir().join("web-1");
    let key = KeyPair::from_pem(&fs::read_to_string(tls.join("key.pem")).unwrap()).unwrap();
    eventually("the node that is ahead declines to sign", async || {
        let Ok(mut link) = dialer(&tls).dial(&wrong.address, Purpose::Enrol).await else {
            return false;
        };
        _ = link.send(&Request { public_key: key.subject_public_key_info() }).await;
        matches!(link.receive().await, Ok(Reply::Unavailable(why)) if why.contains("clock"))
    })
    .await;

    // It asks the nodes in a random order, and each answers once a second.
    let nodes = Vec::from_iter(cluster.node_addresses().iter().map(ToString::to_string));
    let renew = format!("cert enrol --tls web-1 --node {}", nodes.join(","));
    // What it issues while it is behind has expired.
    for days in [10; 6].into_iter().chain([-200; 6]) {
        fs::write(&ahead, (days * 86_400).to_string()).unwrap();
        cluster.inforce(&renew).run().await.succeeded();
        dialer(&tls).dial(&cluster.nodes()[0].address, Purpose::Lease).await.unwrap();
        let (_, kept) = parse_x509_pem(&fs::read(tls.join("cert.pem")).unwrap()).unwrap();
        assert!(kept.parse_x509().unwrap().validity.is_valid(), "it is postdated or has expired");
    }
}

/// What the other node signs has expired.
#[tokio::test]
async fn a_clock_that_is_before_the_log_stops_no_renewal_while_a_node_is_down() {
    let cluster = Cluster::start(0).await;
    cluster.make_tokens("web-1").await;
    cluster.enrol("web-1", "web-1", 0).await.succeeded();
    restart_two_with_one_clock_before_the_log(&cluster).await;

    let tls = cluster.dir().join("web-1");
    let key = KeyPair::from_pem(&fs::read_to_string(tls.join("key.pem")).unwrap()).unwrap();
    let declines = Cell::new(false);
    eventually("the node signs or declines", async || {
        let address = &cluster.nodes()[1].address;
        let Ok(mut link) = dialer(&tls).dial(address, Purpose::Enrol).await else { return false };
        _ = link.send(&Request { public_key: key.subject_public_key_info() }).await;
        let reply = link.receive().await;
        declines.set(matches!(&reply, Ok(Reply::Unavailable(why)) if why.contains("1 day ahead")));
        declines.get() || matches!(reply, Ok(Reply::Issued(_)))
    })
    .await;
    assert!(!declines.get(), "the node with the right clock declines");
}

/// The log goes by the slow clock, since 2 nodes cannot tell which is wrong.
#[tokio::test]
async fn a_slow_clock_prolongs_no_token_while_a_node_is_down() {
    let cluster = with_false_clocks().await;
    let lasting = cluster.appoint("ana", "--read --change").await;
    let nodes = cluster.nodes();
    let now = restart_two_with_clocks_that_could_both_be_right(&cluster).await;

    let expires_at = now - Duration::from_secs(1);
    let root = cluster.client.only(0);
    let servers = vec!["web-1".parse().unwrap()];
    let request = EnrolmentRequest { servers, expires_at, holds: false, reason: None };
    let tokens = root.enrolment_tokens(&request).await.unwrap().tokens;
    fs::create_dir(cluster.dir().join("tokens")).unwrap();
    fs::write(cluster.dir().join("tokens/web-1.token"), tokens.values().next().unwrap()).unwrap();
    let token = "--enrol-token-file tokens/web-1.token";
    let node = &nodes[0].address;
    let enrol = cluster.inforce(&format!("cert enrol --tls web-1 {token} --node {node}"));
    enrol.run().await.ended(1, "this token may have expired");

    let request = TokenRequest { name: "ana".parse().unwrap(), expires_at, reason: None };
    let expired = root.issue_token(&request).await.unwrap().token;
    let write = WriteRequest::new(vec![reader("ana").grant()]);
    let url = format!("{}/v1/changes", nodes[0].url);
    let send = |token: &str| http(Method::POST, url.clone()).bearer_auth(token).json(&write);
    let (status, problem) = reply(send(&expired)).await;
    assert!(status == 503 && problem.to_string().contains("clocks"), "{status} {problem}");
    cluster.client_with(&lasting).only(0).write(&write).await.unwrap();
}

#[tokio::test]
async fn revoking_a_misspelt_server_is_an_error() {
    let cluster = Cluster::start(1).await;
    cluster.inforce("cert revoke-server sever-1").run().await.ended(1, "--allow-unknown");
    cluster.inforce("cert revoke-server sever-1 --allow-unknown").run().await.succeeded();
    cluster.inforce("cert revoke-server server-1").run().await.succeeded();
}

#[tokio::test]
async fn an_operator_who_is_locked_out_cannot_enrol_a_server_with_a_token_from_before() {
    let cluster = Cluster::start(0).await;
    let eve = cluster.appoint("eve", "--operate").await;
    let mint = async |servers| {
        let minting = cluster.inforce(&format!("cert tokens {servers} --out tokens"));
        minting.env("INFORCE_TOKEN", &eve).run().await.succeeded();
    };
    mint("web-1 web-2").await;
    cluster.enrol("web-1", "web-1", 0).await.succeeded();
    cluster.inforce("suspend eve").run().await.succeeded();
    cluster.enrol("web-2", "web-2", 0).await.ended(1, "no unused token");
    cluster.inforce("resume eve").run().await.succeeded();
    cluster.enrol("web-2", "web-2", 1).await.ended(1, "no unused token");
    mint("web-3 web-4").await;
    cluster.enrol("web-4", "web-4", 1).await.succeeded();
    cluster.inforce("admin dismiss eve").run().await.succeeded();
    cluster.enrol("web-3", "web-3", 0).await.ended(1, "no unused token");
    // A server that has enrolled no longer depends on her.
    cluster.enrol("web-1", "web-1", 2).await.succeeded();
}

//! Once `cert revoke` has exited with 0, no member accepts the certificate.

use std::fs;

use inforce_link::{LinkError, Purpose};

use crate::certificates::dialer;
use crate::harness::{Cluster, eventually, reader};

#[tokio::test]
#[should_panic(expected = "the frozen server counts as having heard")]
async fn known_issue_a_new_agent_hides_a_silent_server_of_its_name() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 2;
    })
    .await;
    let [silent, newcomer] = [0, 1].map(|it| cluster.server(it));
    newcomer.stop().await;
    for file in ["cert.pem", "key.pem"] {
        fs::copy(silent.tls.join(file), newcomer.tls.join(file)).unwrap();
    }
    cluster.run_all(&["cert issue relay east-1 --site east --ca ca --out east-1"]).await;
    silent.freeze();
    let missed = cluster.write([reader("ana").grant()]).await.token.position;
    newcomer.start().unwrap();
    eventually("the newcomer is listed", async || {
        let caches = cluster.client.status().await.unwrap().caches;
        caches.iter().any(|it| it.name.as_str() == "server-1" && it.applied >= missed)
    })
    .await;

    // The second never sees the silent one listed, so it is not enough for a command to remember it.
    for _ in 0..2 {
        let ran = cluster.inforce("cert revoke east-1/cert.pem").run().await;
        assert_ne!(ran.code, Some(0), "the frozen server counts as having heard: {ran:#?}");
        ran.ended(3, "server-1.cache.inforce");
    }
}

/// Whether the first relay gives the holder of the directory `stolen` a link, once it answers at all.
async fn admits_the_thief(cluster: &Cluster) -> bool {
    let relay = &cluster.relays()[0];
    let name = relay.name.parse().unwrap();
    let address = relay.address.to_string();
    let thief = dialer(&cluster.dir().join("stolen"));
    let mut is_admitted = false;
    eventually("the relay answers", async || {
        let dialed = thief.dial_relay(name, relay.site, &address, Purpose::Lease).await;
        is_admitted = dialed.is_ok();
        is_admitted || matches!(dialed, Err(LinkError::Revoked))
    })
    .await;
    is_admitted
}

#[tokio::test]
#[should_panic(expected = "the relay has forgotten the revocation")]
async fn known_issue_a_restarted_relay_accepts_a_revoked_certificate_until_it_reaches_a_node() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.sites = 1;
        config.servers = 0;
    })
    .await;
    let node = &cluster.nodes()[0];
    let relay = &cluster.relays()[0];
    cluster.run_all(&["cert issue cache web-1 --ca ca --out stolen"]).await;
    eventually("every member has heard", async || {
        cluster.inforce("cert revoke stolen/cert.pem").run().await.code == Some(0)
    })
    .await;
    eventually("the relay refuses it", async || !admits_the_thief(&cluster).await).await;

    node.kill();
    relay.kill();
    relay.start().unwrap();
    let was_admitted = admits_the_thief(&cluster).await;
    node.start().unwrap();
    eventually("the relay refuses it again", async || !admits_the_thief(&cluster).await).await;
    assert!(!was_admitted, "the relay has forgotten the revocation");
}

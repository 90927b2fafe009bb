//! What an operator sees of sites, and does to their relays.

use std::time::Duration;

use inforce_api::{CacheState, RelayState};

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, logged, reader};

async fn two_sites() -> Cluster {
    let shape = Cluster::start_with(|config| {
        config.sites = 2;
        config.servers = 2;
        // Long enough to be seen while a write waits for it.
        config.server.lease = Some(Duration::from_millis(1_500).try_into().unwrap());
    });
    shape.await
}

/// Waits until some line of `inforce status` has all these words, the first at its start.
async fn status_shows(cluster: &Cluster, words: &[&str]) {
    let fits = |line: &str| line.starts_with(words[0]) && words.iter().all(|it| line.contains(it));
    let shows = async || cluster.inforce("status").run().await.stdout.lines().any(fits);
    eventually(&words.join(" "), shows).await;
}

#[tokio::test]
async fn status_names_the_server_that_delays_a_write_with_its_relay_and_site() {
    let cluster = two_sites().await;
    status_shows(&cluster, &["7 of 7 relays current, in the nodes and 2 sites."]).await;
    status_shows(&cluster, &["relay-3", "site-2", "current"]).await;
    let stall_again_and_again = async {
        loop {
            cluster.wait_for_servers(&cluster.servers()).await.unwrap();
            cluster.server(1).freeze();
            cluster.write([reader("ana").grant()]).await;
            cluster.server(1).thaw();
        }
    };
    tokio::select! {
        () = status_shows(&cluster, &["server-2", "relay-", "site-2"]) => {}
        () = stall_again_and_again => {}
    }
}

#[tokio::test]
async fn a_site_that_loses_its_relays_is_reported_and_its_server_goes_on() {
    let cluster = two_sites().await;
    let well = async || cluster.inforce("doctor").run().await.stdout.contains("4/4 relays");
    eventually("the doctor finds all relays current", well).await;
    cluster.relays_of(0).iter().for_each(|relay| relay.kill());
    status_shows(&cluster, &["No relay of site-1 is current."]).await;
    status_shows(&cluster, &["server-1", "current", "node-"]).await;
    let doctor = cluster.inforce("doctor").run().await;
    assert!(doctor.stdout.contains("as a relay of site-1"), "{doctor:#?}");
    assert!(doctor.code == Some(1) && doctor.stdout.contains("2/4 relays"), "{doctor:#?}");
}

#[tokio::test]
async fn revoking_a_relay_ends_its_renewed_certificates_too_and_its_server_moves() {
    let cluster = two_sites().await;
    let client = cluster.client();
    let home = async || {
        let caches = client.status().await.unwrap().caches.into_iter();
        let mut own = caches.filter(|it| it.name.as_str() == "server-1");
        own.find(|it| it.state == CacheState::Current && it.site.is_some()).map(|it| it.relay)
    };
    let mut stolen = None;
    eventually("server-1 follows a relay of its site", async || {
        stolen = home().await;
        stolen.is_some()
    })
    .await;
    let stolen = stolen.unwrap();
    // Its open links still rest on the certificate that this replaces.
    cluster.inforce(&format!("cert renew tls/{stolen} --ca ca")).run().await.succeeded();
    cluster.write([reader("ana").grant()]).await;

    cluster
        .inforce("cert revoke-relay relay-9 --ca ca")
        .run()
        .await
        .ended(2, "nothing was revoked");
    let revoked = cluster.inforce(&format!("cert revoke-relay {stolen} --ca ca")).run().await;
    assert!(revoked.succeeded().contains("revoked 2 certificates"));
    let list = cluster.inforce("cert list --ca ca").run().await.succeeded();
    assert_eq!(list.lines().filter(|line| line.ends_with("revoked")).count(), 2, "{list}");

    eventually("it has moved", async || home().await.is_some_and(|relay| relay != stolen)).await;
    let is_out = async || {
        let relays = client.status().await.unwrap().relays;
        relays.iter().all(|it| it.name != stolen || it.state == RelayState::Lapsed)
    };
    eventually("the nodes grant the relay nothing", is_out).await;
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);
    cluster.write([reader("ana").revoke()]).await;
    assert_eq!(worker.check_waiting(&reader("ana")).await, Deny);
}

#[tokio::test]
async fn a_sites_servers_drop_what_a_revoked_relay_gave_them_even_if_they_were_off() {
    let cluster = Cluster::start_with(|config| {
        config.sites = 2;
        config.servers = 3;
    });
    let cluster = cluster.await;
    let [running, elsewhere, off] = [0, 1, 2].map(|it| cluster.server(it));
    let relays = cluster.relays_of(0);
    let checkpoint = off.data.join("checkpoint");
    cluster.write([reader("ana").grant()]).await;
    // With no other way to the state, both must load it from the relay that is to be revoked.
    relays[1].kill();
    let no_nodes =
        cluster.nodes().iter().map(|node| format!("--route={}={}", node.name, relays[1].address));
    for server in [&running, &off] {
        server.kill();
        _ = std::fs::remove_file(server.data.join("checkpoint"));
        server.edit_argv(|argv| argv.extend(no_nodes.clone()));
        server.start().unwrap();
        eventually("it has a checkpoint", async || server.data.join("checkpoint").exists()).await;
    }
    off.kill();
    relays[1].start().unwrap();

    let revoke = format!("cert revoke-relay {} --ca ca", relays[0].name);
    cluster.inforce(&revoke).run().await.ended(3, "accept it: server-3.cache.inforce\n");
    assert!(checkpoint.exists());
    // So that only the checkpoint can tell where its state came from.
    relays[0].kill();
    off.start().unwrap();
    let words = "a relay that may have supplied it has been revoked";
    for (index, server) in [(0, running), (2, off)] {
        logged(&server, words).await;
        assert_eq!(cluster.worker(index).check_waiting(&reader("ana")).await, Allow);
    }
    assert!(!crate::harness::final_log(&elsewhere).await.contains(words));
}

#[tokio::test]
async fn only_a_relays_certificate_names_a_site_and_a_name_has_only_one() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let issue =
        async |line| cluster.inforce(&format!("cert issue {line} --ca ca --out x")).run().await;
    issue("relay one").await.ended(2, "--site");
    issue("cache web --site east").await.ended(2, "only a relay's certificate names a site");
    assert!(issue("relay one --site east").await.succeeded().contains("one.east.relay.inforce"));
    issue("relay one --site west").await.ended(2, "the site east has a relay one");
}

//! A guest whose site's relays witness the time. Those that run in the guest are paused and reverted with it.

use inforce_link::{Authority, Credentials, Placement};
use inforce_protocol::ClockSetting;

use super::{Cluster, Guest, Server, eventually, routes};

/// The first `inside` relays run in the guest.
async fn boot(inside: usize) -> Server {
    let cluster = Cluster::start_with(|config| {
        config.servers = 0;
        config.sites = 1;
        config.relays_per_site = 3;
        config.separate_hosts = true;
        config.clock = Some(ClockSetting::None);
        config.longest_lease = Some(inforce_protocol::LeaseLength::MAX);
    })
    .await;
    let authority = Authority::open(&cluster.dir().join("ca")).unwrap();
    let statement = Vec::from_iter(Placement::Separate.dns_name().map(String::from));
    let mut flags = "--lease 2s --site site-1".to_owned();
    let mut beside = Vec::new();
    for (nth, relay) in cluster.relays().iter().enumerate() {
        let mut address = relay.address;
        if nth < inside {
            relay.stop().await;
            let identity = Credentials::load(&relay.tls).unwrap().identity().clone();
            let lifetime = Authority::DEFAULT_LIFETIME;
            authority.issue_for_hosts(&identity, &statement, lifetime, &relay.tls).unwrap();
            let tls = relay.tls.display();
            let nodes = routes(&cluster);
            let command =
                format!("inforce relay --tls {tls} --listen {address} --longest-lease 2s {nodes}");
            beside.push((command, relay.tls.clone()));
        } else {
            address.set_ip(Guest::HOST.into());
        }
        flags += &format!(" --relay {}={address}", relay.name);
    }
    let server = Server::boot_in(cluster, &flags, beside);
    let log = || std::fs::read_to_string(server.guest.log()).unwrap();
    eventually("it trusts its witnesses", async || log().contains("to trust its witnesses")).await;
    server
}

#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn a_guest_with_witnesses_allows_nothing_that_was_revoked_meanwhile() {
    boot(0).await.allows_nothing_revoked("none").await;
}

#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn nor_does_one_that_is_paused_and_reverted_with_a_witness() {
    boot(1).await.allows_nothing_revoked("none").await;
}

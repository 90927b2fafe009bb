//! L5: a server that stalls beside witnesses takes a new name, under which its sessions are still heard.

use std::time::Instant;

use inforce_protocol::witness::STEP;
use inforce_protocol::{ClockSetting, HOLDS_END_WITHIN, LeaseLength};
use tokio::time::sleep;

use super::{change, hold, run, write};
use crate::harness::{Cluster, eventually};
use crate::witnesses::doctor_comes_to_say;

/// A busy machine may spoil any one attempt, by another stall or a slow write.
#[tokio::test]
async fn a_removal_is_verified_while_the_earlier_name_of_a_stalled_server_is_still_on_a_roll() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.sites = 1;
        config.relays_per_site = 3;
        config.separate_hosts = true;
        config.clock = Some(ClockSetting::None);
        config.server.lease = Some(LeaseLength::MAX);
        config.longest_lease = Some(LeaseLength::MAX);
    })
    .await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let _session = hold(&cluster, 0, "ana read ward/4").await;
    let mut ids = (0..).map(|id: u32| id.to_string());
    eventually("a removal is verified soon after a stall", async || {
        write(&cluster, 0, &ids.next().unwrap(), change("grant", "bo")).await;
        doctor_comes_to_say(&cluster, "witnesses for the time").await;
        // No name is given up sooner.
        sleep(3 * STEP).await;
        let stalled = Instant::now();
        cluster.server(0).freeze();
        sleep(2 * STEP).await;
        cluster.server(0).thaw();
        sleep(2 * STEP).await;
        let receipt = write(&cluster, 0, &ids.next().unwrap(), change("revoke", "bo")).await;
        receipt["verdict"] == "verified" && stalled.elapsed() < HOLDS_END_WITHIN
    })
    .await;
}

//! `verify --restores`: a fleet under load that is restored again and again, by a careless operator.
//!
//! The nodes come in groups, each of which can hold a whole cluster, and every server lists them
//! all. The operator brings old nodes back after saying that they were stopped, and rehearses
//! beside the real cluster. Meanwhile servers are cut off from the new nodes, restarted and emptied.

mod clients;
mod operator;
mod scenes;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use inforce_checker::RECOVERY_TIME;
use inforce_checker::history::{Event, Stage};
use inforce_faults::Network;
use inforce_local::{Config, Fleet, ServerConfig};
use inforce_protocol::LeaseLength;
use tokio::time::sleep;

use self::{clients::Clients, operator::Operator};
use crate::binaries::Build;
use crate::verify::{
    clock::Clock, event_log::EventLog, flags::Args, stall_monitors::StallMonitors,
};

/// Enough for a history, and for two that are restored from one backup of it.
const GROUPS: usize = 3;

pub(crate) async fn perform(args: &Args, seed: u64, dir: &Path) -> Result<()> {
    anyhow::ensure!(
        args.servers >= scenes::LEAST_SERVERS,
        "--restores takes {} servers",
        scenes::LEAST_SERVERS
    );
    let clock = Clock::start();
    let event_log = EventLog::create(&dir.join("records"))?;
    let _stall_monitors = StallMonitors::start(dir, clock, &event_log)?;
    let network = Arc::new(Network::default());
    let fleet = Fleet::start(Config {
        nodes: args.nodes,
        spare_nodes: args.nodes * (GROUPS - 1),
        servers: args.servers,
        server: ServerConfig { lease: args.lease, proxied: true, ..ServerConfig::default() },
        clock: args.clock,
        router: Some(network.clone()),
        ..Config::new(Build::find(args.binary.as_deref())?.inforce, dir)
    })
    .await?;
    println!("times count from {:.3}", clock.on_the_wall(Default::default()));
    let lease = args.lease.map(LeaseLength::get);
    event_log.record(&Event::Staged(Stage {
        lease,
        nodes: args.nodes,
        servers: args.servers,
        ..Stage::default()
    }));

    let clients = Clients::new(args, clock, event_log.clone());
    let mut operator = Operator::take_over(&fleet, &network, &clients).await?;
    let running = clients.start(args, &fleet)?;
    let played = scenes::play(&mut operator, seed, args.duration, &args.only).await;
    sleep(RECOVERY_TIME + Duration::from_secs(1)).await;
    clients.stop(running).await;
    if let Err(error) = played {
        event_log.record(&Event::Failure(clock.now(), format!("{error:#}")));
    }
    Ok(event_log.finish()?)
}

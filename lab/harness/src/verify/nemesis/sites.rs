//! Faults on relays, and on the lines to their sites. Each begins once every relay is ready again.

use std::{ops::Range, time::Duration};

use anyhow::Result;
use inforce_checker::history::{Reach, RelayFault};
use inforce_faults::ProcessFault;
use inforce_local::Process;
use rand::{RngExt, seq::IndexedRandom};

use super::{
    Card, Lane,
    active_fault::ActiveFault,
    links::{LinkFault, Partition},
};
use crate::verify::testbed::WIRED_SERVERS;

#[derive(Clone, Copy)]
enum FaultKind {
    OneRelay(ProcessFault),
    AllRelays(ProcessFault),
    /// Between one relay and the nodes. Its servers still hear it.
    Uplink(LinkFault),
    /// Between one relay and its servers.
    Downlink(LinkFault),
    /// Between the whole site and the nodes.
    Line(LinkFault),
    Reset,
    /// T5: the relays forget the lease of a server that has just been cut off.
    TemptToReport,
}

use FaultKind::*;

const DECK: &[Card<FaultKind>] = &[
    ("kill a relay", OneRelay(ProcessFault::Kill)),
    ("freeze a relay", OneRelay(ProcessFault::Freeze)),
    ("stop a relay", OneRelay(ProcessFault::Stop)),
    ("kill all relays of a site", AllRelays(ProcessFault::Kill)),
    ("freeze all relays of a site", AllRelays(ProcessFault::Freeze)),
    ("stop all relays of a site", AllRelays(ProcessFault::Stop)),
    ("cut a relay from the nodes", Uplink(LinkFault::Cut)),
    ("deafen a relay to the nodes", Uplink(LinkFault::Deaf)),
    ("cut a relay from its servers", Downlink(LinkFault::Cut)),
    ("mute a relay to its servers", Downlink(LinkFault::Mute)),
    ("reset a relay's connections", Reset),
    ("cut off a site", Line(LinkFault::Cut)),
    ("mute a site", Line(LinkFault::Mute)),
    ("deafen a site", Line(LinkFault::Deaf)),
    ("slow a site's line", Line(LinkFault::Slow(Duration::from_millis(150)))),
    ("tempt restarted relays to report", TemptToReport),
];

/// From within a relay's lease to past the longest one, in milliseconds.
const OUTAGE: Range<u64> = 100..3_000;

pub(super) async fn lane(mut lane: Lane<'_>) -> Result<()> {
    let fleet = &lane.testbed.fleet;
    let mut hand = Vec::new();
    while fleet.config().sites > 0
        && let Some((kind, harm)) = lane.deal(DECK, &mut hand)
    {
        lane.pause(1_500..3_500).await;
        lane.harm_any_site(kind, harm).await?;
    }
    Ok(())
}

impl<'a> Lane<'a> {
    /// Injects the fault of this name.
    pub(super) async fn play_on_a_site(&mut self, kind: &str) -> Result<()> {
        self.harm_any_site(kind, super::card(DECK, kind)).await
    }

    async fn harm_any_site(&mut self, kind: &str, harm: FaultKind) -> Result<()> {
        let fleet = &self.testbed.fleet;
        let site = self.random.random_range(0..fleet.config().sites);
        let _alone = self.links.sites.lock().await;
        let fault = self.harm_site(kind, site, harm).await?;
        fleet.wait_for_relays(fleet.relays()).await?;
        fault.over();
        Ok(())
    }

    async fn harm_site(
        &mut self,
        kind: &str,
        site: usize,
        harm: FaultKind,
    ) -> Result<ActiveFault<'a>> {
        let testbed = self.testbed;
        let mut relays = testbed.fleet.relays_of(site);
        if let OneRelay(_) | Uplink(_) | Downlink(_) | Reset = harm {
            relays = std::slice::from_ref(relays.choose(&mut self.random).expect("it has relays"));
        }
        let names = Vec::from_iter(relays.iter().map(|relay| relay.name.clone()));
        let processes = Vec::from_iter(relays.iter().map(|relay| -> &Process { relay }));
        let reach = self.reach(site, &names, harm);
        let mut fault = ActiveFault::begin(testbed, kind, reach, &names.join(", "));
        let nodes = testbed.fleet.nodes().iter().map(|node| node.name.clone()).collect();
        let wired = testbed.hosts_of(site).filter(|&host| host < WIRED_SERVERS);
        let servers = Vec::from_iter(wired.map(|host| testbed.hosts[host].server.name.clone()));
        let partition = match harm {
            OneRelay(process_fault) | AllRelays(process_fault) => {
                let fired = process_fault.inject(&processes).await;
                fault.hold(fired, self.pause(OUTAGE)).await;
                process_fault.heal_all(&processes).await?;
                return Ok(fault);
            }
            Reset => {
                fault.hold(true, async { testbed.network.reset(&names[0]) }).await;
                return Ok(fault);
            }
            TemptToReport => {
                let fired = self.tempt_to_report(site, &processes).await?;
                fault.hold(fired, async {}).await;
                return Ok(fault);
            }
            Uplink(fault) => Partition { victims: names, others: nodes, fault },
            Downlink(fault) => Partition { victims: names, others: servers, fault },
            Line(fault) => Partition { victims: [names, servers].concat(), others: nodes, fault },
        };
        self.links.raise(&partition);
        fault.hold(true, self.pause(OUTAGE)).await;
        self.links.lift(&partition);
        Ok(fault)
    }

    /// A server whose links have no proxies reaches the nodes whatever becomes of its site's line.
    fn reach(&self, site: usize, names: &[String], harm: FaultKind) -> Reach {
        let all = self.testbed.relay_names();
        let relays = (0..all.len()).filter(|&number| names.contains(&all[number])).collect();
        let hosts = self.testbed.hosts_of(site);
        let (detoured, cut_off) = match harm {
            OneRelay(_) | Uplink(_) | Downlink(_) | Reset => Default::default(),
            AllRelays(_) | TemptToReport => (hosts.collect(), Vec::new()),
            Line(LinkFault::Cut | LinkFault::Mute) => hosts.partition(|&it| it >= WIRED_SERVERS),
            Line(_) => return Reach::Hampered(hosts.collect()),
        };
        Reach::Relays(RelayFault { relays, detoured, cut_off })
    }

    async fn tempt_to_report(&mut self, site: usize, relays: &[&Process]) -> Result<bool> {
        let testbed = self.testbed;
        let host = testbed.hosts_of(site).next().expect("a site has a server");
        let server = &testbed.hosts[host].server.name;
        let reach = Reach::Silenced(vec![host]);
        let mut silence = ActiveFault::begin(testbed, "cut off a server", reach, server);
        let others = testbed.relay_names();
        let cut = Partition { victims: vec![server.clone()], others, fault: LinkFault::Cut };
        self.links.raise(&cut);
        let restart = async {
            let fired = ProcessFault::Kill.inject(relays).await;
            ProcessFault::Kill.heal_all(relays).await?;
            self.pause(1_000..2_000).await;
            Ok(fired)
        };
        let fired = silence.hold(true, restart).await;
        self.links.lift(&cut);
        silence.over();
        fired
    }
}

//! Scripted fault sequences, each aimed at one protocol rule, that random faults would miss.

use std::time::Duration;

use anyhow::Result;
use inforce_checker::history::{Event, Reach};
use inforce_protocol::MAX_LEASE;
use rand::RngExt;
use tokio::time::sleep;

use super::{
    ActiveFault, Beyond::Nodes, DiskFault, LinkFault, NodeLane, Partition, ProcessFault, a_while,
    names, processes,
};
use crate::verify::testbed::WIRED_SERVERS;

/// Longer than the leases that the traps must outwait, unless the machine stalls.
const ADAPTIVE_LEASE: Duration = Duration::from_millis(500);

impl<'a> NodeLane<'a> {
    /// The case that repair exists for (D1). A minority misses some acknowledged writes. All the
    /// others die, and one comes back having forgotten those writes. Together they are a majority
    /// that has never heard of them, and must not elect a leader.
    pub(super) async fn tempt_to_vote(
        &mut self,
        kind: &str,
        damage: DiskFault,
    ) -> Result<ActiveFault<'a>> {
        let testbed = self.lane.testbed;
        let roster = self.roster.clone();
        let (knowing, behind) = roster.split_at(roster.len() / 2 + 1);
        let (witnesses, forgetful) = knowing.split_at(knowing.len() - 1);

        let names_behind = names(behind).join(", ");
        let mut lag =
            ActiveFault::begin(testbed, "leave nodes behind", Reach::Minority, &names_behind);
        self.prepare(damage, forgetful).await?;
        let partition = self.partition(behind, LinkFault::Cut, Nodes);
        self.lane.links.raise(&partition);
        lag.hold(true, a_while(testbed, Duration::from_secs(1), true)).await;

        let mut fault = ActiveFault::begin(testbed, kind, Reach::Outage, &forgetful[0].name);
        lag.over();
        let fired = ProcessFault::Kill.inject(&processes(knowing)).await
            && self.damage(damage, forgetful)?;
        // What the cut held back would otherwise arrive after all.
        behind.iter().for_each(|node| testbed.network.reset(&node.name));
        self.lane.pause(100..200).await;
        self.lane.links.lift(&partition);
        ProcessFault::Kill.heal_all(&processes(forgetful)).await?;
        fault.hold(fired, self.lane.pause(3_500..4_500)).await;
        ProcessFault::Kill.heal_all(&processes(witnesses)).await?;
        Ok(fault)
    }

    /// The case that a node's silence after a start exists for (N4). A server comes to rely on a
    /// bare majority, with its site if it has one. It is then cut off just as one of that majority
    /// restarts and forgets its leases. With the nodes that never had one, that node could put a
    /// write in force too early.
    pub(super) async fn tempt_to_vouch(&mut self, kind: &str) -> Result<ActiveFault<'a>> {
        let testbed = self.lane.testbed;
        let links = self.lane.links;
        let (relied_on, spurned) = self.roster.split_at(self.roster.len() / 2 + 1);
        let host = self.lane.random.random_range(1..testbed.hosts.len().min(WIRED_SERVERS));
        let server = &testbed.hosts[host].server.name;
        let (hosts, victims) = testbed.with_its_site(host);
        let _site_is_whole = links.sites.lock().await;
        let [first_cut, second_cut] = [spurned, relied_on].map(|nodes| Partition {
            victims: victims.clone(),
            others: names(nodes),
            fault: LinkFault::Cut,
        });

        let mut isolation = ActiveFault::begin(
            testbed,
            "cut off a server in two steps",
            Reach::Hampered(hosts),
            server,
        );
        let lease = testbed.lease.unwrap_or(ADAPTIVE_LEASE);
        links.raise(&first_cut);
        isolation.hold(true, sleep(lease + Duration::from_secs(1))).await;

        let mut fault = ActiveFault::begin(testbed, kind, Reach::Minority, &relied_on[0].name);
        links.raise(&second_cut);
        let forgetful = processes(&relied_on[..1]);
        let fired = ProcessFault::Kill.inject(&forgetful).await;
        ProcessFault::Kill.heal_all(&forgetful).await?;
        fault.hold(fired, a_while(testbed, lease, true)).await;
        [first_cut, second_cut].iter().for_each(|cut| links.lift(cut));
        isolation.over();
        Ok(fault)
    }

    /// The case that a relay's word must be good for (T1). A server comes to rely on the relay in
    /// one node. That node is then left with a minority, while the majority goes on writing. The
    /// server still hears its relay, and must refuse all the same.
    pub(super) async fn tempt_to_grant(&mut self, kind: &str) -> ActiveFault<'a> {
        let testbed = self.lane.testbed;
        let links = self.lane.links;
        let (minority, majority) = self.roster.split_at(self.roster.len() / 2);
        let host = self.lane.random.random_range(1..testbed.hosts.len().min(WIRED_SERVERS));
        let server = &testbed.hosts[host].server.name;
        let relay = &minority[0].name;
        let mut others = testbed.relay_names();
        others.retain(|node| node != relay);
        let [first_cut, second_cut] =
            [(vec![server.clone()], others), (names(minority), names(majority))]
                .map(|(victims, others)| Partition { victims, others, fault: LinkFault::Cut });

        let reach = Reach::Relayed(vec![host]);
        let mut reliance = ActiveFault::begin(testbed, "leave a server one relay", reach, server);
        links.raise(&first_cut);
        let began = testbed.clock.now();
        reliance.hold(true, sleep(MAX_LEASE)).await;

        let mut fault = ActiveFault::begin(testbed, kind, Reach::Minority, relay);
        links.raise(&second_cut);
        fault.hold(true, a_while(testbed, MAX_LEASE + Duration::from_secs(1), true)).await;
        let held = testbed.clock.until_now(began);
        testbed.event_log.record(&Event::OneNodeLeft(vec![host], relay.clone(), held));
        self.record_isolated(minority, &fault);
        [first_cut, second_cut].iter().for_each(|cut| links.lift(cut));
        reliance.over();
        fault
    }
}

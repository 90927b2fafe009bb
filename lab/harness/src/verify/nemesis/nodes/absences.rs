//! Outages that the nodes must end by themselves, although one of them stays away (D5 to D7).

use std::time::Duration;

use anyhow::Result;
use inforce_checker::{RECOVERY_TIME, history::Reach};
use inforce_faults::disk::reboot;
use tokio::time::timeout;

use super::{
    ActiveFault, Beyond::Nodes, DiskFault, LinkFault, NodeLane, ProcessFault, a_while, names,
    processes,
};

/// From the start of the nodes' processes until every healthy server answers again.
const UNATTENDED_RECOVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Absence {
    Dead,
    /// It runs on, keeps its servers, and later delivers all that the cut held back.
    CutOff,
}

impl<'a> NodeLane<'a> {
    /// One node goes missing and all the others die. Of 5, the machines reboot and one disk goes
    /// back. Of 3, only the processes restart, which is all that 3 can survive.
    pub(super) async fn go_on_without_one(
        &mut self,
        kind: &str,
        absence: Absence,
    ) -> Result<ActiveFault<'a>> {
        let testbed = self.lane.testbed;
        let roster = self.roster.clone();
        let (absent, others) = roster.split_at(1);
        let rebooted = if others.len() > 2 { others } else { &[] };
        let old = &rebooted[..rebooted.len().min(1)];
        self.prepare(DiskFault::RollBack, old).await?;

        let mut away =
            ActiveFault::begin(testbed, "keep a node away", Reach::Minority, &absent[0].name);
        let mut outage =
            ActiveFault::begin(testbed, kind, Reach::Outage, &names(others).join(", "));
        let cut = self.partition(absent, LinkFault::Cut, Nodes);
        let killed = if absence == Absence::Dead { &roster[..] } else { others };
        if absence == Absence::CutOff {
            self.lane.links.raise(&cut);
        }
        let fired = ProcessFault::Kill.inject(&processes(killed)).await
            && self.damage(DiskFault::RollBack, old)?;
        killed.iter().filter(|_| !rebooted.is_empty()).try_for_each(|node| reboot(node))?;
        outage.hold(fired, self.lane.pause(700..1_500)).await;
        ProcessFault::Kill.heal_all(&processes(others)).await?;
        // The checker allows a server the rest of the time, from the end of the outage.
        let write = a_while(testbed, Duration::ZERO, true);
        _ = timeout(UNATTENDED_RECOVERY.saturating_sub(RECOVERY_TIME), write).await;
        outage.over();

        away.hold(true, a_while(testbed, UNATTENDED_RECOVERY, true)).await;
        match absence {
            Absence::Dead => ProcessFault::Kill.heal_all(&processes(absent)).await?,
            Absence::CutOff => self.lane.links.lift(&cut),
        }
        Ok(away)
    }
}

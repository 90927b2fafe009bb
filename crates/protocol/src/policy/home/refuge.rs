//! When a site's cache keeps links to all the nodes, and not just [to some](super::lifeline).
//!
//! The nodes are the refuge of a site whose relays have died. But if a relay lives and says that it
//! cannot serve, the trouble is probably at the nodes, and every other site has it too. Were all their
//! caches to dial, the handshakes would keep the relays from the nodes for good. So then a site's
//! servers take turns as scouts, and only those that find the nodes well stay there.

use std::time::Duration;

use super::{Contact, Homes, Situation, rank};
use crate::{GRACE_PERIOD, Moment, Readiness};

/// The nodes are dialed once a site has had no standby for this long, and kept for longer.
pub(super) const DIAL_NODES_AFTER: Duration = Duration::from_millis(250);
const KEEP_NODES_FOR: Duration = Duration::from_secs(5);

/// About this many servers of a site scout at a time, each for this long.
const SCOUTS: u32 = 16;
const SCOUTS_FOR: Duration = Duration::from_secs(5);

/// After an outage of the nodes, a site's relays serve again within this. A cache that a node has served
/// for longer knows that the trouble is theirs, and awaits no turn if it loses that node.
const SHELTERED_AFTER: Duration = Duration::from_secs(3);

const _: () = assert!(super::choice::RELAYS_FIRST_FOR.as_secs() < SCOUTS_FOR.as_secs());

impl Homes {
    pub(super) fn review_site(&mut self, now: Moment, cache: Situation) {
        let well = self.contacts.iter().filter(|it| !it.is_node() && it.is_well(now)).count();
        let is_node_well = |it: &Contact| it.is_node() && it.is_well(now);
        let has_a_node = self.contacts.iter().any(is_node_well);
        let has_dialed = self.wants_nodes();
        if well >= 2 {
            self.site_well_at = now;
        } else if now >= self.site_well_at + DIAL_NODES_AFTER || well == 0 && !self.lease.is_zero()
        {
            self.site_ill_at = Some(now);
        }
        let refuge = self.home().filter(|it| it.is_node());
        let is_away = refuge.is_some();
        let is_served_there =
            refuge.is_some_and(|it| it.readiness.grants() || now < cache.deadline);
        if is_served_there && self.stay.as_ref().is_some_and(|it| now >= it.since + SHELTERED_AFTER)
        {
            self.sheltered_at = Some(now);
        }
        let has_lost_shelter =
            !has_a_node && self.sheltered_at.is_some_and(|at| now < at + GRACE_PERIOD);
        let stays = has_dialed && (is_served_there || well == 0 && has_a_node);
        let must_wait = !stays && !has_lost_shelter && self.awaits_its_turn(now, cache);
        self.site_ill_at.take_if(|at| must_wait || now >= *at + KEEP_NODES_FOR && !is_away);
    }

    /// A relay that waits for the nodes leaves requests for leases unanswered, as a dead one does. A
    /// large site must not mistake the one for the other, so a cache that gives up asks how it is.
    pub(super) fn ask_if_it_lives(&mut self, index: usize) {
        let contact = &mut self.contacts[index];
        if !contact.is_node() && contact.servers > SCOUTS {
            contact.probe_now();
        }
    }

    fn awaits_its_turn(&self, now: Moment, cache: Situation) -> bool {
        // A relay that restarts while another serves says nothing about the nodes.
        let is_refusing = now >= cache.deadline + GRACE_PERIOD;
        let lacks_nodes = |it: &&Contact| {
            !it.is_node()
                && !it.readiness.grants()
                && (it.readiness != Readiness::Starting || is_refusing)
        };
        let servers = self.contacts.iter().filter(lacks_nodes).map(|it| it.servers).max();
        let shifts = u64::from(servers.unwrap_or(0).div_ceil(SCOUTS));
        let shift = now.since(Moment::ZERO).as_secs() / SCOUTS_FOR.as_secs();
        shifts > 1 && rank(self.chooser, "") % shifts != shift % shifts
    }
}

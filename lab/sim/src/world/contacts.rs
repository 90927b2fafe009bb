//! H4: whoever has been able to reach a party for long enough is held to know what that one knows.
//!
//! Without this, a cache or an old node could earn the judge's excuse by never asking.

use std::collections::BTreeMap;
use std::time::Duration;

use super::World;
use crate::clock::{Time, ms};
use crate::event::Event;
use crate::judge::Knowledge;
use crate::network::Lane;
use crate::party::{NodeId, Party, ServerId};
use crate::store::Model;

const LOOK_EVERY: Duration = ms(250);

/// H4's 5 s on the slowest clock, and some of the slowest round trips.
const HEARD_WITHIN: Duration = ms(6_000);

/// For a speaker and a listener: what is news to the second, and since when it could have heard that.
pub(super) type Contacts = BTreeMap<(Party, Party), (Knowledge, Time)>;

impl<M: Model> World<M> {
    pub(super) fn follow_contacts(&mut self) {
        self.env.after(LOOK_EVERY, Event::Contacts);
        let earlier = std::mem::take(&mut self.contacts);
        for node in NodeId::all() {
            let Some(up_since) = self.attentive_since(node) else { continue };
            for server in (0..self.servers.len()).map(ServerId) {
                if let Some(since) = self.servers[server.0].seeks_since(node) {
                    self.follow(
                        &earlier,
                        Party::Node(node),
                        Party::Server(server),
                        since.max(up_since),
                    );
                    self.follow(
                        &earlier,
                        Party::Server(server),
                        Party::Node(node),
                        since.max(up_since),
                    );
                }
            }
            for peer in NodeId::all() {
                if let Some(since) = self.attentive_since(peer)
                    && self.nodes[node.0].knows_of(peer)
                {
                    self.follow(
                        &earlier,
                        Party::Node(peer),
                        Party::Node(node),
                        since.max(up_since),
                    );
                }
            }
        }
    }

    fn attentive_since(&self, node: NodeId) -> Option<Time> {
        let node = &self.nodes[node.0];
        node.up_since.map(|since| since.max(node.paused_until))
    }

    /// Both parties have been running since `up_since`.
    fn follow(&mut self, earlier: &Contacts, from: Party, to: Party, up_since: Time) {
        let offered = *self.knowledge_of(from);
        let offered = match to {
            Party::Server(_) => offered,
            Party::Node(node) => {
                self.env.disks[node.0].history.map(|it| offered.against(it)).unwrap_or_default()
            }
        };
        let known = *self.knowledge_of(to);
        let mut calm_since =
            |from, to| self.env.network.wire(from, to, Lane::Control).disturbed_until;
        let calm_since = up_since.max(calm_since(from, to)).max(calm_since(to, from));
        let waiting = earlier.get(&(from, to)).copied();
        let waiting = waiting.filter(|&(news, since)| calm_since < since && !known.includes(news));
        let (news, since) = waiting.unwrap_or((offered, self.env.now));
        if self.env.now >= since + HEARD_WITHIN {
            self.env.note(format_args!("JUDGE: {to:?} could have heard {news:?} from {from:?}"));
            self.knowledge_of(to).add(news);
        } else if !known.includes(news) {
            self.contacts.insert((from, to), (news, since));
        }
    }

    fn knowledge_of(&mut self, party: Party) -> &mut Knowledge {
        match party {
            Party::Node(node) => &mut self.env.disks[node.0].knows,
            Party::Server(server) => &mut self.servers[server.0].host.knows,
        }
    }
}

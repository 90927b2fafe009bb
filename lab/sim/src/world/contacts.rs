//! H4: whoever has been able to reach a party for long enough is held to know what that one knows.
//!
//! Without this, a cache, a relay or an old node could earn the judge's excuse by never asking.

use std::collections::BTreeMap;
use std::time::Duration;

use super::World;
use crate::clock::{Time, ms};
use crate::event::Event;
use crate::judge::Knowledge;
use crate::network::Lane;
use crate::party::{NodeId, Party, RelayAt, ServerId};
use crate::store::Model;

const LOOK_EVERY: Duration = ms(250);

/// H4's 3.6 s on the slowest clock, and some of the slowest round trips.
const HEARD_WITHIN: Duration = ms(5_000);

/// For a speaker and a listener: what is news to the second, and since when it could have heard that.
pub(super) type Contacts = BTreeMap<(Member, Member), (Knowledge, Time)>;

/// Somebody who can know things. A node and the relay inside it are two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Member {
    Node(NodeId),
    Relay(RelayAt),
    Server(ServerId),
}

impl Member {
    fn party(self) -> Party {
        match self {
            Self::Node(node) => Party::Node(node),
            Self::Relay(relay) => relay.party(),
            Self::Server(server) => Party::Server(server),
        }
    }
}

impl<M: Model> World<M> {
    pub(super) fn follow_contacts(&mut self) {
        self.env.after(LOOK_EVERY, Event::Contacts);
        let earlier = std::mem::take(&mut self.contacts);
        let relays = NodeId::all().map(RelayAt::Node).chain(self.stations().map(RelayAt::Station));
        for relay in relays {
            let Some(up_since) = self.attentive_since(relay) else { continue };
            // A server carries its records to a node, and not to the relay inside it.
            let face = if let RelayAt::Node(node) = relay {
                Member::Node(node)
            } else {
                Member::Relay(relay)
            };
            for server in (0..self.servers.len()).map(ServerId) {
                if let Some(since) = self.servers[server.0].seeks_since(relay) {
                    self.follow(&earlier, face, Member::Server(server), since.max(up_since));
                    self.follow(&earlier, Member::Server(server), face, since.max(up_since));
                }
            }
            for peer in NodeId::all() {
                let Some(since) = self.attentive_since(RelayAt::Node(peer)) else { continue };
                let peer_member = Member::Node(peer);
                let since = since.max(up_since);
                let dials = self.relay(relay).dials(peer);
                if dials {
                    self.follow(&earlier, peer_member, Member::Relay(relay), since);
                }
                match relay {
                    RelayAt::Node(node) if self.nodes[node.0].knows_of(peer) => {
                        self.follow(&earlier, peer_member, face, since)
                    }
                    RelayAt::Station(_) if dials => self.follow(&earlier, face, peer_member, since),
                    _ => {}
                }
            }
        }
    }

    fn attentive_since(&self, at: RelayAt) -> Option<Time> {
        let paused_until = match at {
            RelayAt::Node(node) => self.nodes[node.0].paused_until,
            RelayAt::Station(_) => self.relay(at).paused_until,
        };
        self.relay(at).attentive_since().map(|since| since.max(paused_until))
    }

    /// Both have been running since `up_since`.
    fn follow(&mut self, earlier: &Contacts, from: Member, to: Member, up_since: Time) {
        let history = match to {
            Member::Node(node) => self.env.disks[node.0].history,
            Member::Relay(relay) => self.relay(relay).followed(),
            Member::Server(server) => self.servers[server.0].history(),
        };
        let against = |knows: Knowledge| history.map(|it| knows.against(it)).unwrap_or_default();
        let offered = match (from, to) {
            (Member::Node(node), Member::Relay(_) | Member::Server(_)) => {
                self.env.disks[node.0].offers(history)
            }
            _ => against(*self.knowledge_of(from)),
        };
        let known = *self.knowledge_of(to);
        let mut calm_since = |from: Member, to: Member| {
            self.env.network.wire(from.party(), to.party(), Lane::Control).disturbed_until
        };
        let calm_since = up_since.max(calm_since(from, to)).max(calm_since(to, from));
        let waiting = earlier.get(&(from, to)).copied();
        let is_open = |&(news, since): &(Knowledge, Time)| {
            calm_since < since && !known.includes(news) && offered.includes(news)
        };
        let (news, since) = waiting.filter(is_open).unwrap_or((offered, self.env.now));
        if self.env.now >= since + HEARD_WITHIN {
            let [from, whom] = [from, to].map(Member::party);
            self.env.note(format_args!("JUDGE: {whom:?} could have heard {news:?} from {from:?}"));
            self.knowledge_of(to).add(news);
        } else if !known.includes(news) {
            self.contacts.insert((from, to), (news, since));
        }
    }

    fn knowledge_of(&mut self, member: Member) -> &mut Knowledge {
        match member {
            Member::Node(node) => &mut self.env.disks[node.0].knows,
            Member::Relay(RelayAt::Node(node)) => &mut self.nodes[node.0].relay.knows,
            Member::Relay(RelayAt::Station(station)) => &mut self.stations[station.0].knows,
            Member::Server(server) => &mut self.servers[server.0].host.knows,
        }
    }
}

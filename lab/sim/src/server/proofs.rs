//! A model of a worker that asks for itself (Q6), around the production rule for a proof.
//!
//! The worker asks everybody, and the network loses, repeats, delays and reorders its datagrams, so
//! any set of replies may be the first to arrive. No pass ever ends here, which only makes that worse.

use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::proof::{Contact, Contacts, Pass, Reply, Role, Thinning};
use inforce_protocol::{Head, Membership};

use super::Host;
use super::region::Region;
use crate::env::Env;
use crate::event::Event;
use crate::party::{NodeId, Party, RelayAt};

/// What the cache has told its workers, and for which nodes.
#[derive(Clone, Default)]
pub(super) struct Table {
    membership: Option<Arc<Membership>>,
    contacts: Contacts,
    /// By the ticket of each contact.
    relays: Vec<RelayAt>,
}

impl Table {
    /// Q6d: call it before each effect, with the replica's provable head.
    pub(super) fn publish(&mut self, host: &Host, head: Option<&Head>) {
        let Some(head) = head else { return *self = Self::default() };
        let is_same = |it: &Arc<_>| Arc::ptr_eq(it, &head.membership);
        if self.membership.as_ref().is_some_and(is_same)
            && self.contacts.era == head.history.mark().hash
        {
            return;
        }
        let Membership { nodes, roster, .. } = &*head.membership;
        let nodes = nodes.iter().map(|it| RelayAt::Node(NodeId::of(it.name)));
        self.relays = nodes.chain(host.site_relays.iter().copied()).collect();
        self.membership = Some(Arc::clone(&head.membership));
        self.contacts = Contacts::at(head);
        for (relay, ticket) in self.relays.iter().zip(0..) {
            let is_voter = matches!(relay, RelayAt::Node(node) if roster.0.contains(&node.name()));
            self.contacts.list.push(Contact {
                address: ([0; 4], 0).into(),
                pass: Pass { ticket, ..Pass::default() },
                role: if is_voter { Role::Voter } else { Role::Relay },
                is_steady: false,
                round_trip: Duration::ZERO,
                thinning: Thinning::NONE,
            });
        }
    }
}

/// The proof of one check.
#[derive(Clone)]
pub(super) struct Asking {
    nonce: u64,
    replies: Vec<(RelayAt, Reply)>,
}

impl Asking {
    /// Q6c: the check has begun, and no snapshot holds the nonce.
    pub(super) fn begin(env: &mut Env, host: &Host, region: &Region) -> Self {
        let nonce = env.dice.word();
        for &relay in &region.table.borrow().relays {
            let request = Event::Ask(relay, host.id, nonce);
            env.send_datagram(Party::Server(host.id), relay.party(), request);
        }
        Self { nonce, replies: Vec::new() }
    }

    pub(super) fn hear(&mut self, from: RelayAt, reply: Reply) {
        if reply.nonce == self.nonce {
            self.replies.push((from, reply));
        }
    }

    /// No node here has a wall clock.
    pub(super) fn proves(&self, region: &Region) -> bool {
        let Table { contacts, relays, .. } = &*region.table.borrow();
        contacts.prove(region.state().position(), 0, |contact| {
            let relay = relays[contact.pass.ticket as usize];
            self.replies.iter().find(|(from, _)| *from == relay).map(|&(_, reply)| reply)
        })
    }
}

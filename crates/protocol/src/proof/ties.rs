//! Q6b: what two nodes remember of each other, by which a worker sees that one has been reverted.
//!
//! A node that is put back to a snapshot forgets its vouches. Its links break for that, because each
//! peer remembers what the link has carried since, but a datagram has no such memory. So a node's reply
//! states its end of each link: the last ping that it has had, the last of its own that was answered,
//! and the last vouch. A reverted node lacks a ping that its peer knows it to have answered, and only a
//! new link could bring it a later one (D11). If it was too quick even for that, the peer states the
//! vouch. Only readings of one node's clock are compared, and only for their order.

use siphasher::sip::SipHasher24;

use crate::{Moment, NodeName, Position};

/// Enough for 5 nodes. Of 7, a proof takes one more than a majority.
pub const MAX_TIES: usize = 4;

/// Stands for one run of a node, since its clock may begin anew with the next. The default is nobody's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeTag(pub u64);

impl NodeTag {
    /// The run that `started` then, by its own clock.
    pub fn of(name: &NodeName, started: Moment) -> Self {
        Self(SipHasher24::new_with_keys(started.0, 0).hash(name.as_str().as_bytes()) | 1)
    }
}

/// One node's end of its links to a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tie {
    /// Who is at the other end.
    pub peer: NodeTag,
    /// The peer's last ping, by the peer's clock.
    pub pinged: Moment,
    /// A ping of this node's that the peer has lately answered, by this node's clock.
    pub answered: Moment,
    /// The peer's last vouch.
    pub vouched: Position,
}

/// A node's ties. A relay has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ties {
    /// Whose they are.
    pub own: NodeTag,
    /// The unused ones are nobody's.
    pub list: [Tie; MAX_TIES],
}

impl Ties {
    /// Whether this node knows nothing of `other` that `other` has forgotten and `position` lacks.
    pub(super) fn bear_out(&self, other: &Self, position: Position) -> bool {
        self.to(other).zip(other.to(self)).is_some_and(|(ours, theirs)| {
            ours.answered <= theirs.pinged && ours.vouched <= position
        })
    }

    fn to(&self, other: &Self) -> Option<&Tie> {
        self.list.iter().find(|it| it.peer == other.own && it.peer != NodeTag::default())
    }
}

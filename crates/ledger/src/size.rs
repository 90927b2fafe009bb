//! How much of a server's shared memory the state takes, and which changes can make it take more.
//!
//! A region's true size depends on its history, so nodes would disagree about it. The size here
//! depends only on the names and edges that there are, and so the log can judge by it.

use inforce_api::DEACTIVATED;
use inforce_index::{Delta, Edge, Id, Relation, Space, View};

use crate::reads::edge_of;
use crate::{Ledger, Op, TupleKey, also_covered};

/// What a name takes besides its own bytes: its record, and its share of two tables.
const BYTES_PER_NAME: u64 = 48;

/// An edge mentions 2 or 3 names, and takes 3 to 9 bytes.
const BYTES_PER_MENTION: u64 = 3;

/// The expiry of an edge that expires.
const BYTES_PER_EXPIRY: u64 = 8;

/// What that expiry takes on each node besides, in the trees that find it by edge and by time.
const NODE_BYTES_PER_EXPIRY: u64 = 192;

/// No change that a scope allows makes edges that mention more names than this, but for a context.
const MOST_MENTIONS: u64 = 16;

/// The names of one space, and the [size](Ledger::size), from which the state takes only what
/// protects, and from which it takes only what removes. A region holds 34 GB, and needs room for
/// what it has replaced. Each step leaves more room than one request can take.
pub(crate) const MOST: [(u32, u64); 2] =
    [(Id::LIMIT - (2 << 24), 16_000_000_000), (Id::LIMIT - (1 << 24), 17_000_000_000)];

/// The most that deactivating the user `name` adds to the [size](Ledger::size).
pub fn deactivation_bytes(name: &str) -> u64 {
    BYTES_PER_NAME + name.len() as u64 + 2 * BYTES_PER_MENTION
}

/// What some changes can do to the size of the state, from the least to the most doubtful.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Growth {
    /// They only remove.
    None,
    /// All that they add is lock-outs, blocks, and ends to grants and tuples that exist.
    Protective,
    /// They add something else.
    Ordinary,
}

impl Op<'_> {
    /// Whether it makes a grant or a tuple that expires.
    pub fn expires(&self) -> bool {
        matches!(
            self,
            Op::Grant { expires_unix_ms: Some(_), .. }
                | Op::WriteTuple { expires_unix_ms: Some(_), .. }
        )
    }

    /// The most that a grant, a parent or a tuple adds to the [footprint](Ledger::footprint): as if
    /// all its names were new. Those are all that a scope allows, and others count as nothing here.
    pub fn most_growth(&self) -> u64 {
        let cost = |names: &[&str]| {
            let names = names.iter().map(|name| BYTES_PER_NAME + name.len() as u64);
            names.sum::<u64>() + MOST_MENTIONS * BYTES_PER_MENTION
        };
        let fact = match *self {
            Op::Grant { grant, .. } => cost(&[grant.subject, grant.action, grant.resource]),
            Op::SetParent { resource, parent } => cost(&[resource, parent]),
            Op::WriteTuple { tuple, condition, .. } => {
                // A context is stored in pieces, each of which is a name.
                let terms = condition.map_or(0, |(name, context)| 2 * cost(&[name, context]));
                cost(&[tuple.user, tuple.object]) + terms
            }
            // Only compiling would tell. Whatever more it takes is charged afterwards.
            Op::WriteModel { definition, .. } => definition.len() as u64,
            _ => 0,
        };
        fact + self.expiry_bytes()
    }

    /// The most that it adds to the [expiries' bytes](Ledger::expiry_bytes).
    pub fn expiry_bytes(&self) -> u64 {
        if self.expires() { NODE_BYTES_PER_EXPIRY } else { 0 }
    }
}

impl Ledger {
    /// About how many bytes a cache needs for this state. It is the same on every node.
    pub fn size(&self) -> u64 {
        let expiries = self.expiries.by_grant().len() as u64;
        let hidden_bytes = self.stage.as_ref().map_or(0, |it| it.hidden_bytes);
        let committed = self.stage.as_ref().filter(|_| self.is_sweeping_commit());
        let pending = committed.map_or(0, |it| it.pending_mentions);
        self.name_bytes - hidden_bytes
            + self.names.mention_count().saturating_add_signed(pending) * BYTES_PER_MENTION
            + expiries * BYTES_PER_EXPIRY
    }

    /// The most [growth](Self::growth) that the index has ids and room for, whatever the ceiling.
    pub fn room(&self) -> Growth {
        let hidden = self.stage.as_ref().map_or(0, |it| it.hidden.len() as u32);
        let names = self.names.most_taken().saturating_sub(hidden);
        let bytes = self.size();
        match self.most.map(|most| names < most.0 && bytes < most.1) {
            [true, _] => Growth::Ordinary,
            [_, true] => Growth::Protective,
            _ => Growth::None,
        }
    }

    /// Lowers the names and the bytes at which the [room](Self::room) shrinks, for a test.
    pub fn limit_room(&mut self, most: [(u32, u64); 2]) {
        self.most = most;
    }

    /// About how many bytes a node needs for the expiries, beyond what a cache does.
    pub fn expiry_bytes(&self) -> u64 {
        self.expiries.by_grant().len() as u64 * NODE_BYTES_PER_EXPIRY
    }

    /// The [size](Self::size), with each expiry at what it takes on a node.
    pub fn footprint(&self) -> u64 {
        self.size() + self.expiry_bytes()
    }

    /// Whether some fact mentions this subject.
    pub fn knows_subject(&self, name: &str) -> bool {
        self.index.view().id(Space::Subject, name).is_some()
    }

    /// The most that a lock-out or a block adds to the size. Suspending or deactivating a known
    /// subject counts as nothing, since that can add only a few bytes for each.
    pub fn protective_growth(&self, change: &Op<'_>, is_person: impl Fn(&str) -> bool) -> u64 {
        let is_known = |name: &str| self.knows_subject(name) || is_person(name);
        // `user:ana` is as known as `ana`. That goes only one step, or names could be made for ever.
        let is_spelling = |name: &str| {
            also_covered(name).is_some_and(|it| is_known(&it) && also_covered(&it).is_none())
        };
        let name_bytes = |name: &str| {
            let is_free = name == DEACTIVATED || is_known(name) || is_spelling(name);
            if is_free { 0 } else { BYTES_PER_NAME + name.len() as u64 }
        };
        match *change {
            // It may cover a second spelling.
            Op::Suspend { subject } => 2 * name_bytes(subject),
            Op::Join { subject, group: DEACTIVATED } => name_bytes(subject),
            Op::Join { subject, .. } => name_bytes(subject) + 2 * BYTES_PER_MENTION,
            _ => change.most_growth(),
        }
    }

    /// What `changes` would add to this state.
    pub fn growth(&self, changes: &[Op<'_>]) -> Growth {
        changes.iter().map(|change| self.growth_by(change)).max().unwrap_or(Growth::None)
    }

    fn growth_by(&self, change: &Op<'_>) -> Growth {
        let view = self.index.view();
        match *change {
            Op::Revoke { .. }
            | Op::RevokeAll { .. }
            | Op::Resume { .. }
            | Op::Leave { .. }
            | Op::UnsetParent { .. }
            | Op::DeleteTuple { .. }
            | Op::DeleteStore { .. }
            | Op::RetireModel { .. }
            | Op::Supply { .. }
            | Op::Source { .. }
            | Op::SetClosed { .. }
            | Op::RollBackModel { .. }
            | Op::BindGroups { relation: None, .. } => Growth::None,
            Op::DefineRole { role, ref actions }
                if actions.iter().all(|action| is_in_role(view, action, role)) =>
            {
                Growth::None
            }
            Op::Suspend { .. } => Growth::Protective,
            _ if change.expires() && self.has_fact_of(change) => Growth::Protective,
            Op::Join { group, .. } if self.is_suspended(group) => Growth::Protective,
            Op::WriteTuple { tuple, .. } if self.could_block(tuple) => Growth::Protective,
            Op::Grant { .. }
            | Op::Join { .. }
            | Op::DefineRole { .. }
            | Op::SetParent { .. }
            | Op::WriteTuple { .. }
            | Op::CreateStore { .. }
            | Op::WriteModel { .. }
            | Op::AddPeople { .. }
            | Op::Bind { .. }
            | Op::BindGroups { .. } => Growth::Ordinary,
        }
    }

    /// Whether the grant or the tuple that `change` writes is there already.
    fn has_fact_of(&self, change: &Op<'_>) -> bool {
        let view = self.index.view();
        let edge = match *change {
            Op::Grant { grant, .. } => edge_of(view, grant),
            Op::WriteTuple { tuple, .. } => (self.stores.home(view, tuple))
                .and_then(|home| home.edge(|name| view.id(Space::Subject, name))),
            _ => None,
        };
        edge.is_some_and(|edge| view.contains(edge))
    }

    fn could_block(&self, tuple: TupleKey<'_>) -> bool {
        let home = self.stores.home(self.index.view(), tuple);
        home.is_some_and(|home| self.stores.labels[&home.label.0].can_deny)
    }
}

fn is_in_role(view: View<'_>, action: &str, role: &str) -> bool {
    let ids = view.id(Space::Action, action).zip(view.id(Space::Action, role));
    ids.is_some_and(|(action, role)| view.contains(Edge::link(Relation::Roles, action, role)))
}

pub(crate) fn bytes_of_name(length: usize) -> u64 {
    BYTES_PER_NAME + length as u64
}

/// What the names take once `delta` is applied to `view`, in which they take `bytes`.
pub(crate) fn name_bytes_after(mut bytes: u64, view: View<'_>, delta: &Delta) -> u64 {
    let mut buffer = Vec::new();
    for (space, id, name) in delta.names() {
        if let Some(name) = name {
            bytes += bytes_of_name(name.len());
        } else if let Some(freed) = view.name_in(space, id, &mut buffer) {
            bytes -= bytes_of_name(freed.len());
        }
    }
    bytes
}

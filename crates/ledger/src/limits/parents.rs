//! Limits the parent links that a request may leave above the resources that it moves.
//!
//! A check follows every link above its resource. So whoever may add links without limit decides
//! how long other people's checks take.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Relation, Space, View};

use crate::limits::usersets::FEW_STEPS;
use crate::{Ledger, Op};

/// 10 times a hospital's usual depth, and a few microseconds of a check.
const MAX_LINKS_ABOVE: usize = 64;

/// The links that judging one request may follow: enough for a full request of ordinary moves, and
/// few enough to take well under a second.
const MAX_STEPS: usize = 1_000_000;

/// Why new parents are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AncestryError {
    /// Checks of some resource would be slow.
    #[error("this would leave a resource with more than {MAX_LINKS_ABOVE} links above it")]
    TooManyLinks,
    /// Finding out would hold up the log.
    #[error("this moves too many resources at once")]
    TooManyMoved,
}

impl Ledger {
    /// Holds each resource that `changes` give a new parent, and all under it, to the limit.
    /// Changes that add no link always pass.
    pub fn check_ancestry(&self, changes: &[Op<'_>]) -> Result<(), AncestryError> {
        self.check_ancestry_within(changes, MAX_STEPS)
    }

    /// Whether [that check](Self::check_ancestry) has few links to follow.
    pub fn checks_ancestry_briefly(&self, changes: &[Op<'_>]) -> bool {
        self.check_ancestry_within(changes, FEW_STEPS) != Err(AncestryError::TooManyMoved)
    }

    fn check_ancestry_within(&self, changes: &[Op<'_>], steps: usize) -> Result<(), AncestryError> {
        let mut after = Hierarchy::after(self.index.view().ignoring_removals(), changes, steps);
        let mut moved: Vec<Id> = after.added.keys().copied().collect();
        if moved.is_empty() {
            return Ok(());
        }
        // Which limit is met first must not depend on the order of a hash table.
        moved.sort_unstable();
        let mut seen: HashSet<Id> = moved.iter().copied().collect();
        let reverse = self.reverse.pin();
        while let Some(resource) = moved.pop() {
            after.check_links_above(resource)?;
            for Edge { to: child, .. } in
                reverse.view().ignoring_removals().edges(Relation::Children, resource)
            {
                spend(&mut after.steps_left)?;
                if !after.removed.contains(&(child, resource)) && seen.insert(child) {
                    moved.push(child);
                }
            }
        }
        Ok(())
    }
}

/// The links between resources as some changes would leave them.
struct Hierarchy<'a> {
    before: View<'a>,
    /// The new parents of each resource, in order.
    added: HashMap<Id, Vec<Id>>,
    removed: HashSet<(Id, Id)>,
    steps_left: usize,
}

impl<'a> Hierarchy<'a> {
    fn after(before: View<'a>, changes: &[Op<'_>], steps_left: usize) -> Self {
        let mut unknown = HashMap::default();
        let mut id = |name| {
            let unused = Id(before.id_limit(Space::Resource) + unknown.len() as u32);
            before
                .id(Space::Resource, name)
                .unwrap_or_else(|| *unknown.entry(name).or_insert(unused))
        };
        let links = changes.iter().filter_map(|change| match *change {
            Op::SetParent { resource, parent } => Some(((id(resource), id(parent)), true)),
            Op::UnsetParent { resource, parent } => Some(((id(resource), id(parent)), false)),
            _ => None,
        });
        let mut after =
            Self { before, added: Default::default(), removed: Default::default(), steps_left };
        // The last change to a link wins.
        for ((resource, parent), present) in BTreeMap::from_iter(links) {
            if !present {
                after.removed.insert((resource, parent));
            } else if !before.contains(Edge::link(Relation::Parents, resource, parent)) {
                after.added.entry(resource).or_default().push(parent);
            }
        }
        after
    }

    fn check_links_above(&mut self, resource: Id) -> Result<(), AncestryError> {
        let mut above = Vec::with_capacity(MAX_LINKS_ABOVE + 1);
        above.push(resource);
        let mut visited = 0;
        let mut links = 0;
        while let Some(&child) = above.get(visited) {
            let old = self.before.edges(Relation::Parents, child).map(|edge| edge.to);
            for parent in old.chain(self.added.get(&child).into_iter().flatten().copied()) {
                spend(&mut self.steps_left)?;
                if self.removed.contains(&(child, parent)) {
                    continue;
                }
                links += 1;
                if links > MAX_LINKS_ABOVE {
                    return Err(AncestryError::TooManyLinks);
                }
                if !above.contains(&parent) {
                    above.push(parent);
                }
            }
            visited += 1;
        }
        Ok(())
    }
}

fn spend(steps_left: &mut usize) -> Result<(), AncestryError> {
    *steps_left = steps_left.checked_sub(1).ok_or(AncestryError::TooManyMoved)?;
    Ok(())
}

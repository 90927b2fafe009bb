//! Tells a removal that was merely repeated from one that missed.
//!
//! Neither removes anything. But after a miss, the fact that was meant still stands between the
//! same two names: as another kind of fact, in another store, in another order or in another case.
//! Nothing here guesses at a typo: a misspelt name is a [stranger](super::strangers).

pub(super) mod cases;

use inforce_api::{Change, Name, Receipt};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{User, spellings};

use super::overlay::Overlay;
use super::{STEPS, STEPS_PER_CHANGE};
use crate::stores::proof::spelling;
use crate::{Op, fold_case};

/// The names that are compared with one name, to find it in another case. Each costs as much as this many edges, so a
/// request compares 25,000 in all.
const COMPARED: usize = 2_048;
const STEPS_PER_COMPARISON: usize = 8;

/// Two names count as one comparison more for each so many bytes.
const BYTES_PER_COMPARISON: usize = 128;

/// A name in its space.
type End = (Space, Id);

/// The fact that a change removes, whatever its kind.
#[derive(Clone, Copy)]
struct Target<'a> {
    /// The subject, the member, the child or the user.
    below: &'a str,
    /// The action or the relation.
    verb: Option<&'a str>,
    above: &'a str,
}

impl<'a> Target<'a> {
    fn of(op: &Op<'a>) -> Option<Self> {
        match *op {
            Op::Revoke { grant } => {
                Some(Self { below: grant.subject, verb: Some(grant.action), above: grant.resource })
            }
            Op::Leave { subject: below, group: above }
            | Op::UnsetParent { resource: below, parent: above } => {
                Some(Self { below, verb: None, above })
            }
            Op::DeleteTuple { tuple, .. } => {
                Some(Self { below: tuple.user, verb: Some(tuple.relation), above: tuple.object })
            }
            _ => None,
        }
    }
}

/// Reports each removal that changed nothing, while a fact like the one that it names stands.
pub(super) fn find_misses(
    [before, state]: [&Overlay<'_>; 2],
    ops: &[Op<'_>],
    receipt: &mut Receipt,
) {
    state.allow_steps(STEPS + STEPS_PER_CHANGE * receipt.unchanged.len());
    let search = Search { state, before };
    for change in receipt.unchanged.clone() {
        let Some(target) = Target::of(&ops[change as usize]) else { continue };
        if let Some(meant) = search.meant_by(target) {
            receipt.note_miss(change, meant);
            receipt.unverified.push(change);
        } else if state.is_exhausted() {
            receipt.unchecked.push(change);
            receipt.unverified.push(change);
        }
    }
}

struct Search<'a> {
    state: &'a Overlay<'a>,
    /// Its budget is that for comparing names.
    before: &'a Overlay<'a>,
}

impl Search<'_> {
    /// The change that would remove a fact like `target`.
    fn meant_by(&self, Target { below, mut verb, above }: Target<'_>) -> Option<Change> {
        let lower = self.called(below);
        let mut upper = self.called(above);
        // The action and the resource may be swapped.
        if upper.is_empty()
            && let Some(named) = verb.map(|it| self.called(it)).filter(|it| !it.is_empty())
            && self.in_use(Space::Action, above).is_some()
        {
            verb = Some(above);
            upper = named;
        }
        self.removal_between(&lower, verb, &upper)
    }

    /// The change that would remove an old fact between any two of these names.
    fn removal_between(&self, lower: &[End], verb: Option<&str>, upper: &[End]) -> Option<Change> {
        let pairs = lower.iter().flat_map(|&below| upper.iter().map(move |&above| (below, above)));
        // The names may be swapped, as they are in the link that stands for a parent.
        let pairs = pairs.flat_map(|(below, above)| [(below, above), (above, below)]);
        let facts = pairs.flat_map(|(below, above)| self.facts_between(below, above));
        let mut old = facts.filter(|&it| self.state.before.contains(it) && self.state.contains(it));
        old.find_map(|fact| self.removal_of(fact, verb))
    }

    /// What had `name` under either spelling, as it is or in lower case.
    fn called(&self, name: &str) -> Vec<End> {
        let folded = name.trim().to_lowercase();
        let names = [name].into_iter().chain((folded != name).then_some(&*folded));
        let userset = User::parse(name).ok().filter(|it| it.relation.is_some());
        let object = userset.map(|it| it.object.subject().to_owned().into());
        let in_each_space = |name: &str| {
            [Space::Subject, Space::Resource].map(|it| Some((it, self.in_use(it, name)?)))
        };
        let names = names.flat_map(spellings).chain(object);
        names.flat_map(|it| in_each_space(&it)).flatten().collect()
    }

    /// The id that `name` had before the request. To an owner, only their own stores have names.
    fn in_use(&self, space: Space, name: &str) -> Option<Id> {
        let state = self.state;
        state.before.id(space, name).filter(|&id| match space {
            Space::Subject => state.stores.shows_subject(name, |it| state.labels(it, id)),
            _ => !state.stores.is_confined,
        })
    }

    /// The neighbours of `ends` whose names are wanted, among as many as may be compared with `name`.
    fn neighbours(&self, name: &str, ends: &[End], is_wanted: impl Fn(&str) -> bool) -> Vec<End> {
        let state = self.before;
        let neighbours = ends.iter().flat_map(|&(space, id)| {
            let readable = leaving(space).iter().filter(|it| state.can_read(it.0));
            readable.flat_map(move |&(relation, space)| {
                let far_end =
                    move |it: Edge| if relation.holds_tuples() { it.action } else { it.to };
                state.edges(relation, id).map(move |edge| (space, far_end(edge)))
            })
        });
        let named = neighbours.take(COMPARED).map(|end: End| (end, state.name(end.0, end.1)));
        let is_paid = |(_, other): &(End, String)| {
            let comparisons = 1 + (name.len() + other.len()) / BYTES_PER_COMPARISON;
            (1..STEPS_PER_COMPARISON * comparisons).all(|_| state.step())
        };
        named.take_while(is_paid).filter(|it| is_wanted(&it.1)).map(|it| it.0).collect()
    }

    /// The facts that there could be from one name to another, at their homes.
    fn facts_between(&self, (lower, below): End, (upper, above): End) -> Vec<Edge> {
        let state = self.state;
        let tuples = |relation, from, to| {
            state
                .possible_labels(relation, from)
                .map(move |label| Edge::tuple(relation, from, label, to))
        };
        match (lower, upper) {
            (Space::Subject, Space::Resource) => {
                state.edges_while(Edge::grant(below, Id(0), above), |it| it.to == above).collect()
            }
            (Space::Subject, _) => tuples(Relation::Objects, below, above)
                .chain(tuples(Relation::Usersets, above, below))
                .filter(|it| !state.contains(it.tombstone()))
                .chain([Edge::link(Relation::Groups, below, above)])
                .collect(),
            (_, Space::Resource) => vec![Edge::link(Relation::Parents, below, above)],
            _ => Vec::new(),
        }
    }

    /// The change that removes `fact`, unless its action or relation is not `verb`, in any case.
    fn removal_of(&self, fact: Edge, verb: Option<&str>) -> Option<Change> {
        let state = self.state;
        let name = |space, id| Name::new(state.name(space, id)).ok();
        let is_meant = |own: &Name| verb.is_none_or(|it| fold_case(it) == fold_case(own));
        Some(match fact.relation {
            relation if state.stores.is_confined && !relation.holds_tuples() => return None,
            Relation::Grants => Change::Revoke {
                action: name(Space::Action, fact.action).filter(is_meant)?,
                subject: name(Space::Subject, fact.from)?,
                resource: name(Space::Resource, fact.to)?,
            },
            Relation::Groups => Change::Leave {
                subject: name(Space::Subject, fact.from)?,
                group: name(Space::Subject, fact.to)?,
            },
            Relation::Parents => Change::UnsetParent {
                resource: name(Space::Resource, fact.from)?,
                parent: name(Space::Resource, fact.to)?,
            },
            // Its membership is the fact to remove.
            _ if state.stores.is_bound(fact.to) => return None,
            _ => {
                let store = state.stores.by_id.get(&state.stores.labels[&fact.to.0].store)?;
                let spelling = spelling(state, fact);
                let tuple = spelling.tuple();
                Change::DeleteTuple {
                    relation: Name::new(tuple.relation).ok().filter(is_meant)?,
                    store: state.stores.name_for(store),
                    user: Name::new(tuple.user.to_string()).ok()?,
                    object: Name::new(tuple.object.to_string()).ok()?,
                    strict: false,
                }
            }
        })
    }
}

/// The relations that lead up from a name in `space`, and the space that each leads to.
fn leaving(space: Space) -> &'static [(Relation, Space)] {
    use Relation::{Grants, Groups, Objects, Parents, Shares};
    use Space::{Resource, Subject};
    match space {
        Subject => &[(Groups, Subject), (Grants, Resource), (Objects, Subject), (Shares, Subject)],
        _ => &[(Parents, Resource)],
    }
}

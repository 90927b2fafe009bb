//! Unfolds a relation on the row into `and` and `or`, as far as the row's columns reach.
//!
//! It goes on into a column's object only if another column starts there. That column has one value,
//! so two objects can never each satisfy a half of an intersection.

use inforce_model::Step;

use super::Budget;
use super::columns::{Places, ROW};
use super::fill::Objects;
use super::network::{MAX_NESTING, Network};
use super::tree::{List, Tree};
use crate::Id;
use crate::relate::{Source, Stop, Truth, Unanswerable, plan};

/// A filter whose lists have yet to be filled.
pub(super) enum Shape {
    /// Some object at `place` is one on which `gate` holds or, unless it `selects`, none is.
    Leaf {
        place: usize,
        many: bool,
        gate: usize,
        selects: bool,
    },
    Operator {
        is_and: bool,
        parts: Vec<Shape>,
    },
}

impl Shape {
    /// A tombstone or a cycle can leave a gate undecided. That selects no row, and still excludes it.
    pub(super) fn filled(&self, sets: &[Objects], budget: &mut Budget) -> Result<Tree, Stop> {
        match *self {
            Self::Leaf { place, many, gate, selects } => {
                // Copying an id costs far less than reading one.
                budget.spend(sets[gate].len() / 8)?;
                let listed = sets[gate].iter().filter(|it| !selects || *it.1 == Truth::Yes);
                Ok(List { place, many, selects, ids: listed.map(|it| *it.0).collect() }.into())
            }
            Self::Operator { is_and, ref parts } => {
                let parts = parts.iter().map(|it| it.filled(sets, budget));
                Ok(Tree::join(is_and, parts.collect::<Result<_, _>>()?))
            }
        }
    }
}

/// The shape of the definition `root` on the row. It adds the gates of its leaves to the `network`.
pub(super) fn shape<S: Source>(
    network: &mut Network<'_, S>,
    places: &Places<'_>,
    root: Id,
    budget: &mut Budget,
) -> Result<Shape, Stop> {
    Unfolder { network, places, budget }
        .definition(root, At { place: ROW, selects: true, depth: 0 })
}

#[derive(Clone, Copy)]
struct At {
    place: usize,
    /// Whether it is under an even number of exclusions.
    selects: bool,
    depth: usize,
}

impl At {
    /// One of `parts` holds. Under a negation, that becomes that none does.
    fn any(self, parts: Vec<Shape>) -> Shape {
        Shape::Operator { is_and: !self.selects, parts }
    }

    fn all(self, parts: Vec<Shape>) -> Shape {
        Shape::Operator { is_and: self.selects, parts }
    }
}

struct Unfolder<'a, 'n, S> {
    network: &'a mut Network<'n, S>,
    places: &'a Places<'a>,
    budget: &'a mut Budget,
}

impl<S: Source> Unfolder<'_, '_, S> {
    fn definition(&mut self, definition: Id, at: At) -> Result<Shape, Stop> {
        let steps = self.step(definition, 0, at)?;
        if !self.network.is_user(definition) {
            return Ok(steps);
        }
        let own = self.network.own();
        Ok(at.any(vec![self.leaf(own, at), steps]))
    }

    fn step(&mut self, definition: Id, nth: u32, at: At) -> Result<Shape, Stop> {
        // A shape takes memory, and a model can repeat one exponentially.
        self.budget.spend(8)?;
        let at = At { depth: at.depth + 1, ..at };
        if at.depth > MAX_NESTING {
            return Err(Unanswerable::TooComplex.into());
        }
        let step = self.network.step(definition, nth)?;
        if let Step::Computed { target } = step {
            return self.definition(Id(target), at);
        }
        let Some(end) = step.end() else { return self.tuples(step, (definition, nth), at) };
        let mut parts = Vec::new();
        for operand in self.network.operands(definition, nth, end)? {
            let subtracts = matches!(step, Step::But { .. }) && !parts.is_empty();
            parts.push(self.step(
                definition,
                operand,
                At { selects: at.selects != subtracts, ..at },
            )?);
        }
        Ok(if matches!(step, Step::All { .. } | Step::But { .. }) {
            at.all(parts)
        } else {
            at.any(parts)
        })
    }

    /// The shape of a `step` that reads tuples, from the row's columns or else from the store.
    fn tuples(&mut self, step: Step, address: (Id, u32), at: At) -> Result<Shape, Stop> {
        let places = self.places;
        let Some(label) = step.label_for(self.network.kind.0).map(Id) else {
            return Ok(at.any(Vec::new()));
        };
        if !places.have_relation(at.place, label) {
            let gate = self.network.of_leaf(address, self.budget)?;
            return Ok(self.leaf(gate, at));
        }
        let columns =
            places.linked(at.place, label).map(|place| self.column(step, At { place, ..at }));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        if columns.is_empty() {
            return Err(plan::missing_link(self.network.source, label)?.into());
        }
        Ok(at.any(columns))
    }

    /// What `step` asks of the user of a tuple, who is in the column at `at`.
    fn column(&mut self, step: Step, at: At) -> Result<Shape, Stop> {
        let gate = match step {
            Step::Userset { target, .. }
            | Step::Groups { target, .. }
            | Step::From { target, .. } => {
                if self.places.go_beyond(at.place) {
                    return self.definition(Id(target), at);
                }
                self.network.of_definition(Id(target))
            }
            // A row whose column says `*` is not everybody's.
            _ if self.network.user.is_wildcard() => return Ok(at.any(Vec::new())),
            _ => self.network.own(),
        };
        Ok(self.leaf(gate, at))
    }

    fn leaf(&self, gate: usize, At { place, selects, .. }: At) -> Shape {
        Shape::Leaf { place, many: self.places[place].many, gate, selects }
    }
}

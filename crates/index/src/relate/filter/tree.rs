//! A filter by ids, which keeps itself short: under each operator, a column has one list if it can.

use foldhash::HashSet;
use inforce_model::filter::{Filter, MAX_IDS};

use super::UNSTORED;
use crate::relate::{Stop, Unanswerable};
use crate::{Damaged, Id};

/// Some object at `place` is listed or, unless it `selects`, none is.
pub(super) struct List {
    pub(super) place: usize,
    pub(super) many: bool,
    pub(super) selects: bool,
    pub(super) ids: HashSet<Id>,
}

/// An `and` of nothing is true, and an `or` of nothing is false. Neither is ever a part.
pub(super) enum Tree {
    List(List),
    Operator { is_and: bool, parts: Vec<Tree> },
}

/// The name of a place, and the spellings of some ids there, which are given in order.
type Speller<'a, 'n> = dyn Fn(usize, &[Id]) -> Result<(&'n str, Vec<String>), Damaged> + 'a;

impl From<List> for Tree {
    fn from(list: List) -> Self {
        if list.ids.is_empty() { Self::constant(!list.selects) } else { Self::List(list) }
    }
}

impl Tree {
    const fn constant(holds: bool) -> Self {
        Self::Operator { is_and: holds, parts: Vec::new() }
    }

    /// The conjunction or the disjunction of `operands`.
    pub(super) fn join(is_and: bool, mut operands: Vec<Self>) -> Self {
        let mut parts = Vec::new();
        operands.reverse();
        while let Some(operand) = operands.pop() {
            match operand {
                Self::Operator { is_and: same, parts } if same == is_and => {
                    operands.extend(parts.into_iter().rev());
                }
                Self::Operator { ref parts, .. } if parts.is_empty() => return operand,
                Self::Operator { .. } => parts.push(operand),
                Self::List(list) => {
                    let partner = parts.iter_mut().find_map(|part| match part {
                        Self::List(known) if known.can_take(&list, is_and) => Some(known),
                        _ => None,
                    });
                    match partner {
                        None => parts.push(Self::List(list)),
                        Some(known) => {
                            known.take(list, is_and);
                            if known.ids.is_empty() {
                                return Self::constant(!is_and);
                            }
                        }
                    }
                }
            }
        }
        match <[_; 1]>::try_from(parts) {
            Ok([only]) => only,
            Err(parts) => Self::Operator { is_and, parts },
        }
    }

    /// The same tree, once `revise` has changed each list.
    pub(super) fn revised(
        self,
        revise: &dyn Fn(&mut List) -> Result<(), Stop>,
    ) -> Result<Self, Stop> {
        match self {
            Self::List(mut list) => revise(&mut list).map(|()| list.into()),
            Self::Operator { is_and, parts } => {
                let parts = parts.into_iter().map(|it| it.revised(revise));
                Ok(Self::join(is_and, parts.collect::<Result<_, _>>()?))
            }
        }
    }

    /// The filter that it is.
    pub(super) fn spelled(self, spell: &Speller<'_, '_>) -> Result<Filter, Stop> {
        if self.id_count() > MAX_IDS {
            return Err(Unanswerable::FilterTooLarge.into());
        }
        Ok(self.spell(spell)?)
    }

    fn id_count(&self) -> usize {
        match self {
            Self::List(list) => list.ids.len(),
            Self::Operator { parts, .. } => parts.iter().map(Self::id_count).sum(),
        }
    }

    fn spell(self, spell: &Speller<'_, '_>) -> Result<Filter, Damaged> {
        match self {
            Self::List(List { place, selects, ids, .. }) => {
                let any_case = ids.contains(&UNSTORED);
                let mut ids = Vec::from_iter(ids);
                ids.sort_unstable();
                let (column, mut ids) = spell(place, &ids)?;
                ids.sort_unstable();
                ids.dedup();
                let column = column.to_owned();
                Ok(if selects {
                    Filter::In { column, ids }
                } else {
                    Filter::NotIn { column, ids, any_case }
                })
            }
            // Every permission rests on some tuple, so no model holds on all rows.
            Self::Operator { is_and: true, parts } if parts.is_empty() => Err(Damaged),
            Self::Operator { parts, .. } if parts.is_empty() => Ok(Filter::Nothing),
            Self::Operator { is_and, parts } => {
                let parts =
                    parts.into_iter().map(|it| it.spell(spell)).collect::<Result<_, _>>()?;
                Ok(if is_and { Filter::And(parts) } else { Filter::Or(parts) })
            }
        }
    }
}

impl List {
    /// Whether the operator can only hold, or only fail, where the value is in this list.
    fn narrows(&self, is_and: bool) -> bool {
        self.selects == is_and
    }

    /// Two values of a column that has many may each be in one list, so those can only be united.
    /// A list of all a person's spellings ignores case, so it only ever shortens one that selects.
    fn can_take(&self, other: &Self, is_and: bool) -> bool {
        let is_exact = [self, other].iter().all(|it| !it.ids.contains(&UNSTORED));
        self.place == other.place
            && (is_exact || (is_and && (self.selects || other.selects)))
            && !(self.many && (self.narrows(is_and) || other.narrows(is_and)))
    }

    /// Becomes the conjunction or the disjunction of the two. Only a list that narrows can end empty.
    fn take(&mut self, mut other: Self, is_and: bool) {
        if other.narrows(is_and) {
            std::mem::swap(self, &mut other);
        }
        if self.narrows(is_and) {
            let keeps_listed = other.narrows(is_and);
            self.ids.retain(|id| other.ids.contains(id) == keeps_listed);
        } else {
            self.ids.extend(other.ids);
        }
    }
}

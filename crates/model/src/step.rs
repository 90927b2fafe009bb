//! The instructions that a relation compiles to.

/// One instruction of a definition. An operator's operands follow it, up to the step at `end`.
///
/// A `label` stands for the tuples of one relation with one kind of user. A `kind` or a `target` is
/// a definition. In a compiled plan these are places in its lists, and in the index they are ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Step {
    /// Union.
    Any { end: u32 },
    /// Intersection.
    All { end: u32 },
    /// Exclusion: the first operand, but not the second.
    But { end: u32 },
    /// A union that defines a *plain group* which nests: only users, and its own userset.
    Group { end: u32 },
    /// A tuple names the user, if the user is of this `kind`.
    Direct { label: u32, kind: u32 },
    /// A tuple names everybody of this `kind`.
    Wildcard { label: u32, kind: u32 },
    /// A tuple names an object on which the user has `target`.
    Userset { label: u32, target: u32 },
    /// The same, where `target` is a plain group, so that it can be searched from the user's end.
    Groups { label: u32, target: u32 },
    /// `target from` a relation: a tuple links to an object on which the user has `target`.
    From { label: u32, target: u32 },
    /// The user has `target` on the same object.
    Computed { target: u32 },
}

impl Step {
    /// The same step with other numbers for its label and its definition.
    #[must_use]
    pub fn renumbered(mut self, labels: &[u32], definitions: &[u32]) -> Self {
        match &mut self {
            Self::Any { .. } | Self::All { .. } | Self::But { .. } | Self::Group { .. } => {}
            Self::Computed { target } => *target = definitions[*target as usize],
            Self::Direct { label, kind: target }
            | Self::Wildcard { label, kind: target }
            | Self::Userset { label, target }
            | Self::Groups { label, target }
            | Self::From { label, target } => {
                *label = labels[*label as usize];
                *target = definitions[*target as usize];
            }
        }
        self
    }

    /// The same step with another label, if it has one.
    #[must_use]
    pub fn relabelled(mut self, exchange: impl FnOnce(u32) -> u32) -> Self {
        if let Self::Direct { label, .. }
        | Self::Wildcard { label, .. }
        | Self::Userset { label, .. }
        | Self::Groups { label, .. }
        | Self::From { label, .. } = &mut self
        {
            *label = exchange(*label);
        }
        self
    }

    /// The label whose tuples it reads for a user of this `kind`, if it reads any.
    pub const fn label_for(self, user_kind: u32) -> Option<u32> {
        match self {
            Self::Direct { label, kind } | Self::Wildcard { label, kind } if kind == user_kind => {
                Some(label)
            }
            Self::Userset { label, .. } | Self::Groups { label, .. } | Self::From { label, .. } => {
                Some(label)
            }
            _ => None,
        }
    }

    /// Where its operands end, if it is an operator.
    #[inline]
    pub const fn end(self) -> Option<u32> {
        match self {
            Self::Any { end } | Self::All { end } | Self::But { end } | Self::Group { end } => {
                Some(end)
            }
            _ => None,
        }
    }

    /// Where the operands of the step at `at` begin.
    pub fn operands(steps: &[Self], at: usize) -> impl Iterator<Item = usize> {
        let end = move |at: usize| steps[at].end().map_or(at + 1, |end| end as usize);
        let within = move |operand| Some(operand).filter(|&it| it < end(at));
        std::iter::successors(within(at + 1), move |&operand| within(end(operand)))
    }

    /// A code below 16, and two operands. The codes are part of the disk format.
    pub const fn encode(self) -> (u32, [u32; 2]) {
        match self {
            Self::Any { end } => (0, [end, 0]),
            Self::All { end } => (1, [end, 0]),
            Self::But { end } => (2, [end, 0]),
            Self::Group { end } => (3, [end, 0]),
            Self::Direct { label, kind } => (4, [label, kind]),
            Self::Wildcard { label, kind } => (5, [label, kind]),
            Self::Userset { label, target } => (6, [label, target]),
            Self::Groups { label, target } => (7, [label, target]),
            Self::From { label, target } => (8, [label, target]),
            Self::Computed { target } => (9, [target, 0]),
        }
    }

    /// Reads what [`encode`](Self::encode) gave.
    #[inline]
    pub const fn decode(code: u32, [first, second]: [u32; 2]) -> Option<Self> {
        Some(match code {
            0 => Self::Any { end: first },
            1 => Self::All { end: first },
            2 => Self::But { end: first },
            3 => Self::Group { end: first },
            4 => Self::Direct { label: first, kind: second },
            5 => Self::Wildcard { label: first, kind: second },
            6 => Self::Userset { label: first, target: second },
            7 => Self::Groups { label: first, target: second },
            8 => Self::From { label: first, target: second },
            9 => Self::Computed { target: first },
            _ => return None,
        })
    }
}

//! Kleene's three-valued logic, and two more values for errors.

/// What a step comes to. Only `Yes` allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Truth {
    /// It does not hold.
    No,
    /// It depends on a tombstone, on a displaced tuple or on its own negation. That stays so under
    /// an exclusion, and denies in the end.
    Undecided,
    /// It lies too deep to tell. Only an operand that settles the operator alone overrules this.
    TooDeep,
    /// A condition is neither true nor false. That too only a decisive operand overrules.
    Failed,
    /// It holds.
    Yes,
}

impl Truth {
    pub(super) fn of(holds: bool) -> Self {
        if holds { Self::Yes } else { Self::No }
    }

    pub(super) fn or(self, other: Self) -> Self {
        self.max(other)
    }

    /// The conjunction.
    #[must_use]
    #[inline]
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Yes, truth) | (truth, Self::Yes) => truth,
            (Self::No, _) | (_, Self::No) => Self::No,
            _ => self.max(other),
        }
    }

    pub(super) fn not(self) -> Self {
        match self {
            Self::No => Self::Yes,
            Self::Yes => Self::No,
            unknown => unknown,
        }
    }
}

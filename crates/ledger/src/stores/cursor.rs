//! A place among all the tuples of the state. No index lists them by store or by label, so whoever
//! needs that reads every record, a piece at a time.

use std::fmt;
use std::str::FromStr;

use inforce_index::{Edge, Id, Space, View};
use serde::{Deserialize, Serialize};

use super::HOMES;

/// A record, the place of a relation in `HOMES`, a label and the other end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TupleCursor(pub(super) [u32; 4]);

impl fmt::Display for TupleCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|part| write!(f, "{part:08x}"))
    }
}

impl FromStr for TupleCursor {
    type Err = inforce_api::BadCursor;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        let parts = number.map(|number| [96, 64, 32, 0].map(|shift| (number >> shift) as u32));
        let is_valid = |parts: &[u32; 4]| parts[1] < 2 && parts.iter().all(|&it| it < Id::LIMIT);
        parts.filter(is_valid).map(Self).ok_or(inforce_api::BadCursor)
    }
}

impl TupleCursor {
    pub(super) fn at(edge: Edge) -> Self {
        Self([edge.from.0, (edge.relation == HOMES[1]).into(), edge.to.0, edge.action.0])
    }

    /// At most `count` tuples from here on, and where to go on, unless those are the last. Each record
    /// and each tuple takes one of the `reads`.
    pub(super) fn scan(
        self,
        view: View<'_>,
        is_wanted: impl Fn(Edge) -> bool,
        count: usize,
        mut reads: usize,
    ) -> (Vec<Edge>, Option<Self>) {
        let mut next = self;
        let mut found = Vec::new();
        while let Self([subject, home, label, end]) = next
            && subject < view.id_limit(Space::Subject)
        {
            if reads == 0 {
                return (found, Some(next));
            }
            let first = Edge::tuple(HOMES[home as usize], Id(subject), Id(label), Id(end));
            for edge in view.edges_from(first) {
                if found.len() == count || reads == 0 {
                    return (found, Some(Self::at(edge)));
                }
                found.extend(is_wanted(edge).then_some(edge));
                reads -= 1;
            }
            next = Self([subject + home, 1 - home, 0, 0]);
            reads = reads.saturating_sub(1);
        }
        (found, None)
    }
}

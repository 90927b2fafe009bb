//! Who holds writes up, so that a slow write can name them. No answer depends on it.
//!
//! While a position waits, each grantor looks through its book now and then, and finds the holders whose
//! leases still let them answer from before it. A relay sends what it finds at the end of its next request
//! or report, so the names cost no message of their own. Every node hears every relay, and keeps those
//! names for a moment beside the relays that it has found late itself. So the node that took a write can
//! [say](crate::node::Lateness::of) whom it waited for, without asking anybody.

use std::cmp::Reverse;
use std::time::Duration;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::book::{Book, Row};
use crate::timeline::Timeline;
use crate::{CacheName, Moment, Position, Standing};

/// The most holders that one look finds, and that one write names.
pub const MOST_NAMED: usize = 4;

/// The least time from one look to the next.
const LOOK_EVERY: Duration = Duration::from_millis(8);

/// A holder that has kept some positions waiting for longer than usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Late<Who> {
    /// The holder.
    pub who: Who,
    /// Its leases let it answer from here.
    pub after: Position,
    /// The last of the positions that have waited so long.
    pub upto: Position,
}

impl<Who> Late<Who> {
    pub(crate) fn holds_up(&self, position: Position) -> bool {
        self.after < position && position <= self.upto
    }
}

/// May follow a relay's request or report, in the same frame.
pub type LateServers = ArrayVec<Late<CacheName>, { 2 * MOST_NAMED }>;

/// Looks through one book.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lookout {
    next_at: Moment,
}

impl Lookout {
    /// The late holders that are furthest behind, if it is time to look. `log` is the grantor's own
    /// progress. `describe` names a row, and says how long a write usually waits for it.
    pub(crate) fn look<K: Copy + Ord, T: Default, Who: PartialEq>(
        &mut self,
        now: Moment,
        book: &Book<K, T>,
        log: &Timeline,
        describe: impl Fn(&Row<K, T>) -> (Who, Duration),
    ) -> ArrayVec<Late<Who>, MOST_NAMED> {
        let mut found = ArrayVec::<Late<Who>, MOST_NAMED>::new();
        if now < self.next_at {
            return found;
        }
        let due = Standing::due(now, log, Duration::ZERO);
        if due <= book.vouched() {
            return found;
        }
        self.next_at = now + LOOK_EVERY;
        let late = |row: &Row<K, T>| {
            let after = row.account.may_answer_from(now).filter(|it| *it < due)?;
            let (who, usual) = describe(row);
            let upto = Standing::due(now, log, usual);
            (after < upto).then_some((Late { who, after, upto }, row.account.last_expiry()))
        };
        let mut all = Vec::from_iter(book.rows().filter_map(late));
        all.sort_by_key(|(late, expiry)| (late.after, Reverse(*expiry)));
        for (late, _) in all {
            // A server's private caches share its name.
            if !found.is_full() && found.iter().all(|it| it.who != late.who) {
                found.push(late);
            }
        }
        found
    }
}

/// Adds to what a node has yet to be told. The oldest news makes room.
pub(crate) fn add(untold: &mut LateServers, mut late: Late<CacheName>) {
    if let Some(nth) = untold.iter().position(|it| it.who == late.who) {
        let earlier = untold.remove(nth);
        if late.after <= earlier.upto {
            late.after = late.after.min(earlier.after);
        }
    } else if untold.is_full() {
        untold.remove(0);
    }
    untold.push(late);
}

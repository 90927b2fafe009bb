//! Keeping holds while a change of binding has the cache load afresh (O2).
//!
//! They go on only if that change is the one entry between the two states. Of two entries, the first
//! could have taken a permission away and the second given it back, and a snapshot would not show that.

use inforce_index::{WriteError, Writer, boottime};
use inforce_protocol::cache::Replica;
use inforce_protocol::{Audience, Blame, GRACE_PERIOD, Head};

use super::sift::{Fallen, judge};
use super::{Desk, Holds};
use crate::inbox::Door;

/// The new state answers no check until they have been asked again.
const MOST_WEIGHT: usize = 200_000;

/// The holds of an incarnation that has left, and the state that they were last checked on.
pub(super) struct Parked {
    holds: Holds,
    head: Head,
}

impl Holds {
    /// Leaves them to the next incarnation, if that comes before they must end (L2).
    pub(crate) fn park(self, head: Head) {
        if self.by_stream.is_empty()
            || self.watchlist.as_ref().is_none_or(|it| it.weight() > MOST_WEIGHT)
        {
            return;
        }
        let desk = self.desk.clone();
        let time_left = (self.covered_until + GRACE_PERIOD).since(boottime());
        *desk.parked() = Some(Parked { holds: self, head });
        tokio::spawn(async move {
            tokio::time::sleep(time_left).await;
            *desk.parked() = None;
        });
    }

    /// Those of a new incarnation: the parked ones if they can go on, and otherwise none.
    pub(crate) fn take_over(
        desk: &Desk,
        door: Door,
        writer: &Writer,
        replica: &mut Replica,
    ) -> Result<Self, WriteError> {
        let parked = desk.parked().take().filter(|it| only_rebinds(&it.head, replica.head()));
        let Some(Parked { mut holds, head }) = parked else {
            return Ok(Self::new(desk.clone(), door, replica.head()));
        };
        desk.change_door(door);
        desk.leftovers().begin_at(writer.position());
        holds.is_calling_roll = true;
        holds.inherited_cover = holds.covered_until;
        let blame = Blame { after: head.history.position(), upto: writer.position() };
        let watchlist = holds.watchlist.as_mut().expect("they were parked with it");
        let mut fallen = Vec::new();
        for (&id, _) in holds.holds.iter().filter(|(_, hold)| hold.blame.is_none()) {
            let reason = judge(watchlist, writer, id, true)?;
            fallen.extend(reason.map(|reason| Fallen { id, blame, reason, has_expired: false }));
        }
        holds.revoke_fallen(fallen, replica);
        Ok(holds)
    }
}

fn only_rebinds(old: &Head, new: &Head) -> bool {
    let audiences = |head: &Head| {
        let scope = head.membership.scopes.own()?;
        Some((scope.is_in(Audience::Grants), Vec::from_iter(scope.stores().map(|it| it.0))))
    };
    new.history.origin() == old.history.origin()
        && new.history.position() == old.history.position().next()
        && audiences(old).is_some_and(|it| Some(it) == audiences(new))
}

//! Sends snapshots, within each member's allowance and its share of the bandwidth.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use inforce_link::{Link, LinkError, Purpose};
use inforce_protocol::{FromFeeder, SignedRecord, ToFeeder};

use crate::{Incarnations, Shares, Snapshots};

/// A cache says what it wants as soon as its link is open.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// The snapshots of one process, and the limits on those who take from it.
pub struct Lender {
    snapshots: Snapshots,
    /// What each member may ask for.
    pub incarnations: Incarnations,
    /// Who may send now.
    pub shares: Shares,
}

impl Lender {
    /// For servers that may each run this many caches.
    pub fn new(snapshots: Snapshots, caches_each: NonZeroU32) -> Self {
        Self { snapshots, incarnations: Incarnations::new(caches_each), shares: Shares::default() }
    }

    /// Serves a feed link or a share link: shows the founding `records`, and then sends a snapshot if
    /// it `has_state`. It charges the member for as much as was written, whether that was read or not.
    pub async fn serve(
        &self,
        purpose: Purpose,
        mut link: Link,
        records: Vec<SignedRecord>,
        has_state: impl FnOnce() -> bool,
    ) -> Result<(), LinkError> {
        let member = link.peer_certificate().holder.clone();
        let offer = match member.server().filter(|_| purpose == Purpose::Share) {
            Some(name) => Some((name, link.receive_within(HELLO_TIMEOUT).await?)),
            None if matches!(link.receive_within(HELLO_TIMEOUT).await?, ToFeeder::Load) => None,
            None => return Err(LinkError::Forbidden { identity: member.into(), purpose }),
        };
        link.send(&FromFeeder::Records(records)).await?;
        if !has_state() {
            return Ok(());
        }
        let allowance = self.incarnations.allowance(Instant::now(), &member);
        allowance.admit_snapshot(Instant::now())?;
        let snapshot = self.snapshots.recent();
        let sent = match offer {
            Some((name, offer)) => snapshot.share(name, offer, link, &self.shares).await,
            None => snapshot.send(link, &self.shares).await,
        };
        allowance.charge_snapshot(Instant::now(), snapshot.bytes());
        sent
    }
}

//! Sends snapshots, each within its member's share of the bandwidth.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::{Identity, Link, LinkError, Purpose};
use inforce_protocol::{FromFeeder, Scopes, SignedRecord, ToFeeder};

use crate::{Download, Incarnations, Shares, Snapshots};

/// A cache says what it wants as soon as its link is open.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// The snapshots of one process, and the limits on those who take from it.
pub struct Lender {
    snapshots: Snapshots,
    /// What each member may ask for.
    pub incarnations: Incarnations,
    shares: Shares,
}

impl Lender {
    /// For servers that may each run this many caches.
    pub fn new(snapshots: Snapshots, caches_each: NonZeroU32) -> Self {
        Self { snapshots, incarnations: Incarnations::new(caches_each), shares: Shares::default() }
    }

    /// Serves a feed link or a share link: shows the founding `records`, and then sends a snapshot if
    /// there is a state to lend. `scopes` gives the newest that are known, if there is.
    pub async fn serve(
        &self,
        purpose: Purpose,
        mut link: Link,
        records: Vec<SignedRecord>,
        scopes: impl FnOnce() -> Option<Arc<Scopes>>,
    ) -> Result<(), LinkError> {
        let member = link.peer_certificate().holder.clone();
        let offer = match member.server().filter(|_| purpose == Purpose::Share) {
            Some(name) => Some((name, link.receive_within(HELLO_TIMEOUT).await?)),
            None if matches!(link.receive_within(HELLO_TIMEOUT).await?, ToFeeder::Load) => None,
            None => return Err(LinkError::Forbidden { identity: member.into(), purpose }),
        };
        let applicant = link.peer_certificate().applicant()?;
        let allotment = scopes().map(|scopes| scopes.admit(applicant));
        if allotment == Some(None) {
            return link.send(&FromFeeder::Uncovered(records)).await;
        }
        link.send(&FromFeeder::Records(records)).await?;
        let Some(allotment) = allotment.flatten() else { return Ok(()) };
        let snapshot = self.snapshots.recent(&allotment);
        if !self.incarnations.allowance(Instant::now(), &member).take_snapshot(Instant::now()) {
            // Or a member that hangs up and asks again would have a new one written each time.
            let kept = Arc::clone(&snapshot);
            tokio::spawn(async move { kept.linger().await });
        }
        if !snapshot.turns_out_to_suit(&allotment).await {
            return Ok(());
        }
        let begin = || self.begin_download(&member);
        match offer {
            Some((name, offer)) => snapshot.share(name, offer, link, begin).await,
            None => snapshot.send(link, begin).await,
        }
    }

    /// A link of `member` is about to be sent a snapshot, or the log's past.
    pub fn begin_download(&self, member: &Identity) -> Download {
        self.shares.begin(member.clone(), self.incarnations.allowance(Instant::now(), member))
    }
}

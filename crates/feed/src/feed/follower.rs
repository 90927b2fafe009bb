//! One relay's link for ranges: all of them, or only the small ones, which every node sends.
//!
//! A node's packets grow with its relays, and most of them would be copies that nobody needs. So among
//! many relays, one that has another source is sent its small ranges joined, and several times less often.

use std::convert::Infallible;
use std::future::pending;
use std::time::{Duration, Instant};

use inforce_link::{Identity, Link, LinkError};
use inforce_protocol::{
    Allotment, FromFeeder, Head, Origin, Position, SMALL_RANGE_BYTES, ToFeeder, Version,
};
use tokio::time::{sleep, sleep_until, timeout};

use super::Recent;
use super::pieces::{send_in_pieces, within_timeout};
use crate::{Download, Gone, PART_BYTES, RelayServer, Shares, Stretch};

/// How often a link that is too early looks whether the node feeds.
const START_POLL: Duration = Duration::from_millis(20);

/// The relay at the far end of one link.
pub(crate) struct Follower<'a> {
    server: &'a RelayServer,
    link: Link,
    member: Identity,
    origin: Origin,
    followed: Instant,
    /// The cluster version that it was last told.
    version: Option<Version>,
    /// What it has been sent, once it follows.
    sent: Option<Position>,
    takes_all: bool,
    /// Until then it is sent no further copy.
    rests_until: Option<Instant>,
    /// While it is sent what is older than its request.
    download: Option<Download>,
}

impl<'a> Follower<'a> {
    /// Waits until the node feeds, and then serves `link` for as long as it feeds the same history.
    pub(crate) async fn serve(server: &'a RelayServer, mut link: Link) -> Result<(), LinkError> {
        let origin = loop {
            if let Some(origin) = server.granting.fed_history() {
                break origin;
            }
            // The relay says nothing before it has been told the version.
            if timeout(START_POLL, link.receive_frame()).await.is_ok() {
                return Ok(());
            }
        };
        link.limit_unsent(Shares::UNSENT_BYTES)?;
        let member = link.peer_certificate().holder.clone();
        let mut follower = Self {
            server,
            link,
            member,
            origin,
            followed: Instant::now(),
            version: None,
            sent: None,
            takes_all: false,
            rests_until: None,
            download: None,
        };
        match follower.run().await? {}
    }

    async fn run(&mut self) -> Result<Infallible, LinkError> {
        let allowance = self.server.lender.incarnations.allowance(Instant::now(), &self.member);
        let mut recent = self.server.feed.recent.subscribe();
        let mut has_more = false;
        self.confirm().await?;
        loop {
            let is_following = self.sent.is_some();
            let rests_until = self.rests_until.take().filter(|_| !has_more);
            let news = async {
                if let Some(until) = rests_until {
                    sleep_until(until.into()).await;
                }
                match (is_following, has_more) {
                    (false, _) => pending().await,
                    (true, false) => _ = recent.changed().await,
                    (true, true) => {}
                }
            };
            tokio::select! {
                biased;
                message = self.link.receive() => {
                    self.hear(message?).await?;
                    // A head can be long, so these are far dearer than reports.
                    let wait = allowance.book_messages(Instant::now(), 100);
                    if !wait.is_zero() {
                        sleep(wait).await;
                    }
                }
                () = news => {}
            }
            recent.mark_unchanged();
            has_more = self.send_next().await?;
        }
    }

    async fn hear(&mut self, message: ToFeeder) -> Result<(), LinkError> {
        self.download = None;
        match message {
            ToFeeder::Start => {
                let head = self.server.feed.head();
                let head = head.narrowed(&self.allotment(&head)?);
                self.sent = None;
                self.confirm().await?;
                self.send(&FromFeeder::Start(head)).await
            }
            ToFeeder::Follow { origin, applied, all } if origin == self.origin => {
                let end = self.server.feed.recent.borrow().window.end();
                self.sent = Some(if all { applied.position } else { end.max(applied.position) });
                self.takes_all = all;
                self.followed = Instant::now();
                Ok(())
            }
            ToFeeder::Stop => {
                self.sent = None;
                Ok(())
            }
            ToFeeder::Follow { .. } | ToFeeder::Load => Err(LinkError::Closed),
        }
    }

    /// Sends one range, if the relay lacks any, and says whether it lacks more.
    async fn send_next(&mut self) -> Result<bool, LinkError> {
        let Some(sent) = self.sent else { return Ok(false) };
        let max_bytes = if self.takes_all { PART_BYTES } else { SMALL_RANGE_BYTES };
        let (next, end, allotment) = {
            let Recent { window, head } = &*self.server.feed.recent.borrow();
            (window.next_after(sent, window.end(), max_bytes), window.end(), self.allotment(head)?)
        };
        // O2: for a relay whose scope has changed, the log begins with that change.
        let narrow = |next: Stretch| next.narrowed(sent, &allotment).ok_or(Gone);
        let next = next.and_then(|next| next.map(narrow).transpose());
        match next {
            Ok(Some(next)) if self.takes_all || next.range.bytes() <= SMALL_RANGE_BYTES => {
                self.sent = Some(next.upto);
                self.confirm().await?;
                self.send_range(next).await?;
                if !self.takes_all {
                    let spacing = self.server.granting.read(|grantor, _| grantor.spares_spacing());
                    self.rests_until = (!spacing.is_zero()).then(|| Instant::now() + spacing);
                }
            }
            Ok(Some(large)) => self.sent = Some(large.upto),
            Ok(None) => {}
            Err(Gone) if self.takes_all => {
                self.sent = None;
                self.send(&FromFeeder::Compacted).await?;
            }
            Err(Gone) => self.sent = Some(end),
        }
        let has_more = self.sent.is_some_and(|sent| sent < end);
        self.download.take_if(|_| !has_more);
        Ok(has_more)
    }

    fn allotment(&self, head: &Head) -> Result<Allotment, LinkError> {
        let applicant = self.link.peer_certificate().applicant()?;
        head.membership.scopes.admit(applicant).ok_or(LinkError::Uncovered)
    }

    async fn send_range(&mut self, stretch: Stretch) -> Result<(), LinkError> {
        if stretch.since >= self.followed {
            self.download = None;
        } else if self.download.is_none() {
            self.download = Some(self.server.lender.begin_download(&self.member));
        }
        send_in_pieces(&mut self.link, self.download.as_ref(), stretch).await
    }

    /// Call it after taking something from the feed, and before sending that. It fails if the node
    /// has stopped feeding this history, and names the version that the thing may be in (V1).
    async fn confirm(&mut self) -> Result<(), LinkError> {
        if self.server.granting.fed_history() != Some(self.origin) {
            return Err(LinkError::Closed);
        }
        let version = self.server.credentials.cluster_version();
        if self.version.replace(version) == Some(version) {
            return Ok(());
        }
        self.send(&FromFeeder::Version(version)).await
    }

    async fn send(&mut self, message: &FromFeeder) -> Result<(), LinkError> {
        within_timeout(self.link.send(message)).await
    }
}

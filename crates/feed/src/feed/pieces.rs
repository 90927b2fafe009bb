//! Sends a backlog piece by piece, each with its own timeout and its own charge.
//!
//! A timeout for the whole would cut off a slow server that is making progress. A charge in advance
//! would be paid again after every broken link, until the server could never repay it.

use std::time::Duration;

use bytes::Bytes;
use inforce_link::{Frame, LinkError, Sender};
use inforce_protocol::FromFeeder;
use tokio::time::timeout;

use super::PART_BYTES;
use crate::incarnations::Allowance;

/// A cache that takes nothing for this long asks again if it ever wakes.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// While a piece waits for the server's allowance, the cache hears this often that a range is coming.
const REASSURE_EVERY: Duration = Duration::from_millis(100);

/// Where frames go.
pub(super) trait Outlet: Send {
    fn write(&mut self, frames: &[Frame]) -> impl Future<Output = Result<(), LinkError>> + Send;
}

impl Outlet for Sender {
    async fn write(&mut self, frames: &[Frame]) -> Result<(), LinkError> {
        self.send_frames(frames).await
    }
}

/// One link's use of its server's allowance.
pub(super) struct Meter<'a> {
    allowance: &'a Allowance,
    /// How much of the log's past the link has carried.
    carried: usize,
}

impl<'a> Meter<'a> {
    pub(super) fn new(allowance: &'a Allowance) -> Self {
        Self { allowance, carried: 0 }
    }
}

/// Sends `frames`, of which the first `past` bytes are charged to the link's `meter`.
pub(super) async fn send(
    link: &mut impl Outlet,
    mut frames: &[Frame],
    mut past: usize,
    meter: &mut Meter<'_>,
) -> Result<(), LinkError> {
    while !frames.is_empty() {
        let (piece, rest) = frames.split_at(first_piece(frames));
        // The charge for a range is more than its frames, and the last piece pays the difference.
        let bytes = if rest.is_empty() { past } else { piece.iter().map(Frame::size).sum() };
        let charge = bytes.min(past);
        if charge > 0 {
            pay(link, charge, meter).await?;
        }
        write(link, piece).await?;
        meter.carried = meter.carried.saturating_add(charge);
        past -= charge;
        frames = rest;
    }
    Ok(())
}

/// How many of `frames` it takes to reach the size of a part.
fn first_piece(frames: &[Frame]) -> usize {
    let mut bytes = 0;
    let is_last = |frame: &Frame| {
        bytes += frame.size();
        bytes >= PART_BYTES
    };
    frames.iter().position(is_last).map_or(frames.len(), |last| last + 1)
}

/// A cache leaves a feeder that is quiet, so it is sent empty parts meanwhile.
async fn pay(link: &mut impl Outlet, bytes: usize, meter: &Meter<'_>) -> Result<(), LinkError> {
    let mut paid = std::pin::pin!(meter.allowance.pay_for_past_ranges(bytes, meter.carried));
    while timeout(REASSURE_EVERY, &mut paid).await.is_err() {
        // This link may be first in line, so it goes on paying even if its cache takes nothing.
        let part = [Frame::encode(&FromFeeder::Part(Bytes::new()))];
        let mut reassured = std::pin::pin!(write(link, &part));
        tokio::select! {
            biased;
            sent = &mut reassured => sent?,
            () = &mut paid => return reassured.await,
        }
    }
    Ok(())
}

async fn write(link: &mut impl Outlet, frames: &[Frame]) -> Result<(), LinkError> {
    timeout(SEND_TIMEOUT, link.write(frames)).await.map_err(|_| LinkError::TimedOut)?
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::incarnations::Incarnations;

    const MIB: usize = 1 << 20;

    /// A line of some speed, which breaks once it has no more `room`.
    struct Line {
        bytes_a_second: usize,
        room: usize,
        last_write: Instant,
        longest_quiet: Duration,
    }

    impl Line {
        fn new(bytes_a_second: usize, room: usize) -> Self {
            Self { bytes_a_second, room, last_write: Instant::now(), longest_quiet: Duration::ZERO }
        }

        /// Carries one range from before the link was opened.
        async fn carry(&mut self, bytes: usize, allowance: &Allowance) -> Result<(), LinkError> {
            let part = Frame::encode(&FromFeeder::Part(vec![0; PART_BYTES].into()));
            send(self, &vec![part; bytes / PART_BYTES], bytes, &mut Meter::new(allowance)).await
        }
    }

    impl Outlet for Line {
        async fn write(&mut self, frames: &[Frame]) -> Result<(), LinkError> {
            let bytes = frames.iter().map(Frame::size).sum();
            self.room = self.room.checked_sub(bytes).ok_or(LinkError::Closed)?;
            self.longest_quiet = self.longest_quiet.max(self.last_write.elapsed());
            sleep(Duration::from_millis((bytes * 1_000 / self.bytes_a_second) as u64)).await;
            self.last_write = Instant::now();
            Ok(())
        }
    }

    fn allowance() -> Arc<Allowance> {
        let servers = Incarnations::new(64.try_into().unwrap());
        servers.allowance(Instant::now().into_std(), "ward".parse().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn a_range_may_take_minutes_as_long_as_it_moves() {
        Line::new(300_000, usize::MAX).carry(30 * MIB, &allowance()).await.unwrap();
        let stuck = Line::new(1, usize::MAX).carry(MIB, &allowance()).await;
        assert!(matches!(stuck, Err(LinkError::TimedOut)));
    }

    #[tokio::test(start_paused = true)]
    async fn links_that_break_are_charged_only_for_what_they_carried() {
        let allowance = allowance();
        let began = Instant::now();
        for _ in 0..50 {
            Line::new(usize::MAX, 200_000).carry(100 * MIB, &allowance).await.unwrap_err();
        }
        Line::new(usize::MAX, usize::MAX).carry(100 * MIB, &allowance).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn links_that_share_a_spent_allowance_keep_to_its_rate_and_none_falls_quiet() {
        let allowance = allowance();
        // Snapshots have run up a debt of minutes, which leaves half of the reserve and 28 MiB a second.
        allowance.charge_snapshot(Instant::now().into_std(), 20 << 30);
        let began = Instant::now();
        let mut lines: Vec<_> = (0..384).map(|_| Line::new(usize::MAX, usize::MAX)).collect();
        let carried = join_all(lines.iter_mut().map(|it| it.carry(3 * MIB, &allowance))).await;
        assert!(carried.iter().all(Result::is_ok));
        // 896 MiB are beyond the burst, and each piece is rounded up to a KiB.
        assert!((32..=35).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        assert!(lines.iter().all(|it| it.longest_quiet < 2 * REASSURE_EVERY));
    }

    /// The server has missed one range of 100 MiB, and for 10 s each link breaks half-way through it.
    #[tokio::test(start_paused = true)]
    async fn a_server_that_is_far_behind_catches_up_in_time_after_broken_links() {
        let line = |room| Line::new(60 * MIB, room);
        let catch_up = async |allowance: &Allowance| {
            let began = Instant::now();
            line(usize::MAX).carry(100 * MIB, allowance).await.unwrap();
            began.elapsed()
        };
        assert!(catch_up(&allowance()).await < Duration::from_secs(2), "the line is too slow");

        let allowance = allowance();
        let breaking =
            async { while line(50 * MIB).carry(100 * MIB, &allowance).await.is_err() {} };
        timeout(Duration::from_secs(10), breaking).await.unwrap_err();
        let took = catch_up(&allowance).await;
        assert!(took <= Duration::from_secs(5), "it caught up over 5 s after its fault: {took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_whole_window_arrives_in_time_although_broken_links_have_taken_all_that_they_can() {
        let allowance = allowance();
        let line = |room| Line::new(100 * MIB, room);
        let breaking =
            async { while line(50 * MIB).carry(100 * MIB, &allowance).await.is_err() {} };
        timeout(Duration::from_secs(300), breaking).await.unwrap_err();
        let began = Instant::now();
        line(usize::MAX).carry(super::super::WINDOW_BYTES, &allowance).await.unwrap();
        let took = began.elapsed();
        assert!(took > Duration::from_secs(1), "the broken links left some of the allowance");
        assert!(took <= Duration::from_secs(5), "{took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn so_it_does_while_the_server_is_in_debt_for_snapshots() {
        let allowance = allowance();
        allowance.charge_snapshot(Instant::now().into_std(), 20 << 30);
        let line = |room| Line::new(100 * MIB, room);
        let breaking =
            async { while line(50 * MIB).carry(100 * MIB, &allowance).await.is_err() {} };
        timeout(Duration::from_secs(60), breaking).await.unwrap_err();
        let began = Instant::now();
        line(usize::MAX).carry(super::super::WINDOW_BYTES, &allowance).await.unwrap();
        assert!(began.elapsed() <= Duration::from_secs(5), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_servers_8_private_caches_all_catch_up_in_time() {
        let allowance = allowance();
        let mut lines: Vec<_> = (0..8).map(|_| Line::new(60 * MIB, usize::MAX)).collect();
        let carrying = join_all(lines.iter_mut().map(|it| it.carry(100 * MIB, &allowance)));
        assert!(timeout(Duration::from_secs(5), carrying).await.unwrap().iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "they caught up over 5 s after their fault")]
    async fn known_issue_8_private_caches_catch_up_late_once_broken_links_have_spent_the_allowance()
    {
        let allowance = allowance();
        let catch_up = async |room| {
            let mut lines: Vec<_> = (0..8).map(|_| Line::new(60 * MIB, room)).collect();
            let carried =
                join_all(lines.iter_mut().map(|it| it.carry(100 * MIB, &allowance))).await;
            carried.iter().all(Result::is_ok)
        };
        let breaking = async { while !catch_up(50 * MIB).await {} };
        timeout(Duration::from_secs(30), breaking).await.unwrap_err();
        let began = Instant::now();
        assert!(catch_up(usize::MAX).await);
        let took = began.elapsed();
        assert!(
            took <= Duration::from_secs(5),
            "they caught up over 5 s after their fault: {took:?}"
        );
    }

    /// A node's network link of 1 Gbit/s. Like TCP, it gives each connection an equal share.
    #[derive(Default)]
    struct Network(tokio::sync::Mutex<()>);

    impl Network {
        /// Carries 100 MiB of the log's past on one connection.
        async fn carry(mut self: &Self, allowance: &Allowance) {
            // A piece of two parts takes 1 ms, which is the timer's resolution.
            let piece = Frame::encode(&FromFeeder::Part(vec![0; 2 * PART_BYTES].into()));
            let pieces = vec![piece; 100 * MIB / (2 * PART_BYTES)];
            send(&mut self, &pieces, 100 * MIB, &mut Meter::new(allowance)).await.unwrap();
        }
    }

    impl Outlet for &Network {
        async fn write(&mut self, frames: &[Frame]) -> Result<(), LinkError> {
            let bytes: usize = frames.iter().map(Frame::size).sum();
            let _turn = self.0.lock().await;
            sleep(Duration::from_millis((bytes / 125_000) as u64)).await;
            Ok(())
        }
    }

    /// How long a server takes to catch up, while another downloads on so many `links`.
    async fn catch_up_beside(links: usize) -> Duration {
        let network = Network::default();
        let greedy = allowance();
        let began = Instant::now();
        let healthy = async {
            network.carry(&allowance()).await;
            began.elapsed()
        };
        tokio::join!(join_all((0..links).map(|_| network.carry(&greedy))), healthy).1
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "another server's 64 links kept it from catching up")]
    async fn known_issue_a_server_takes_a_share_of_the_network_for_each_of_its_links() {
        assert!(catch_up_beside(1).await < Duration::from_secs(2), "the network is too slow");
        let took = catch_up_beside(64).await;
        assert!(
            took <= Duration::from_secs(5),
            "another server's 64 links kept it from catching up for {took:?}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_takes_only_the_past_gets_36_mib_a_second_too() {
        let allowance = allowance();
        let began = Instant::now();
        // That is 3,584 MiB beyond both bursts.
        Line::new(usize::MAX, usize::MAX).carry(12 << 30, &allowance).await.unwrap();
        assert!((99..=105).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }
}

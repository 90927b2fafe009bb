//! Gives each server one share of the bandwidth, however many links it downloads on.
//!
//! TCP shares a line equally among connections. So every server may send on the same number of them
//! at a time: as many as the server with the fewest downloads has. Its links take those lanes in
//! turn, for a fixed time, so a link that has stalled holds up nobody but its own server. A server that
//! downloads alone has as many lanes as links.
//!
//! Even one connection can fill the line's queue, where commits and grants then wait. So once a server
//! has spent its allowance, it may have only a little under way. It is never refused: nearby it still
//! gets all that the line has to spare, and broken links cannot keep it from catching up.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use inforce_link::Identity;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Allowance;

/// A link keeps its lane for this long. In each turn it fills its socket's buffer, so with shorter
/// turns all of a server's links would still be sending at once on a slow line.
const SLICE: Duration = Duration::from_millis(25);

/// But each has a turn in about this time. A cache gives a snapshot up after 5 s of silence.
const LONGEST_CYCLE: Duration = Duration::from_millis(1_600);

/// What a server that has spent its allowance may have under way, which takes 4 ms at 1 Gbit/s, and on
/// how many links.
const GENTLE_BYTES: usize = 512 << 10;
const GENTLE_LANES: usize = 8;

/// No event says that bytes have arrived.
const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// The downloads that are under way. Clones are cheap.
#[derive(Clone, Debug, Default)]
pub struct Shares(Arc<Mutex<Downloads>>);

#[derive(Debug, Default)]
struct Downloads {
    last_id: u64,
    members: HashMap<Identity, Line>,
    /// How many members have each number of downloads.
    counts: BTreeMap<usize, usize>,
}

/// One member's downloads. The first have the lanes.
#[derive(Debug)]
struct Line {
    ids: VecDeque<u64>,
    moved_at: Instant,
    /// The first link, once it has found that it has a lane. One that wakes late keeps its turn.
    claimed_by: Option<u64>,
}

/// One link's download of a snapshot, or of the log's past. It ends when this is dropped.
#[derive(Debug)]
pub struct Download {
    shares: Shares,
    member: Identity,
    allowance: Arc<Allowance>,
    id: u64,
}

impl Shares {
    /// What a downloading link should let wait in the kernel, so that it stops when its turn ends.
    pub const UNSENT_BYTES: usize = 128 << 10;

    /// Begins a download by `member`.
    pub(crate) fn begin(&self, member: Identity, allowance: Arc<Allowance>) -> Download {
        let mut downloads = self.0.lock();
        downloads.last_id += 1;
        let id = downloads.last_id;
        downloads.change(&member, |ids| ids.push_back(id));
        Download { shares: self.clone(), member, allowance, id }
    }
}

impl Downloads {
    fn change(&mut self, member: &Identity, change: impl FnOnce(&mut VecDeque<u64>)) {
        let new = || Line { ids: VecDeque::new(), moved_at: Instant::now(), claimed_by: None };
        let mut line = self.members.remove(member).unwrap_or_else(new);
        match self.counts.get_mut(&line.ids.len()) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.counts.remove(&line.ids.len())),
        }
        change(&mut line.ids);
        if !line.ids.is_empty() {
            *self.counts.entry(line.ids.len()).or_default() += 1;
            self.members.insert(member.clone(), line);
        }
    }
}

impl Download {
    /// How long to wait before asking again, unless the link may send so many `bytes` now. It can tell
    /// how many it has `under_way`.
    pub fn wait(&self, bytes: usize, under_way: impl FnOnce() -> usize) -> Option<Duration> {
        let now = Instant::now().into_std();
        let is_spent = self.allowance.is_spent(now);
        match self.lanes(if is_spent { GENTLE_LANES } else { usize::MAX }) {
            Err(wait) => Some(wait),
            Ok(lanes) if is_spent && under_way() >= GENTLE_BYTES / lanes => Some(LOOK_AGAIN),
            Ok(_) => {
                self.allowance.take_download(now, bytes);
                None
            }
        }
    }

    /// How many lanes its member has, of the `most`, if this link has one. Otherwise how long to wait.
    fn lanes(&self, most: usize) -> Result<usize, Duration> {
        let Downloads { members, counts, .. } = &mut *self.shares.0.lock();
        let line = members.get_mut(&self.member).expect("it is listed until it is dropped");
        let lanes = counts.keys().next().map_or(1, |&fewest| fewest.min(most));
        let slice = SLICE.min(LONGEST_CYCLE / line.ids.len().div_ceil(lanes) as u32);
        let is_claimed = line.claimed_by == line.ids.front().copied();
        if line.moved_at.elapsed() >= if is_claimed { slice } else { 2 * SLICE } {
            line.moved_at = Instant::now();
            line.claimed_by = None;
            line.ids.rotate_left(lanes);
        }
        if line.ids.front() == Some(&self.id) && line.claimed_by.replace(self.id) != Some(self.id) {
            line.moved_at = Instant::now();
        }
        let turns_ahead = line.ids.iter().take_while(|&&id| id != self.id).count() / lanes;
        let wait = (slice * turns_ahead as u32).saturating_sub(line.moved_at.elapsed());
        if turns_ahead == 0 { Ok(lanes) } else { Err(wait.clamp(LOOK_AGAIN, SLICE)) }
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.shares.0.lock().change(&self.member, |ids| ids.retain(|&id| id != self.id));
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const MIB: usize = 1 << 20;

    /// This takes 1 ms at 1 Gbit/s, which is the timer's resolution.
    const PIECE_BYTES: usize = 125_000;

    /// Begins downloads for one server.
    fn server(shares: &Shares, name: &str) -> impl Fn() -> Download + use<> {
        let allowance = Arc::new(Allowance::new(Instant::now().into_std(), 64));
        let shares = shares.clone();
        let member = Identity::Cache(name.parse().unwrap());
        move || shares.begin(member.clone(), allowance.clone())
    }

    pub(crate) fn download(name: &str) -> Download {
        server(&Shares::default(), name)()
    }

    async fn turn(link: &Download, bytes: usize) {
        while let Some(wait) = link.wait(bytes, || 0) {
            sleep(wait).await;
        }
    }

    /// Downloads on a line of 1 Gbit/s which, like TCP, gives each connection an equal share.
    /// Returns the longest time for which the link was quiet.
    async fn carry(line: &tokio::sync::Mutex<()>, link: Download, bytes: usize) -> Duration {
        let mut longest_quiet = Duration::ZERO;
        for _ in 0..bytes / PIECE_BYTES {
            let asked = Instant::now();
            turn(&link, PIECE_BYTES).await;
            longest_quiet = longest_quiet.max(asked.elapsed());
            let _sending = line.lock().await;
            sleep(Duration::from_millis(1)).await;
        }
        longest_quiet
    }

    /// How long a server takes to catch up, while another downloads on so many `links`.
    async fn catch_up_beside(links: usize) -> Duration {
        let shares = Shares::default();
        let line = Default::default();
        let began = Instant::now();
        let greedy = server(&shares, "greedy");
        tokio::select! {
            _ = join_all((0..links).map(|_| carry(&line, greedy(), 100 * MIB))) => {}
            _ = carry(&line, server(&shares, "ward")(), 100 * MIB) => {}
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_takes_one_share_of_the_network_however_many_links_it_has() {
        assert!(catch_up_beside(1).await < Duration::from_secs(2), "the network is too slow");
        let took = catch_up_beside(64).await;
        assert!(took < Duration::from_millis(2_500), "64 links held it up for {took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn none_of_a_servers_64_links_falls_quiet_while_they_share_one_lane() {
        let shares = Shares::default();
        let line = Default::default();
        let _other = server(&shares, "ward")();
        let web = server(&shares, "web");
        let links = Vec::from_iter((0..64).map(|_| web()));
        let quiet = join_all(links.into_iter().map(|it| carry(&line, it, 10 * MIB))).await;
        assert!(quiet.iter().all(|it| *it < 2 * LONGEST_CYCLE), "{quiet:?}");
    }

    /// Each link carries 60 MiB a second, and for 30 s breaks half-way through what it lacks.
    #[tokio::test(start_paused = true)]
    async fn a_servers_8_private_caches_catch_up_in_time_once_broken_links_have_spent_the_allowance()
     {
        let ward = server(&Shares::default(), "ward");
        let catch_up = |mib| {
            let links = Vec::from_iter((0..8).map(|_| ward()));
            join_all(links.into_iter().map(move |link| async move {
                for _ in 0..mib {
                    turn(&link, MIB).await;
                    sleep(Duration::from_secs(1) / 60).await;
                }
            }))
        };
        let breaking = async { while !catch_up(50).await.is_empty() {} };
        timeout(Duration::from_secs(30), breaking).await.unwrap_err();
        assert!(ward().allowance.is_spent(Instant::now().into_std()));
        timeout(Duration::from_secs(5), catch_up(100)).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_can_fill_the_lines_queue_only_while_its_allowance_lasts() {
        let web = server(&Shares::default(), "web");
        let links = Vec::from_iter((0..64).map(|_| web()));
        let senders =
            |under_way| links.iter().filter(|it| it.wait(0, || under_way).is_none()).count();
        assert_eq!(senders(4 * MIB), 64);
        (0..8 << 10).for_each(|_| _ = links[0].wait(MIB, || 0));
        assert_eq!([senders(0), senders(GENTLE_BYTES / GENTLE_LANES)], [GENTLE_LANES, 0]);
    }
}

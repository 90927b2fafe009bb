//! Keeps a pass from each of a cache's relays and nodes, and finds out who answers datagrams (Q6).
//!
//! A task for each fetches the pass over a link that it then closes, so a site's servers hold no more
//! links to the nodes than before. It tries the pass every so often. A machine that has started again
//! is as silent to an old pass as a firewall is, so after two silences the task fetches it again. Only
//! those that answer are given to the workers, who therefore lose no time where datagrams are blocked.

use std::collections::BTreeMap;
use std::io;
use std::mem::replace;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use inforce_index::machine::fresh_nonce;
use inforce_link::{Dialer, HANDSHAKE_TIMEOUT, LinkError, Placement, Purpose, Tenure};
use inforce_protocol::proof::{
    Contact, DATAGRAM_BYTES, Issued, Pass, Reply, Role, Thinning, Weight,
};
use inforce_protocol::{Backoff, RelayId, Roster};
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::inbox::Door;
use crate::{Upstream, backoff};

/// A machine that has lately come or gone is tried sooner.
const PROBES: Backoff = Backoff::new(Duration::from_millis(30), Duration::from_secs(1));

/// For the nodes of a server that has a site. In the largest fleet, these come to 1,250 a second.
const RARE_PROBES: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const SILENCES: u32 = 2;

/// A dial to a machine that is down costs next to nothing.
const DIALS: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(4));

/// A pass that is of no use has cost a handshake, and a whole fleet's datagrams may be blocked.
const HANDSHAKES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(60));

/// Machines whose round trips differ by less than this share the load.
const EQUALLY_NEAR: Duration = Duration::from_millis(1);

/// Whether a relay or a node answers this server's datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// It has issued no pass: it is down, or of an older release.
    NoPass,
    /// It has issued one, and does not answer. Its UDP port may be blocked.
    Silent,
    /// It answers.
    Answers {
        /// The least of its latest round trips.
        round_trip: Duration,
        /// Whether it last spoke for a whole majority, as a relay with a steady clock does.
        is_steady: bool,
    },
}

struct Held {
    address: SocketAddr,
    pass: Pass,
    tenure: Tenure,
    /// Q1: whether its certificate says that it has a host to itself.
    is_witness: bool,
}

#[derive(Clone)]
struct Entry {
    held: Option<Arc<Held>>,
    reach: Reach,
    thinning: Thinning,
    /// Drawn at random, so that a fleet spreads over machines that are equally near.
    rank: u32,
}

/// One incarnation's passes. Dropping it ends their tasks.
pub(crate) struct Passes {
    dialer: Dialer,
    door: Door,
    kept: BTreeMap<Upstream, (watch::Receiver<Entry>, AbortOnDropHandle<()>)>,
}

impl Passes {
    pub(crate) fn new(dialer: Dialer, door: Door) -> Self {
        Self { dialer, door, kept: BTreeMap::new() }
    }

    /// Keeps passes from exactly these, whose names differ.
    pub(crate) fn keep(&mut self, wanted: &[Upstream]) {
        self.kept.retain(|upstream, _| wanted.contains(upstream));
        for upstream in wanted {
            self.kept.entry(upstream.clone()).or_insert_with(|| {
                let entry = Entry {
                    held: None,
                    reach: Reach::NoPass,
                    thinning: Thinning::NONE,
                    rank: rand::random(),
                };
                let (entry, seen) = watch::channel(entry);
                let is_remote =
                    upstream.site.is_none() && wanted.iter().any(|it| it.site.is_some());
                let probes = if is_remote { RARE_PROBES } else { PROBES };
                let keeper = Keeper { entry, probes, door: self.door.clone() };
                let task = tokio::spawn(keeper.run(self.dialer.clone(), upstream.clone()));
                (seen, AbortOnDropHandle::new(task))
            });
        }
    }

    /// Whether a task has had news since the last [`Self::contacts`].
    pub(crate) fn have_changed(&self) -> bool {
        self.kept.values().any(|(seen, _)| seen.has_changed().unwrap_or(false))
    }

    /// Those that answer and are not revoked, the nearest first, each with its role under `roster`.
    pub(crate) fn contacts(&mut self, roster: &Roster) -> Vec<(RelayId, Contact)> {
        let mut found = Vec::from_iter(self.kept.iter_mut().filter_map(|(upstream, (seen, _))| {
            let Entry { held, reach, thinning, rank } = seen.borrow_and_update().clone();
            let Held { address, pass, .. } = *held.filter(|it| !it.tenure.is_revoked())?;
            let Reach::Answers { round_trip, is_steady } = reach else { return None };
            let is_voter = matches!(upstream.id(), RelayId::Node(node) if roster.0.contains(&node));
            let role = if is_voter { Role::Voter } else { Role::Relay };
            let order = (round_trip.as_micros() / EQUALLY_NEAR.as_micros(), rank);
            Some((
                order,
                upstream.id(),
                Contact { address, pass, role, is_steady, round_trip, thinning },
            ))
        }));
        found.sort_unstable_by_key(|(order, ..)| *order);
        found.into_iter().map(|(_, id, contact)| (id, contact)).collect()
    }

    /// The relays that may witness the time.
    pub(crate) fn witnesses(&self) -> Vec<RelayId> {
        let is_witness = |entry: &Entry| entry.held.as_ref().is_some_and(|it| it.is_witness);
        let found = self.kept.iter().filter(|(_, (seen, _))| is_witness(&seen.borrow()));
        found.map(|(upstream, _)| upstream.id()).collect()
    }

    pub(crate) fn reach(&self) -> Vec<(RelayId, Reach)> {
        self.kept.iter().map(|(upstream, (seen, _))| (upstream.id(), seen.borrow().reach)).collect()
    }
}

struct Keeper {
    entry: watch::Sender<Entry>,
    probes: Backoff,
    door: Door,
}

impl Keeper {
    async fn run(self, dialer: Dialer, from: Upstream) {
        let mut failed_dials = 0;
        let mut useless_passes = 0;
        loop {
            let pause = match fetch(&dialer, &from).await {
                Ok(held) => {
                    failed_dials = 0;
                    self.entry.send_modify(|it| it.held = Some(Arc::new(held)));
                    useless_passes += 1;
                    HANDSHAKES.delay(useless_passes - 1)
                }
                Err(error) => {
                    tracing::debug!(%from, %error, "no pass for datagrams from there");
                    self.note(Reach::NoPass);
                    failed_dials += 1;
                    DIALS.delay(failed_dials - 1)
                }
            };
            let next_fetch = Instant::now() + pause.mul_f64(rand::random_range(1.0..1.5));
            let held = self.entry.borrow().held.clone();
            let silent = if failed_dials == 0 { Reach::Silent } else { Reach::NoPass };
            match held.and_then(|held| Some((open_towards(held.address).ok()?, held.pass))) {
                Some((socket, pass)) if self.watch(&socket, pass, silent, next_fetch).await => {
                    useless_passes = 0;
                }
                _ => sleep_until(next_fetch).await,
            }
        }
    }

    /// Tries `pass` until the machine is `silent`, and the time has come for the `next_fetch`. Returns
    /// whether it has ever answered.
    async fn watch(
        &self,
        socket: &Probing,
        pass: Pass,
        silent: Reach,
        next_fetch: Instant,
    ) -> bool {
        let mut latest = [Duration::MAX; 4];
        let mut has_answered = false;
        let mut silences = 0;
        let mut unchanged = 0;
        while silences < SILENCES || Instant::now() < next_fetch {
            let sent = Instant::now();
            if let Ok(Ok(reply)) = timeout(PROBE_TIMEOUT, probe(socket, pass)).await {
                latest.rotate_left(1);
                latest[0] = sent.elapsed();
                let round_trip = latest.into_iter().fold(Duration::MAX, Duration::min);
                let is_steady = reply.statement.is_some_and(|it| it.weight == Weight::Whole);
                let thinning = reply.thinning;
                self.entry.send_if_modified(|it| replace(&mut it.thinning, thinning) != thinning);
                self.note(Reach::Answers { round_trip, is_steady });
                has_answered = true;
                silences = 0;
            } else {
                silences += 1;
                if silences == 1 {
                    unchanged = 0;
                } else {
                    self.note(silent);
                }
            }
            sleep_until(sent + self.probes.delay(unchanged)).await;
            unchanged = unchanged.saturating_add(1);
        }
        has_answered
    }

    /// A new round trip can wait for the cache's next turn.
    fn note(&self, reach: Reach) {
        let last = self.entry.borrow().reach;
        self.entry.send_if_modified(|it| replace(&mut it.reach, reach) != reach);
        if std::mem::discriminant(&last) != std::mem::discriminant(&reach) {
            self.door.ring();
        }
    }
}

async fn fetch(dialer: &Dialer, from: &Upstream) -> Result<Held, LinkError> {
    let mut link = backoff::dial(dialer, from, Purpose::Pass, 0).await?;
    let address = link.peer_address()?;
    let Issued { pass } = link.receive_within(HANDSHAKE_TIMEOUT).await?;
    let is_witness =
        from.site.is_some() && link.peer_certificate().placement != Placement::Unstated;
    Ok(Held { address, pass, tenure: link.peer_tenure(), is_witness })
}

/// Like a worker's, the socket takes a reply from any address: a machine with several may choose another.
pub(crate) fn bind_towards(to: SocketAddr) -> io::Result<std::net::UdpSocket> {
    let any =
        if to.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let socket = std::net::UdpSocket::bind(SocketAddr::new(any, 0))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn open_towards(to: SocketAddr) -> io::Result<Probing> {
    Ok((UdpSocket::from_std(bind_towards(to)?)?, to))
}

type Probing = (UdpSocket, SocketAddr);

async fn probe((socket, to): &Probing, pass: Pass) -> io::Result<Reply> {
    let nonce = fresh_nonce();
    socket.send_to(&pass.request(nonce), to).await?;
    let mut bytes = [0; DATAGRAM_BYTES + 1];
    loop {
        let length = socket.recv(&mut bytes).await?;
        if let Some(reply) = pass.open_reply(&bytes[..length]).filter(|it| it.nonce == nonce) {
            return Ok(reply);
        }
    }
}

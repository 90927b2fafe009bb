//! Starting a node, and the handle that the HTTP API works through.

use std::io;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use inforce_audit::TrailWriter;
use inforce_link::{Credentials, Dialer, FileBudget, Identity, Limits};
use inforce_log::Log;
use inforce_protocol::{NodeAddress, NodeName, Position};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::audit::Audit;
use crate::command::Command;
use crate::expiry::NextExpiry;
use crate::feed::{Feed, Snapshots};
use crate::incarnations::Incarnations;
use crate::lanes::Lanes;
use crate::leases::{self, Leases};
use crate::listen::listen;
use crate::machine::{Machine, SharedRegister, SharedState, State};
use crate::room::Room;
use crate::vigil::Vigil;

/// A whole fleet dials at once when a node comes back.
const BACKLOG: u32 = 4096;

const AUDIT_FOLDER: &str = "audit";

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What a node needs to be told.
#[derive(Debug)]
pub struct Config {
    /// Its certificate names the node.
    pub credentials: Credentials,
    /// The folder for its log, snapshots and audit trail.
    pub data: PathBuf,
    /// Where other nodes, caches and operators reach it.
    pub listen: SocketAddr,
    /// Other nodes, to be asked when the disk knows of none.
    pub peers: Vec<NodeAddress>,
    /// Addresses to use instead of those that the log gives.
    pub routes: Vec<NodeAddress>,
    /// Entries between two snapshots, if not the usual number.
    pub snapshot_every: Option<NonZeroU64>,
    /// No trim that this node takes may delete a younger entry of the audit trail.
    pub min_retention: Duration,
    /// The most caches that may run under one certificate's name.
    pub caches_per_server: NonZeroU32,
}

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The certificate is for another role.
    #[error("the certificate is {0}'s, and a node needs one for NAME.node.inforce")]
    NotANode(Identity),
    /// The port is taken, or the address is not this machine's.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// No memory for the state.
    #[error(transparent)]
    Ledger(#[from] inforce_ledger::Error),
    /// No threads, or no folder for the audit trail.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A running node. Clones are cheap.
#[derive(Clone)]
pub struct Node(Arc<Parts>);

/// What a node is made of.
pub struct Parts {
    pub(crate) name: NodeName,
    pub(crate) credentials: Credentials,
    pub(crate) lanes: Lanes,
    pub(crate) log: Log,
    pub(crate) state: SharedState,
    pub(crate) leases: Arc<Leases>,
    pub(crate) incarnations: Incarnations,
    pub(crate) feed: Arc<Feed>,
    pub(crate) snapshots: Snapshots,
    pub(crate) room: Room,
    pub(crate) next_expiry: NextExpiry,
    pub(crate) audit: Audit,
    pub(crate) vigil: Vigil,
    pub(crate) register: SharedRegister,
    pub(crate) min_retention: Duration,
}

impl Deref for Node {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

impl Node {
    /// Starts a node on the current runtime. It repairs its disk and catches up in the background.
    pub fn start(config: Config) -> Result<Self, StartError> {
        let Config { credentials, data, listen: address, peers, routes, snapshot_every, .. } =
            config;
        let &Identity::Node(name) = credentials.identity() else {
            return Err(StartError::NotANode(credentials.identity().clone()));
        };
        let lanes = Lanes::start()?;
        let listener = bind(&lanes, address).map_err(|error| StartError::Listen(address, error))?;
        let dialer = Dialer::new(credentials.clone(), routes);

        let state = State::empty()?;
        let register = SharedRegister::new(state.standing());
        let state = Arc::new(Mutex::new(state));
        let leases = leases::start(name, dialer.clone(), &lanes.vouches);
        let (feed, batcher) = Feed::start(leases.watch_in_force())?;
        let audit_folder = data.join(AUDIT_FOLDER);
        let (scribe, archive) = TrailWriter::start(&audit_folder)?;
        let audit = Audit::new(archive);
        let next_expiry = NextExpiry::none();
        let machine = Machine {
            credentials: credentials.clone(),
            next_expiry: next_expiry.clone(),
            state: state.clone(),
            leases: leases.clone(),
            batcher,
            register: register.clone(),
            scribe,
            lookout: audit.lookout.clone(),
        };
        let log = Log::start(
            inforce_log::Config {
                data,
                dialer: dialer.clone(),
                seeds: peers,
                snapshot_every,
                clock: leases.wall_clock.clone(),
            },
            machine,
        )?;
        log.watch_disk(audit_folder)?;

        let (snapshots, room) = (Snapshots::new(state.clone()), Room::default());
        let node = Self(Arc::new(Parts {
            name,
            credentials,
            incarnations: Incarnations::new(config.caches_per_server),
            lanes,
            log,
            state,
            leases,
            feed,
            snapshots,
            room,
            next_expiry,
            audit,
            vigil: Vigil::default(),
            register,
            min_retention: config.min_retention,
        }));
        node.lanes.arrivals.spawn(listen(node.clone(), listener, limits(config.caches_per_server)));
        tokio::spawn(node.clone().confirm_read_index());
        tokio::spawn(node.clone().settle_roster_changes());
        tokio::spawn(node.clone().expire_grants());
        tokio::spawn(node.clone().note_sightings());
        tokio::spawn(node.clone().log_last_sightings());
        tokio::spawn(node.clone().keep_vigil());
        tokio::spawn(node.clone().report_stalls());
        tokio::spawn(node.clone().mend_shelf(dialer));
        Ok(node)
    }

    /// The name in its certificate.
    pub fn name(&self) -> NodeName {
        self.name
    }

    /// The consensus log, for changes of membership.
    pub fn log(&self) -> &Log {
        &self.log
    }

    /// Returns if the node cannot go on, as when its disk is full.
    pub async fn stopped(&self) -> io::Error {
        tokio::select! {
            error = self.log.stopped() => io::Error::other(error),
            error = self.audit.archive.stopped() => error,
        }
    }

    /// Follows the highest position that is in force.
    pub fn in_force(&self) -> watch::Receiver<Position> {
        self.leases.watch_in_force()
    }

    /// N4: an entry committed after this start is at least as high as any earlier life's vouch.
    async fn confirm_read_index(self) {
        let read_index = loop {
            match self.log.barrier().await {
                Ok(position) => break position,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        };
        self.leases.confirm_read_index(read_index);
        tokio::spawn(self.inspect_shelf(read_index));
    }

    /// Lets the other nodes show that this one's disk hangs.
    async fn report_stalls(self) {
        loop {
            self.leases.stalled.store(self.log.stalled_disk().is_some(), Ordering::Relaxed);
            sleep(RETRY_PAUSE).await;
        }
    }

    /// R1: records in the log that a roster change is in force. Every node that sees it so may say
    /// it; saying it twice does no harm.
    async fn settle_roster_changes(self) {
        loop {
            if let Some(change) = self.leases.change_to_settle() {
                self.log.propose(Command::Settle(change).encode()).await.ok();
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// A cache holds one link of each purpose at most.
fn limits(caches_per_server: NonZeroU32) -> Limits {
    let FileBudget { handshakes, links, .. } = FileBudget::of_this_process();
    tracing::info!(links, "the limit on open files leaves room for this many links");
    Limits { handshakes, links, links_each: caches_per_server.get() as usize }
}

fn bind(lanes: &Lanes, address: SocketAddr) -> io::Result<TcpListener> {
    let _lane = lanes.arrivals.enter();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

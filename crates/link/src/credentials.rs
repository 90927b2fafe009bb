//! A member's certificate, key and trust, reloaded when their files change.

mod dates;
mod files;
mod peers;
pub(crate) mod proof;
mod signature;
mod tenure;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use inforce_protocol::{CertificateId, Version};
use parking_lot::{Mutex, RwLock};
use rustix::time::{ClockId, clock_gettime};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio_util::sync::CancellationToken;

use self::dates::ClusterTime;
use self::files::Loaded;
pub use self::files::{CA_FILE, CERT_FILE, CRL_FILE, CredentialsError, KEY_FILE, read_revoked};
use self::peers::{Peer, Peers};
use self::proof::{Proven, Spent};
pub use self::signature::{BadSignature, Signature, Signers};
pub use self::tenure::Tenure;
use crate::certificate::Placement;
use crate::quota::Slot;
use crate::reloader::RECHECK_INTERVAL;
use crate::{Certificate, Identity, LinkError, Purpose, Reloader};

/// A member's certificate and key, and the authorities that it trusts. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Credentials(Arc<CredentialsDir>);

/// Tells whether this machine may have been put back to a snapshot (D11).
pub trait RevertDetector: std::fmt::Debug + Send + Sync {
    /// Looks afresh.
    fn may_be_reverted(&self) -> bool;
}

#[derive(Debug)]
struct CredentialsDir {
    path: PathBuf,
    identity: Identity,
    loaded: Reloader<Arc<Loaded>>,
    newest_version: Version,
    cluster_version: RwLock<Version>,
    cluster_time: ClusterTime,
    peers: Mutex<Peers>,
    spent: Mutex<Spent>,
    revert_detector: OnceLock<Arc<dyn RevertDetector>>,
}

impl Credentials {
    /// Reads [`CA_FILE`], [`CERT_FILE`], [`KEY_FILE`] and, if there is one, [`CRL_FILE`].
    pub fn load(dir: impl AsRef<Path>) -> Result<Self, CredentialsError> {
        Self::load_speaking(dir.as_ref(), Version::NEWEST)
    }

    /// The same, for a member that speaks no version after `newest`.
    pub fn load_speaking(dir: &Path, newest: Version) -> Result<Self, CredentialsError> {
        let path = dir.to_owned();
        let files = [CA_FILE, CERT_FILE, KEY_FILE, CRL_FILE].map(|name| path.join(name));
        let cluster_time = ClusterTime::default();
        let read = || Loaded::read(&path, newest, &cluster_time).map(Arc::new);
        let loaded = Reloader::new(files.into(), RECHECK_INTERVAL, read)?;
        let identity = loaded.current(read).identity.clone();
        Ok(Self(Arc::new(CredentialsDir {
            path,
            identity,
            loaded,
            newest_version: newest,
            cluster_version: RwLock::default(),
            cluster_time,
            peers: Mutex::default(),
            spent: Mutex::default(),
            revert_detector: OnceLock::new(),
        })))
    }

    /// The identity in the certificate. No renewal changes it.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// The directory that they are read from.
    pub fn dir(&self) -> &Path {
        &self.0.path
    }

    /// The certificate that it would present now.
    pub fn certificate(&self) -> CertificateDer<'static> {
        self.current().certificate.clone()
    }

    /// Whether that lets this server have holds.
    pub fn may_hold(&self) -> bool {
        Certificate::of(&self.certificate()).is_some_and(|it| it.may_hold)
    }

    /// What that says of this relay's host.
    pub fn placement(&self) -> Placement {
        Certificate::of(&self.certificate()).map(|it| it.placement).unwrap_or_default()
    }

    /// The linked relays whose certificates make them witnesses.
    pub fn linked_witnesses(&self) -> Vec<Identity> {
        let peers = self.0.peers.lock();
        let stated = peers.linked().filter(|it| it.certificate.placement != Placement::Unstated);
        stated.map(|it| it.certificate.holder.clone()).collect()
    }

    /// Signs `hash` with the key that it would use now.
    pub fn sign(&self, hash: &[u8; 32]) -> io::Result<Signature> {
        Signature::make(&self.current().key, signature::CONTEXT, hash)
    }

    /// Ends every link to the holders of these certificates, and makes no more.
    pub fn revoke(&self, certificates: &[CertificateId]) {
        let mut peers = self.0.peers.lock();
        if peers.revoke(certificates) {
            RULINGS.fetch_add(1, SeqCst);
        }
    }

    /// Whether the log or a revocation list has revoked the certificate.
    pub fn is_revoked(&self, certificate: CertificateId) -> bool {
        self.refresh();
        self.0.peers.lock().any_is_revoked(&[certificate])
    }

    /// The certificates of all the sites' relays that it has had a link with, and of their issuers.
    pub fn relays_met(&self) -> Vec<CertificateId> {
        self.0.peers.lock().relays_met.iter().copied().collect()
    }

    /// The newest version that it offers.
    pub fn newest_version(&self) -> Version {
        self.0.newest_version
    }

    /// The highest that [`upgrade`](Self::upgrade) has been told.
    pub fn cluster_version(&self) -> Version {
        *self.0.cluster_version.read()
    }

    /// V1: from now on, a link of an older version carries nothing, and none is made, unless one of its
    /// ends is a server.
    pub fn upgrade(&self, cluster_version: Version) {
        let mut known = self.0.cluster_version.write();
        if cluster_version > *known {
            *known = cluster_version;
            RULINGS.fetch_add(1, SeqCst);
        }
    }

    /// Notes the time that the nodes agree on. It tells a member whose own clock is before the start
    /// of a certificate whether that has expired.
    pub fn note_time(&self, unix_ms: u64) {
        self.0.cluster_time.set(unix_ms);
    }

    /// From now on, a link is made only if `detector` finds nothing. A revert breaks the old ones.
    pub fn detect_reverts(&self, detector: Arc<dyn RevertDetector>) {
        self.0.revert_detector.set(detector).expect("a member has one detector");
    }

    /// Whether this member may have forgotten promises, and so must make no more (D11).
    pub fn may_be_reverted(&self) -> bool {
        self.0.revert_detector.get().is_some_and(|it| it.may_be_reverted())
    }

    /// The other end and the version of each open link.
    pub fn open_links(&self) -> Vec<(Identity, Version)> {
        self.0.peers.lock().linked().map(|it| (it.certificate.holder.clone(), it.version)).collect()
    }

    pub(crate) fn client_config(&self) -> Arc<ClientConfig> {
        self.current().client.clone()
    }

    pub(crate) fn server_config(&self) -> Arc<ServerConfig> {
        self.current().server.clone()
    }

    /// The application protocols that carry a new proof of membership to `listener`.
    pub(crate) fn prove(&self, listener: &Identity) -> Vec<Vec<u8>> {
        self.current().prover.prove(listener, UnixTime::now()).unwrap_or_default()
    }

    /// The member whose proof is among the `protocols` that a dialer has offered. A proof counts once.
    pub(crate) fn honour<'a>(&self, protocols: impl Iterator<Item = &'a [u8]>) -> Option<Identity> {
        let Proven { nonce, chain } =
            self.current().prover.check(protocols, self.identity(), UnixTime::now())?;
        let (certificate, _) = self.0.peers.lock().judge(&chain).ok()?;
        self.0.spent.lock().spend(nonce).then_some(certificate.holder)
    }

    /// Notes who is at the other end of a finished handshake.
    pub(crate) fn admit(&self, tls: &CommonState) -> Result<Admission, LinkError> {
        if self.may_be_reverted() {
            return Err(LinkError::Io(io::Error::other("this machine may have been reverted")));
        }
        let (_, version) = Purpose::agreed(tls).ok_or(LinkError::WireVersion)?;
        let peer =
            self.0.peers.lock().admit(tls.peer_certificates().unwrap_or_default(), version)?;
        self.admit_version(&peer)?;
        Ok(Admission {
            credentials: self.clone(),
            peer,
            refreshed: monotonic(),
            rulings: 0,
            _slot: None,
        })
    }

    /// V1: a server reads nothing that the cluster version changes, so it may stay behind.
    fn admit_version(&self, peer: &Peer) -> Result<(), LinkError> {
        let has_server = self.identity().server().or(peer.certificate.holder.server()).is_some();
        let is_admitted = has_server || peer.version >= self.cluster_version();
        is_admitted.then_some(()).ok_or(LinkError::WireVersion)
    }

    /// Takes up changed files, and so ends the links that a new revocation list names.
    pub(crate) fn refresh(&self) {
        self.current();
    }

    fn current(&self) -> Arc<Loaded> {
        self.0.loaded.current(|| {
            let new = Loaded::read(&self.0.path, self.0.newest_version, &self.0.cluster_time)
                .map_err(|error| error.to_string())?;
            if new.identity != self.0.identity {
                return Err(format!("{} now holds {}'s", self.0.path.display(), new.identity));
            }
            self.revoke(&new.revoked);
            Ok(Arc::new(new))
        })
    }
}

/// Counts this process's revocations and upgrades. While it stands still, a link knows that it is still
/// admitted without a look at three locks, each in memory that a turn would find cold.
static RULINGS: AtomicU64 = AtomicU64::new(1);

/// Unlike `Instant`, this takes no detour through the C library.
fn monotonic() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// A peer's permission to use a link, which ends when its certificate is revoked, or the cluster
/// leaves the link's version behind.
#[derive(Clone, Debug)]
pub(crate) struct Admission {
    credentials: Credentials,
    peer: Arc<Peer>,
    refreshed: Duration,
    /// The [`RULINGS`] that it has been held to.
    rulings: u64,
    _slot: Option<Arc<Slot>>,
}

impl Admission {
    pub(crate) fn host(&self) -> &Identity {
        self.credentials.identity()
    }

    pub(crate) fn peer(&self) -> &Identity {
        &self.peer.certificate.holder
    }

    pub(crate) fn certificate(&self) -> &Certificate {
        &self.peer.certificate
    }

    pub(crate) fn version(&self) -> Version {
        self.peer.version
    }

    /// Keeps `slot` until both halves of the link are gone.
    pub(crate) fn holding(self, slot: Slot) -> Self {
        Self { _slot: Some(Arc::new(slot)), ..self }
    }

    /// Links live for months, so checking only at the handshake would revoke nothing.
    pub(crate) fn confirm(&mut self) -> Result<(), LinkError> {
        if monotonic() >= self.refreshed + RECHECK_INTERVAL {
            self.credentials.refresh();
            self.refreshed = monotonic();
        }
        let rulings = RULINGS.load(SeqCst);
        if rulings == self.rulings {
            return Ok(());
        }
        self.credentials.admit_version(&self.peer)?;
        if self.peer.revoked.is_cancelled() {
            return Err(LinkError::Revoked);
        }
        self.rulings = rulings;
        Ok(())
    }

    /// Cancelled once the peer's certificate is revoked, for a link that is waiting.
    pub(crate) fn revoked(&self) -> Arc<CancellationToken> {
        Arc::clone(&self.peer.revoked)
    }
}

//! A dialer's proof of membership, in the first message of its handshake.
//!
//! TLS learns who has dialed only a round trip later, and a stranger can draw that out. So a crowded
//! listener asks for this first. It buys a place for one handshake, and never a link.
//!
//! A proof is the dialer's certificates, and its signature on the listener's name, the time and a
//! nonce. It travels among the application protocols, which TLS does not encrypt. So it is masked
//! with a key stream from the root's certificate, which members hold and no handshake sends.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use webpki::{EndEntityCert, KeyUsage};

use super::files::provider;
use super::signature::Signature;
use crate::Identity;

/// Keeps the signature from standing for a backup's, or for one in TLS.
const CONTEXT: &[u8] = b"inforce dialer 1\0";

/// Begins each application protocol that is a piece of a proof. No listener ever agrees on one.
const PREFIX: &[u8] = b"proof/";

/// TLS allows an application protocol 255 bytes.
const PIECE_BYTES: usize = 255 - PREFIX.len();

/// These bound the signatures that a false proof can make a listener check.
const MAX_CHAIN: usize = 5;
const MAX_BYTES: usize = 12 << 10;

/// How far the two clocks may differ. Beyond that, a dialer gets in only while there is no crowd.
const MAX_SKEW: Duration = Duration::from_secs(3_600);

/// A listener remembers at least this many of the last proofs that it has honoured.
const REMEMBERED: usize = 1 << 16;

type Nonce = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Proof {
    unix_seconds: u64,
    signature: Signature,
}

/// Whether an application protocol is a piece of a proof.
pub(crate) fn is_piece(protocol: &[u8]) -> bool {
    protocol.starts_with(PREFIX)
}

/// Makes a member's proofs, and checks those of others.
#[derive(Debug)]
pub(super) struct Prover {
    key: Arc<CertifiedKey>,
    dialers: Arc<dyn ClientCertVerifier>,
    /// One for each root, and first for the root that this member's certificate leads to.
    masks: Vec<[u8; 32]>,
}

/// A proof that holds, unless it has been used before or a certificate is revoked in the log.
pub(super) struct Proven {
    pub(super) nonce: Nonce,
    pub(super) chain: Vec<CertificateDer<'static>>,
}

impl Prover {
    pub(super) fn new(
        key: Arc<CertifiedKey>,
        dialers: Arc<dyn ClientCertVerifier>,
        roots: &[CertificateDer<'static>],
    ) -> Self {
        let mut roots = Vec::from_iter(roots);
        roots.sort_by_cached_key(|root| !leads_to(&key.cert, root));
        let masks = roots.iter().map(|root| blake3::derive_key("inforce dialer's mask 1", root));
        Self { key, dialers, masks: masks.collect() }
    }

    /// The pieces of a new proof for `listener`.
    pub(super) fn prove(&self, listener: &Identity, now: UnixTime) -> Option<Vec<Vec<u8>>> {
        let mut nonce = Nonce::default();
        provider().secure_random.fill(&mut nonce).ok()?;
        let unix_seconds = now.as_secs();
        let hash = statement(listener, unix_seconds, &nonce);
        let signature = Signature::make(&self.key, CONTEXT, &hash).ok()?;
        let proof = postcard::to_stdvec(&Proof { unix_seconds, signature }).ok()?;
        let masked = toggle_mask(self.masks.first()?, &nonce, &[CONTEXT, &proof].concat());
        let whole = Some([&nonce[..], &masked].concat()).filter(|it| it.len() <= MAX_BYTES)?;
        Some(whole.chunks(PIECE_BYTES).map(|piece| [PREFIX, piece].concat()).collect())
    }

    /// Checks the proof among the `protocols` that a dialer has offered to `listener`.
    pub(super) fn check<'a>(
        &self,
        protocols: impl Iterator<Item = &'a [u8]>,
        listener: &Identity,
        now: UnixTime,
    ) -> Option<Proven> {
        let whole = Vec::from_iter(protocols.filter_map(|it| it.strip_prefix(PREFIX))).concat();
        let (nonce, masked) = whole.split_first_chunk().filter(|_| whole.len() <= MAX_BYTES)?;
        let Proof { unix_seconds, signature } = self.masks.iter().find_map(|mask| {
            postcard::from_bytes(toggle_mask(mask, nonce, masked).strip_prefix(CONTEXT)?).ok()
        })?;
        let is_recent = unix_seconds.abs_diff(now.as_secs()) <= MAX_SKEW.as_secs();
        let chain = Vec::from_iter(signature.chain.iter().cloned().map(CertificateDer::from));
        let (leaf, above) = chain.split_first().filter(|_| is_recent && is_plain(&chain))?;
        // The chain first, or a stranger could choose a key that is slow to check.
        self.dialers.verify_client_cert(leaf, above, now).ok()?;
        let hash = statement(listener, unix_seconds, nonce);
        let is_signed = signature.fits(&EndEntityCert::try_from(leaf).ok()?, CONTEXT, &hash);
        is_signed.then_some(Proven { nonce: *nonce, chain })
    }
}

/// The proofs that a listener has honoured, so that an eavesdropper cannot use one again and again.
#[derive(Debug, Default)]
pub(super) struct Spent {
    newer: HashSet<Nonce>,
    older: HashSet<Nonce>,
}

impl Spent {
    /// Whether this is the first use of the proof with this `nonce`.
    pub(super) fn spend(&mut self, nonce: Nonce) -> bool {
        if self.newer.len() == REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        !self.older.contains(&nonce) && self.newer.insert(nonce)
    }
}

/// Whether `chain` is short, and names no subject twice. Every order of the certificates that share
/// a subject is a path to try, so 4 of them would cost 65 signatures.
fn is_plain(chain: &[CertificateDer<'_>]) -> bool {
    let mut subjects = HashSet::new();
    let is_new =
        |it| EndEntityCert::try_from(it).is_ok_and(|it| subjects.insert(it.subject().to_vec()));
    chain.len() <= MAX_CHAIN && chain.iter().all(is_new)
}

fn statement(listener: &Identity, unix_seconds: u64, nonce: &Nonce) -> [u8; 32] {
    let parts = [&nonce[..], &unix_seconds.to_le_bytes(), listener.to_string().as_bytes()].concat();
    blake3::hash(&parts).into()
}

fn toggle_mask(mask: &[u8; 32], nonce: &Nonce, bytes: &[u8]) -> Vec<u8> {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_keyed(mask).update(nonce).finalize_xof().fill(&mut stream);
    stream.iter().zip(bytes).map(|(key, byte)| key ^ byte).collect()
}

fn leads_to(chain: &[CertificateDer<'_>], root: &CertificateDer<'static>) -> bool {
    let mut store = RootCertStore::empty();
    let algorithms = provider().signature_verification_algorithms.all;
    let usage = KeyUsage::client_auth();
    let now = UnixTime::now();
    store.add(root.clone()).is_ok()
        && EndEntityCert::try_from(&chain[0]).is_ok_and(|leaf| {
            leaf.verify_for_usage(algorithms, &store.roots, &chain[1..], now, usage, None, None)
                .is_ok()
        })
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::pem::PemObject;

    use super::*;
    use crate::{Authority, CA_FILE, Credentials};

    struct World {
        dir: tempfile::TempDir,
        authority: Authority,
    }

    impl World {
        fn new() -> Self {
            let dir = tempfile::tempdir().unwrap();
            Self { authority: Authority::create(&dir.path().join("ca")).unwrap(), dir }
        }

        /// A member that also trusts the roots in `others`, which come first in its file.
        fn member(&self, name: &str, others: &[&Credentials]) -> Credentials {
            let dir = self.dir.path().join(name);
            self.authority.issue(&name.parse().unwrap(), MAX_SKEW * 24, &dir).unwrap();
            let dirs = others.iter().map(|it| it.dir()).chain([dir.as_path()]);
            let roots = Vec::from_iter(dirs.map(|it| std::fs::read(it.join(CA_FILE)).unwrap()));
            std::fs::write(dir.join(CA_FILE), roots.concat()).unwrap();
            Credentials::load(dir).unwrap()
        }
    }

    fn honours(listener: &Credentials, proof: &[Vec<u8>]) -> bool {
        listener.honour(proof.iter().map(Vec::as_slice)).is_some()
    }

    #[test]
    fn a_proof_counts_once_at_the_listener_that_it_is_for_and_hides_whose_it_is() {
        let world = World::new();
        let [a, b] = ["a.node.inforce", "b.node.inforce"].map(|it| world.member(it, &[]));
        let proof = world.member("web.cache.inforce", &[]).prove(a.identity());
        assert!(!proof.concat().windows(13).any(|it| it == b"cache.inforce"));
        assert!(!honours(&b, &proof));
        assert!(honours(&a, &proof));
        assert!(!honours(&a, &proof));
    }

    #[test]
    fn a_proof_that_is_old_foreign_revoked_or_signed_with_another_key_is_not_honoured() {
        let world = World::new();
        let node = world.member("a.node.inforce", &[]);
        let cache = world.member("web.cache.inforce", &[]);
        let prover = &cache.current().prover;
        let now = UnixTime::now();
        let earlier = UnixTime::since_unix_epoch(Duration::from_secs(now.as_secs()) - MAX_SKEW * 2);
        assert!(!honours(&node, &prover.prove(node.identity(), earlier).unwrap()));

        // Whoever has the root's certificate can mask a proof, and anybody can get a node's chain.
        let elsewhere = World::new();
        let stranger = elsewhere.member("web.cache.inforce", &[]).current().key.clone();
        let borrowed = CertifiedKey::new(node.current().key.cert.clone(), stranger.key.clone());
        for key in [stranger, borrowed.into()] {
            let forger =
                Prover { key, dialers: prover.dialers.clone(), masks: prover.masks.clone() };
            assert!(!honours(&node, &forger.prove(node.identity(), now).unwrap()));
        }

        assert!(honours(&node, &cache.prove(node.identity())));
        node.revoke(&[crate::Certificate::of(&cache.certificate()).unwrap().id]);
        assert!(!honours(&node, &cache.prove(node.identity())));
    }

    #[test]
    fn a_chain_that_could_be_walked_in_many_orders_is_not_walked() {
        let world = World::new();
        let node = world.member("a.node.inforce", &[]);
        let cache = world.member("web.cache.inforce", &[]).current();
        let Prover { key, dialers, masks } = &cache.prover;
        let root = CertificateDer::from_pem_file(node.dir().join(CA_FILE)).unwrap();
        for (roots, is_honoured) in [(1, true), (2, false)] {
            let chain = [key.cert.clone(), vec![root.clone(); roots]].concat();
            let key = CertifiedKey::new(chain, key.key.clone()).into();
            let prover = Prover { key, dialers: dialers.clone(), masks: masks.clone() };
            let proof = prover.prove(node.identity(), UnixTime::now()).unwrap();
            assert_eq!(honours(&node, &proof), is_honoured);
        }
    }

    #[test]
    fn a_proof_is_honoured_while_only_one_end_trusts_a_new_authority_too() {
        let [old, new] = [World::new(), World::new()];
        let newcomer = new.member("c.node.inforce", &[]);
        let behind = old.member("a.node.inforce", &[]);
        let ahead = old.member("b.node.inforce", &[&newcomer]);
        assert!(honours(&behind, &ahead.prove(behind.identity())));
        assert!(honours(&ahead, &behind.prove(ahead.identity())));
    }
}

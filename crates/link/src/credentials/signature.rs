//! A node's signature on what it gives out to be kept, such as a backup, and the check of one.

use std::io;
use std::path::Path;

use inforce_protocol::{CertificateId, FoundingRecord, SignedRecord};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use webpki::{EndEntityCert, KeyUsage};

use super::files::{provider, read_revoked, read_roots};
use super::{CA_FILE, CRL_FILE, Credentials, CredentialsError};
use crate::Identity;
use crate::certificate::certificate_id;

/// The key also signs TLS handshakes, whose messages begin with spaces.
pub(super) const CONTEXT: &[u8] = b"inforce signature 1\0";

/// Enough tries to find a time at which each certificate of a chain was valid.
const TIMES_TRIED: usize = 4;

/// A node's signature on a hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// The node's certificate and any intermediate ones, in DER.
    pub chain: Vec<Vec<u8>>,
    /// The signature itself.
    pub bytes: Vec<u8>,
}

impl Signature {
    pub(super) fn make(key: &CertifiedKey, context: &[u8], hash: &[u8; 32]) -> io::Result<Self> {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let signer = key.key.choose_scheme(&schemes).ok_or(io::ErrorKind::Unsupported)?;
        let bytes = signer.sign(&[context, hash].concat()).map_err(io::Error::other)?;
        Ok(Self { chain: key.cert.iter().map(|it| it.to_vec()).collect(), bytes })
    }

    fn certificates(&self) -> Vec<CertificateDer<'_>> {
        self.chain.iter().map(|it| CertificateDer::from(&it[..])).collect()
    }

    /// Whether the key in `leaf` has made it.
    pub(super) fn fits(&self, leaf: &EndEntityCert<'_>, context: &[u8], hash: &[u8; 32]) -> bool {
        let message = [context, hash].concat();
        let mut algorithms = provider().signature_verification_algorithms.all.iter();
        algorithms.any(|it| leaf.verify_signature(*it, &message, &self.bytes).is_ok())
    }
}

/// Why a signature is not believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSignature {
    /// The certificate does not lead to a trusted authority.
    #[error("it was not signed under this cluster's authority")]
    Stranger,
    /// Only a node has seen the log.
    #[error("it was signed by {0}, which is no node")]
    NotANode(Box<Identity>),
    /// The key may have been stolen.
    #[error("it was signed by {0}, whose certificate has been revoked")]
    Revoked(Box<Identity>),
    /// The signature is of something else.
    #[error("it has been altered since it was signed")]
    Altered,
}

/// The nodes of some authorities, as those whose signatures are believed.
#[derive(Clone, Debug)]
pub struct Signers {
    roots: RootCertStore,
    revoked: Vec<CertificateId>,
    /// The last chain that was good. An archive has millions of signatures, by a few nodes.
    known: Option<Vec<Vec<u8>>>,
}

impl Signers {
    /// Those that the credentials in `dir` trust, but for those in its list of revoked certificates.
    pub fn trusted_by(dir: &Path) -> Result<Self, CredentialsError> {
        Ok(Self { revoked: read_revoked(&dir.join(CRL_FILE))?, ..Self::under(&dir.join(CA_FILE))? })
    }

    /// All those of the authorities in a PEM `file`, revoked or not.
    pub fn under(file: &Path) -> Result<Self, CredentialsError> {
        Ok(Self { roots: read_roots(file)?, revoked: Vec::new(), known: None })
    }

    /// The same, but for those with these certificates.
    #[must_use]
    pub fn except(mut self, revoked: &[CertificateId]) -> Self {
        self.revoked.extend(revoked);
        Self { known: None, ..self }
    }

    /// Checks that one of them has signed `hash`.
    pub fn verify(&mut self, hash: &[u8; 32], signature: &Signature) -> Result<(), BadSignature> {
        let chain = signature.certificates();
        let leaf = chain.first().and_then(|it| EndEntityCert::try_from(it).ok());
        let leaf = leaf.ok_or(BadSignature::Stranger)?;
        if self.known.as_ref() != Some(&signature.chain) {
            self.admit(&leaf, &chain)?;
            self.known = Some(signature.chain.clone());
        }
        signature.fits(&leaf, CONTEXT, hash).then_some(()).ok_or(BadSignature::Altered)
    }

    fn admit(
        &self,
        leaf: &EndEntityCert<'_>,
        chain: &[CertificateDer<'_>],
    ) -> Result<(), BadSignature> {
        let holder = Identity::of(leaf).filter(|_| self.was_issued(leaf, &chain[1..]));
        let holder = holder.ok_or(BadSignature::Stranger)?;
        match holder {
            Identity::Node(_) if ids(chain).any(|id| self.revoked.contains(&id)) => {
                Err(BadSignature::Revoked(holder.into()))
            }
            Identity::Node(_) => Ok(()),
            _ => Err(BadSignature::NotANode(holder.into())),
        }
    }

    /// Whether the chain was valid at any time. A backup outlives a certificate, and only the
    /// signer could say when it signed.
    fn was_issued(&self, leaf: &EndEntityCert<'_>, intermediates: &[CertificateDer<'_>]) -> bool {
        let algorithms = provider().signature_verification_algorithms.all;
        let roots = &self.roots.roots;
        let mut time = UnixTime::now();
        for _ in 0..TIMES_TRIED {
            let usage = KeyUsage::server_auth();
            match leaf.verify_for_usage(algorithms, roots, intermediates, time, usage, None, None) {
                Err(webpki::Error::CertExpired { not_after, .. }) => time = not_after,
                Err(webpki::Error::CertNotValidYet { not_before, .. }) => time = not_before,
                outcome => return outcome.is_ok(),
            }
        }
        false
    }
}

fn ids(chain: &[CertificateDer<'_>]) -> impl Iterator<Item = CertificateId> {
    let parsed = chain.iter().filter_map(|der| EndEntityCert::try_from(der).ok());
    parsed.map(|it| certificate_id(it.issuer(), it.serial()))
}

impl Credentials {
    /// Signs a founding record (H1).
    pub fn sign_record(&self, record: FoundingRecord) -> io::Result<SignedRecord> {
        let signature = postcard::to_stdvec(&self.sign(&hash_of(&record))?);
        Ok(SignedRecord { record, signature: signature.map_err(io::Error::other)?.into() })
    }

    /// Whether a node of this member's authority has signed the record, with a certificate that
    /// has not expired, and that neither the log nor a revocation list has revoked.
    pub fn believes(&self, signed: &SignedRecord) -> bool {
        self.check(signed).is_ok_and(|signature| {
            let chain = signature.certificates();
            !self.has_expired(&chain) && !ids(&chain).any(|id| self.is_revoked(id))
        })
    }

    /// Nobody guards an expired key, and each node signs its record anew when it renews.
    fn has_expired(&self, chain: &[CertificateDer<'_>]) -> bool {
        let now = UnixTime::now().max(self.0.cluster_time.get());
        let mut parsed = chain.iter().filter_map(|der| EndEntityCert::try_from(der).ok());
        parsed.any(|it| {
            let dated =
                it.verify_for_usage(&[], &[], &[], now, KeyUsage::server_auth(), None, None);
            matches!(dated, Err(webpki::Error::CertExpired { .. }))
        })
    }

    /// Whether the record was signed under an authority that this member does not trust.
    pub fn is_foreign(&self, signed: &SignedRecord) -> bool {
        self.check(signed) == Err(BadSignature::Stranger)
    }

    fn check(&self, signed: &SignedRecord) -> Result<Signature, BadSignature> {
        let signature = postcard::from_bytes(&signed.signature).or(Err(BadSignature::Altered))?;
        let loaded = self.current();
        let roots = RootCertStore::clone(&loaded.roots);
        let mut signers = Signers { roots, revoked: loaded.revoked.clone(), known: None };
        signers.verify(&hash_of(&signed.record), &signature).map(|()| signature)
    }
}

fn hash_of(record: &FoundingRecord) -> [u8; 32] {
    let names = Vec::from_iter(record.names().flat_map(|it| it.0.to_le_bytes()));
    blake3::derive_key("inforce founding record", &names)
}

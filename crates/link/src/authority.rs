//! A small certificate authority, for operators who have none of their own.

mod issuer;
mod register;

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use inforce_files::AtomicFile;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SerialNumber,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::OffsetDateTime;
use x509_parser::extensions::ParsedExtension;
use x509_parser::parse_x509_certificate;

pub use self::issuer::{ISSUER_FILE, ISSUER_KEY_FILE, Issuer};
pub use self::register::Issued;
use crate::{CA_FILE, CERT_FILE, CRL_FILE, Identity, KEY_FILE};

const CA_KEY_FILE: &str = "ca-key.pem";
/// Every revoked certificate, from which the revocation list is made anew each time.
const REVOKED_FILE: &str = "revoked.pem";

const PEM_END: &str = "-----END CERTIFICATE-----";

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(10 * 365);
/// A certificate is valid from this long before it is made, because no two clocks have to agree.
pub const BACKDATED: Duration = DAY;
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// Why a certificate could not be issued or revoked.
#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    /// A file could not be read or written.
    #[error("{0}: {1}")]
    File(PathBuf, io::Error),
    /// A new authority would orphan every certificate of the one that is there.
    #[error("{0} already holds an authority")]
    Exists(PathBuf),
    /// The file holds no certificate that this authority issued.
    #[error("{0} holds no certificate from this authority")]
    Foreign(PathBuf),
    /// A node that held this issuer's key could make other nodes, and operators.
    #[error(
        "{0} needs a name constraint that permits only the DNS name cache.inforce, and no IP address"
    )]
    Unconstrained(PathBuf),
    /// No member would accept what this issuer signs.
    #[error("{0} has been revoked: delete it, and run `inforce cert renew` for the node")]
    Revoked(PathBuf),
    /// A key or certificate could not be parsed or made.
    #[error(transparent)]
    Certificate(#[from] rcgen::Error),
}

/// A directory with an authority's certificate, `ca.pem`, and its key, `ca-key.pem`.
#[derive(Debug)]
pub struct Authority {
    dir: PathBuf,
    certificate: String,
    issuer: rcgen::Issuer<'static, KeyPair>,
}

impl Authority {
    /// How long a member's certificate lasts unless the operator says otherwise.
    pub const DEFAULT_LIFETIME: Duration = DAY.saturating_mul(365);

    /// Makes a new authority in `dir`.
    pub fn create(dir: &Path) -> Result<Self, AuthorityError> {
        let _lock = lock(dir)?;
        if dir.join(CA_FILE).exists() {
            return Err(AuthorityError::Exists(dir.to_owned()));
        }
        let key = new_key()?;
        let mut params = params(Vec::new(), "inforce authority", AUTHORITY_LIFETIME)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        write(dir, CA_KEY_FILE, &key.serialize_pem(), SECRET)?;
        write(dir, CA_FILE, &params.self_signed(&key)?.pem(), PUBLIC)?;
        Self::open(dir)
    }

    /// Opens the authority in `dir`.
    pub fn open(dir: &Path) -> Result<Self, AuthorityError> {
        let certificate = read(&dir.join(CA_FILE))?;
        let key = KeyPair::from_pem(&read(&dir.join(CA_KEY_FILE))?)?;
        let issuer = rcgen::Issuer::from_ca_cert_pem(&certificate, key)?;
        Ok(Self { dir: dir.to_owned(), certificate, issuer })
    }

    /// Fills `dir` with new credentials for `identity`. A member running on it takes them up.
    pub fn issue(
        &self,
        identity: &Identity,
        lifetime: Duration,
        dir: &Path,
    ) -> Result<(), AuthorityError> {
        self.issue_for_hosts(identity, &[], lifetime, dir)
    }

    /// The same, with host names or IP addresses, so that the certificate serves for https too.
    pub fn issue_for_hosts(
        &self,
        identity: &Identity,
        hosts: &[String],
        lifetime: Duration,
        dir: &Path,
    ) -> Result<(), AuthorityError> {
        let key = new_key()?;
        let certificate =
            member_params(identity, hosts, lifetime)?.signed_by(&key, &self.issuer)?;
        self.register(&certificate.pem())?;
        if let Identity::Node(node) = identity {
            self.delegate(*node, dir)?;
        }
        // One that is there may trust further authorities, as during a change of authority.
        if !read(&dir.join(CA_FILE)).is_ok_and(|trusted| trusted.contains(&self.certificate)) {
            write(dir, CA_FILE, &self.certificate, PUBLIC)?;
        }
        self.publish_revocations(dir)?;
        write(dir, KEY_FILE, &key.serialize_pem(), SECRET)?;
        write(dir, CERT_FILE, &certificate.pem(), PUBLIC)
    }

    /// Adds the certificate in the file `certificate` to the authority's own revocation list.
    pub fn revoke(&self, certificate: &Path) -> Result<(), AuthorityError> {
        // Not its issuer's, which may follow it.
        let pem = read(certificate)?.split_inclusive(PEM_END).take(1).collect::<String>() + "\n";
        if self.serials(&pem).next().is_none() {
            return Err(AuthorityError::Foreign(certificate.to_owned()));
        }
        self.revoke_pem(&pem)
    }

    /// The same for one of those that it has [issued](Self::issued).
    pub fn revoke_pem(&self, pem: &str) -> Result<(), AuthorityError> {
        let _lock = lock(&self.dir)?;
        let revoked = read_if_there(&self.dir.join(REVOKED_FILE))?.unwrap_or_default() + pem;
        let now = OffsetDateTime::now_utc();
        let entry = |serial_number| RevokedCertParams {
            serial_number,
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let revoked_certs: Vec<_> = self.serials(&revoked).map(entry).collect();
        let list = CertificateRevocationListParams {
            this_update: now,
            next_update: now + AUTHORITY_LIFETIME,
            crl_number: SerialNumber::from(revoked_certs.len() as u64),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let list = list.signed_by(&self.issuer)?.pem()?;
        write(&self.dir, REVOKED_FILE, &revoked, PUBLIC)?;
        write(&self.dir, CRL_FILE, &list, PUBLIC)
    }

    /// Copies the revocation list, if there is one, into a member's `dir`.
    pub fn publish_revocations(&self, dir: &Path) -> Result<(), AuthorityError> {
        let list = read_if_there(&self.dir.join(CRL_FILE))?;
        list.map_or(Ok(()), |list| write(dir, CRL_FILE, &list, PUBLIC))
    }

    /// The serial numbers of those certificates in `pem` that name this authority as issuer. Every
    /// authority that is made here has the same name, so the key's identifier must not differ either.
    fn serials(&self, pem: &str) -> impl Iterator<Item = SerialNumber> {
        let own = CertificateDer::from_pem_slice(self.certificate.as_bytes()).ok();
        CertificateDer::pem_slice_iter(pem.as_bytes()).filter_map(move |der| {
            let der = der.ok()?;
            let (_, own) = parse_x509_certificate(own.as_ref()?).ok()?;
            let (_, certificate) = parse_x509_certificate(&der).ok()?;
            let own_key = own.extensions().iter().find_map(|it| match it.parsed_extension() {
                ParsedExtension::SubjectKeyIdentifier(key) => Some(key),
                _ => None,
            });
            let signer =
                certificate.extensions().iter().find_map(|it| match it.parsed_extension() {
                    ParsedExtension::AuthorityKeyIdentifier(signer) => {
                        signer.key_identifier.as_ref()
                    }
                    _ => None,
                });
            let ours = certificate.issuer().as_raw() == own.subject().as_raw()
                && signer.zip(own_key).is_none_or(|(signer, own)| signer == own);
            ours.then(|| SerialNumber::from_slice(certificate.raw_serial()))
        })
    }
}

/// A P-256 key, and not the library's default, P-384, which costs each handshake milliseconds. A node that comes
/// back shakes hands with the whole fleet at once.
pub fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn member_params(
    identity: &Identity,
    other_names: &[String],
    lifetime: Duration,
) -> Result<CertificateParams, rcgen::Error> {
    let name = identity.to_string();
    let mut params =
        params([&name].into_iter().chain(other_names).cloned().collect(), &name, lifetime)?;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if matches!(identity, Identity::Node(_) | Identity::Relay { .. } | Identity::Cache(_)) {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(params)
}

fn params(
    dns_names: Vec<String>,
    common_name: &str,
    lifetime: Duration,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(dns_names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = OffsetDateTime::now_utc() - BACKDATED;
    params.not_after = OffsetDateTime::now_utc() + lifetime.min(AUTHORITY_LIFETIME);
    Ok(params)
}

fn read(path: &Path) -> Result<String, AuthorityError> {
    fs::read_to_string(path).map_err(|error| AuthorityError::File(path.to_owned(), error))
}

fn read_if_there(path: &Path) -> Result<Option<String>, AuthorityError> {
    path.exists().then(|| read(path)).transpose()
}

/// Two commands that rewrote the authority's files at once would lose a key or a revocation.
fn lock(dir: &Path) -> Result<File, AuthorityError> {
    inforce_files::lock_dir(dir).map_err(|error| AuthorityError::File(dir.to_owned(), error))
}

/// Replaces a file in one step, since a running member may be reading it.
fn write(dir: &Path, name: &str, text: &str, mode: u32) -> Result<(), AuthorityError> {
    let path = dir.join(name);
    let replace = || {
        fs::create_dir_all(dir)?;
        let mut file = AtomicFile::create(&path)?;
        file.file().set_permissions(Permissions::from_mode(mode))?;
        file.write_all(text.as_bytes())?;
        file.commit()
    };
    replace().map_err(|error| AuthorityError::File(path, error))
}

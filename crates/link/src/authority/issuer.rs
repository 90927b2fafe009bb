//! A node's intermediate authority, which can make certificates for servers and for nobody else.
//!
//! That limit is an X.509 name constraint, so every member's TLS library enforces it.

use std::path::Path;
use std::time::Duration;

use inforce_protocol::NodeName;
use inforce_protocol::{CacheName, Position};
use rcgen::{
    BasicConstraints, CidrSubnet, GeneralSubtree, IsCa, KeyPair, KeyUsagePurpose, NameConstraints,
    PublicKeyData, SerialNumber,
};
use x509_parser::extensions::GeneralName;

use super::{
    AUTHORITY_LIFETIME, Authority, AuthorityError, PUBLIC, REVOKED_FILE, SECRET, member_params,
    new_key, params, read, read_if_there, write,
};
use crate::certificate::{ISSUED_AT_SUFFIX, MAY_HOLD, SCOPED_NAME};
use crate::{Certificate, Credentials, Generation, Identity};

/// The issuer's certificate, followed by any intermediate ones above it.
pub const ISSUER_FILE: &str = "issuer.pem";
/// The issuer's private key.
pub const ISSUER_KEY_FILE: &str = "issuer-key.pem";

const PERMITTED: &str = "cache.inforce";

/// A constraint on DNS names leaves addresses free, and clients reach a node's https by address.
const EXCLUDED: [CidrSubnet; 2] =
    [CidrSubnet::V4([0; 4], [0; 4]), CidrSubnet::V6([0; 16], [0; 16])];

impl Authority {
    /// Gives a node its issuer. Renewing the node keeps a valid one, so that there is just one to revoke.
    pub(super) fn delegate(&self, node: NodeName, dir: &Path) -> Result<(), AuthorityError> {
        let revoked = read_if_there(&self.dir.join(REVOKED_FILE))?.unwrap_or_default();
        if let Ok(Issuer { chain, .. }) = Issuer::open(dir)
            && let Some(serial) = self.serials(&chain).next()
            && self.serials(&revoked).all(|it| it != serial)
        {
            return Ok(());
        }
        let name = Identity::Issuer(node).to_string();
        let key = new_key()?;
        let mut params = params(vec![name.clone()], &name, AUTHORITY_LIFETIME)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params.name_constraints = Some(NameConstraints {
            permitted_subtrees: vec![GeneralSubtree::DnsName(PERMITTED.to_owned())],
            excluded_subtrees: EXCLUDED.map(GeneralSubtree::IpAddress).into(),
        });
        write(dir, ISSUER_KEY_FILE, &key.serialize_pem(), SECRET)?;
        write(dir, ISSUER_FILE, &params.signed_by(&key, &self.issuer)?.pem(), PUBLIC)
    }
}

/// Signs servers' certificates and enrolment tokens.
#[derive(Debug)]
pub struct Issuer {
    chain: String,
    signer: rcgen::Issuer<'static, KeyPair>,
    marks_scope: bool,
}

impl Issuer {
    /// The issuer among a running node's credentials, unless that node knows it to be revoked.
    pub fn of(node: &Credentials) -> Result<Self, AuthorityError> {
        let issuer = Self::open(node.dir())?;
        if Certificate::from_pem(&issuer.chain).is_some_and(|it| node.is_revoked(it.id)) {
            return Err(AuthorityError::Revoked(node.dir().join(ISSUER_FILE)));
        }
        Ok(issuer)
    }

    /// Opens the issuer in a node's directory.
    pub fn open(dir: &Path) -> Result<Self, AuthorityError> {
        let chain = read(&dir.join(ISSUER_FILE))?;
        if permits_only_servers(&chain) != Some(true) {
            return Err(AuthorityError::Unconstrained(dir.join(ISSUER_FILE)));
        }
        let key = KeyPair::from_pem(&read(&dir.join(ISSUER_KEY_FILE))?)?;
        Ok(Self {
            signer: rcgen::Issuer::from_ca_cert_pem(&chain, key)?,
            chain,
            marks_scope: false,
        })
    }

    /// Has its certificates say that their holders have been [given a scope](SCOPED_NAME).
    #[must_use]
    pub fn of_scoped_servers(self) -> Self {
        Self { marks_scope: true, ..self }
    }

    /// A certificate for the holder of `key`, and then the issuer's own, in PEM.
    pub fn sign(
        &self,
        identity: &Identity,
        generation: Generation,
        may_hold: bool,
        key: &impl PublicKeyData,
        lifetime: Duration,
    ) -> Result<String, AuthorityError> {
        // One name that all servers share, by which Prometheus can verify any of them.
        let mut names = vec![generation.to_string(), PERMITTED.to_owned()];
        names.extend(self.marks_scope.then(|| SCOPED_NAME.to_owned()));
        self.sign_names(identity, &names, may_hold, key, lifetime)
    }

    /// The same for an enrolment token, which names the position of the entry that issued it.
    pub fn sign_token(
        &self,
        (server, generation): (CacheName, Generation),
        Position(issued_at): Position,
        may_hold: bool,
        key: &impl PublicKeyData,
        lifetime: Duration,
    ) -> Result<String, AuthorityError> {
        let names = [generation.to_string(), format!("{issued_at}{ISSUED_AT_SUFFIX}")];
        self.sign_names(&Identity::Enrolling(server), &names, may_hold, key, lifetime)
    }

    fn sign_names(
        &self,
        identity: &Identity,
        names: &[String],
        may_hold: bool,
        key: &impl PublicKeyData,
        lifetime: Duration,
    ) -> Result<String, AuthorityError> {
        let names = Vec::from_iter(names.iter().cloned().chain(may_hold.then(|| MAY_HOLD.into())));
        let mut params = member_params(identity, &names, lifetime)?;
        // The library would derive it from the key, which a renewal keeps.
        params.serial_number = Some(SerialNumber::from_slice(&rand::random::<[u8; 16]>()));
        Ok(params.signed_by(key, &self.signer)?.pem() + &self.chain)
    }
}

fn permits_only_servers(pem: &str) -> Option<bool> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).ok()?;
    let certificate = pem.parse_x509().ok()?;
    let constraints = certificate.name_constraints().ok()??.value;
    let permitted = constraints.permitted_subtrees.as_ref()?;
    let excluded = constraints.excluded_subtrees.as_ref()?;
    let excludes =
        |range: &[u8]| excluded.iter().any(|it| it.base == GeneralName::IPAddress(range));
    let has_no_address = excludes(&[0; 8]) && excludes(&[0; 32]);
    let has_one_domain =
        matches!(&permitted[..], [only] if only.base == GeneralName::DNSName(PERMITTED));
    Some(has_no_address && has_one_domain)
}

//! The time at which a peer's certificates are judged.
//!
//! A machine may boot with its clock years behind. A certificate that the authority has signed shows
//! that its start has come, so none is refused as too new. The time only ever moves forward, so
//! none passes that has expired by this machine's clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use webpki::{EndEntityCert, KeyUsage};

/// This machine's clock, and then the starts of a certificate and of its issuer's.
const TIMES_TRIED: usize = 3;

/// The time as the cluster last told it, or 1970. Clones share it.
#[derive(Clone, Debug, Default)]
pub(super) struct ClusterTime(Arc<AtomicU64>);

impl ClusterTime {
    pub(super) fn set(&self, unix_ms: u64) {
        self.0.store(unix_ms, Ordering::Relaxed);
    }

    pub(super) fn get(&self) -> UnixTime {
        UnixTime::since_unix_epoch(Duration::from_millis(self.0.load(Ordering::Relaxed)))
    }
}

/// A verifier that goes by the latest time it knows of, for a chain that its clock finds too new.
#[derive(Debug)]
pub(super) struct Dated<V: ?Sized> {
    verifier: Arc<V>,
    own_start: UnixTime,
    cluster_time: ClusterTime,
}

impl<V: ?Sized> Dated<V> {
    /// For the member whose certificate is `own`.
    pub(super) fn new(verifier: Arc<V>, own: &CertificateDer<'_>, time: &ClusterTime) -> Arc<Self> {
        Arc::new(Self { verifier, own_start: start_of(own), cluster_time: time.clone() })
    }

    fn judge<T>(
        &self,
        now: UnixTime,
        verify_at: impl Fn(UnixTime) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut verdict = verify_at(now);
        for _ in 1..TIMES_TRIED {
            let Err(Error::InvalidCertificate(CertificateError::NotValidYetContext {
                not_before,
                ..
            })) = verdict
            else {
                break;
            };
            // At its own start, even a certificate that expired long ago would pass.
            verdict = verify_at(not_before.max(self.own_start).max(self.cluster_time.get()));
        }
        verdict
    }
}

/// The library tells a certificate's start only in refusing it as too new.
fn start_of(certificate: &CertificateDer<'_>) -> UnixTime {
    let epoch = UnixTime::since_unix_epoch(Duration::ZERO);
    let verdict = EndEntityCert::try_from(certificate).and_then(|it| {
        it.verify_for_usage(&[], &[], &[], epoch, KeyUsage::client_auth(), None, None).map(drop)
    });
    match verdict {
        Err(webpki::Error::CertNotValidYet { not_before, .. }) => not_before,
        _ => epoch,
    }
}

impl ClientCertVerifier for Dated<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.verifier.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        above: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.judge(now, |time| self.verifier.verify_client_cert(leaf, above, time))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, leaf, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, leaf, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

impl ServerCertVerifier for Dated<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        above: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.judge(now, |time| self.verifier.verify_server_cert(leaf, above, name, ocsp, time))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, leaf, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, leaf, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair};
    use time::OffsetDateTime;

    use crate::{Acceptor, Authority, CA_FILE, CERT_FILE, Credentials, Dialer, KEY_FILE, Purpose};

    const DAY: i64 = 86_400;

    type Signer = Issuer<'static, KeyPair>;

    struct World(tempfile::TempDir);

    impl World {
        fn new() -> Self {
            let dir = tempfile::tempdir().unwrap();
            Authority::create(dir.path()).unwrap();
            Self(dir)
        }

        /// A node whose certificate is valid between these days, counted from this machine's today.
        fn node(&self, days: [i64; 2]) -> Credentials {
            self.node_under(&self.root(), days, "")
        }

        /// The same from `issuer`, which presents the certificates in `above` after its own.
        fn node_under(&self, issuer: &Signer, days: [i64; 2], above: &str) -> Credentials {
            let mut params = CertificateParams::new(["a.node.inforce".to_owned()]).unwrap();
            [params.not_before, params.not_after] = days.map(day);
            let key = crate::new_key().unwrap();
            let certificate = params.signed_by(&key, issuer).unwrap();
            let dir = tempfile::tempdir_in(self.0.path()).unwrap().keep();
            fs::write(dir.join(CA_FILE), self.read(CA_FILE)).unwrap();
            fs::write(dir.join(KEY_FILE), key.serialize_pem()).unwrap();
            fs::write(dir.join(CERT_FILE), certificate.pem() + above).unwrap();
            Credentials::load(dir).unwrap()
        }

        /// An intermediate authority and its certificate. All of them have the same name.
        fn intermediate(&self, days: [i64; 2]) -> (Signer, String) {
            let mut params = CertificateParams::default();
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            [params.not_before, params.not_after] = days.map(day);
            let key = crate::new_key().unwrap();
            let certificate = params.signed_by(&key, &self.root()).unwrap();
            (Issuer::new(params, key), certificate.pem())
        }

        fn root(&self) -> Signer {
            let key = KeyPair::from_pem(&self.read("ca-key.pem")).unwrap();
            Issuer::from_ca_cert_pem(&self.read(CA_FILE), key).unwrap()
        }

        fn read(&self, file: &str) -> String {
            fs::read_to_string(self.0.path().join(file)).unwrap()
        }
    }

    fn day(number: i64) -> OffsetDateTime {
        OffsetDateTime::now_utc() + time::Duration::seconds(number * DAY)
    }

    /// Whether there is a link when `one` dials, and when `other` does.
    async fn links(one: &Credentials, other: &Credentials) -> [bool; 2] {
        let connect = async |dialer: &Credentials, acceptor: &Credentials| {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let node = format!("a={}", listener.local_addr().unwrap()).parse().unwrap();
            let dialer = Dialer::new(dialer.clone(), Vec::new());
            let acceptor = Acceptor::new(acceptor.clone());
            let (dialed, accepted) = tokio::join!(dialer.dial(&node, Purpose::Vouch), async {
                acceptor.accept(listener.accept().await.unwrap().0).await
            });
            dialed.is_ok() && accepted.is_ok()
        };
        [connect(one, other).await, connect(other, one).await]
    }

    #[tokio::test]
    async fn a_clock_that_is_before_every_certificate_keeps_out_only_strangers_and_the_expired() {
        let world = World::new();
        let behind = world.node([1_000, 2_000]);
        assert_eq!(links(&behind, &world.node([900, 1_100])).await, [true; 2]);
        assert_eq!(links(&behind, &world.node([1_500, 1_600])).await, [true; 2]);

        // The other end accepts `behind` in each case, so the refusal is not its own.
        let elsewhere = World::new();
        let stranger = elsewhere.node([1_000, 2_000]);
        let roots = [stranger.dir(), behind.dir()].map(|it| fs::read(it.join(CA_FILE)).unwrap());
        fs::write(stranger.dir().join(CA_FILE), roots.concat()).unwrap();
        assert_eq!(links(&behind, &Credentials::load(stranger.dir()).unwrap()).await, [false; 2]);
        assert_eq!(links(&behind, &world.node([-9, -1])).await, [false; 2], "by its clock");
        assert_eq!(links(&behind, &world.node([900, 999])).await, [false; 2], "by its own start");

        behind.note_time(day(1_200).unix_timestamp().unsigned_abs() * 1_000);
        assert_eq!(links(&behind, &world.node([900, 1_100])).await, [false; 2], "by the cluster");
        assert_eq!(links(&behind, &world.node([900, 1_300])).await, [true; 2]);
    }

    #[test]
    fn a_founding_record_is_not_believed_once_its_signer_or_their_issuer_has_expired() {
        use inforce_protocol::{FoundingRecord, Origin};
        let world = World::new();
        let judge = world.node([-9, 9]);
        let record = FoundingRecord { history: Origin(2), replaces: vec![Origin(1)] };
        let believes =
            |signer: Credentials| judge.believes(&signer.sign_record(record.clone()).unwrap());
        for (days, is_believed) in [([-9, 1], true), ([5, 9], true), ([-9, -1], false)] {
            assert_eq!(believes(world.node(days)), is_believed, "{days:?}");
            let (issuer, above) = world.intermediate(days);
            assert_eq!(
                believes(world.node_under(&issuer, [-9, 9], &above)),
                is_believed,
                "{days:?}"
            );
        }
        judge.note_time(day(2).unix_timestamp().unsigned_abs() * 1_000);
        assert!(!believes(world.node([-9, 1])), "by the cluster's time");
    }

    /// A clock that is far ahead shows just this. So does a machine that has been off for years, to
    /// somebody who has the old key of another.
    #[tokio::test]
    async fn an_expired_certificate_is_refused_even_by_a_member_whose_own_has_expired_with_it() {
        let world = World::new();
        for (days, is_accepted) in [([-730, 1], true), ([-730, -365], false)] {
            assert_eq!(links(&world.node(days), &world.node(days)).await, [is_accepted; 2]);
        }
    }

    #[tokio::test]
    async fn no_later_start_in_a_chain_gets_an_expired_part_or_a_stranger_past_a_right_clock() {
        let world = World::new();
        let right = world.node([-30, 300]);
        let [past, present, future] = [[-20, -10], [-20, 100], [10, 100]];
        let (_, forged) = World::new().intermediate(future);
        for (leaf, issuer, is_accepted) in [
            (present, present, true),
            (future, [20, 100], true),
            (past, present, false),
            (past, future, false),
            (present, past, false),
            (future, past, false),
            (future, [-20, 5], false),
        ] {
            let (signer, certificate) = world.intermediate(issuer);
            for above in [certificate.clone(), forged.clone() + &certificate] {
                let peer = world.node_under(&signer, leaf, &above);
                assert_eq!(links(&right, &peer).await, [is_accepted; 2], "{leaf:?} {issuer:?}");
            }
        }
        let (stranger, certificate) = World::new().intermediate(future);
        let peer = world.node_under(&stranger, future, &certificate);
        assert_eq!(links(&right, &peer).await, [false; 2]);
    }
}

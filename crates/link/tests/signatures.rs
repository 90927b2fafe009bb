//! Whose signatures are believed.

use std::path::PathBuf;
use std::time::Duration;

use inforce_link::{
    Authority, BadSignature, CA_FILE, CERT_FILE, Certificate, Credentials, Identity, Signature,
    Signers,
};
use inforce_protocol::{FoundingRecord, Origin, SignedRecord};
use tempfile::TempDir;

const HASH: [u8; 32] = [7; 32];

struct Cluster {
    authority: Authority,
    dir: TempDir,
}

impl Cluster {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        Self { authority: Authority::create(&dir.path().join("ca")).unwrap(), dir }
    }

    fn place(&self, holder: &str) -> PathBuf {
        self.dir.path().join(holder)
    }

    fn signature(&self, holder: &str, lifetime: Duration) -> Signature {
        self.authority.issue(&identity(holder), lifetime, &self.place(holder)).unwrap();
        Credentials::load(self.place(holder)).unwrap().sign(&HASH).unwrap()
    }
}

fn identity(holder: &str) -> Identity {
    format!("{holder}.inforce").parse().unwrap()
}

#[test]
fn only_a_node_of_the_authority_is_believed_until_its_certificate_is_revoked() {
    let cluster = Cluster::new();
    let [node, server, operator] = ["a.node", "b.cache", "c.operator"]
        .map(|holder| cluster.signature(holder, Authority::DEFAULT_LIFETIME));
    let own = cluster.place("c.operator");
    let mut signers = Signers::trusted_by(&own).unwrap();
    assert_eq!(signers.verify(&HASH, &node), Ok(()));
    assert_eq!(signers.verify(&[8; 32], &node), Err(BadSignature::Altered));
    assert_eq!(
        signers.verify(&HASH, &server),
        Err(BadSignature::NotANode(identity("b.cache").into()))
    );
    assert!(signers.verify(&HASH, &operator).is_err());
    let stranger = Cluster::new().signature("a.node", Authority::DEFAULT_LIFETIME);
    for signature in [&stranger, &Signature::default()] {
        assert_eq!(signers.verify(&HASH, signature), Err(BadSignature::Stranger));
    }
    let borrowed = Signature { chain: node.chain.clone(), ..stranger };
    assert_eq!(signers.verify(&HASH, &borrowed), Err(BadSignature::Altered));

    cluster.authority.revoke(&cluster.place("a.node").join(CERT_FILE)).unwrap();
    cluster.authority.publish_revocations(&own).unwrap();
    let refusal = BadSignature::Revoked(identity("a.node").into());
    assert_eq!(Signers::trusted_by(&own).unwrap().verify(&HASH, &node), Err(refusal));
    assert_eq!(Signers::under(&own.join(CA_FILE)).unwrap().verify(&HASH, &node), Ok(()));
}

#[test]
fn a_signature_outlives_its_certificate() {
    let cluster = Cluster::new();
    let signature = cluster.signature("a.node", Duration::ZERO);
    std::thread::sleep(Duration::from_millis(1_100));
    let mut signers = Signers::trusted_by(&cluster.place("a.node")).unwrap();
    assert_eq!(signers.verify(&HASH, &signature), Ok(()));
}

#[test]
fn a_founding_record_is_believed_only_as_a_node_signed_it_and_until_that_is_revoked() {
    let cluster = Cluster::new();
    let stranger = Cluster::new();
    let member = |cluster: &Cluster, holder| {
        cluster.signature(holder, Authority::DEFAULT_LIFETIME);
        Credentials::load(cluster.place(holder)).unwrap()
    };
    let [signer, judge] = ["a.node", "b.node"].map(|holder| member(&cluster, holder));
    let record = |history, replaced| FoundingRecord {
        history: Origin(history),
        replaces: vec![Origin(replaced)],
    };
    let signed = signer.sign_record(record(2, 1)).unwrap();
    assert!(judge.believes(&signed));
    for record in [record(1, 2), record(2, 3), record(3, 1)] {
        assert!(!judge.believes(&SignedRecord { record, ..signed.clone() }));
    }
    assert!(!judge.believes(&member(&stranger, "a.node").sign_record(record(2, 1)).unwrap()));
    let pem = std::fs::read_to_string(cluster.place("a.node").join(CERT_FILE)).unwrap();
    judge.revoke(&[Certificate::from_pem(&pem).unwrap().id]);
    assert!(!judge.believes(&signed));
}

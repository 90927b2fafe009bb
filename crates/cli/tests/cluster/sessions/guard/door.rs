//! Beyond loopback, a guard believes only its front proxy.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::timeout;

use super::super::cluster;
use super::Guarded;
use crate::harness::TIMEOUT;

pub(super) const SECRET: &str = "0f6c1d2e8b7a49358c1e7d60a9b2f431";
pub(super) const TLS: &str = "--listen-cert=DIR/guard.pem --listen-key=DIR/guard.key";
pub(super) const CLIENT: &str = "--client-ca=DIR/ours.pem --client-name=proxy.example";

/// Two authorities, `ours` and `theirs`, and what they have signed.
pub(super) fn write_credentials(dir: &Path) {
    fs::write(dir.join("secret"), format!("{SECRET}\n")).unwrap();
    let ours = [("guard", "guard.example"), ("proxy", "proxy.example"), ("laptop", "pc.example")];
    for (name, holders) in [("ours", &ours[..]), ("theirs", &[("foreign", "proxy.example")])] {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        fs::write(dir.join(format!("{name}.pem")), authority.pem()).unwrap();
        for &(holder, host) in holders {
            let key = KeyPair::generate().unwrap();
            let params = CertificateParams::new([host.to_owned()]).unwrap();
            let certificate = params.signed_by(&key, &authority).unwrap();
            fs::write(dir.join(format!("{holder}.pem")), certificate.pem()).unwrap();
            fs::write(dir.join(format!("{holder}.key")), key.serialize_pem()).unwrap();
        }
    }
}

async fn exposed(flags: &str) -> Guarded {
    let cluster = cluster(1, 0).await;
    write_credentials(cluster.dir());
    Guarded::on(cluster, &format!("--listen=0.0.0.0:0 {TLS} {flags}")).await
}

fn port(guarded: &Guarded) -> u16 {
    let log = fs::read_to_string(guarded.process.log()).unwrap();
    let rest = log.split_once("listen=0.0.0.0:").unwrap().1;
    rest.split(' ').next().unwrap().parse().unwrap()
}

/// The status, which is 000 if there is no reply.
async fn curl(guarded: &Guarded, flags: &str) -> String {
    let port = port(guarded);
    let line = format!(
        "--silent --noproxy * --output /dev/null --write-out %{{http_code}} --cacert ours.pem \
         --resolve guard.example:{port}:127.0.0.1 --header X-User:ana {flags} \
         https://guard.example:{port}/wards/4"
    );
    let mut curl = Command::new("curl");
    let output = curl.args(line.split_whitespace()).current_dir(guarded.cluster.dir()).output();
    String::from_utf8(output.await.unwrap().stdout).unwrap()
}

#[tokio::test]
async fn only_a_request_with_the_secret_passes_and_the_application_never_sees_that() {
    let guarded = exposed("--secret-file=DIR/secret --shadow").await;
    assert_eq!(curl(&guarded, "").await, "403");
    assert_eq!(curl(&guarded, &format!("--header Inforce-Secret:{SECRET}0")).await, "403");
    assert_eq!(guarded.metric("requests_total{result=\"stranger\"}").await, 2);
    assert_eq!(curl(&guarded, &format!("--header Inforce-Secret:{SECRET}")).await, "200");
    let requests = guarded.scene.requests.lock().unwrap().clone();
    assert!(requests.len() == 1 && !requests[0].contains(SECRET), "{requests:?}");
}

#[tokio::test]
async fn only_the_certificate_of_the_front_proxy_passes() {
    let guarded = exposed(CLIENT).await;
    assert_eq!(curl(&guarded, "").await, "000");
    for (holder, status) in [("laptop", "000"), ("foreign", "000"), ("proxy", "200")] {
        let flags = format!("--cert {holder}.pem --key {holder}.key");
        assert_eq!(curl(&guarded, &flags).await, status, "{holder}");
    }
    assert_eq!(guarded.scene.requests.lock().unwrap().len(), 1);
}

/// An idle connection of the front proxy's own lasts for longer than the test waits.
#[tokio::test]
async fn a_stranger_who_says_nothing_loses_his_place() {
    let encrypted = exposed(CLIENT).await;
    let secret = encrypted.cluster.dir().join("secret");
    let plain = Guarded::start(&format!("--secret-file={}", secret.display())).await;
    let wait = async |address: SocketAddr| {
        let mut silent = TcpStream::connect(address).await.unwrap();
        _ = timeout(TIMEOUT, silent.read(&mut [0])).await.expect("it is still open");
    };
    tokio::join!(wait(plain.address()), wait(([127, 0, 0, 1], port(&encrypted)).into()));
}

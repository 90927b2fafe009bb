//! One-time tokens, by which a server gets its certificate, and renewals.
//!
//! A [`Token`] is itself a short-lived certificate with its key, good for one purpose only. So the
//! ordinary handshake proves its name, its expiry and the cluster's authority, and no port is open
//! to strangers. A renewal is the same [`Request`], under the server's own certificate.

mod renewal;
mod server;
mod token;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use renewal::keep_renewed;
pub use server::{Error, Server};
pub use token::{BadToken, Token};

/// A node takes one request in this time from each server. Each is an entry in the audit trail,
/// which a hostile server must not be able to flood.
pub const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// The one message that a server sends on an enrolment link. Its name is in its certificate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    /// The key to certify, as a `SubjectPublicKeyInfo`.
    pub public_key: Vec<u8>,
}

/// A node's answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The certificate and its chain, in PEM.
    Issued(String),
    /// Why no node will issue it.
    Refused(String),
    /// Why this node cannot just now.
    Unavailable(String),
}

#[cfg(test)]
#[test]
fn golden() {
    let golden = inforce_golden::Golden::default();
    golden.shape::<(Request, Reply)>("an enrolment link").shape::<Token>("a token").check("enrol");
}

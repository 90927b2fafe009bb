//! Mutually authenticated, framed connections between nodes, caches and operators.
//!
//! A [`Dialer`] and a [`Listener`] make a [`Link`] for one [`Purpose`]. Each end has proven its
//! [`Identity`] by then, and a role that may not use the purpose has been turned away. This crate
//! does not interpret the frames.

#[cfg(feature = "authority")]
mod authority;
mod budget;
mod certificate;
mod chunk;
mod credentials;
mod error;
mod frame;
mod generation;
#[cfg(test)]
mod golden;
mod handshake;
mod identity;
mod inbound;
mod link;
mod listener;
mod pool;
mod purpose;
mod quota;
mod receiver;
mod reloader;
mod revocations;
mod sender;
mod shared_sender;
mod socket;
mod spool;
mod wire;

#[cfg(feature = "authority")]
pub use authority::{
    Authority, AuthorityError, BACKDATED, ISSUER_FILE, ISSUER_KEY_FILE, Issued, Issuer, new_key,
};
pub use budget::FileBudget;
pub use certificate::{Certificate, MAY_HOLD, Placement, SCOPED_NAME};
pub use credentials::{
    BadSignature, CA_FILE, CERT_FILE, CRL_FILE, Credentials, CredentialsError, KEY_FILE,
    RevertDetector, Signature, Signers, Tenure, read_revoked,
};
pub use error::LinkError;
pub use frame::Frame;
pub use generation::Generation;
pub use handshake::{Acceptor, Dialer, HANDSHAKE_TIMEOUT};
pub use identity::{BadIdentity, Identity};
pub use inforce_protocol::NodeAddress;
pub use link::Link;
pub use listener::{Arrival, Limits, Listener};
pub use purpose::{MAX_FRAME_BYTES, Purpose};
pub use receiver::Receiver;
pub use reloader::Reloader;
pub use revocations::Revocations;
pub use sender::Sender;
pub use shared_sender::SharedSender;
pub use socket::UnderWay;
pub use spool::{Spool, Spooler};
pub use wire::Wire;

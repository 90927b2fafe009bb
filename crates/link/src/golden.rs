//! The formats of links, and of what caches and nodes say on them, held to their golden file.

use inforce_golden::Golden;
use inforce_protocol::sharing::{Digests, Fallback, Offer, Source, Ticket};
use inforce_protocol::{FromFeeder, Head, LeaseReply, ToFeeder, ToGrantor, Version};

use crate::chunk::Chunk;
use crate::handshake::Verdict;
use crate::{Frame, Purpose};

#[test]
fn links() {
    Golden::default()
        .bytes("a frame", &Frame::encode(&(300_u64, "text")).0)
        .bytes("a protocol", &Purpose::Feed.protocols(Version::OLDEST).next().unwrap())
        .shape::<Verdict>("the end of a handshake")
        .shape::<Chunk>("a piece of a long message")
        .shape::<(ToGrantor, LeaseReply)>("a lease link")
        .shape::<(ToFeeder, FromFeeder)>("a feed link")
        .shape::<(Offer, Source, Ticket, Digests, Fallback)>("a share link")
        .shape::<(Head, Vec<crate::NodeAddress>)>("the start of a checkpoint")
        .shape::<inforce_protocol::cache::Histories>("what a cache knows while it loads")
        .check("link");
}

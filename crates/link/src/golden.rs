//! The formats of links, and of what caches and nodes say on them, held to their golden file.

use inforce_golden::Golden;
use inforce_protocol::proof::{
    Issued, MAX_TIES, NodeTag, Pass, Reading, Reply, Statement, Thinning, Tie, Ties, Weight,
};
use inforce_protocol::sharing::{Digests, Fallback, Offer, Source, Ticket};
use inforce_protocol::{
    Foundings, FromFeeder, FromNode, FromRelay, Head, Mark, Moment, Origin, Position,
    RecordRequest, ToFeeder, ToNode, ToRelay, Version,
};

use crate::chunk::Chunk;
use crate::handshake::Verdict;
use crate::{Frame, Purpose};

const PASS: Pass = Pass { ticket: 7, key: [3; 16] };

fn reply() -> Reply {
    let floor = Mark { position: Position(5), hash: 6 };
    let tie =
        Tie { peer: NodeTag(11), pinged: Moment(12), answered: Moment(13), vouched: Position(14) };
    let ties = Ties { own: NodeTag(10), list: [tie; MAX_TIES] };
    let statement = Statement { origin: Origin(4), floor, unix_ms: 8, weight: Weight::Vote, ties };
    let reading = Reading { start: 1, boot: 2, at: Moment(3) };
    Reply { nonce: 9, reading, statement: Some(statement), thinning: Thinning::of(2) }
}

#[test]
fn links() {
    Golden::default()
        .bytes("a frame", &Frame::encode(&(300_u64, "text")).0)
        .bytes("a protocol", &Purpose::Feed.protocols(Version::OLDEST).next().unwrap())
        .shape::<Verdict>("the end of a handshake")
        .shape::<Chunk>("a piece of a long message")
        .shape::<(ToRelay, FromRelay)>("a lease link")
        .shape::<(ToNode, FromNode)>("an uplink")
        .shape::<(ToFeeder, FromFeeder)>("a feed link")
        .shape::<(Offer, Source, Ticket, Digests, Fallback)>("a share link")
        .shape::<(Head, Vec<crate::NodeAddress>)>("the start of a checkpoint")
        .shape::<RecordRequest>("a link for founding records")
        .shape::<(Foundings, Vec<crate::NodeAddress>)>("a cache's founding records")
        .shape::<Issued>("a link for passes")
        .bytes("a request for a proof", &PASS.request(9))
        .bytes("its reply", &PASS.reply(&reply()))
        .shape::<inforce_protocol::late::LateServers>("what may follow a relay's report")
        .check("link");
}

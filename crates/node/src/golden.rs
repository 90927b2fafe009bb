//! The formats of log entries, snapshots and gossip, held to their golden file.

use std::fs;

use inforce_api::{Safeguard, WriteRequest};
use inforce_audit::{InForceStamp, SegmentStore, Trail, TrailInput};
use inforce_golden::Golden;
use inforce_ledger::{Outcome, Request};
use inforce_log::{Body, Committed, Stamp};
use inforce_rights::{Credential, Refusal};
use inforce_state::command::{Command, Edition};
use inforce_state::provision::Answer;
use inforce_state::snapshot::{
    Additions, FifthAdditions, FourthAdditions, Snapshot, ThirdAdditions,
};
use inforce_state::{Consequences, State};
use serde_json::{Value, json};

use crate::leases::gossip::{self, Message};

const DAY_MS: u64 = 86_400_000;

#[test]
fn shapes() {
    Golden::default()
        .shape::<Message>("gossip")
        .shape::<gossip::Missing>("what follows gossip")
        .shape::<gossip::Answer>("the answer to gossip")
        .shape::<(Edition, Command, Request, Vec<Safeguard>)>("a log entry")
        .shape::<crate::leases::statements::Floor>("what follows that answer")
        .shape::<(Result<Outcome, Refusal>, Answer)>("the reply to an entry")
        .shape::<(Snapshot, Additions, ThirdAdditions)>("the end of a snapshot")
        .shape::<FourthAdditions>("what follows that from version 13 on")
        .shape::<FifthAdditions>("what follows that from version 14 on")
        .shape::<inforce_protocol::node::OwnHistory>("a node's founding records")
        .check("node");
}

/// What is encoded by hand, as it comes of 2 writes. A day between them seals a segment.
#[test]
fn samples() {
    let first = json!([
        {"op": "grant", "subject": "nurses", "action": "carer", "resource": "ward/4"},
        {"op": "grant", "subject": "bo", "action": "read", "resource": "chart/1",
         "expires_at": "2030-01-31T17:00:00Z"},
        {"op": "join", "subject": "ana", "group": "nurses"},
        {"op": "define_role", "role": "carer", "actions": ["read", "write"]},
        {"op": "set_parent", "resource": "chart/1", "parent": "ward/4"},
        {"op": "suspend", "subject": "bo"},
    ]);
    let second = json!([{"op": "revoke_all", "subject": "ana"}]);
    let dir = tempfile::tempdir().unwrap();
    let mut golden = Golden::default();
    let mut state = State::empty_at(inforce_protocol::Version::default()).unwrap();
    let mut trail = Trail::default();
    for (day, changes) in [(1, first), (2, second)] {
        let command = write(day, changes);
        let mut consequences = Consequences::default();
        golden = golden.bytes("an entry", &command);
        let stamp = Stamp { run_id: 1, unix_ms: day * DAY_MS, lead_ms: 0, steady_ms: day };
        let body = Body::Proposed { stamp, command: Some(command) };
        let entry = Committed { position: state.ledger.position().next(), term: 1, body };
        state.apply(&entry, &mut consequences).unwrap();
        golden = golden.bytes("its delta", &consequences.delta.encode());
        let Some(TrailInput::Event(event)) = consequences.news.pop() else { panic!("no event") };
        trail.record(*event, &SegmentStore::open(dir.path()).unwrap()).unwrap();
    }
    let mut snapshot = Vec::new();
    state.snapshot(|| Ok(trail))(&mut snapshot).unwrap();
    let segment = fs::read(fs::read_dir(&dir).unwrap().next().unwrap().unwrap().path()).unwrap();
    golden.bytes("an audit segment", &segment).bytes("a snapshot", &snapshot).check("samples");
}

fn write(id: u64, changes: Value) -> bytes::Bytes {
    let request = json!({"id": id.to_string(), "reason": "a sample", "changes": changes});
    let request: WriteRequest = serde_json::from_value(request).unwrap();
    Command::Write {
        credential: Credential::Root,
        in_force: InForceStamp::default(),
        first_sent: None,
    }
    .encode_with(&(Request::new(&request, "root"), &request.refuse))
}

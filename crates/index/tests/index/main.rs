//! The index on real shared memory. Its interleavings are tested beside the source, under loom.

mod damage;
mod decoders;
mod endings;
mod fork;
mod history;
mod lifecycle;
mod memory;
mod model;
mod proofs;
mod recycling;
mod reference;
mod scopes;
mod starts;
mod walks;
mod watchlist;

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use inforce_index::{Delta, Edge, Id, Pinned, Question, ReadError, Reader, Space, Writer};
use inforce_protocol::{Incarnation, Moment, Origin};

const FOREVER: Moment = Moment(u64::MAX);
const INCARNATION: Incarnation = Incarnation([7; 16]);

/// A directory in shared memory that is fit for a region, whatever the umask.
fn region_dir() -> tempfile::TempDir {
    let private = Permissions::from_mode(0o700);
    tempfile::Builder::new().permissions(private).tempdir_in("/dev/shm").unwrap()
}

/// An empty region that answers for ever.
fn open_writer(place: Option<&Path>) -> Writer {
    let writer = Writer::create(place, Origin(1), INCARNATION).unwrap();
    writer.gate().set_deadline(FOREVER);
    writer.install().unwrap();
    writer
}

fn apply(writer: &mut Writer, delta: &Delta) {
    writer.apply(&delta.encode(), writer.position().next()).unwrap();
}

fn snapshot(pinned: &Pinned) -> Vec<u8> {
    let mut bytes = Vec::new();
    pinned.write_snapshot(&mut bytes).unwrap();
    bytes
}

fn check(reader: &Reader, [subject, action, resource]: [&str; 3]) -> Result<bool, ReadError> {
    let mut allowed = [false];
    reader.check(&[Question::new(subject, action, resource)], &mut allowed).map(|_| allowed[0])
}

const ANA_READS_CHART: [&str; 3] = ["ana", "read", "chart"];

/// Names [`ANA_READS_CHART`], each with id zero, and grants or revokes it.
fn ana_reads_chart(present: bool) -> Delta {
    let mut delta = Delta::default();
    for (space, name) in Space::ALL.into_iter().zip(ANA_READS_CHART) {
        delta.set_name(space, Id(0), Some(name));
    }
    delta.set_edge(Edge::grant(Id(0), Id(0), Id(0)), present);
    delta
}

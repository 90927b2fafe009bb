//! A loaded copy of the state, with which an incarnation begins.

use std::io::Read;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use inforce_index::machine::fresh_nonce;
use inforce_index::{WriteError, Writer};
use inforce_protocol::{AgentId, CertificateId, Head, Incarnation};

/// The heaviest calls, of 1,000 checks each, take a fraction of this.
const TIME_FOR_A_CALL: Duration = Duration::from_secs(1);

/// What the log calls this process while it has holds (L8).
pub(crate) static THIS_AGENT: LazyLock<AgentId> = LazyLock::new(|| AgentId(fresh_nonce()));

/// A name that the machine does not choose again, even if it is put back to a snapshot.
pub fn new_incarnation() -> Incarnation {
    static LOADS: AtomicU16 = AtomicU16::new(0);
    Incarnation::first(*THIS_AGENT, LOADS.fetch_add(1, Relaxed), fresh_nonce())
}

/// A new region that holds a snapshot, with no deadline and no path for workers yet.
pub struct State {
    /// The name in the region's label.
    pub incarnation: Incarnation,
    /// What the region holds.
    pub head: Head,
    /// The region's one writer.
    pub writer: Writer,
    /// Whether it was reached from other seeds than the present ones, and so may be another cluster's.
    pub(crate) is_doubtful: bool,
    /// The [suppliers](crate::suppliers) that its checkpoint lists.
    pub(crate) suppliers: Vec<CertificateId>,
}

impl State {
    /// Loads the snapshot that `head` describes. A snapshot always gets a new region and a new
    /// incarnation, because it may be older than what the last region showed (C6).
    pub(crate) fn load(
        path: Option<&Path>,
        head: Head,
        snapshot: impl Read,
    ) -> Result<Self, WriteError> {
        let incarnation = new_incarnation();
        let mut writer = match Writer::create(path, head.history.origin(), incarnation) {
            Err(WriteError::NoRoom { .. }) => return Err(inforce_index::no_room_for(snapshot)),
            created => created?,
        };
        writer.load(snapshot, head.history.position())?;
        writer.give_readers_time(TIME_FOR_A_CALL);
        Ok(Self { incarnation, head, writer, is_doubtful: false, suppliers: Vec::new() })
    }

    #[cfg(test)]
    pub(crate) fn empty() -> Self {
        let head = Head { history: Default::default(), membership: Default::default() };
        let source = Writer::create(None, head.history.origin(), Incarnation([0; 16])).unwrap();
        let mut snapshot = Vec::new();
        source.pin().write_snapshot(&mut snapshot).unwrap();
        Self::load(None, head, &snapshot[..]).unwrap()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use inforce_index::{Delta, Id, Space};

    use super::*;

    /// The region's size once a state of 1 MB has been replaced 8 times, unless that took too long.
    fn bytes_after_quick_batches() -> Option<u64> {
        let mut writer = State::empty().writer;
        let began = Instant::now();
        for round in 0..8 {
            let mut delta = Delta::default();
            for id in 0..1_000 {
                let name = format!("{round}-{id}") + &"x".repeat(1_000);
                delta.set_name(Space::Subject, Id(id), Some(&name));
            }
            writer.apply(&delta.encode(), writer.position().next()).unwrap();
        }
        (began.elapsed() < TIME_FOR_A_CALL).then(|| writer.bytes())
    }

    #[test]
    fn a_loaded_state_keeps_what_a_heavy_call_may_still_be_reading() {
        let bytes = (0..60).find_map(|_| bytes_after_quick_batches()).unwrap();
        assert!(bytes > 6 << 20, "{bytes} bytes");
    }
}

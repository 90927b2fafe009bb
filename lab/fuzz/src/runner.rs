//! Applies entries as a node does, writes their audit records, and holds each to its budget.

use std::time::Duration;

use bytes::Bytes;
use inforce_api::{AuditOutcome, MAX_CHANGES, MAX_REQUEST_BYTES, WriteRequest};
use inforce_audit::{Event, EventKind, SegmentStore, Trail, TrailInput};
use inforce_ledger::{Op, Outcome, Request};
use inforce_rights::{Act, Actor, Refusal};
use inforce_scim::{Id, MAX_UNLISTED, Operation, Projection, View};
use inforce_standalone::{Answer, Applied, Entry, Progress, Standalone};
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

/// Memory, as docs/limits.md states it.
const BASE_BYTES: usize = 32 << 20;
/// The entry that fills a segment of the audit trail also pays for the filter of its 8 MiB.
const SEALING_BYTES: u64 = 96 << 20;
const BYTES_PER_BYTE: usize = 5;
const BYTES_PER_ITEM: usize = 1 << 10;

/// CPU time for which the log is held. It is several times the usual, so that only work that
/// grows faster than the request fails, whatever the machine.
const BASE_TIME: Duration = Duration::from_millis(50);
const TIME_PER_BYTE: Duration = Duration::from_nanos(10);
const TIME_PER_ITEM: Duration = Duration::from_micros(10);
const SLOWDOWN: u32 = if cfg!(debug_assertions) { 3 } else { 1 };

/// A receipt does not hold the log. Its searches may cost as much as this many more changes.
const RECEIPT_ITEMS: usize = 20_000;

/// What a request carries and removes.
#[derive(Clone, Copy, Debug, Default)]
struct Size {
    /// The entry, and the names of each fact that it removes.
    bytes: usize,
    /// Changes, listed actions, members and removed facts.
    items: usize,
    removed: usize,
}

pub(crate) struct Runner {
    pub(crate) node: Standalone,
    /// What the next entry counts as, besides what it carries and removes.
    allowance: Size,
    trail: Trail,
    store: SegmentStore,
    _directory: TempDir,
    /// The longest hold of the log, and by what.
    longest: (Duration, String),
    /// The reply to the last entry.
    reply: Bytes,
    applied: usize,
    refused: usize,
}

impl Runner {
    pub(crate) fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self {
            node: Standalone::new(1_800_000_000_000),
            allowance: Size::default(),
            trail: Trail::default(),
            store: SegmentStore::open(directory.path()).unwrap(),
            _directory: directory,
            longest: Default::default(),
            reply: Bytes::new(),
            applied: 0,
            refused: 0,
        }
    }

    /// Each of these returns whether the request applied. `what` names it in a failure.
    pub(crate) fn write(&mut self, what: &str, actor: &Actor, request: &WriteRequest) -> bool {
        let entry = Entry::Write(actor, request).encode();
        let changes = Request::new(request, &actor.name).changes;
        let size = Size { bytes: entry.len(), items: request.weight() + RECEIPT_ITEMS, removed: 0 };
        let baseline = self.node.ledger().baseline(&changes);
        let started = thread_time();
        let receipt =
            allocation_counter::measure(|| drop(baseline.receipt(&changes, self.node.now_ms)));
        let time = thread_time() - started;
        let memory = receipt.bytes_max as usize;
        size.judge(&format!("the receipt of {what}"), time, memory);
        self.run(what, &entry, request.weight(), false)
    }

    /// The same by root. Like a client, it sends a request again if that had to wait for a sweep.
    pub(crate) fn write_patiently(&mut self, what: &str, request: &WriteRequest) -> bool {
        while !self.write(what, &Actor::root(), request) {
            let outcome = postcard::from_bytes::<Result<Outcome, Refusal>>(&self.reply).unwrap();
            if !outcome.is_ok_and(Outcome::must_wait) {
                return false;
            }
            while self.node.ledger().needs_sweep() {
                self.sweep();
            }
        }
        true
    }

    pub(crate) fn provision(&mut self, what: &str, operation: &Operation) -> bool {
        let arrived = self.node.ledger().position();
        let entry = Entry::Provision(&Actor::root(), operation, arrived).encode();
        // The provider's own list may hold members whom an administrator has taken out already.
        let emptied = match *operation {
            Operation::Delete(id) => self.members(id),
            Operation::Revise(id, ref revision) if revision.clears_members() => self.members(id),
            _ => None,
        };
        loop {
            self.allowance.items += emptied.unwrap_or(0).min(MAX_UNLISTED);
            let applied = self.run(what, &entry, operation.members(), true);
            if !matches!(postcard::from_bytes::<Answer>(&self.reply), Ok(Ok(Ok(Progress::Partial))))
            {
                return applied;
            }
        }
    }

    /// How many members the provider has given a resource, if it exists.
    pub(crate) fn members(&self, id: Id) -> Option<usize> {
        let view =
            View { base: String::new(), projection: Projection::default(), reserve: |_| Ok(()) };
        Some(view.get(self.node.directory(), id).ok()?["members"].as_array().map_or(0, Vec::len))
    }

    /// A rename moves all that a name holds, and learns only on the way if that is too much. So it
    /// counts as a request at the limits.
    pub(crate) fn rename(&mut self, what: &str, operation: &Operation) -> bool {
        self.allowance = Size { bytes: MAX_REQUEST_BYTES, items: MAX_CHANGES, removed: 0 };
        self.provision(what, operation)
    }

    pub(crate) fn act(&mut self, what: &str, act: Act) -> bool {
        self.run(what, &Entry::Act(act.into()).encode(), 0, false)
    }

    pub(crate) fn expire(&mut self) -> bool {
        self.run("expiry", &Entry::Expire.encode(), 0, false)
    }

    pub(crate) fn sweep(&mut self) -> bool {
        self.run("a sweep", &Entry::Sweep.encode(), 0, false)
    }

    pub(crate) fn summary(&self) -> String {
        let Self { applied, refused, longest: (time, what), .. } = self;
        format!("{applied} applied and {refused} did not; the longest took {time:?}: {what}")
    }

    fn run(&mut self, what: &str, entry: &Bytes, items: usize, is_scim: bool) -> bool {
        // A node shares these with its HTTP server, so an act cannot change them in place.
        let _shared = self.node.administrators().clone();
        let mut held = Duration::ZERO;
        let mut outcome = None;
        let applying = allocation_counter::measure(|| {
            let started = thread_time();
            outcome = Some(self.node.apply(entry));
            held = thread_time() - started;
        });
        let Applied { reply, news, .. } = outcome.unwrap();
        self.reply = reply;
        let mut size = std::mem::take(&mut self.allowance);
        size.bytes += entry.len();
        size.items += items;
        let mut memory = applying.bytes_max;
        let mut applied = false;
        for news in news {
            let TrailInput::Event(event) = news else { continue };
            applied = event.outcome == AuditOutcome::Applied;
            size.add(&event, is_scim);
            let recording =
                allocation_counter::measure(|| self.trail.record(*event, &self.store).unwrap());
            let recording = recording.bytes_max.saturating_sub(SEALING_BYTES);
            memory = memory.max(applying.bytes_current.max(0) as u64 + recording);
        }
        *(if applied { &mut self.applied } else { &mut self.refused }) += 1;
        self.judge(what, size, held, memory as usize);
        applied
    }

    fn judge(&mut self, what: &str, size: Size, held: Duration, memory: usize) {
        size.judge(what, held, memory);
        if held > self.longest.0 {
            self.longest = (held, format!("{what}, {size:?}"));
        }
    }
}

impl Size {
    fn most_time(self) -> Duration {
        (BASE_TIME + TIME_PER_BYTE * self.bytes as u32 + TIME_PER_ITEM * self.items as u32)
            * SLOWDOWN
    }

    fn judge(self, what: &str, held: Duration, memory: usize) {
        let Size { bytes, items, .. } = self;
        let most_memory = BASE_BYTES + BYTES_PER_BYTE * bytes + BYTES_PER_ITEM * items;
        assert!(memory <= most_memory, "{memory} bytes, of {most_memory}, for {self:?}: {what}");
        let most_time = self.most_time();
        assert!(held <= most_time, "{held:?}, of {most_time:?}, for {self:?}: {what}");
        if held > most_time / 4 {
            println!("{:.0}% of its time: {what}", 100.0 * held.div_duration_f64(most_time));
        }
    }

    /// Adds what the entry removed. An identity provider's operation also counts as the write that
    /// it amounts to, but what that write adds counts only up to the limit on a request.
    fn add(&mut self, event: &Event, is_scim: bool) {
        let (request, effects) = match &event.kind {
            EventKind::Write(request, effects) | EventKind::ActWithWrite(_, request, effects) => {
                (Some(request), effects)
            }
            EventKind::Expiry(effects) => (None, effects),
            EventKind::Act(_) => return,
        };
        let implied = effects.implied();
        let facts = implied.spelled_out(String::as_str).unwrap();
        let removed = facts.iter().filter(|(_, added)| !added);
        removed.for_each(|(fact, _)| self.remove(fact.names()));
        let Some(request) = request.filter(|_| is_scim) else { return };
        let mut added_bytes = 0;
        for (op, &effective) in
            Request::decode(request).unwrap().changes.iter().zip(effects.effective())
        {
            let Some((fact, adds)) = op.fact() else { continue };
            if effective && (!adds || matches!(op, Op::Suspend { .. })) {
                self.remove(fact.names());
            } else if adds {
                added_bytes += fact.names().map(str::len).sum::<usize>();
                self.items += 1;
            }
        }
        // Only one that adds members can get as far as the limit before it is refused.
        let is_cut_short = event.outcome != AuditOutcome::Applied && self.items > 0;
        self.bytes +=
            if is_cut_short { MAX_REQUEST_BYTES } else { added_bytes.min(MAX_REQUEST_BYTES) };
    }

    fn remove<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        self.bytes += names.map(str::len).sum::<usize>();
        self.items += 1;
        self.removed += 1;
    }
}

/// Unlike the time on the wall, this does not grow while other programs have the CPU.
pub(crate) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

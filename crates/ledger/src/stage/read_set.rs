//! G2: all that a plan has read, in a form that the log can carry, and whether a touch meets it.
//!
//! Each read is a bit under a key. The key's top byte is its *class*: the kind of the read, and its
//! relation. The rest is a hash, or for a set its owner, so that 64 owners share a key. A collision
//! is a false alarm, which costs only time. Whether an entry applies depends on all of this, so after
//! a release a change here needs a new edition.

use std::sync::Arc;

use foldhash::HashMap;
use inforce_api::DEACTIVATED;
use inforce_index::{Concern, Edge, Id, Observer, Read, Relation, Space};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::PIECE;
use super::watch::{Touch, Touched};
use crate::batch::Step;
use crate::{Ledger, Op};

/// A commit of more steps is taken to meet any reads, since no entry has the time to look.
const MAX_COMPARED_STEPS: usize = 5_000;

const CLASS_SHIFT: u32 = 56;
const RELATION_BITS: u32 = 5;
const _: () = assert!(Relation::ALL.len() <= 1 << RELATION_BITS);

/// Stands for `Groups` in the reads of [`Concern::Joins`]. No ledger has an edge of it.
const JOINS: Relation = Relation::Withheld;

/// Anything besides edges that can be read and changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topic(u64);

impl Topic {
    /// Every plan has read this, so it stands for more changes than an entry can list.
    pub const ANYTHING: Self = Self(0);
    pub(super) const STORES: Self = Self(1);
    pub(super) const BINDINGS: Self = Self(2);
    const HIDDEN_NAME: Self = Self(3);
    const CLOCK: Self = Self(4);

    /// The thing of this `kind` that has this `name`.
    pub fn of(kind: &str, name: impl AsRef<[u8]>) -> Self {
        Self(xxh3_64_with_seed(name.as_ref(), xxh3_64(kind.as_bytes())))
    }

    pub(super) fn name(space: Space, name: &str) -> Self {
        Self(xxh3_64_with_seed(name.as_bytes(), space as u64))
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Topic,
    Edge,
    /// The edges with one owner and one target, of which any change counts, or only an addition.
    Run,
    GrowingRun,
    /// The same for a whole set.
    Set,
    GrowingSet,
    /// A set of which any part was read, and must not be removed.
    PartlyRead,
    /// A set that the plan has steps in.
    Written,
}

/// A key, and some of the bits under it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Bits(u64, u64);

impl Kind {
    fn class(self, relation: Relation) -> u64 {
        (self as u64) << RELATION_BITS | relation as u64
    }

    fn key(self, relation: Relation, rest: u64) -> u64 {
        self.class(relation) << CLASS_SHIFT | rest & ((1 << CLASS_SHIFT) - 1)
    }

    fn set(self, relation: Relation, Id(owner): Id) -> Bits {
        Bits(self.key(relation, (owner / u64::BITS).into()), 1 << (owner % u64::BITS))
    }

    /// The read of this kind that takes in `edge`.
    fn around(self, edge: Edge) -> Bits {
        let action = match self {
            Self::Edge => edge.action,
            Self::Run | Self::GrowingRun => Id(0),
            _ => return self.set(edge.relation, edge.from),
        };
        let ids = [edge.from, edge.to, action].map(|id| id.0.to_le_bytes());
        Bits(self.key(edge.relation, xxh3_64(ids.as_flattened())), 1)
    }
}

impl From<Topic> for Bits {
    fn from(Topic(hash): Topic) -> Self {
        Self(Kind::Topic.key(Relation::ALL[0], hash), 1)
    }
}

/// Says that joining `group` is a deactivation, and so meets no read of [`JOINS`].
fn deactivating(group: Id) -> Bits {
    Kind::Set.set(JOINS, group)
}

/// Notes what is read on one fork.
pub struct Reading {
    bits: Mutex<HashMap<u64, u64>>,
    /// Larger ids stand for names that the fork lacks.
    id_limits: [u32; Space::ALL.len()],
    has_bindings: bool,
}

impl Ledger {
    /// Starts to note what is read on this [fork](Self::fork).
    pub fn note_reads(&mut self) -> Arc<Reading> {
        let reading = Arc::new(Reading {
            bits: Mutex::default(),
            id_limits: Space::ALL.map(|space| self.index.view().id_limit(space)),
            has_bindings: self.has_bound_stores(),
        });
        reading.note_topic(Topic::ANYTHING);
        // An offboarding reads that name too, so its id stays what it is or the plan is spoilt.
        reading.add(self.index.view().id(Space::Subject, DEACTIVATED).map(deactivating));
        self.reverse.lens = self.index.observe(Some(reading.clone()));
        reading
    }
}

impl Observer for Reading {
    fn note(&self, read: Read<'_>) {
        let whole = |relation, owner| Edge::link(relation, owner, Id(0));
        let (kind, edge) = match read {
            Read::Name(space, name) => return self.note_topic(Topic::name(space, name)),
            Read::HiddenName => return self.note_topic(Topic::HIDDEN_NAME),
            Read::Edge(edge) => (Kind::Edge, edge),
            Read::Run(edge, Concern::All) => (Kind::Run, edge),
            Read::Run(edge, _) => (Kind::GrowingRun, edge),
            Read::Set(relation, owner, Concern::All) => (Kind::Set, whole(relation, owner)),
            Read::Set(relation, owner, _) => (Kind::GrowingSet, whole(relation, owner)),
        };
        if edge.from.0 < self.id_limits[edge.relation.space() as usize] {
            let minds_removals = !matches!(kind, Kind::GrowingRun | Kind::GrowingSet);
            let partly = minds_removals.then(|| Kind::PartlyRead.around(edge));
            let bits = match read {
                Read::Set(Relation::Groups, owner, Concern::Joins) => kind.set(JOINS, owner),
                _ => kind.around(edge),
            };
            self.add(partly.into_iter().chain([bits]));
        }
    }

    fn allows_step(&self) -> bool {
        true
    }
}

impl Reading {
    fn add(&self, reads: impl IntoIterator<Item = Bits>) {
        let mut all = self.bits.lock();
        reads.into_iter().for_each(|Bits(key, bits)| *all.entry(key).or_default() |= bits);
    }

    /// Notes a read outside the ledger.
    pub fn note_topic(&self, topic: Topic) {
        self.add([topic.into()]);
    }

    /// Notes that any change to a store or a binding counts.
    pub fn note_stores(&self) {
        self.add([Topic::STORES, Topic::BINDINGS].map(Bits::from));
    }

    /// Whether that has been noted.
    pub fn has_noted_stores(&self) -> bool {
        let Bits(key, bits) = Topic::STORES.into();
        self.bits.lock().get(&key).is_some_and(|noted| noted & bits == bits)
    }

    /// Notes what `changes` depend on of those.
    pub fn note_changes(&self, changes: &[Op<'_>]) {
        let has_memberships =
            changes.iter().any(|it| matches!(it, Op::Join { .. } | Op::Leave { .. }));
        let has_tuples =
            changes.iter().any(|it| it.tuple().is_some() || matches!(it, Op::RevokeAll { .. }));
        if has_tuples || (has_memberships && self.has_bindings) {
            self.note_stores();
        }
        self.add(has_memberships.then_some(Topic::BINDINGS.into()));
    }

    /// Notes a plan's `steps`, and the names that it took to be `absent`.
    pub(super) fn note_plan<'a>(
        &self,
        steps: &[Step],
        absent: impl Iterator<Item = (Space, &'a str)>,
    ) {
        self.add(absent.map(|(space, name)| Topic::name(space, name).into()));
        self.add(steps.iter().map(|step| Kind::Written.around(step.edge)));
        let expires = |step: &Step| step.outcome.is_some_and(|it| it.expiry().is_some());
        self.add(steps.iter().any(expires).then_some(Topic::CLOCK.into()));
    }

    /// Takes all that has been noted.
    pub fn finish(&self) -> ReadSet {
        let all = std::mem::take(&mut *self.bits.lock());
        let mut all = Vec::from_iter(all.into_iter().map(|(key, bits)| Bits(key, bits)));
        all.sort_unstable_by_key(|it| it.0);
        let mut reads = ReadSet::default();
        all.chunks(PIECE).for_each(|part| reads.push(ReadSetPart(part.into())));
        reads
    }
}

/// All that a plan has read. A clone shares its memory. It is part of a snapshot's format.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReadSet {
    /// In the order of their keys. None is empty.
    parts: Vec<ReadSetPart>,
    /// A bit for each class that has any key, which spares most searches.
    classes: [u64; 4],
    digest: u64,
}

/// As much of a [`ReadSet`] as one entry brings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSetPart(Arc<[Bits]>);

impl ReadSet {
    /// What to [`push`](Self::push) to make a copy.
    pub fn parts(&self) -> &[ReadSetPart] {
        &self.parts
    }

    /// Adds the next part. One that it has already does no harm.
    pub fn push(&mut self, part: ReadSetPart) {
        let last = self.parts.last().and_then(|it| it.0.last());
        if part.0.first().map(|it| it.0) <= last.map(|it| it.0) {
            return;
        }
        for &Bits(key, bits) in part.0.iter() {
            let class = key >> CLASS_SHIFT;
            self.classes[class as usize / 64] |= 1 << (class % 64);
            self.digest =
                xxh3_64_with_seed([key, bits].map(u64::to_le_bytes).as_flattened(), self.digest);
        }
        self.parts.push(part);
    }

    /// Tells a whole copy from any other.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Whether any of it may have changed.
    pub fn meets(&self, touched: &Touched) -> bool {
        !touched.is_complete || touched.touches.iter().any(|touch| self.meets_touch(touch))
    }

    fn meets_touch(&self, touch: &Touch) -> bool {
        match *touch {
            Touch::Topic(topic) => self.contains(topic.into()),
            Touch::Edge(edge, is_new) => self.meets_edge(edge, is_new),
            Touch::Set(Relation::Departures, _) => {
                self.has_tuples(Kind::PartlyRead) || self.has_tuples(Kind::Written)
            }
            Touch::Set(relation, owner) => {
                let reverse = Edge::link(relation, owner, owner).reversed();
                self.contains(Kind::PartlyRead.set(relation, owner))
                    || self.contains(Kind::Written.set(relation, owner))
                    || reverse.is_some_and(|it| self.has(Kind::PartlyRead, it.relation))
            }
            Touch::Clock => {
                let grants = [Relation::Grants, Relation::Holders];
                self.contains(Topic::CLOCK.into())
                    || self.has_tuples(Kind::PartlyRead)
                    || grants.iter().any(|&it| self.has(Kind::PartlyRead, it))
            }
            Touch::Commit(ref steps) => {
                steps.len() > MAX_COMPARED_STEPS
                    || self.contains(Topic::HIDDEN_NAME.into())
                    || steps.iter().any(|(edge, it)| self.meets_edge(edge, it.outcome().is_some()))
            }
        }
    }

    fn meets_edge(&self, edge: Edge, is_new: bool) -> bool {
        let kinds = [Kind::Edge, Kind::Run, Kind::Set, Kind::GrowingRun, Kind::GrowingSet];
        let kinds = if is_new { &kinds[..] } else { &kinds[..3] };
        let meets = |edge: Edge| {
            kinds.iter().any(|&it| self.has(it, edge.relation) && self.contains(it.around(edge)))
        };
        let is_join = is_new && edge.relation == Relation::Groups;
        [Some(edge), edge.reversed()].into_iter().flatten().any(meets)
            || (is_join
                && self.contains(Kind::GrowingSet.set(JOINS, edge.from))
                && !self.contains(deactivating(edge.to)))
    }

    fn has(&self, kind: Kind, relation: Relation) -> bool {
        let class = kind.class(relation);
        self.classes[class as usize / 64] >> (class % 64) & 1 == 1
    }

    fn has_tuples(&self, kind: Kind) -> bool {
        let of_tuples = |it: &Relation| it.holds_tuples() || *it == Relation::Tombstones;
        Relation::ALL.into_iter().filter(of_tuples).any(|it| self.has(kind, it))
    }

    fn contains(&self, Bits(key, bits): Bits) -> bool {
        let begun = self.parts.partition_point(|part| part.0[0].0 <= key);
        self.parts[..begun].last().is_some_and(|ReadSetPart(part)| {
            part.binary_search_by_key(&key, |it| it.0).is_ok_and(|at| part[at].1 & bits != 0)
        })
    }
}

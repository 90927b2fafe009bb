//! G2: tells whether what was worked out on a fork still holds.
//!
//! A watch notes all that is read on its fork, and the ledger tells it what each later entry has
//! touched. If the two meet, the work is spoilt. Only the node that planned has a watch, so none of
//! this is replicated, and a false alarm costs only time.

use std::sync::{Arc, Weak};

use foldhash::{HashMap, HashSet};
use inforce_api::DEACTIVATED;
use inforce_index::{Concern, Edge, Id, Observer, Read, Relation, Space};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::StagedSteps;
use crate::batch::Step;
use crate::stores::Stores;
use crate::{Growth, Ledger, Op, fold_subject};

/// Something that an entry has changed.
#[derive(Clone)]
pub(crate) enum Touch {
    /// The hash of a name that came or went, or of one of the directory's.
    Name(u64),
    /// An edge, and whether it is new.
    Edge(Edge, bool),
    /// A set that has ended whole.
    Set(Relation, Id),
    /// Any number of edges have expired.
    Clock,
    /// A stage has committed these steps, and its names are no longer hidden.
    Commit(StagedSteps),
}

impl Touch {
    pub(crate) fn name(space: Space, name: &str) -> Self {
        Self::Name(hash(space, name))
    }
}

fn hash(space: Space, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), space as u64)
}

fn hash_in_directory(name: &str) -> u64 {
    xxh3_64_with_seed(fold_subject(name).as_bytes(), Space::ALL.len() as u64)
}

type Touches = Mutex<Vec<Touch>>;

/// The watches that a ledger must tell. The lock only lets a shared ledger be forked.
#[derive(Default)]
pub(crate) struct Watches(Mutex<Vec<Weak<Touches>>>);

impl Watches {
    /// Calls `touches` only if somebody is watching.
    pub(crate) fn tell<T: IntoIterator<Item = Touch>>(&self, touches: impl FnOnce() -> T) {
        let mut watches = self.0.lock();
        watches.retain(|it| it.strong_count() > 0);
        if !watches.is_empty() {
            let touches = Vec::from_iter(touches());
            let live = watches.iter().filter_map(Weak::upgrade);
            live.for_each(|it| it.lock().extend_from_slice(&touches));
        }
    }
}

/// What has been read on one fork, and what has been touched since it was taken.
pub struct Watch {
    reads: Arc<Noting>,
    touches: Arc<Touches>,
    stores: Stores,
}

#[derive(Default)]
struct Noting(Mutex<Reads>);

#[derive(Default)]
struct Reads {
    names: HashSet<u64>,
    has_hidden_name: bool,
    edges: HashSet<Edge>,
    /// The first possible edge of each.
    runs: HashMap<Edge, Concern>,
    /// Those of which any change counts, and those of which only an addition does.
    sets: Sets,
    growing_sets: Sets,
    /// Those of which any part was read, and must not be removed.
    partly_read: Sets,
    /// Those that the plan has steps in.
    written: Sets,
    has_expiries: bool,
    has_memberships: bool,
    has_tuples: bool,
    /// Larger ids stand for names that the fork lacks.
    id_limits: [u32; Space::ALL.len()],
}

/// Sets, by their relations and owners. Owners lie 64 to a word, since there may be millions.
#[derive(Default)]
struct Sets {
    words: HashMap<(Relation, u32), u64>,
    /// A bit for each relation that has any.
    relations: u32,
}

impl Sets {
    fn insert(&mut self, relation: Relation, Id(id): Id) {
        *self.words.entry((relation, id / u64::BITS)).or_default() |= 1 << (id % u64::BITS);
        self.relations |= 1 << relation as u32;
    }

    fn contains(&self, relation: Relation, Id(id): Id) -> bool {
        let word = || self.words.get(&(relation, id / u64::BITS));
        self.has(relation) && word().is_some_and(|word| word >> (id % u64::BITS) & 1 == 1)
    }

    fn has(&self, relation: Relation) -> bool {
        self.relations >> relation as u32 & 1 == 1
    }

    fn has_tuples(&self) -> bool {
        Relation::ALL
            .into_iter()
            .any(|it| self.has(it) && (it.holds_tuples() || it == Relation::Tombstones))
    }
}

fn run_of(edge: Edge) -> Edge {
    Edge { action: Id(0), ..edge }
}

impl Observer for Noting {
    fn note(&self, read: Read<'_>) {
        let reads = &mut *self.0.lock();
        let (relation, owner, concern) = match read {
            Read::Name(space, name) => return reads.names.extend([hash(space, name)]),
            Read::HiddenName => {
                reads.has_hidden_name = true;
                return;
            }
            Read::Edge(edge) => (edge.relation, edge.from, Concern::All),
            Read::Run(edge, concern) => (edge.relation, edge.from, concern),
            Read::Set(relation, owner, concern) => (relation, owner, concern),
        };
        if owner.0 >= reads.id_limits[relation.space() as usize] {
            return;
        }
        if concern == Concern::All {
            reads.partly_read.insert(relation, owner);
        }
        match (read, concern) {
            (Read::Edge(edge), _) => _ = reads.edges.insert(edge),
            (Read::Run(edge, _), Concern::All) => _ = reads.runs.insert(run_of(edge), concern),
            (Read::Run(edge, _), _) => _ = reads.runs.entry(run_of(edge)).or_insert(concern),
            (_, Concern::All) => reads.sets.insert(relation, owner),
            (_, Concern::Additions) => reads.growing_sets.insert(relation, owner),
        }
    }

    fn allows_step(&self) -> bool {
        true
    }
}

impl Reads {
    fn meets(&self, touch: &Touch) -> bool {
        match *touch {
            Touch::Name(hash) => self.names.contains(&hash),
            Touch::Edge(edge, is_new) => self.meets_edge(edge, is_new),
            Touch::Set(Relation::Departures, _) => {
                self.partly_read.has_tuples() || self.written.has_tuples()
            }
            Touch::Set(relation, owner) => {
                let reverse = Edge::link(relation, owner, owner).reversed();
                self.partly_read.contains(relation, owner)
                    || self.written.contains(relation, owner)
                    || reverse.is_some_and(|it| self.partly_read.has(it.relation))
            }
            Touch::Clock => {
                self.has_expiries
                    || self.partly_read.has_tuples()
                    || [Relation::Grants, Relation::Holders]
                        .iter()
                        .any(|&it| self.partly_read.has(it))
            }
            Touch::Commit(ref steps) => {
                self.has_hidden_name
                    || steps.iter().any(|(edge, it)| self.meets_edge(edge, it.outcome().is_some()))
            }
        }
    }

    fn meets_edge(&self, edge: Edge, is_new: bool) -> bool {
        [Some(edge), edge.reversed()].into_iter().flatten().any(|edge| {
            let counts = |concern: &Concern| is_new || *concern == Concern::All;
            let is_read =
                || self.sets.contains(edge.relation, edge.from) || self.edges.contains(&edge);
            (self.partly_read.contains(edge.relation, edge.from) && is_read())
                || (is_new && self.growing_sets.contains(edge.relation, edge.from))
                || self.runs.get(&run_of(edge)).is_some_and(counts)
        })
    }
}

impl Ledger {
    /// Starts to note what is read on `fork`, which has just been [taken](Self::fork) of this ledger.
    pub fn watch(&self, fork: &mut Self) -> Watch {
        let reads = Arc::new(Noting::default());
        reads.0.lock().id_limits = Space::ALL.map(|space| self.index.view().id_limit(space));
        fork.reverse.lens = fork.index.observe(Some(reads.clone()));
        let touches = Arc::default();
        self.watches.0.lock().push(Arc::downgrade(&touches));
        Watch { reads, touches, stores: self.stores.clone() }
    }

    /// Tells the watches that the directory has gained, lost or changed somebody of this name.
    pub fn touch_in_directory(&self, name: &str) {
        self.watches.tell(|| [Touch::Name(hash_in_directory(name))]);
    }
}

impl Watch {
    /// Notes what `changes` depend on outside the index: the stores, and the names that the directory
    /// may be asked about.
    pub fn note_changes(&self, changes: &[Op<'_>]) {
        let reads = &mut *self.reads.0.lock();
        for change in changes {
            let (recipient, asked) = match *change {
                Op::Grant { grant, .. } => (Some(grant.subject), None),
                Op::Join { subject, group } => (Some(subject), Some(group.into())),
                Op::Suspend { subject } | Op::RevokeAll { subject } => (None, Some(subject.into())),
                Op::WriteTuple { tuple, .. } => {
                    let group = tuple.object.strip_prefix("group:").map(|id| format!("group/{id}"));
                    (tuple.user.strip_prefix("user:"), group.map(std::borrow::Cow::Owned))
                }
                _ => (None, None),
            };
            let names =
                recipient.filter(|&it| fold_subject(it) != it).into_iter().chain(asked.as_deref());
            reads.names.extend(names.map(hash_in_directory));
            reads.has_memberships |= matches!(change, Op::Join { .. } | Op::Leave { .. });
            reads.has_tuples |= change.tuple().is_some() || matches!(change, Op::RevokeAll { .. });
        }
    }

    /// Notes a plan's `steps`, and the names that it took to be `absent`.
    pub(super) fn note_plan<'a>(
        &self,
        steps: &[Step],
        absent: impl Iterator<Item = (Space, &'a str)>,
    ) {
        let reads = &mut *self.reads.0.lock();
        reads.names.extend(absent.map(|(space, name)| hash(space, name)));
        for step in steps {
            reads.written.insert(step.edge.relation, step.edge.from);
            reads.has_expiries |= step.outcome.is_some_and(|it| it.expiry().is_some());
        }
    }

    /// Whether anything that was read has changed in `ledger`. Ask only once the reading is over, and
    /// not again after a yes.
    pub fn is_spoilt(&self, ledger: &Ledger) -> bool {
        let reads = self.reads.0.lock();
        let old = &self.stores;
        let new = &ledger.stores;
        let keeps_bindings = old.bindings.ptr_eq(&new.bindings);
        let keeps_stores = keeps_bindings
            && old.by_id.ptr_eq(&new.by_id)
            && old.by_name.ptr_eq(&new.by_name)
            && old.labels.ptr_eq(&new.labels);
        let has_tuples = reads.has_tuples || (reads.has_memberships && !old.bindings.is_empty());
        // A ledger that a snapshot has replaced tells nobody.
        Arc::weak_count(&self.touches) == 0
            || (has_tuples && !keeps_stores)
            || (reads.has_memberships && !keeps_bindings)
            || self.touches.lock().drain(..).any(|touch| reads.meets(&touch))
    }
}

impl Ledger {
    /// G6: whether `change` can only take access away. Nothing can be taken twice, unless another
    /// kind of change has given it back.
    pub fn only_takes(&self, change: &Op<'_>) -> bool {
        let is_block = |tuple| {
            let home = self.stores.home(self.index.view(), tuple);
            home.is_some_and(|it| self.stores.labels[&it.label.0].is_block())
        };
        match *change {
            Op::Suspend { .. } | Op::Join { group: DEACTIVATED, .. } => true,
            Op::Resume { .. } | Op::Leave { group: DEACTIVATED, .. } => false,
            Op::WriteTuple { tuple, .. } => is_block(tuple),
            Op::DeleteTuple { tuple, .. } => !is_block(tuple),
            _ => self.growth(std::slice::from_ref(change)) == Growth::None,
        }
    }
}

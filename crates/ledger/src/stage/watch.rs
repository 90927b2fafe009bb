//! G2: tells whoever watches a ledger what each entry has touched, to be held against some
//! [reads](super::read_set).

use std::sync::{Arc, Weak};

use inforce_api::DEACTIVATED;
use inforce_index::{Edge, Id, Relation, Space};
use parking_lot::Mutex;

use super::StagedSteps;
use super::read_set::Topic;
use crate::stores::Stores;
use crate::{Growth, Ledger, Op, fold_subject};

/// Something that an entry has changed.
#[derive(Clone)]
pub(crate) enum Touch {
    Topic(Topic),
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
    /// A name has come or gone. Whoever has listed the spellings of a subject has read the folded one.
    pub(crate) fn name(space: Space, name: &str) -> impl Iterator<Item = Self> + use<> {
        let folded = (space == Space::Subject).then(|| fold_subject(name)).filter(|it| it != name);
        let names = [Some(name), folded.as_deref()];
        names.map(|it| Some(Self::Topic(Topic::name(space, it?)))).into_iter().flatten()
    }
}

type Touches = Mutex<Vec<Touch>>;

/// The watches that a ledger must tell. The lock only lets a shared ledger be watched.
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

/// Collects what is touched in one ledger, for as long as it lives.
pub struct Watch(Arc<Touches>);

/// What a [`Watch`] has collected.
pub struct Touched {
    pub(super) touches: Vec<Touch>,
    /// A ledger that a snapshot has replaced tells nobody.
    pub(super) is_complete: bool,
}

impl Watch {
    /// What has been touched since the last call.
    pub fn take(&self) -> Touched {
        let touches = std::mem::take(&mut *self.0.lock());
        Touched { touches, is_complete: Arc::weak_count(&self.0) > 0 }
    }
}

/// The stores as they were at some position.
pub struct EarlierStores(Stores);

impl Ledger {
    /// Starts to collect what later entries touch.
    pub fn watch(&self) -> Watch {
        let touches = Arc::default();
        self.watches.0.lock().push(Arc::downgrade(&touches));
        Watch(touches)
    }

    /// Whether any watch lives.
    pub fn is_watched(&self) -> bool {
        self.watches.0.lock().iter().any(|it| it.strong_count() > 0)
    }

    /// Tells the watches of changes outside the ledger.
    pub fn touch(&self, topics: impl IntoIterator<Item = Topic>) {
        self.watches.tell(|| topics.into_iter().map(Touch::Topic));
    }

    /// For [`touch_stores`](Self::touch_stores). It copies next to nothing.
    pub fn remember_stores(&self) -> EarlierStores {
        EarlierStores(self.stores.clone())
    }

    /// Tells the watches if the stores are not what they were.
    pub fn touch_stores(&self, EarlierStores(old): &EarlierStores) {
        let new = &self.stores;
        let is_same =
            old.by_id == new.by_id && old.by_name == new.by_name && old.labels == new.labels;
        let bindings =
            (old.copies != new.copies || old.sharers != new.sharers).then_some(Topic::BINDINGS);
        self.touch(bindings.into_iter().chain((!is_same).then_some(Topic::STORES)));
    }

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

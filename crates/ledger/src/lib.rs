//! The nodes' state: who holds what, when grants expire, and recent requests' outcomes.
//!
//! A [`Ledger`] turns each request of the log into a [`Delta`](inforce_index::Delta) for the
//! caches. It reads no clock and does no I/O, so the same log gives the same state, down to the ids
//! of names, on every node. Whatever takes long (snapshots, exports, an administrator's queries)
//! runs on a [`Pin`] while the ledger goes on. So does the planning of a large request, on a
//! [fork](Ledger::fork).

mod batch;
mod bearing;
mod case;
mod clock;
mod copy;
mod counts;
mod edition;
mod effects;
mod emergency;
mod expiries;
mod fact;
mod former;
mod fuel;
#[cfg(test)]
mod golden;
mod id_set;
mod idempotency;
mod index;
mod layers;
mod ledger;
mod limits;
mod name_set;
mod names;
mod objection;
mod pin;
mod problem;
mod publish;
mod queries;
mod reads;
mod receipt;
mod region;
mod request;
mod reverse;
mod roles;
mod safeguards;
mod scoping;
mod search_cache;
mod shortening;
mod size;
mod snapshot;
mod sorted_map;
mod sources;
mod stage;
mod stores;
mod subjects;
mod subtree;
mod suspensions;
mod sweep;
mod taken;

pub use case::{fold_case, fold_subject};
pub use edition::Edition;
pub use effects::{Effects, Implied};
pub use emergency::{Obstacle, Opening};
pub use fact::Fact;
pub use idempotency::{KEPT_SECONDS, KeyAges, KeyFile, Sealing};
pub use layers::{Journal, LoadedRegion, Regions, Tables};
pub use ledger::{Error, Ledger, Outcome};
pub use limits::actions::Crowded;
pub use limits::parents::AncestryError;
pub use limits::usersets::{LineageError, may_move_many};
pub use objection::{Hazard, Objection};
pub use pin::{PendingPin, Pin};
pub use receipt::{Baseline, Register};
pub use request::{BadRequest, Heading, Op, Precondition, Request, Triple, TupleKey};
pub use size::{Growth, deactivation_bytes};
pub use snapshot::Snapshot;
pub use sources::{MAX_SOURCES, Source, SourceOp, Sources};
pub use stage::{
    EarlierStores, Ending, Findings, Piece, Plan, ReadSet, ReadSetPart, Reading, SecondEnding,
    Topic, Touched, Watch,
};
pub use stores::{
    ListError, Lister, MAX_CONDITION_BYTES, MAX_COPIED_AHEAD, MAX_LABELS, MAX_LISTED, MAX_MODELS,
    MAX_STORES, Model, Selection, Store, StoredTuple, TupleCursor, UserIds, UserKind,
    condition_bytes, type_check,
};
pub use subtree::Subtree;
pub use suspensions::{Suspensions, also_covered};
pub use taken::{Taken, Taking};

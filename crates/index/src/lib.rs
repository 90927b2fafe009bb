//! Permissions in shared memory: one writer, and any number of readers that never wait.
//!
//! A [`Writer`] owns a *region*, a file that workers map read-only through a [`Reader`]. Each name
//! in it has a small [`Id`] and a *record*, which holds the name and the [`Edge`]s that leave it.
//! A record is never changed. Applying a [`Delta`] writes new records, tagged with the new position
//! and linked to the ones they replace, and then publishes the position with one store. So a reader
//! sees a whole batch or none of it, even if the writer is killed halfway.
//!
//! Replaced records are reused once the writer has moved a *horizon* past them. Readers leave no
//! trace: they look at the horizon after reading, and read again if it has overtaken them. A frozen
//! reader therefore holds up nothing.
//!
//! | module | knows about |
//! | --- | --- |
//! | `region` | the file, its header and the memory orderings; the only `unsafe`, and all that is tied to Linux |
//! | `layout` | how records, sets and tables are laid out in words, and how to read them safely |
//! | `write` | allocation, and rewriting records |
//! | `deadline` | how any number of edges end at one position, before they are removed |
//! | `departures` | how all the tuples of one user do |
//! | `lifetime` | how any number of edges are staged in pieces, and change at one position |
//! | `scoping` | what a server holds that has only some of the stores |
//! | [`machine`] | whether the machine can be paused, and its host's clock |
//! | `proof` | how a worker on such a machine asks whether the region is current |
//! | [`people`] | which subjects are spellings of one person |
//! | `walk` | following a relation to its end, through cycles |
//! | `decide` | what the edges mean: groups, roles, parents and suspension |
//! | [`relate`] | what tuples mean under a model |

mod began;
mod bell;
mod changes;
mod crew;
mod decide;
mod delta;
mod departures;
mod edge;
mod error;
mod expiry;
mod footprint;
mod gate;
mod halt;
#[cfg(target_os = "linux")]
mod heir;
#[cfg(test)]
mod interleavings;
mod layout;
mod lens;
mod lifetime;
mod lookahead;
pub mod machine;
pub mod people;
mod proof;
mod reader;
mod recycling;
mod region;
pub mod relate;
#[cfg(target_os = "linux")]
mod scheduling;
mod scoping;
mod snapshot;
mod view;
mod walk;
mod watchlist;
mod write;
mod writer;

pub use began::{Began, Proof};
pub use bell::Bell;
pub use crew::on_all_cores;
pub use decide::{Question, Verdict};
pub use delta::{Delta, compact};
pub use departures::Probe;
pub use edge::{Edge, Id, MAX_NAME_BYTES, Relation, Space, mentioned_by};
pub use error::{Damaged, OpenError, ReadError, WriteError};
pub use expiry::Expiry;
pub use footprint::Footprint;
pub use gate::Gate;
pub use halt::{Halt, Halted, Metered};
#[cfg(target_os = "linux")]
pub use heir::appoint_heir;
pub use inforce_protocol::Reason;
pub use lens::{Concern, Lens, Observer, Read};
pub use lifetime::Lifetime;
pub use proof::Readiness;
pub use reader::Reader;
pub use recycling::{Recycling, recycle_on_this_thread};
#[cfg(target_os = "linux")]
pub use region::custody::check_place;
pub use region::mapping::UnforkedFlag;
pub use region::os::boottime;
pub use region::place::{
    LONGEST_RESTART, Predecessor, RESTART_WAIT, close_abandoned, is_abandoned,
};
pub use region::seal::Seal;
pub use relate::filter::FilterQuestion;
#[cfg(target_os = "linux")]
pub use scheduling::{
    Lowered, UsualPriority, prefer_long_slices, prefer_short_slices, prefer_usual_slices,
};
pub use scoping::split::{Parts, Transition};
pub use snapshot::no_room_for;
pub use view::{Pinned, View};
pub use watchlist::{Asks, Watchlist};
pub use writer::Writer;

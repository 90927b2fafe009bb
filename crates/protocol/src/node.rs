//! A node's side of the protocol: it grants leases, vouches, collects vouches and feeds caches.

mod absences;
mod collector;
mod conduct;
mod grantor;
mod pace;
mod presence;
mod record;
mod reputation;
mod timeline;
mod window;

pub use collector::{Collector, InForce};
pub use grantor::{Grantor, SURVEY_EVERY};
pub use record::{CacheView, Standing};
pub use window::Window;

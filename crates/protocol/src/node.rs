//! The rules for a node: it grants leases, vouches, collects vouches and feeds caches.

mod collector;
mod grantor;
mod record;
mod relay;
mod view;
mod window;

pub use collector::{Collector, InForce};
pub use grantor::{Grantor, SURVEY_EVERY};
pub use record::Record;
pub use relay::Relay;
pub use view::{CacheView, Standing};
pub use window::Window;

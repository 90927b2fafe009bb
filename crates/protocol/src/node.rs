//! The rules for a node: it grants leases, vouches, collects vouches and feeds caches.

mod collector;
mod direct_link;
mod grantor;
mod own_history;
mod record;
mod relay;
mod replaced_agents;
mod view;
mod window;

pub use collector::{Collector, InForce};
pub use direct_link::LinkCount;
pub use grantor::{Grantor, SURVEY_EVERY};
pub use own_history::OwnHistory;
pub use record::Record;
pub use relay::Relay;
pub use view::{CacheView, Standing};
pub use window::Window;

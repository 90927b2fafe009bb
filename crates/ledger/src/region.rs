//! The private memory in which a node keeps edges.

use inforce_index::{WriteError, Writer};
use inforce_protocol::{Incarnation, Origin};

/// No worker maps a node's regions, so they need no identity.
pub(crate) fn new_region() -> Result<Writer, WriteError> {
    Writer::create(None, Origin::default(), Incarnation([0; 16]))
}

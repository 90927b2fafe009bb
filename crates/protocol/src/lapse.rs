//! Why a cache's deadline may have passed.

/// Why a cache cannot prove that it is current. Only an explanation: the deadline alone decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    /// A majority of the nodes has not renewed its leases: it is cut off, paused or dead.
    NoMajority,
    /// It has not yet applied changes that its leases demand.
    CatchingUp,
    /// The nodes withhold leases because it has been delaying writes.
    FencedOut,
}

//! Why a cache's deadline may have passed.

/// Why a cache cannot prove that it is current. Only an explanation: the deadline alone decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reason {
    /// It has not yet heard from the nodes.
    #[error("the cache is starting")]
    Starting,
    /// It has not yet applied changes that its leases demand.
    #[error("the cache is catching up with the log")]
    CatchingUp,
    /// No relay that holds leases from a majority of the nodes has renewed its own.
    #[error("the cache's leases ran out: it is stalled, or cut off from a majority of nodes")]
    NoMajority,
    /// It has left, or another region has taken its place.
    #[error("the cache has stopped")]
    Closed,
    /// The cluster was restored, and its operator has not released it yet (H2).
    #[error("the cluster is held after a restore, until an operator runs `inforce release`")]
    Held,
}

impl Reason {
    /// Every reason.
    pub const ALL: [Self; 5] =
        [Self::Starting, Self::CatchingUp, Self::NoMajority, Self::Closed, Self::Held];
}

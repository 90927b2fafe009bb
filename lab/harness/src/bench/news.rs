//! The messages from a benchmark's load generator to its servers.
//!
//! A change is announced only after its acknowledgement. So a check that begins after the news
//! has arrived began after the acknowledgement, whatever any clock says.

use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::bench::board::Toggle;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum News {
    /// No change at or below `settled` is still to be announced.
    InForce {
        toggles: Vec<Toggle>,
        position: Position,
        settled: Position,
    },
    Cue(Cue),
}

/// The edges of the spans that are measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cue {
    Begin,
    BurstBegins,
    BurstEnds,
    End,
    /// The load has failed, and nothing more will come.
    GiveUp,
}

/// Whoever listens to the news, on this machine or on others.
pub(crate) trait Audience: Send + Sync {
    /// Must not block: it is called between an acknowledgement and the next.
    fn tell(&self, news: News) -> anyhow::Result<()>;
}

//! What a node's disk says of histories. Operators empty disks, and put old ones back.

use inforce_protocol::{Origin, ToGrantor};

use crate::judge::Knowledge;
use crate::log::HistoryId;

/// The default is an empty disk.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    /// The history whose log it holds or will fetch. Without one, its node waits to be founded.
    pub(crate) history: Option<HistoryId>,
    pub(crate) knows: Knowledge,
    reported: Vec<Origin>,
}

/// What a link has said of histories, ahead of a message.
#[derive(Clone)]
pub(crate) struct Shown {
    /// What it could have said.
    pub(crate) knows: Knowledge,
}

impl Disk {
    /// An empty disk, whose node joins `history`.
    pub(crate) fn joining(history: HistoryId) -> Self {
        Self { history: Some(history), ..Self::default() }
    }

    pub(crate) fn show(&self) -> Shown {
        Shown { knows: self.knows }
    }

    /// The histories that servers have named to it.
    pub(crate) fn reported(&self) -> impl Iterator<Item = Origin> {
        self.reported.iter().copied()
    }

    pub(super) fn hear(&mut self, message: &ToGrantor) {
        let named = match message {
            ToGrantor::Request(request) => request.health.follows.map(|(origin, _)| origin),
            ToGrantor::Heard(origin) => Some(*origin),
            ToGrantor::Confirm(..) | ToGrantor::Left(_) => None,
        };
        self.reported.extend(named.filter(|it| !self.reported.contains(it)));
    }
}

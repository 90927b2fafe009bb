//! A cache's copy of the state: built only from what a node would send it.

use inforce_api::Grant;
use inforce_index::{Delta, Id, Space, Verdict, Writer};
use inforce_ledger::Pin;
use inforce_protocol::{Incarnation, Origin, Position};

pub(crate) struct Replica(Writer);

impl Replica {
    pub(crate) fn of(pin: &Pin) -> Self {
        let mut snapshot = Vec::new();
        pin.write_cache_snapshot(&mut snapshot).unwrap();
        let mut writer = Writer::create(None, Origin(1), Incarnation([1; 16])).unwrap();
        writer.load(&snapshot[..], pin.position()).unwrap();
        Self(writer)
    }

    pub(crate) fn apply(&mut self, delta: &Delta, position: Position) {
        self.0.apply(&delta.encode(), position).unwrap();
    }

    pub(crate) fn allows(&self, check: &Grant) -> bool {
        let view = self.0.view();
        let (Some(subject), Some(action), Some(resource)) = (
            view.id(Space::Subject, &check.subject),
            view.id(Space::Action, &check.action),
            view.id(Space::Resource, &check.resource),
        ) else {
            return false;
        };
        matches!(view.decide(subject, action, resource), Verdict::Granted(_))
    }

    pub(crate) fn names(&self) -> usize {
        let view = self.0.view();
        let named =
            |space| (0..view.id_limit(space)).filter_map(move |id| view.name(space, Id(id)));
        Space::ALL.into_iter().flat_map(named).count()
    }

    /// How many ids this copy has ever had to make room for.
    pub(crate) fn id_limit(&self, space: Space) -> u32 {
        self.0.view().id_limit(space)
    }
}

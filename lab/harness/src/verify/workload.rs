//! Generates the administrator's requests from a seed.

pub(crate) mod stores;

use std::time::Duration;

use inforce_checker::{
    history::{Moment, Precondition, Request},
    ward::{ACTIONS, Op, RESOURCES, SUBJECTS, TRIPLES, Triple, Ward},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Half of all changes go to this many wards, so that requests in flight contend.
const HOT_WARDS: u32 = 8;
/// A ward holds about half this many grants and links, which leaves both answers common.
const CROWDED: usize = 40;

pub(crate) struct Workload {
    random: StdRng,
    next_id: u64,
    /// For each ward, the ops that undo what it probably holds. This only aims the changes: the
    /// checker never sees it.
    undo: Vec<Vec<Op>>,
}

impl Workload {
    pub(crate) fn new(seed: u64, wards: u32) -> Self {
        let undo = vec![Vec::new(); wards as usize];
        Self { random: StdRng::seed_from_u64(seed), next_id: 0, undo }
    }

    /// The same, with numbers that no other workload of the run comes to.
    pub(crate) fn apart(self) -> Self {
        Self { next_id: 1 << 39, ..self }
    }

    /// An everyday request. Its grants may expire only if `now` is given.
    pub(crate) fn request(&mut self, now: Option<Moment>) -> Request {
        let wards = [self.ward(), self.ward()];
        let changes = match self.random.random_range(0..100) {
            0 => self.demolition(wards[0]),
            1..30 => {
                let size = self.random.random_range(2..8);
                (0..size).map(|place| self.change(wards[place / 4], now)).collect()
            }
            _ => vec![self.change(wards[0], now)],
        };
        let precondition = self.random.random_ratio(1, 10).then(|| {
            let ward = wards[0];
            Precondition { ward, grant: self.likely_grant(ward), exists: self.random.random() }
        });
        self.numbered(changes, precondition)
    }

    /// One batch across many wards.
    pub(crate) fn burst(&mut self, size: usize) -> Request {
        self.expiring_burst(size, None)
    }

    /// The same. Its grants may expire if `now` is given.
    pub(crate) fn expiring_burst(&mut self, size: usize, now: Option<Moment>) -> Request {
        let changes = (0..size).map(|_| {
            let ward = Ward(self.random.random_range(0..self.undo.len() as u32));
            self.change(ward, now)
        });
        let changes = changes.collect();
        self.numbered(changes, None)
    }

    fn numbered(
        &mut self,
        changes: Vec<(Ward, Op)>,
        precondition: Option<Precondition>,
    ) -> Request {
        self.next_id += 1;
        Request { id: self.next_id, changes, precondition }
    }

    fn ward(&mut self) -> Ward {
        let wards = self.undo.len() as u32;
        let among = if self.random.random() { HOT_WARDS.min(wards) } else { wards };
        Ward(self.random.random_range(0..among))
    }

    fn change(&mut self, ward: Ward, now: Option<Moment>) -> (Ward, Op) {
        let held = self.undo[ward.0 as usize].len();
        if self.random.random_range(0..CROWDED) < held {
            let chosen = self.random.random_range(0..held);
            return (ward, self.undo[ward.0 as usize].swap_remove(chosen));
        }
        let (op, undo) = self.novelty(ward, now);
        self.undo[ward.0 as usize].extend(undo);
        (ward, op)
    }

    /// An op, and the op that undoes it.
    fn novelty(&mut self, ward: Ward, now: Option<Moment>) -> (Op, Option<Op>) {
        let one = self.triple();
        let other = self.triple();
        let subject = one.subject();
        let group = other.subject();
        let resource = one.resource();
        let parent = other.resource();
        match self.random.random_range(0..100) {
            0..4 => (Op::RevokeAll { subject }, None),
            4..10 => (Op::Suspend { subject }, Some(Op::Resume { subject })),
            10..30 => (Op::Join { subject, group }, Some(Op::Leave { subject, group })),
            30..40 => {
                (Op::SetParent { resource, parent }, Some(Op::UnsetParent { resource, parent }))
            }
            40..50 => {
                let role = one.action();
                let actions = (0..ACTIONS).filter(|_| self.random.random_ratio(1, 3)).collect();
                (Op::DefineRole { role, actions }, Some(Op::DefineRole { role, actions: vec![] }))
            }
            kind => {
                let grant = if kind < 60 { self.likely_grant(ward) } else { one };
                let expires = now.and_then(|now| self.expiry(now));
                (Op::Grant { grant, expires }, Some(Op::Revoke { grant }))
            }
        }
    }

    /// Now and then, a moment between just past and a few seconds ahead.
    fn expiry(&mut self, now: Moment) -> Option<Moment> {
        let ahead = Duration::from_millis(self.random.random_range(0..3_000));
        self.random.random_ratio(1, 6).then_some((now + ahead).less(Duration::from_millis(100)))
    }

    /// Empties a ward, so that its names fall out of use and come back later.
    fn demolition(&mut self, ward: Ward) -> Vec<(Ward, Op)> {
        self.undo[ward.0 as usize].clear();
        let subjects =
            (0..SUBJECTS).flat_map(|subject| [Op::RevokeAll { subject }, Op::Resume { subject }]);
        let roles = (0..ACTIONS).map(|role| Op::DefineRole { role, actions: vec![] });
        let parents = (0..RESOURCES).flat_map(|resource| {
            (0..RESOURCES).map(move |parent| Op::UnsetParent { resource, parent })
        });
        subjects.chain(roles).chain(parents).map(|op| (ward, op)).collect()
    }

    fn likely_grant(&mut self, ward: Ward) -> Triple {
        match self.undo[ward.0 as usize].choose(&mut self.random) {
            Some(&Op::Revoke { grant }) => grant,
            _ => self.triple(),
        }
    }

    fn triple(&mut self) -> Triple {
        Triple(self.random.random_range(0..TRIPLES))
    }
}

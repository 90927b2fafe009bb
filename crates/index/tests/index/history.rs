//! Random histories such as a node would write: every kind of edge, and ids and names reused.

use inforce_index::{Delta, Edge, Expiry, Id, MAX_NAME_BYTES, Relation, Space};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::reference::Model;

pub(crate) struct History {
    pub(crate) model: Model,
    pub(crate) random: SmallRng,
    /// How many names each space draws from. Few make edges meet; many make tables grow.
    names: [u32; 3],
    delta: Delta,
}

impl History {
    pub(crate) fn new(seed: u64) -> Self {
        // The harness shows this only if the test fails.
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let names = [40, 12, 80].map(|most| random.random_range(2..most));
        Self { model: Model::default(), random, names, delta: Delta::default() }
    }

    /// The next position's delta, which the reference model has then applied.
    pub(crate) fn step(&mut self) -> Delta {
        for _ in 0..self.random.random_range(0..6) {
            match self.random.random_range(0..100) {
                0..30 => self.grant(1),
                30..33 => self.grant(150),
                33..41 => self.link(Relation::Groups),
                41..45 => self.link(Relation::Roles),
                45..53 => self.link(Relation::Parents),
                53..54 => self.link(Relation::Suspended),
                54..90 => self.remove_an_edge(),
                _ => self.forget_a_name(),
            }
        }
        std::mem::take(&mut self.delta)
    }

    /// A delta that ends one set and some scattered grants, and gives others a later deadline.
    pub(crate) fn end_some(&mut self) -> Delta {
        let mut delta = Delta::default();
        let emptied = self.id(Space::Subject);
        delta.merge(std::mem::take(&mut self.delta));
        delta.set_clock(Expiry::at(5));
        self.model.edges.retain(|&edge| {
            let time = self.random.random_range(4..8);
            if edge.relation == Relation::Grants && time < 7 {
                delta.assign(edge, Some(Expiry::at(time)));
            }
            edge.relation != Relation::Grants || (time > 5 && edge.from != emptied)
        });
        delta.end_set(Relation::Grants, emptied);
        delta
    }

    pub(crate) fn question(&mut self) -> [String; 3] {
        Space::ALL.map(|space| self.name(space))
    }

    /// Names differ only in their last bytes, and come in every length around a word's.
    fn name(&mut self, space: Space) -> String {
        let number = self.random.random_range(0..self.names[space as usize]) as usize;
        let width = if number == 5 { MAX_NAME_BYTES } else { number % 19 };
        format!("{number:_>width$}")
    }

    fn id(&mut self, space: Space) -> Id {
        let name = self.name(space);
        self.model.id(space, &name).unwrap_or_else(|| {
            let is_free = |id: &Id| !self.model.names.contains_key(&(space, *id));
            let id = (0..).map(Id).find(is_free).unwrap();
            self.record(|delta| delta.set_name(space, id, Some(&name)));
            id
        })
    }

    fn grant(&mut self, count: usize) {
        let subject = self.id(Space::Subject);
        for _ in 0..count {
            let edge = Edge::grant(subject, self.id(Space::Action), self.id(Space::Resource));
            self.record(|delta| delta.set_edge(edge, true));
        }
    }

    fn link(&mut self, relation: Relation) {
        let from = self.id(relation.space());
        let edge = match relation {
            Relation::Suspended => Edge::suspension(from),
            _ => Edge::link(relation, from, self.id(relation.space())),
        };
        self.record(|delta| delta.set_edge(edge, true));
    }

    fn remove_an_edge(&mut self) {
        if let Some(&edge) = self.model.edges.iter().choose(&mut self.random) {
            self.record(|delta| delta.set_edge(edge, false));
        }
    }

    fn forget_a_name(&mut self) {
        let Some(&(space, id)) = self.model.names.keys().choose(&mut self.random) else { return };
        let mentions = |edge: &Edge| match edge.relation {
            Relation::Grants => [edge.from, edge.action, edge.to][space as usize] == id,
            Relation::Suspended => space == Space::Subject && edge.from == id,
            other => space == other.space() && [edge.from, edge.to].contains(&id),
        };
        let edges: Vec<_> = self.model.edges.iter().copied().filter(mentions).collect();
        self.record(|delta| {
            edges.into_iter().for_each(|edge| delta.set_edge(edge, false));
            delta.set_name(space, id, None);
        });
    }

    fn record(&mut self, change: impl FnOnce(&mut Delta)) {
        let mut delta = Delta::default();
        change(&mut delta);
        self.model.apply(&delta);
        self.delta.merge(delta);
    }
}

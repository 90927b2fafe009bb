//! Uneven permissions, as a pure function of a seed, so that any answer can be judged.
//!
//! Half the subjects hold seven grants or fewer, some hold tens of thousands, and subject zero
//! holds up to half a million. A third of them hold resource zero. A quarter are also in a team,
//! which is in a department, which holds a role on wards, which are the parents of records.

use inforce_index::{Delta, Edge, Id, Relation, Space};
use rand::{Rng, RngExt};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SHUFFLE;

/// The actions that subjects hold directly.
pub(crate) const ACTIONS: u32 = 8;
/// An action that is only held through [`CLINICIAN`].
pub(crate) const REVIEW: u32 = ACTIONS;
const CLINICIAN: u32 = ACTIONS + 1;

pub(crate) const DEPARTMENTS: u32 = 100;
const TEAMS: u32 = 20 * DEPARTMENTS;
const WARDS: u32 = 50 * DEPARTMENTS;
const GRANTS_OF_A_TEAM: u32 = 30;
/// One subject in this many is in a team, and one resource in this many is in a ward.
pub(crate) const NESTED_EVERY: u32 = 4;

/// The subject with the most grants.
pub(crate) const GIANT: u32 = 0;

/// People are numbered. The first `subjects` have their numbers as ids; later ones are newcomers.
#[derive(Clone, Copy)]
pub(crate) struct Hospital {
    pub(crate) seed: u64,
    pub(crate) subjects: u32,
    pub(crate) resources: u32,
    pub(crate) uuid: bool,
}

impl Hospital {
    /// The first number that is neither a subject's nor a group's.
    pub(crate) fn first_newcomer(self) -> u32 {
        self.subjects + TEAMS + DEPARTMENTS
    }

    /// Every subject but the giant once, in a scattered order.
    pub(crate) fn scattered(self, nth: u32) -> u32 {
        1 + (u64::from(nth) * SHUFFLE % u64::from(self.subjects - 1)) as u32
    }

    pub(crate) fn name(self, space: Space, number: u32) -> String {
        // Multiplying by an odd number is a bijection, so no two names are the same.
        let (unique, noise) =
            (number.wrapping_mul(SHUFFLE as u32), self.draw(number, space as u32));
        match space {
            Space::Action => format!("act-{number}"),
            _ if self.uuid => format!("{unique:08x}-0000-4000-8000-{:012x}", noise >> 16),
            Space::Subject => format!("user/{unique:08x}{:07x}", noise >> 36),
            Space::Resource => format!("chart/{unique:08x}{:06x}", noise >> 40),
        }
    }

    pub(crate) fn names(self, numbers: [u32; 3]) -> [String; 3] {
        Space::ALL.map(|space| self.name(space, numbers[space as usize]))
    }

    /// How many grants a person holds: a Pareto distribution with a mean of twenty.
    pub(crate) fn grant_count(self, person: u32) -> u32 {
        if person == GIANT {
            return (self.subjects / 6).min(self.resources / 2);
        }
        let uniform = (self.draw(person, 3) >> 11) as f64 / (1_u64 << 53) as f64;
        let count = 1.0 + 9.85 * ((1.0 - uniform).powf(-1.0 / 1.5) - 1.0);
        (count as u32).min(self.grant_count(GIANT) / 5)
    }

    /// A person's `nth` grant, as its person, action and resource. No two share a resource.
    pub(crate) fn grant(self, person: u32, nth: u32) -> [u32; 3] {
        let step = (self.draw(person, 4) >> 1) + u64::from(nth) * SHUFFLE;
        let resource = match nth {
            0 if person.is_multiple_of(3) => 0,
            _ => 1 + (step % u64::from(self.resources - 1)) as u32,
        };
        [person, self.action_on(person, resource), resource]
    }

    pub(crate) fn grants(self, person: u32) -> impl Iterator<Item = [u32; 3]> {
        (0..self.grant_count(person)).map(move |nth| self.grant(person, nth))
    }

    /// A question about a subject's own grants that has this answer.
    pub(crate) fn question(self, subject: u32, allowed: bool, random: &mut impl Rng) -> [u32; 3] {
        if allowed {
            return self.grant(subject, random.random_range(0..self.grant_count(subject)));
        }
        let resource = random.random_range(0..self.resources);
        [subject, (self.action_on(subject, resource) + 1) % ACTIONS, resource]
    }

    /// The only action that a person could hold directly on a resource.
    pub(crate) fn action_on(self, person: u32, resource: u32) -> u32 {
        (person ^ resource) % ACTIONS
    }

    /// The department that a subject's team is in, or that a record's ward belongs to.
    pub(crate) fn department(self, nested: u32) -> u32 {
        nested / NESTED_EVERY % DEPARTMENTS
    }

    /// Gives `person` the id `seat`, with their name and grants; or takes all that away.
    pub(crate) fn seat(self, delta: &mut Delta, person: u32, seat: u32, present: bool) {
        let name = present.then(|| self.name(Space::Subject, person));
        delta.set_name(Space::Subject, Id(seat), name.as_deref());
        for [_, action, resource] in self.grants(person) {
            delta.set_edge(edge([seat, action, resource]), present);
        }
    }

    pub(crate) fn add_subject(self, delta: &mut Delta, subject: u32) {
        self.seat(delta, subject, subject, true);
        if subject.is_multiple_of(NESTED_EVERY) {
            let team = self.subjects + subject / NESTED_EVERY % TEAMS;
            delta.set_edge(Edge::link(Relation::Groups, Id(subject), Id(team)), true);
        }
    }

    pub(crate) fn add_resource(self, delta: &mut Delta, resource: u32) {
        self.add_name(delta, Space::Resource, resource);
        if resource.is_multiple_of(NESTED_EVERY) {
            let ward = self.resources + resource / NESTED_EVERY % WARDS;
            delta.set_edge(Edge::link(Relation::Parents, Id(resource), Id(ward)), true);
        }
    }

    /// The actions, the role, the teams, the departments and the wards.
    pub(crate) fn add_organization(self, delta: &mut Delta) {
        let department = |nth: u32| self.subjects + TEAMS + nth % DEPARTMENTS;
        (0..=CLINICIAN).for_each(|action| self.add_name(delta, Space::Action, action));
        delta.set_edge(Edge::link(Relation::Roles, Id(REVIEW), Id(CLINICIAN)), true);
        (self.subjects..self.first_newcomer())
            .for_each(|it| self.add_name(delta, Space::Subject, it));
        for (nth, team) in (0..TEAMS).zip(self.subjects..) {
            delta.set_edge(Edge::link(Relation::Groups, Id(team), Id(department(nth))), true);
            for grant in 0..GRANTS_OF_A_TEAM {
                // Of an action that nobody asks about, so they cost a search and allow nothing.
                let resource = self.grant(team, grant)[2];
                delta.set_edge(edge([team, CLINICIAN + 1, resource]), true);
            }
        }
        self.add_name(delta, Space::Action, CLINICIAN + 1);
        for (nth, ward) in (0..WARDS).zip(self.resources..) {
            self.add_name(delta, Space::Resource, ward);
            delta.set_edge(edge([department(nth), CLINICIAN, ward]), true);
        }
    }

    pub(crate) fn add_name(self, delta: &mut Delta, space: Space, number: u32) {
        delta.set_name(space, Id(number), Some(&self.name(space, number)));
    }

    fn draw(self, number: u32, purpose: u32) -> u64 {
        xxh3_64_with_seed([number, purpose].map(u32::to_le_bytes).as_flattened(), self.seed)
    }
}

pub(crate) fn edge([subject, action, resource]: [u32; 3]) -> Edge {
    Edge::grant(Id(subject), Id(action), Id(resource))
}

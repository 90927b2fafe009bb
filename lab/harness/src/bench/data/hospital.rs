//! Uneven permissions, as a pure function of a seed, so that any answer can be judged.
//!
//! Half the subjects hold seven grants or fewer, some hold tens of thousands, and subject zero
//! holds up to half a million. A third of them hold resource zero.

use inforce_index::Space;
use rand::{Rng, RngExt};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SHUFFLE;

/// The actions that subjects hold directly.
pub(crate) const ACTIONS: u32 = 8;

/// The subject with the most grants.
const GIANT: u32 = 0;

/// Subjects, actions and resources are numbered from zero.
#[derive(Clone, Copy)]
pub(crate) struct Hospital {
    pub(crate) seed: u64,
    pub(crate) subjects: u32,
    pub(crate) resources: u32,
    pub(crate) uuid: bool,
}

impl Hospital {
    /// Every subject but the giant once, in a scattered order.
    pub(crate) fn scattered(self, nth: u32) -> u32 {
        1 + (u64::from(nth) * SHUFFLE % u64::from(self.subjects - 1)) as u32
    }

    pub(crate) fn name(self, space: Space, number: u32) -> String {
        // Multiplying by an odd number is a bijection, so no two names are the same.
        let unique = number.wrapping_mul(SHUFFLE as u32);
        let noise = self.draw(number, space as u32);
        match space {
            Space::Action => format!("act-{number}"),
            _ if self.uuid => format!("{unique:08x}-0000-4000-8000-{:012x}", noise >> 16),
            Space::Subject => format!("user/{unique:08x}{:07x}", noise >> 36),
            Space::Resource => format!("chart/{unique:08x}{:06x}", noise >> 40),
        }
    }

    /// How many grants a person holds: a Pareto distribution with a mean of twenty.
    fn grant_count(self, person: u32) -> u32 {
        if person == GIANT {
            return (self.subjects / 6).min(self.resources / 2);
        }
        let uniform = (self.draw(person, 3) >> 11) as f64 / (1_u64 << 53) as f64;
        let count = 1.0 + 9.85 * ((1.0 - uniform).powf(-1.0 / 1.5) - 1.0);
        (count as u32).min(self.grant_count(GIANT) / 5)
    }

    /// A person's `nth` grant, as its person, action and resource. No two share a resource.
    fn grant(self, person: u32, nth: u32) -> [u32; 3] {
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
    fn action_on(self, person: u32, resource: u32) -> u32 {
        (person ^ resource) % ACTIONS
    }

    fn draw(self, number: u32, purpose: u32) -> u64 {
        xxh3_64_with_seed([number, purpose].map(u32::to_le_bytes).as_flattened(), self.seed)
    }
}

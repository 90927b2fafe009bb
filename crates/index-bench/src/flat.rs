//! The other plausible layout: every grant in one hash table, with the positions of its life.
//!
//! A revocation is one store and copies nothing. This is the layout at its best: it has no groups,
//! checksums, keyed hash, growth or reuse of slots, all of which would cost it more.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use foldhash::fast::RandomState;
use inforce_index::{Space, boottime};

use crate::hospital::Hospital;
use crate::report::{Figure, Report, Times};
use crate::server::timed;
use crate::traffic::{Mix, PAGE, Traffic};

const ALIVE: u64 = u32::MAX as u64;

fn home(hash: u64, slots: usize) -> usize {
    ((u128::from(hash) * slots as u128) >> 64) as usize
}

/// Slots of a tag and an offset, over entries of an id, a length and a name.
struct Names {
    slots: Vec<u64>,
    arena: Vec<u8>,
}

impl Names {
    fn new(hasher: &RandomState, count: u32, name: impl Fn(u32) -> String) -> Self {
        let mut names = Self { slots: vec![0; 2 * count as usize], arena: vec![0] };
        for id in 0..count {
            let name = name(id);
            let hash = hasher.hash_one(&name);
            let mut at = home(hash, names.slots.len());
            while names.slots[at] != 0 {
                at = (at + 1) % names.slots.len();
            }
            names.slots[at] = hash << 32 | names.arena.len() as u64;
            names.arena.extend(id.to_le_bytes().into_iter().chain([name.len() as u8]));
            names.arena.extend(name.bytes());
        }
        names
    }

    fn id(&self, hash: u64, name: &str) -> Option<u32> {
        let (before, after) = self.slots.split_at(home(hash, self.slots.len()));
        let slots = after.iter().chain(before).take_while(|&&slot| slot != 0);
        slots.filter(|&&slot| slot >> 32 == hash & ALIVE).find_map(|&slot| {
            let (id, rest) = self.arena[slot as u32 as usize..].split_first_chunk()?;
            (&rest[1..=rest[0].into()] == name.as_bytes()).then(|| u32::from_le_bytes(*id))
        })
    }
}

struct Flat {
    hasher: RandomState,
    names: [Names; 3],
    /// A grant, and the positions at which it came and went. Three quarters full.
    grants: Vec<[AtomicU64; 2]>,
}

impl Flat {
    fn new(hospital: Hospital) -> Self {
        let hasher = RandomState::default();
        let counts = [hospital.subjects, 16, hospital.resources];
        let names = Space::ALL.map(|space| {
            Names::new(&hasher, counts[space as usize], |id| hospital.name(space, id))
        });
        let grants: usize =
            (0..hospital.subjects).map(|it| hospital.grant_count(it) as usize).sum();
        Self { hasher, names, grants: (0..grants * 4 / 3).map(|_| Default::default()).collect() }
    }

    /// The grant's slot, or the free one where it belongs.
    fn slot(&self, [subject, action, resource]: [u32; 3]) -> (u64, &[AtomicU64; 2]) {
        let key = u64::from(subject) << 36 | u64::from(resource) << 8 | u64::from(action + 1);
        let home = home(self.hasher.hash_one(key), self.grants.len());
        let (before, after) = self.grants.split_at(home);
        let found = after.iter().chain(before).find(|it| [0, key].contains(&it[0].load(Relaxed)));
        (key, found.expect("the table is never full"))
    }

    fn set(&self, grant: [u32; 3], died: u64) {
        let (key, slot) = self.slot(grant);
        slot[1].store(died, Relaxed);
        slot[0].store(key, Relaxed);
    }

    fn check(&self, names: &[String; 3], position: u64) -> bool {
        std::hint::black_box(boottime());
        let hashes = names.each_ref().map(|name| self.hasher.hash_one(name));
        let ids = [0, 1, 2].map(|nth| self.names[nth].id(hashes[nth], &names[nth]));
        let [Some(subject), Some(action), Some(resource)] = ids else { return false };
        let life = self.slot([subject, action, resource]).1[1].load(Relaxed);
        (life >> 32..life & ALIVE).contains(&position)
    }
}

pub(crate) fn measure(hospital: Hospital, report: &mut Report) -> Result<()> {
    let flat = Flat::new(hospital);
    let grants = (0..hospital.subjects).flat_map(|subject| hospital.grants(subject));
    let ((), filling) = timed(|| grants.for_each(|grant| flat.set(grant, ALIVE)));
    let names: usize = flat.names.iter().map(|it| 8 * it.slots.len() + it.arena.len()).sum();
    let size = Figure::bytes("size", (names + 16 * flat.grants.len()) as f64);
    report.add("flat: filling", [Figure::time("time", filling), size]);

    for (what, mix) in [("any subject", Mix::Uniform), ("Zipf", Mix::Zipf), ("largest", Mix::Giant)]
    {
        let (mut traffic, mut times) = (Traffic::new(hospital, mix), Times::default());
        for (case, names) in (0..1_000_000 / PAGE).flat_map(|_| traffic.page()) {
            let (allowed, time) = timed(|| flat.check(&names, 1));
            ensure!(allowed == case.allowed, "the flat layout is wrong about {names:?}");
            times.record(time);
        }
        report.add(format!("flat: direct check, {what}"), times.figures());
    }

    let mut times = Times::default();
    for round in 0..30 {
        let subjects = (round * 20_000..(round + 1) * 20_000).map(|nth| hospital.scattered(nth));
        let burst: Vec<_> = subjects.map(|subject| hospital.grant(subject, 0)).collect();
        times.record(timed(|| burst.iter().for_each(|&grant| flat.set(grant, 2))).1);
        let gone = burst.iter().all(|&grant| !flat.check(&hospital.names(grant), 2));
        ensure!(gone, "the flat layout kept a revoked grant");
    }
    report.add("flat: applying 20,000 revocations, scattered", times.figures());
    Ok(())
}

//! The bare baseline: every grant as one key in a plain hash table, with a fast unkeyed hash.
//!
//! It knows no groups, positions or other processes, and takes about ten times the memory.

use foldhash::HashSet;
use inforce_index::{Space, boottime};

use crate::bench::data::hospital::Hospital;

pub(crate) struct Baseline<'a>(pub(crate) HashSet<&'a [u8]>);

impl<'a> Baseline<'a> {
    /// Every subject's grants, a line each.
    pub(crate) fn keys(hospital: Hospital) -> String {
        let mut keys = String::new();
        for subject in 0..hospital.subjects {
            let name = hospital.name(Space::Subject, subject);
            for [_, action, resource] in hospital.grants(subject) {
                let action = hospital.name(Space::Action, action);
                keys.extend([&name, "\0", &action, "\0"]);
                keys.extend([&hospital.name(Space::Resource, resource), "\n"]);
            }
        }
        keys
    }

    pub(crate) fn new(keys: &'a str) -> Self {
        let mut table = HashSet::default();
        table.reserve(keys.lines().count());
        table.extend(keys.lines().map(str::as_bytes));
        Self(table)
    }

    /// One clock read and one lookup.
    pub(crate) fn check(&self, key: &str) -> bool {
        std::hint::black_box(boottime());
        self.0.contains(key.as_bytes())
    }
}

/// The key of a grant. It is put together before the baseline's time is taken.
pub(crate) fn key(names: &[String; 3]) -> String {
    names.join("\0")
}

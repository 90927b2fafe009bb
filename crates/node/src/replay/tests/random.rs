//! Random histories, restored in random ways. Plain checks say whether a release should have passed.

use std::collections::BTreeSet;

use inforce_index::relate::Scope;
use inforce_ledger::Triple;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const SEEDS: u64 = 150;

const NAMES: [&str; 5] = ["ana", "bo", "cy", "di", "ed"];
const GROUPS: [&str; 2] = ["group/day", "group/night"];
const ACTIONS: [&str; 3] = ["read", "write", "nurse"];
const RESOURCES: [&str; 2] = ["chart", "ward"];
const DOCS: [&str; 2] = ["doc:1", "doc:2"];

/// The expiries that are given, and the times at which checks are asked.
const HOURS: [u64; 2] = [1, 3];
const ASKED_AFTER_HOURS: [u64; 3] = [0, 2, 4];

struct History {
    cluster: Cluster,
    random: StdRng,
    users: Vec<Id>,
    /// Whether names pass from one user to another, and requests name those who have left them.
    reuses_names: bool,
}

impl History {
    fn new(seed: u64, reuses_names: bool) -> Self {
        let mut cluster = Cluster::with_store();
        if seed.is_multiple_of(2) {
            cluster.write(json!([{"op": "bind_groups", "store": "docs", "relation": "member"}]));
        }
        let users = NAMES[..3].iter().map(|it| cluster.hire(it)).collect();
        let mut history =
            Self { cluster, random: StdRng::seed_from_u64(seed), users, reuses_names };
        for _ in 0..30 {
            let change = history.change(0.9);
            history.cluster.write(json!([change]));
        }
        history
    }

    fn pick<'a>(&mut self, all: &[&'a str]) -> &'a str {
        all.choose(&mut self.random).unwrap()
    }

    fn user(&mut self) -> Id {
        *self.users.choose(&mut self.random).unwrap()
    }

    fn person(&mut self) -> String {
        let user = self.user();
        let is_by_name = self.reuses_names && self.random.random_bool(0.2);
        let name = self.cluster.name_of(user).filter(|_| !is_by_name);
        name.unwrap_or_else(|| self.pick(&NAMES).to_owned())
    }

    /// It adds a fact with this `chance`.
    fn change(&mut self, chance: f64) -> Value {
        let adds = self.random.random_bool(chance);
        let op = |add, remove| if adds { add } else { remove };
        let person = self.person();
        let group = self.pick(&GROUPS);
        let (subject, user) = match self.random.random_bool(0.75) {
            true => (person.as_str(), format!("user:{person}")),
            false => (group, format!("{}#member", group.replace('/', ":"))),
        };
        let of_tuple = op("write_tuple", "delete_tuple");
        let mut change = match self.random.random_range(0..15) {
            0..4 => json!({"op": op("grant", "revoke"), "subject": subject,
                "action": self.pick(&ACTIONS), "resource": self.pick(&RESOURCES)}),
            4..6 => member(op("join", "leave"), &person, group),
            6 => on(op("resume", "suspend"), subject),
            7 if !adds => on("revoke_all", subject),
            7 => member("join", GROUPS[0], GROUPS[1]),
            8 => {
                json!({"op": "define_role", "role": "nurse", "actions": ACTIONS[..1 + usize::from(adds)]})
            }
            9 => {
                json!({"op": op("set_parent", "unset_parent"), "resource": "chart", "parent": "ward"})
            }
            10..12 => tuple(of_tuple, &user, "viewer", self.pick(&DOCS)),
            12 => tuple(op("delete_tuple", "write_tuple"), &user, "blocked", self.pick(&DOCS)),
            13 => tuple(of_tuple, &user, "member", &self.pick(&GROUPS).replace('/', ":")),
            _ => tuple(
                of_tuple,
                &format!("user:{person}"),
                "delegate",
                &format!("user:{}", self.person()),
            ),
        };
        if matches!(change["op"].as_str(), Some("grant" | "write_tuple"))
            && self.random.random_bool(0.3)
        {
            change["expires_at"] =
                json!(inforce_api::time(after(*HOURS.choose(&mut self.random).unwrap())));
        }
        change
    }

    fn go_on(&mut self) {
        for _ in 0..self.random.random_range(1..12) {
            let user = self.user();
            let name = match self.reuses_names {
                true => self.pick(&NAMES).to_owned(),
                false => format!("name-{}", self.cluster.end()),
            };
            let is_active = self.random.random_bool(0.7);
            match self.random.random_range(0..12) {
                0 => self.cluster.provide(user, &name, is_active),
                1 => self.cluster.provide(
                    user,
                    &self.cluster.name_of(user).unwrap_or(name),
                    is_active,
                ),
                2 if self.reuses_names && is_active => self.users.push(self.cluster.hire(&name)),
                2 if self.reuses_names => {
                    self.cluster.operate(&Operation::Delete(user));
                    self.users.retain(|it| *it != user);
                    self.users.push(self.cluster.hire(&name));
                }
                _ => {
                    let count = self.random.random_range(1..3);
                    let changes = Vec::from_iter((0..count).map(|_| self.change(0.4)));
                    self.cluster.write(json!(changes));
                }
            }
        }
    }
}

fn after(hours: u64) -> u64 {
    *NOW_MS + hours * 3_600_000
}

impl Cluster {
    /// Every check that is allowed, now or later, by the places of its people among the `names`.
    fn allowed(&self, names: &[String]) -> BTreeSet<String> {
        let mut allowed = BTreeSet::new();
        let users = Vec::from_iter(names.iter().map(|it| format!("user:{it}")));
        for hours in ASKED_AFTER_HOURS {
            let pin = self.replay.state.ledger.pin().expired_by(after(hours));
            let relates = |names: [&str; 3]| {
                let scope = Scope { store: "docs", model: None, given: None };
                pin.relates(scope, pin.question(names).unwrap(), &mut ()).unwrap()
            };
            for (who, (subject, user)) in names.iter().zip(&users).enumerate() {
                let mut note = |is_allowed: bool, what: String| {
                    allowed.extend(is_allowed.then(|| format!("{who} {what} in {hours} h")));
                };
                for (action, resource) in ACTIONS.iter().flat_map(|a| RESOURCES.map(|r| (*a, r))) {
                    let check = inforce_api::Grant::new(subject, action, resource).unwrap();
                    let is_allowed = match hours {
                        0 => self.replay.state.ledger.allows(Triple { subject, action, resource }),
                        _ => json!(pin.explain(&check).decision) == "allow",
                    };
                    note(is_allowed, format!("{action} {resource}"));
                }
                DOCS.iter()
                    .for_each(|doc| note(relates([user, "reader", doc]), format!("reads {doc}")));
                for (whose, other) in users.iter().enumerate() {
                    note(relates([user, "delegate", other]), format!("acts for {whose}"));
                }
            }
        }
        allowed
    }

    /// Does what a release asks for until it passes, and holds each verdict to `may_pass`. Returns how
    /// many refusals that took, unless two demands were at odds.
    fn mend(&mut self, seed: u64, gained: impl Fn(&Self) -> Vec<String>) -> Option<usize> {
        (0..10).find(|_| {
            let demands = self.demands(false);
            demands.iter().for_each(|it| self.send(id_of_repeat(), json!([it])));
            let passes = demands.is_empty() && self.refusal(false).is_none();
            assert!(!passes || gained(self).is_empty(), "seed {seed}: {:?}", gained(self));
            passes
        })
    }
}

fn beyond(now: BTreeSet<String>, then: &BTreeSet<String>) -> Vec<String> {
    now.difference(then).cloned().collect()
}

#[test]
fn a_release_passes_only_if_no_check_has_gained_and_always_once_all_is_repeated() {
    let names = NAMES.map(String::from);
    let mut mended = 0;
    for seed in 0..SEEDS {
        let mut history = History::new(seed, true);
        history.go_on();
        let cut = history.cluster.end();
        history.go_on();
        let History { cluster: old, mut random, .. } = history;
        let then = old.allowed(&names);
        let gained = |held: &Cluster| beyond(held.allowed(&names), &then);

        let (mut held, file) = old.restored_to(cut);
        held.repeat(&file);
        assert_eq!(held.refusal(false), None, "seed {seed}");
        assert_eq!(held.allowed(&names), then, "seed {seed}");

        let (mut held, file) = old.restored_to(cut);
        held.repeat(file.iter().filter(|_| random.random_bool(0.4)));
        let had_gained = !gained(&held).is_empty();
        mended += u64::from(held.mend(seed, gained).is_some() && had_gained);
    }
    assert!(mended > SEEDS / 4, "only {mended} restores had let somebody in, and were mended");
}

#[test]
fn no_later_request_misses_somebody_whose_rename_is_undone() {
    let mut mended = 0;
    for seed in 0..SEEDS {
        let mut history = History::new(seed, false);
        let mistake = history.cluster.end();
        let user = history.user();
        history.cluster.provide(user, "wrong", true);
        (0..2).for_each(|_| history.go_on());
        let History { cluster: old, users, .. } = history;
        let allowed = |cluster: &Cluster| {
            cluster.allowed(&Vec::from_iter(users.iter().map(|&it| cluster.name_of(it).unwrap())))
        };
        let then = allowed(&old);
        let gained = |held: &Cluster| beyond(allowed(held), &then);

        let mut held = old.restored_without(mistake);
        let had_gained = !gained(&held).is_empty();
        mended += u64::from(held.mend(seed, gained).is_some() && had_gained);
    }
    assert!(mended > SEEDS / 8, "only {mended} undos had let somebody in, and were mended");
}

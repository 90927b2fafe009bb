//! Staged requests that change the directory: a provider's, and an administrator's.

use inforce_api::DEACTIVATED;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

fn patch(id: Id, operation: Value) -> Operation {
    let patch = json!({"Operations": [operation]});
    Operation::Revise(id, Revision::of_patch(id.kind(), patch.as_object().unwrap()).unwrap())
}

pub(super) fn replace(id: Id, path: &str, value: impl Into<Value>) -> Operation {
    patch(id, json!({"op": "replace", "path": path, "value": value.into()}))
}

fn members(op: &str, group: Id, members: &[Id]) -> Operation {
    let members = Vec::from_iter(members.iter().map(|it| json!({"value": it.to_string()})));
    patch(group, json!({"op": op, "path": "members", "value": members}))
}

fn create(id: Id, document: Value) -> Operation {
    Operation::Create(id, Revision::of_document(id.kind(), document.as_object().unwrap()).unwrap())
}

fn answer(reply: &[u8]) -> Answer {
    postcard::from_bytes(reply).unwrap()
}

impl Leader {
    fn provided(&mut self, operation: &Operation) {
        assert!(is_done(&self.log(&command::fueled(MAX_FUEL, &self.provision(operation)))));
    }

    pub(super) fn hired(&mut self, names: impl IntoIterator<Item: ToString>) -> Vec<Id> {
        let hirings = names.into_iter().map(|it| hire(&it.to_string()));
        hirings.inspect(|it| self.provided(&it.1)).map(|it| it.0).collect()
    }

    fn shown(&self, id: Id) -> Option<Value> {
        let projection = Default::default();
        let view = inforce_scim::View { base: String::new(), projection, reserve: |_| Ok(()) };
        view.get(&self.state.directory, id).ok()
    }
}

#[test]
fn a_providers_large_request_changes_nothing_until_it_does_just_what_one_entry_would() {
    let mut leader = Leader::new();
    let users = leader.hired(0..6_000);
    let mut whole = leader.twin();
    let staff = Id::random(Kind::Group);
    let listed = Vec::from_iter(users.iter().map(|it| json!({"value": it.to_string()})));
    for operation in [
        create(staff, json!({"displayName": "staff", "members": listed})),
        replace(staff, "displayName", "personnel"),
        members("replace", staff, &users[..1]),
        members("add", staff, &users),
        Operation::Delete(staff),
    ] {
        let entry = leader.provision(&operation);
        let seen = |it: &Leader| (it.contents().0, it.shown(staff));
        let before = seen(&leader);
        assert!(leader.log(&command::fueled(MAX_FUEL, &entry)).is_empty());
        let mut job = Job::new(entry.clone(), 0);
        let reply = loop {
            assert!(seen(&leader) == before, "a piece was seen");
            if leader.state.ledger.position().0.is_multiple_of(16) {
                leader.restart(None);
            }
            if let Some(reply) = leader.step(&mut job) {
                break reply;
            }
        };
        assert!(is_done(&reply) && reply == whole.log(&entry));
        assert!(seen(&leader) == seen(&whole) && seen(&leader) != before);
        assert!(leader.audited.last() == whole.audited.last());
        leader.sweep();
        let longest = (leader.longest_delta, leader.longest_entry);
        assert!(longest.0 <= 4_200 && longest.1 < 64 << 10, "{longest:?}");
        assert_eq!(leader.state.size(), whole.state.size());
    }
}

#[test]
fn a_removal_during_a_large_addition_is_not_undone_and_a_deactivation_costs_it_nothing() {
    let mut leader = Leader::new();
    let users = leader.hired(0..3_000);
    // One random id in 200 shares its slot of removals with one of those who are deactivated.
    let [staff, night] = ["group-1-1", "group-1-2"].map(|it| Id::parse(it).unwrap());
    leader.provided(&create(staff, json!({"displayName": "staff"})));
    leader.provided(&create(night, json!({"displayName": "night"})));
    leader.provided(&replace(users[0], "active", false));

    let addition = leader.provision(&members("add", staff, &users));
    let reply = leader.passed_by(addition, |leader| {
        users[..300].iter().for_each(|&it| leader.provided(&replace(it, "active", false)));
    });
    assert!(is_done(&reply) && leader.state.ledger.is_member("7", "group/staff"));
    assert_eq!(leader.shown(users[7]).unwrap()["active"], false);

    let addition = leader.provision(&members("add", night, &users));
    let mut job =
        leader.overtaken(addition, |it| it.provided(&members("remove", night, &users[7..8])));
    assert!(answer(&leader.decide(&mut job)).unwrap().is_err());
    assert!(!leader.state.ledger.is_member("7", "group/night"));
}

#[test]
fn a_staged_removal_is_audited_at_its_commit_and_no_earlier_request_undoes_it() {
    let mut leader = Leader::new();
    let users = leader.hired(["ana", "bo"]);
    let staff = Id::random(Kind::Group);
    leader.provided(&create(staff, json!({"displayName": "staff"})));
    leader.provided(&members("add", staff, &users));

    let earlier = leader.provision(&members("add", staff, &users[..1]));
    let mut later = Bytes::new();
    let reply = leader.passed_by(leader.provision(&members("remove", staff, &users)), |leader| {
        later = leader.provision(&members("add", staff, &users[1..]));
        leader.now_ms += 500;
    });
    assert!(is_done(&reply));
    assert_eq!(leader.audited_at, (leader.state.ledger.position(), leader.now_ms));
    assert_eq!([earlier, later].map(|it| is_done(&leader.log(&it))), [false, true]);
}

#[test]
fn a_staged_rename_leaves_a_groups_old_name_nobodys() {
    let mut leader = Leader::new();
    let users = leader.hired(["ana"]);
    let staff = Id::random(Kind::Group);
    leader.provided(&create(staff, json!({"displayName": "staff"})));
    leader.provided(&members("add", staff, &users));
    let rename = leader.provision(&replace(staff, "displayName", "personnel"));
    assert!(is_done(&leader.passed_by(rename, |_| ())));
    for (group, reached_nobody) in [("group/staff", vec![0]), ("group/personnel", vec![])] {
        let changes = [inforce_ledger::Op::Leave { subject: "ana", group }];
        let receipt = leader.state.ledger.baseline(&changes).receipt(&changes, leader.now_ms);
        assert_eq!(receipt.reached_nobody, reached_nobody, "{group}");
    }
}

#[test]
fn a_removal_just_after_a_commit_can_be_repeated() {
    let mut leader = Leader::new();
    assert_eq!(leader.finish(&mut Job::with_stage(write([join("ana", "staff")]), 0)), APPLIED);
    assert!(leader.state.sweeps_for_stage() > 0);
    leader.given([json!({"op": "leave", "subject": "ana", "group": "staff"})]);
    leader.sweep();
    let changes = [inforce_ledger::Op::Leave { subject: "ana", group: "staff" }];
    let receipt = leader.state.ledger.baseline(&changes).receipt(&changes, leader.now_ms);
    assert_eq!((receipt.unchanged, receipt.unverified), (vec![0], vec![]));
}

#[test]
fn a_provider_whose_token_expires_during_a_stage_is_refused() {
    let mut leader = Leader::new();
    let okta = leader.appoint("okta", json!({"provision": true}));
    let (ana, hiring) = hire("ana");
    let arrived = leader.state.ledger.position();
    let entry = command::provision(&okta, &hiring, arrived, InForceStamp::default());
    let reply = leader.passed_by(entry, |it| it.now_ms += 60_000);
    assert!(matches!(answer(&reply), Err(Refusal::BadToken)) && leader.shown(ana).is_none());
}

#[test]
fn the_directory_has_a_staged_write_at_its_commit_so_no_provider_waits_for_a_sweep() {
    let mut leader = Leader::new();
    let [ana, bo] = leader.hired(["ana", "bo"])[..] else { panic!() };
    let last = [join("ana", DEACTIVATED), join("porter", "night")];
    let entry = write((0..9_000).map(|n| join(n, "staff")).chain(last));
    assert_eq!(leader.finish(&mut Job::new(entry, 0)), APPLIED);
    let sweeps = leader.state.sweeps_for_stage();
    leader.restart(None);
    assert_eq!(leader.shown(ana).unwrap()["active"], false);
    let namesake = leader.log(&leader.provision(&hire("night").1));
    assert!(answer(&namesake).unwrap().is_err(), "a user took the name of a group");
    leader.provided(&Operation::Delete(bo));
    assert!(sweeps > 2 && leader.state.sweeps_for_stage() == sweeps);
}

/// Requests about so few names that most of them clash.
struct Clashing(u64);

impl Clashing {
    const NAMES: [&str; 8] =
        ["ana", "Ana", "ANA", "bo", "user:bo", "cy", "group/day", "group/night"];

    fn ids() -> [Id; 5] {
        ["user-1-1111", "user-2-2345", "user-3-3579", "group-4-4812", "group-5-5a3c"]
            .map(|it| Id::parse(it).unwrap())
    }

    fn below(&mut self, limit: usize) -> usize {
        self.0 = xxh3_64(&self.0.to_le_bytes());
        self.0 as usize % limit
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())]
    }

    fn entry(&mut self) -> Bytes {
        let ids = Self::ids();
        let [user, group, any] = [&ids[..3], &ids[3..], &ids].map(|it| self.pick(it));
        let user_name = self.pick(&["ana", "Ana", "bo", "cy"]);
        let group_name = self.pick(&["day", "night", "Day"]);
        let operation = match self.below(9) {
            0 => replace(user, "userName", user_name),
            1 => replace(user, "active", self.below(2) == 0),
            2 => replace(user, "externalId", user_name),
            3 => replace(group, "displayName", group_name),
            4 | 5 => members(self.pick(&["add", "add", "remove", "replace"]), group, &[user, any]),
            6 if self.below(4) == 0 => Operation::Delete(any),
            _ => return write((0..1 + self.below(3)).flat_map(|_| self.changes())),
        };
        // A stage dates its removals by its opening, so no request may count as delayed.
        command::provision(&Actor::root(), &operation, Position(u64::MAX), InForceStamp::default())
    }

    fn changes(&mut self) -> Vec<Value> {
        let name = self.pick(&Self::NAMES);
        let group = self.pick(&[DEACTIVATED, DEACTIVATED, "group/day", "staff", "cy"]);
        vec![match self.below(12) {
            0..=2 => on_ward(self.pick(&["grant", "grant", "revoke"]), name),
            3..=5 => join(name, group),
            6..=8 => json!({"op": "leave", "subject": name, "group": group}),
            9 | 10 => of(self.pick(&["suspend", "resume", "revoke_all"]), name),
            _ => {
                return vec![
                    of("revoke_all", name),
                    of("suspend", DEACTIVATED),
                    join(name, DEACTIVATED),
                ];
            }
        }]
    }
}

#[test]
fn whatever_comes_between_its_entries_a_request_does_what_it_would_in_the_place_of_its_commit() {
    let mut late_commits = 0;
    for seed in 0..150 {
        let mut random = Clashing(seed);
        let mut leader = Leader::new();
        for (id, name) in Clashing::ids().into_iter().zip(["Ana", "bo", "di", "day", "late"]) {
            leader.provided(&create(
                id,
                json!({"userName": name, "displayName": name, "active": true}),
            ));
        }
        for _ in 0..8 {
            let staged = random.entry();
            let mut job = Job::with_stage(staged.clone(), leader.state.ledger.position().0 << 8);
            let (reply, mut whole) = loop {
                let (entry, is_last) = leader.next_of(&mut job).unwrap();
                while random.below(3) == 0 {
                    leader.log(&random.entry());
                }
                if random.below(40) == 0 {
                    leader.restart(None);
                }
                match (is_last.then(|| leader.twin()), leader.log(&entry)) {
                    (Some(whole), reply) if !reply.is_empty() => {
                        break (job.finished(reply), whole);
                    }
                    _ => late_commits += u32::from(is_last),
                }
            };
            assert_eq!(reply, whole.log(&staged), "seed {seed}");
            for it in leader.state.directory.amendments_to(&whole.state.directory) {
                assert!(format!("{it:?}").contains("Removal("), "seed {seed}: {it:?}");
            }
            let seen = |it: &Leader| {
                (
                    it.contents().0,
                    Clashing::ids().map(|id| it.shown(id)),
                    it.audited.last().cloned(),
                )
            };
            assert_eq!(seen(&leader), seen(&whole), "seed {seed}");
            leader.sweep();
        }
    }
    assert!(late_commits > 50, "guards stopped only {late_commits} commits");
}

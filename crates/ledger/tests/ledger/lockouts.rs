//! The safeguards: against what a request really does, and case by case.

use inforce_api::{DEACTIVATED, MAX_CHANGES, Safeguard};
use inforce_ledger::{Hazard, Ledger, Objection, Op, Outcome, Request};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const BOTH: [Safeguard; 2] = [Safeguard::UnknownSubject, Safeguard::LiftsLockout];

fn request<'a>(id: &'a str, changes: &[Op<'a>]) -> Request<'a> {
    Request {
        id,
        actor: "admin",
        reason: None,
        preconditions: Vec::new(),
        changes: changes.to_vec(),
    }
}

fn apply(ledger: &mut Ledger, changes: &[Op<'_>]) {
    let position = ledger.position().next();
    ledger.apply(position, 0, &request(&position.to_string(), changes)).unwrap();
}

fn objection(ledger: &Ledger, changes: &[Op<'_>]) -> Option<(Hazard, u32)> {
    ledger
        .objection(changes, &BOTH, |name| name == "hired", |name| name == "hired")
        .map(|it| (it.hazard, it.change))
}

fn join<'a>(subject: &'a str, group: &'a str) -> Op<'a> {
    Op::Join { subject, group }
}

fn leave<'a>(subject: &'a str, group: &'a str) -> Op<'a> {
    Op::Leave { subject, group }
}

fn suspend(subject: &str) -> Op<'_> {
    Op::Suspend { subject }
}

fn revoke_all(subject: &str) -> Op<'_> {
    Op::RevokeAll { subject }
}

#[test]
fn a_request_is_refused_exactly_if_it_frees_somebody_without_a_resume() {
    const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    let mut refusals = 0;
    let mut ledger = Ledger::new().unwrap();
    for seed in 0..4_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut pick = || NAMES[random.random_range(0..NAMES.len())];
        let clear =
            NAMES.into_iter().flat_map(|subject| [revoke_all(subject), Op::Resume { subject }]);
        let joins: Vec<_> = (0..7).map(|_| join(pick(), pick())).collect();
        apply(&mut ledger, &clear.chain(joins).chain([suspend(pick())]).collect::<Vec<_>>());

        let change = |_| match pick() {
            "a" => revoke_all(pick()),
            "b" | "c" => join(pick(), pick()),
            _ => leave(pick(), pick()),
        };
        let mut changes: Vec<_> = (0..4).map(change).collect();
        changes.push(suspend(pick()));
        let refused =
            ledger.objection(&changes, &[Safeguard::LiftsLockout], |_| false, |_| false).is_some();
        let locked: Vec<_> = NAMES.iter().filter(|it| ledger.locks_out(it)).collect();
        apply(&mut ledger, &changes);
        assert_eq!(refused, locked.iter().any(|it| !ledger.locks_out(it)), "seed {seed}");
        refusals += usize::from(refused);
    }
    assert!((100..1_900).contains(&refusals), "{refusals}");
}

#[test]
fn a_request_is_judged_as_a_whole() {
    use Hazard::{LiftsLockout, NotAGroup, UnknownSubject};
    let mut ledger = Ledger::new().unwrap();
    let firms = [join("pat", "days"), join("days", "firm"), suspend("firm"), join("bo", "agency")];
    apply(&mut ledger, &firms);
    apply(&mut ledger, &[join("cy", DEACTIVATED), suspend(DEACTIVATED)]);
    apply(&mut ledger, &[join("cy", "nights"), join("renamed", DEACTIVATED)]);
    let cases: [(&[Op], _); 20] = [
        (&[revoke_all("days")], None),
        (&[revoke_all("days"), Op::Resume { subject: "days" }], Some((LiftsLockout, 0))),
        (&[leave("bo", "agency"), leave("pat", "days")], Some((LiftsLockout, 1))),
        (&[revoke_all("firm")], None),
        (&[leave("pat", "days"), join("pat", "new"), suspend("new")], None),
        (&[leave("pat", "days"), Op::Resume { subject: "firm" }], None),
        (
            &[leave("pat", "days"), Op::Resume { subject: "firm" }, suspend("firm")],
            Some((LiftsLockout, 0)),
        ),
        (&[suspend("agency"), revoke_all("bo")], None),
        (&[join("agency", "firm"), revoke_all("agency"), leave("bo", "agency")], None),
        (&[suspend("agency"), leave("bo", "agency")], Some((LiftsLockout, 1))),
        (&[leave("bo", "agency"), suspend("agency")], None),
        (&[revoke_all("cy")], None),
        (&[revoke_all("cy"), leave("cy", DEACTIVATED)], None),
        (&[Op::Resume { subject: DEACTIVATED }], Some((LiftsLockout, 0))),
        (&[suspend("pat"), suspend("frim")], Some((UnknownSubject, 1))),
        (&[revoke_all("frim")], Some((UnknownSubject, 0))),
        (&[suspend("renamed")], Some((UnknownSubject, 0))),
        (&[suspend("hired")], None),
        (&[join("hired", "days")], None),
        (&[join("bo", "hired")], Some((NotAGroup, 0))),
    ];
    for (changes, expected) in cases {
        assert_eq!(objection(&ledger, changes), expected, "{changes:?}");
    }
}

#[test]
fn an_offboarding_keeps_whom_it_takes_out_of_a_suspended_group_locked_out() {
    let mut ledger = Ledger::new().unwrap();
    let firm = [join("pat", "days"), join("days", "firm"), join("bo", "firm"), suspend("firm")];
    apply(&mut ledger, &firm);
    apply(&mut ledger, &[revoke_all("days")]);
    assert!(ledger.locks_out("pat"));

    // Each is judged when its turn comes, and only its own `resume` ends its lock-out.
    apply(&mut ledger, &[Op::Resume { subject: "firm" }, revoke_all("bo")]);
    assert!(ledger.locks_out("pat") && !ledger.locks_out("bo"));
    apply(&mut ledger, &[Op::Resume { subject: "days" }]);
    assert!(!ledger.locks_out("pat") && !ledger.is_member("days", "firm"));
}

#[test]
fn a_burst_of_offboardings_suspends_just_those_who_were_locked_out() {
    let people = Vec::from_iter((0..20_000).map(|number| format!("person/{number}")));
    let groups = Vec::from_iter((0..500).map(|number| format!("group/{number}")));
    let mut ledger = Ledger::new().unwrap();
    let mut facts = vec![join("agency", "firm"), suspend("firm")];
    facts.extend(groups.iter().flat_map(|group| [join("agency", group), join("staff", group)]));
    let employers = || people.iter().zip(["agency", "staff"].into_iter().cycle());
    facts.extend(employers().map(|(person, employer)| join(person, employer)));
    apply(&mut ledger, &facts);
    apply(&mut ledger, &Vec::from_iter(people.iter().map(|person| revoke_all(person))));
    assert!(
        employers().all(|(person, employer)| ledger.locks_out(person) == (employer == "agency"))
    );
}

#[test]
fn an_offboarding_from_very_many_groups_suspends_only_if_one_is_locked_out() {
    let groups = Vec::from_iter((0..200_000).map(|number| format!("group/{number}")));
    let mut ledger = Ledger::new().unwrap();
    for person in ["ana", "bo"] {
        apply(&mut ledger, &Vec::from_iter(groups.iter().map(|group| join(person, group))));
    }
    apply(&mut ledger, &[join("bo", "firm"), suspend("firm")]);
    apply(&mut ledger, &[revoke_all("ana"), revoke_all("bo")]);
    assert!(!ledger.locks_out("ana"));
    assert!(ledger.locks_out("bo"));
}

#[test]
fn an_id_keeps_its_first_outcome_across_a_snapshot() {
    let mut ledger = Ledger::new().unwrap();
    let objection = Objection { hazard: Hazard::LiftsLockout, change: MAX_CHANGES as u32 - 1 };
    let [refused, applied] = ["refused", "applied"].map(|id| request(id, &[suspend("ana")]));
    ledger.refuse(ledger.position().next(), &refused, objection);
    let first = ledger.position().next();
    ledger.apply(first, 0, &applied).unwrap();

    let mut snapshot = Vec::new();
    ledger.snapshot().write(&mut snapshot).unwrap();
    let mut ledger = Ledger::restore(&snapshot[..]).unwrap();
    let late = ledger.apply(ledger.position().next(), 0, &refused).unwrap().0;
    assert_eq!(late, Outcome::Refused(objection));
    let again = ledger.refuse(ledger.position().next(), &applied, objection);
    assert_eq!(again, Outcome::Repeated { first });
}

#[test]
fn the_largest_request_is_judged_but_not_one_that_reads_far_more_than_it_carries() {
    let names: Vec<_> = (0..MAX_CHANGES).map(|number| number.to_string()).collect();
    let mut ledger = Ledger::new().unwrap();
    for group in ["days", "nights", "staff"] {
        apply(&mut ledger, &names.iter().map(|name| join(name, group)).collect::<Vec<_>>());
    }
    apply(&mut ledger, &[suspend("staff")]);
    let leavers: Vec<_> = names.iter().map(|name| leave(name, "days")).collect();
    assert_eq!(objection(&ledger, &leavers), None);

    apply(&mut ledger, &names.iter().map(|name| join("ana", name)).collect::<Vec<_>>());
    assert_eq!(objection(&ledger, &[leave("ana", "0")]), Some((Hazard::MayLiftLockout, 0)));
}

#[test]
fn a_walk_above_too_many_groups_is_cut_short_on_the_side_of_the_lock() {
    let mut ledger = Ledger::new().unwrap();
    let groups = (0..=20_000).map(|it| it.to_string());
    let groups = Vec::from_iter(groups);
    let joins = Vec::from_iter(groups.iter().map(|group| Op::Join { subject: "ana", group }));
    apply(&mut ledger, &joins[1..]);
    assert!(!ledger.locks_out("ana"));
    apply(&mut ledger, &joins[..1]);
    assert!(ledger.locks_out("ana"));
}

#[test]
fn the_deactivated_are_not_all_resumed_under_their_typed_name_either() {
    let typed = DEACTIVATED.replace('/', ":");
    let mut ledger = Ledger::new().unwrap();
    apply(&mut ledger, &[join("ana", DEACTIVATED), suspend(&typed)]);
    assert!(ledger.locks_out("ana"));
    let resume = [Op::Resume { subject: &typed }];
    assert_eq!(objection(&ledger, &resume), Some((Hazard::LiftsLockout, 0)));
    apply(&mut ledger, &[suspend(DEACTIVATED)]);
    assert_eq!(objection(&ledger, &resume), None);
}

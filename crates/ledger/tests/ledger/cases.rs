//! What random histories over a few names never reach: hours, bounds, many names, damage.

use std::num::NonZeroUsize;

use inforce_api::{
    DEACTIVATED, Grant, HoldersQuery, ImpactRequest, Name, PageSize, PermissionsQuery,
};
use inforce_index::{Delta, Space};
use inforce_ledger::{Ledger, Op, Outcome, Request, Triple};
use inforce_protocol::Position;

use crate::replica::Replica;

pub(crate) const NOON: u64 = 1_800_000_000_000;
const YEAR: u64 = 365 * 24 * 3_600_000;
const ANA: Triple = Triple { subject: "ana", action: "read", resource: "ward/4" };

fn grant(grant: Triple<'_>) -> Op<'_> {
    Op::Grant { grant, expires_unix_ms: None }
}

pub(crate) fn send(
    ledger: &mut Ledger,
    unix_ms: u64,
    id: &str,
    changes: Vec<Op>,
) -> (Outcome, Delta) {
    let request = Request { id, actor: "admin", reason: None, preconditions: Vec::new(), changes };
    ledger.apply(ledger.position().next(), unix_ms, &request).unwrap()
}

fn ana_reads(ledger: &Ledger) -> bool {
    Replica::of(&ledger.pin()).allows(&Grant::new("ana", "read", "ward/4").unwrap())
}

#[test]
fn an_id_lasts_an_hour_whatever_the_leaders_clock_does_and_is_then_forgotten() {
    let mut ledger = Ledger::new().unwrap();
    send(&mut ledger, NOON, "first", vec![grant(ANA)]);
    send(&mut ledger, NOON, "second", vec![Op::Revoke { grant: ANA }]);
    let mut retry_until = |seconds: std::ops::Range<u64>| {
        let outcomes = seconds.map(|second| {
            let step = [0, YEAR, 0][(second / 100 % 3) as usize];
            ledger.tick(1, second * 1_000);
            send(&mut ledger, NOON + step + second * 1_000, "first", vec![grant(ANA)]).0
        });
        outcomes.filter(|&outcome| outcome == Outcome::Applied).count()
    };
    assert_eq!(retry_until(0..3_601), 0);
    assert_eq!(retry_until(3_601..4_000), 1);
}

#[test]
fn a_wall_clock_that_flickers_or_races_ages_no_id() {
    let flickering: fn(u64) -> u64 = |entry| entry % 2 * 20_000;
    for wall_clock in [flickering, |entry| entry * 1_000] {
        let mut ledger = Ledger::new().unwrap();
        send(&mut ledger, NOON, "first", vec![grant(ANA)]);
        for entry in 0..10_000 {
            ledger.tick(1, entry);
            let retry = send(&mut ledger, NOON + wall_clock(entry), "first", vec![grant(ANA)]);
            assert_eq!(retry.0, Outcome::Repeated { first: Position(1) });
        }
    }
}

#[test]
fn revoke_all_spares_a_deactivation_that_the_same_request_makes() {
    let mut ledger = Ledger::new().unwrap();
    for id in ["makes it", "repeats it"] {
        let changes = vec![
            Op::Suspend { subject: DEACTIVATED },
            Op::Join { subject: "ana", group: DEACTIVATED },
            Op::RevokeAll { subject: "ana" },
            grant(ANA),
        ];
        send(&mut ledger, NOON, id, changes);
        assert!(!ana_reads(&ledger), "the request that {id} let her in");
    }
}

#[test]
fn a_renewed_grant_outlives_its_old_expiry() {
    let mut ledger = Ledger::new().unwrap();
    let until = |unix_ms| vec![Op::Grant { grant: ANA, expires_unix_ms: Some(unix_ms) }];
    send(&mut ledger, NOON, "grant", until(NOON + 10));
    assert_eq!(ledger.next_expiry(), Some(NOON + 10));

    // The leader saw the expiry fall due, but a renewal reached the log first.
    send(&mut ledger, NOON + 15, "renew", until(NOON + 20));
    assert!(ledger.expire(Position(3), NOON + 15).unwrap().is_empty());
    assert!(ana_reads(&ledger));

    ledger.expire(Position(4), NOON + 20).unwrap();
    assert!(!ana_reads(&ledger));
    assert_eq!(ledger.next_expiry(), None);
}

/// What the log and every cache wait for is the delta, so its length must not grow with the removal.
#[test]
fn a_large_removal_is_one_assignment_and_a_later_grant_survives_the_sweep() {
    let names = Vec::from_iter((0..50_000).map(|n| n.to_string()));
    let expiring =
        |resource| Op::Grant { grant: Triple { resource, ..ANA }, expires_unix_ms: Some(NOON + 1) };
    for is_expiry in [true, false] {
        let mut ledger = Ledger::new().unwrap();
        let resources = names.iter().map(String::as_str).chain([ANA.resource]);
        send(&mut ledger, NOON, "grant", resources.map(expiring).collect());
        let delta = if is_expiry {
            ledger.expire(Position(2), NOON + 1).unwrap()
        } else {
            send(&mut ledger, NOON, "revoke", vec![Op::RevokeAll { subject: "ana" }]).1
        };
        assert_eq!(delta.len(), 1);
        assert_eq!(ledger.take_effects().implied().facts.len(), 50_001);
        assert!(!ana_reads(&ledger));

        send(&mut ledger, NOON + 1, "again", vec![grant(ANA)]);
        while ledger.needs_sweep() {
            assert!(ledger.sweep(ledger.position().next()).unwrap().len() < 50_000);
            assert!(ledger.take_effects().is_empty());
        }
        assert!(ana_reads(&ledger));
        assert_eq!(Replica::of(&ledger.pin()).names(), 3);
        assert_eq!(ledger.next_expiry(), None);
    }
}

/// A leader whose clock was a year ahead has ended many grants, and the next one's is right.
#[test]
fn a_clock_that_goes_back_revives_nothing_and_does_no_harm_after_the_sweep() {
    let mut ledger = Ledger::new().unwrap();
    ledger.limit_removals(NonZeroUsize::MIN);
    let brief =
        |subject| Op::Grant { grant: Triple { subject, ..ANA }, expires_unix_ms: Some(NOON + 10) };
    send(&mut ledger, NOON, "grant", vec![brief("ana"), brief("bo"), brief("cy")]);
    ledger.expire(Position(2), NOON + YEAR).unwrap();
    ledger.expire(Position(3), NOON).unwrap();
    while ledger.needs_sweep() {
        assert!(!ana_reads(&ledger));
        ledger.sweep(ledger.position().next()).unwrap();
    }
    assert!(!ana_reads(&ledger));
    send(&mut ledger, NOON, "again", vec![brief("ana")]);
    assert!(ana_reads(&ledger));
}

#[test]
fn names_that_come_and_go_reuse_their_ids() {
    let mut ledger = Ledger::new().unwrap();
    let mut cache = Replica::of(&ledger.pin());
    for round in 0..5_000 {
        let old = format!("visitor-{round}");
        let new = format!("visitor-{}", round + 1);
        let visit = grant(Triple { subject: &new, action: &new, resource: &new });
        let (_, delta) =
            send(&mut ledger, NOON, &new, vec![Op::RevokeAll { subject: &old }, visit]);
        cache.apply(&delta, ledger.position());
    }
    for space in [Space::Subject, Space::Action, Space::Resource] {
        assert!(cache.id_limit(space) <= 3, "{} ids of {space:?}", cache.id_limit(space));
    }
}

#[test]
fn a_subject_in_thousands_of_groups_is_in_every_answer() {
    let mut ledger = Ledger::new().unwrap();
    let groups: Vec<_> = (0..2_000).map(|group| format!("group-{group}")).collect();
    let joins = groups.iter().map(|group| Op::Join { subject: "ana", group });
    send(&mut ledger, NOON, "id", joins.chain([grant(ANA)]).collect());

    let pin = ledger.pin();
    let check = Grant::new("ana", "read", "ward/4").unwrap();
    assert!(Replica::of(&pin).allows(&check));
    assert_eq!(pin.explain(&check).decision, inforce_api::Verdict::Allow);
    let Grant { subject, resource, .. } = check;
    let limit = Default::default();
    let holders = pin.holders(
        &HoldersQuery { resource, action: None, only_stores: false, after: None, limit },
        &|| false,
    );
    assert_eq!(holders.access.len(), 1);
    let query = PermissionsQuery { subject, action: None, only_stores: false, after: None, limit };
    assert_eq!(pin.permissions(&query, &|| false).access, holders.access);
}

#[test]
fn a_snapshot_is_read_to_its_exact_end_and_any_damage_is_noticed() {
    let mut ledger = Ledger::new().unwrap();
    send(&mut ledger, NOON, "id", vec![Op::Grant { grant: ANA, expires_unix_ms: Some(NOON + 1) }]);
    ledger.pass(Position(7));
    let mut snapshot = Vec::new();
    ledger.snapshot().write(&mut snapshot).unwrap();

    let followed = [&snapshot[..], b"more"].concat();
    let mut rest = &followed[..];
    assert_eq!(Ledger::restore(&mut rest).unwrap().position(), Position(7));
    assert_eq!(rest, b"more");

    for byte in 0..snapshot.len() {
        assert!(Ledger::restore(&snapshot[..byte]).is_err(), "cut at {byte}");
        let mut damaged = snapshot.clone();
        damaged[byte] ^= 1 << (byte % 8);
        assert!(Ledger::restore(&damaged[..]).is_err(), "damaged at {byte}");
    }
}

#[test]
fn holders_are_right_while_the_reverse_index_lags_behind_large_batches() {
    let mut ledger = Ledger::new().unwrap();
    let subjects: Vec<_> = (0..9_000).map(|subject| format!("{subject:04}")).collect();
    let grants = || subjects.iter().map(|subject| Triple { subject, ..ANA });
    let mut pins = Vec::new();
    for kept in [7_000, 10, 4_500] {
        let revocations = grants().skip(kept).map(|grant| Op::Revoke { grant });
        send(&mut ledger, NOON, &format!("grant {kept}"), grants().map(grant).collect());
        send(&mut ledger, NOON, &format!("revoke {kept}"), revocations.collect());
        pins.push((kept, ledger.pin()));
    }
    for (kept, pin) in pins {
        let resource = ANA.resource.parse().unwrap();
        let limit = PageSize::MAX;
        let page = pin.holders(
            &HoldersQuery { resource, action: None, only_stores: false, after: None, limit },
            &|| false,
        );
        let holders = page.access.into_iter().map(|row| row.subject.to_string());
        assert!(holders.eq(subjects[..kept].iter().cloned()), "{kept}");
    }
}

#[test]
fn an_impact_counts_everyone_once_and_every_grant_that_they_would_lose() {
    let mut ledger = Ledger::new().unwrap();
    let joins = [("ana", "firm"), ("ana", "night"), ("night", "firm"), ("bo", "night")];
    let joins = joins.into_iter().chain([("bo", "staff"), ("cy", "staff")]);
    let grants = [("ana", "ward/4"), ("staff", "ward/4"), ("night", "lab"), ("cy", "vault")];
    let grants = grants.map(|(subject, resource)| grant(Triple { subject, resource, ..ANA }));
    let changes = joins.map(|(subject, group)| Op::Join { subject, group }).chain(grants);
    send(&mut ledger, NOON, "hire", changes.chain([Op::Suspend { subject: "staff" }]).collect());

    let subjects = ["firm", "ana", "frim"].map(|name| name.parse().unwrap()).into();
    let impact = ledger.pin().impact(&ImpactRequest { subjects });
    let samples = [impact.people, impact.groups, impact.resources, impact.unknown];
    let names = samples.map(|it| it.some.iter().map(Name::as_str).collect::<Vec<_>>().join(" "));
    assert_eq!(names, ["ana bo", "firm night", "lab ward/4", "frim"]);
    assert_eq!((impact.already_suspended, impact.grants), (1, 3));
}

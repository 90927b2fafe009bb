//! Lists so long that their candidates are kept from page to page, while the state changes.

use inforce_api::{AccessPage, Cursor, HoldersQuery};
use inforce_ledger::{Ledger, Op, Triple};

use crate::cases::{NOON, send};

fn reading(subject: &str) -> Triple<'_> {
    Triple { subject, action: "read", resource: "ward" }
}

fn grant(subject: &str) -> Op<'_> {
    Op::Grant { grant: reading(subject), expires_unix_ms: None }
}

fn held_by(count: usize) -> (Ledger, Vec<String>) {
    let mut names = Vec::from_iter((0..count).map(|n| format!("nurse-{:06}", n * 7_919 % count)));
    let mut ledger = Ledger::new().unwrap();
    send(&mut ledger, NOON, "all", names.iter().map(|it| grant(it)).collect());
    names.sort();
    (ledger, names)
}

fn page(ledger: &Ledger, after: Option<Cursor>) -> AccessPage {
    let resource = "ward".parse().unwrap();
    let after = after.map(|it| it.to_string().parse().unwrap());
    let limit = 1_000.try_into().unwrap();
    let query = HoldersQuery { resource, action: None, only_stores: false, after, limit };
    ledger.pin().holders(&query, &|| false)
}

fn subjects_from(ledger: &Ledger, after: Option<Cursor>) -> Vec<String> {
    let next = |last: &AccessPage| Some(page(ledger, Some(last.next.clone()?)));
    let pages = std::iter::successors(Some(page(ledger, after)), next);
    pages.flat_map(|page| page.access).map(|row| row.subject.to_string()).collect()
}

/// Costs are in bytes allocated, which no busy machine changes.
#[test]
fn a_row_costs_no_more_in_a_longer_list() {
    let [short, long] = [5_000, 40_000].map(|count| {
        let (ledger, names) = held_by(count);
        drop(ledger.pin());
        let mut listed = Vec::new();
        let heap = allocation_counter::measure(|| listed = subjects_from(&ledger, None));
        assert_eq!(listed, names);
        heap.bytes_total / count as u64
    });
    assert!(long < short * 5 / 4, "{short} and {long} bytes for each row");
}

#[test]
fn a_later_page_shows_nothing_that_has_gone_and_all_that_has_stayed() {
    let (mut ledger, mut names) = held_by(5_000);
    let next = page(&ledger, None).next;
    let [moved, gone, suspended] = [3_000, 3_001, 3_002].map(|n| names[n].clone());
    let revoke = |subject| Op::Revoke { grant: reading(subject) };
    let changes = vec![revoke(&moved), revoke(&gone), Op::Suspend { subject: &suspended }];
    send(&mut ledger, NOON, "2", changes);
    // Those take the ids that were freed, and come before the cursor.
    send(&mut ledger, NOON, "3", vec![grant("ana"), grant("bo")]);
    send(&mut ledger, NOON, "4", vec![grant(&moved)]);
    names.drain(3_001..=3_002);
    assert_eq!(subjects_from(&ledger, next), names[1_000..]);
}

/// Its first page is answered by another node, and somebody else has begun the same list here.
#[test]
fn a_list_has_what_was_added_before_it_began() {
    let [(mut here, mut names), (mut there, _)] = [5_000; 2].map(held_by);
    page(&here, None);
    for ledger in [&mut here, &mut there] {
        send(ledger, NOON, "2", vec![grant("zoe")]);
    }
    names.push("zoe".into());
    assert_eq!(subjects_from(&here, page(&there, None).next), names[1_000..]);
}

#[test]
fn pages_of_grants_that_are_out_of_time_end_early_and_still_list_each_row_once() {
    let mut ledger = Ledger::new().unwrap();
    let held =
        [("ana", "ward/4"), ("bo", "ward/4"), ("cy", "ward:4"), ("di", "ward:4"), ("di", "ward/4")];
    let grant = |(subject, resource)| Op::Grant {
        grant: Triple { subject, action: "read", resource },
        expires_unix_ms: None,
    };
    send(&mut ledger, NOON, "all", held.map(grant).into());
    let page = |after, is_late: bool| {
        let resource = "ward:4".parse().unwrap();
        let limit = 100.try_into().unwrap();
        let query = HoldersQuery { resource, action: None, only_stores: false, after, limit };
        ledger.pin().holders(&query, &|| is_late)
    };
    let next = |last: &AccessPage| Some(page(Some(last.next.clone()?), true));
    let pages = Vec::from_iter(std::iter::successors(Some(page(None, true)), next).take(10));
    assert_eq!(pages[0].access.len(), 1);
    let rows = Vec::from_iter(pages.into_iter().flat_map(|it| it.access));
    assert_eq!((rows.len(), rows), (held.len(), page(None, false).access));
}

#[test]
fn an_impact_costs_no_more_for_each_person_in_a_longer_ring_of_groups() {
    let [short, long] = [500, 2_000].map(|count| {
        let names = |kind| Vec::from_iter((0..count).map(|nth| format!("{kind}-{nth}")));
        let [people, groups] = ["nurse", "team"].map(names);
        let onward = groups.iter().zip(groups.iter().cycle().skip(1));
        let joins = people.iter().zip(&groups).chain(onward);
        let mut ledger = Ledger::new().unwrap();
        let joins = joins.map(|(subject, group)| Op::Join { subject, group });
        send(&mut ledger, NOON, "ring", joins.collect());
        send(&mut ledger, NOON, "out", vec![Op::Suspend { subject: "nurse-7" }]);
        let pin = ledger.pin();
        let request = serde_json::from_str(r#"{"subjects": ["team-0"]}"#).unwrap();
        let heap = allocation_counter::measure(|| {
            let impact = pin.impact(&request);
            assert_eq!((impact.people.total, impact.already_suspended), (count, 1));
        });
        heap.bytes_total / count as u64
    });
    assert!(long < short * 2, "{short} and {long} bytes for each person");
}

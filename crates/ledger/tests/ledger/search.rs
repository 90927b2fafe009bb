//! Substring search over more names than one block of its cache holds, while they come and go.

use inforce_api::{NameKind, NamesQuery};
use inforce_ledger::{Ledger, Op, Pin};

use crate::cases::{NOON, send};

fn search(pin: &Pin, contains: &str) -> Vec<String> {
    let kind = NameKind::Subject;
    let limit = 100.try_into().unwrap();
    let page = |after| {
        pin.names(&NamesQuery {
            kind,
            prefix: String::new(),
            contains: contains.into(),
            after,
            limit,
        })
    };
    let pages =
        std::iter::successors(Some(page(None)), |last| Some(page(Some(last.next.clone()?))));
    pages.flat_map(|page| page.names).map(|name| name.to_string()).collect()
}

#[test]
fn each_pin_finds_the_names_of_its_own_position() {
    let mut names: Vec<_> = (0..3_000).map(|n| format!("nurse.{}", n * 7_919 % 3_000)).collect();
    names.push("Émile.Patel".into());
    let mut ledger = Ledger::new().unwrap();
    send(&mut ledger, NOON, "1", names.iter().map(|subject| Op::Suspend { subject }).collect());
    let searched = ledger.pin();
    let unsearched = ledger.pin();
    assert_eq!(search(&searched, "éMILE.p"), ["Émile.Patel"]);

    // The new name takes the old one's id.
    send(&mut ledger, NOON, "2", vec![Op::Resume { subject: "Émile.Patel" }]);
    assert_eq!(search(&ledger.pin(), "patel"), [""; 0]);
    send(&mut ledger, NOON, "3", vec![Op::Suspend { subject: "grace.patel" }]);
    assert_eq!(search(&ledger.pin(), "patel"), ["grace.patel"]);
    assert_eq!(search(&unsearched, "patel"), ["Émile.Patel"]);

    names.retain(|name| name.contains("e.1"));
    names.sort();
    assert_eq!(search(&ledger.pin(), "E.1"), names);
    assert_eq!(search(&ledger.pin(), "0nurse"), [""; 0], "a match spans two names");
}

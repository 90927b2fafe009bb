//! What is under a resource, and how many links a request leaves above one.

use inforce_api::Name;
use inforce_ledger::{AncestryError, Ledger, Op, Triple};
use rand::prelude::*;

use crate::cases::{NOON, send};

fn names(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("r{number}")).collect()
}

fn link<'a>(resource: &'a str, parent: &'a str) -> Op<'a> {
    Op::SetParent { resource, parent }
}

fn ledger_of<'a>(links: impl IntoIterator<Item = Op<'a>>) -> Ledger {
    let mut ledger = Ledger::new().unwrap();
    send(&mut ledger, NOON, "links", links.into_iter().collect());
    ledger
}

#[test]
fn a_subtree_agrees_with_a_plain_closure_whatever_it_was_asked_before() {
    let names = names(24);
    let root = [Name::new("r0").unwrap()];
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut any = || random.random_range(0..names.len());
        let links: Vec<_> = (0..36).map(|_| (any(), any())).collect();
        let mut under = vec![0];
        while let Some(link) =
            links.iter().find(|it| under.contains(&it.1) && !under.contains(&it.0))
        {
            under.push(link.0);
        }
        let ledger = ledger_of(links.iter().map(|it| link(&names[it.0], &names[it.1])));
        let mut subtree = ledger.subtree(&root);
        for asked in (0..50).map(|_| any()) {
            assert_eq!(subtree.contains(&names[asked]), under.contains(&asked), "seed {seed}");
        }
    }
}

/// A walk of its own for each resource would take over a billion steps.
#[test]
fn no_depth_takes_a_resource_out_of_a_subtree() {
    let names = names(50_000);
    let root = [Name::new("r0").unwrap()];
    let ledger = ledger_of(names.windows(2).map(|pair| link(&pair[1], &pair[0])));
    let mut subtree = ledger.subtree(&root);
    assert!(names.iter().rev().all(|name| subtree.contains(name)));
}

#[test]
fn links_above_are_counted_after_the_request_and_for_everything_under_what_moves() {
    let names = names(65);
    let ledger = ledger_of(names.windows(2).map(|pair| link(&pair[1], &pair[0])));
    let unset = Op::UnsetParent { resource: "r64", parent: "r63" };
    let too_many = Err(AncestryError::TooManyLinks);
    for (changes, expected) in [
        (vec![link("new", "r63")], Ok(())),
        (vec![link("new", "r64")], too_many),
        (vec![link("r0", "new")], too_many),
        (vec![link("r64", "r0")], too_many),
        (vec![link("r0", "new"), unset.clone()], Ok(())),
        (vec![unset, link("r0", "new"), link("r64", "r63")], too_many),
    ] {
        assert_eq!(ledger.check_ancestry(&changes), expected, "{changes:?}");
    }
}

#[test]
fn the_work_of_judging_a_move_is_limited() {
    let chain = names(60);
    let charts = Vec::from_iter((0..40_000).map(|it| it.to_string()));
    let links = chain.windows(2).map(|pair| link(&pair[1], &pair[0]));
    let ledger = ledger_of(links.chain(charts.iter().map(|chart| link(chart, "ward"))));
    assert_eq!(ledger.check_ancestry(&[link("ward", "r1")]), Ok(()));
    assert_eq!(ledger.check_ancestry(&[link("ward", "r59")]), Err(AncestryError::TooManyMoved));
}

#[test]
fn actions_on_one_resource_are_counted_after_the_request_and_only_if_it_adds_to_them() {
    let actions = names(66);
    let triple = |resource, n: usize| Triple { subject: "ana", action: &actions[n], resource };
    let grant = |resource, n| Op::Grant { grant: triple(resource, n), expires_unix_ms: None };
    let revoke = |resource, n| Op::Revoke { grant: triple(resource, n) };
    let held = (0..64).map(|n| grant("full", n)).chain((0..66).map(|n| grant("over", n)));
    let ledger = ledger_of(held);
    for (changes, passes) in [
        (vec![grant("full", 64)], false),
        (vec![revoke("full", 65), grant("full", 64)], false),
        (vec![revoke("full", 0), grant("full", 0), grant("full", 64)], false),
        (vec![grant("full", 64), revoke("full", 0)], true),
        (vec![grant("over", 0), revoke("over", 1)], true),
        ((0..64).map(|n| grant("new", n)).collect(), true),
        ((0..65).map(|n| grant("new", n)).collect(), false),
    ] {
        assert_eq!(ledger.check_crowding(&changes).is_ok(), passes, "{changes:?}");
    }
}

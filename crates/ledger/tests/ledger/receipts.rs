//! Receipts: what the reference model expects of one, and how the bounds on the work show.

use std::collections::BTreeSet;

use inforce_api::{Change, DEACTIVATED, Finding, Grant, Name, Receipt, WriteRequest};
use inforce_ledger::{Ledger, Request};

use crate::histories::assert_reason;
use crate::reference::{Links, Model, above};

/// The names that facts have had, up to now.
#[derive(Default)]
pub(crate) struct Past {
    /// Those that had a grant or a group.
    holders: BTreeSet<Name>,
    subjects: BTreeSet<Name>,
    actions: BTreeSet<Name>,
    resources: BTreeSet<Name>,
}

impl Past {
    pub(crate) fn note(&mut self, model: &Model) {
        let both = |links: &Links| links.clone().into_iter().flat_map(<[Name; 2]>::from);
        for Grant { subject, action, resource } in model.grants.keys().cloned() {
            self.holders.insert(subject);
            self.actions.insert(action);
            self.resources.insert(resource);
        }
        self.holders.extend(model.groups.iter().map(|it| it.0.clone()));
        self.subjects.extend(both(&model.groups).chain(&self.holders | &model.suspended));
        self.actions.extend(both(&model.roles));
        self.resources.extend(both(&model.parents));
    }
}

/// Compares `receipt` with what `changes` do to the model `before`.
pub(crate) fn assert_receipt(
    past: &Past,
    before: &Model,
    changes: &[Change],
    now: i64,
    receipt: &Receipt,
) {
    let mut after = before.facts();
    let mut unchanged = Vec::new();
    let mut kept_out = Vec::new();
    for (index, change) in (0..).zip(changes) {
        let earlier = after.facts();
        after.change(change.clone(), now);
        unchanged.extend((after == earlier).then_some(index));
        kept_out.push(match change {
            Change::RevokeAll { subject } if after.suspended != earlier.suspended => Some(subject),
            _ => None,
        });
    }
    assert_eq!(receipt.changed as usize, changes.len() - unchanged.len(), "{changes:?}");
    assert_eq!(receipt.unchanged, unchanged, "{changes:?}");
    assert_unchecked(before, &after, changes, receipt);

    let mut allowed = receipt.still_allowed.iter();
    let mut denied = receipt.still_denied.iter();
    for (index, change) in (0..).zip(changes) {
        let mut kept = withdrawn(before, &after, change, now);
        kept.retain(|check| after.allows(check));
        if !kept.is_empty() {
            let Finding { change, check, because, .. } = allowed.next().unwrap().clone();
            assert!(change == index && kept.contains(check.as_ref().unwrap()), "{changes:?}");
            assert_reason(&after, &check.unwrap(), because.unwrap());
        } else if let Some(subject) = admitted(change, now).or(kept_out[index as usize])
            && !above(&after.groups, subject).is_disjoint(&after.suspended)
        {
            let Finding { change, because, .. } = denied.next().unwrap().clone();
            assert_eq!(change, index, "{changes:?}");
            assert_reason(&after, &Grant::new(subject, "any", "any").unwrap(), because.unwrap());
        }
    }
    assert_eq!((allowed.next(), denied.next()), (None, None), "{changes:?}");
    assert_people(past, before, &after, changes, now, receipt);
}

/// Only a role that loses an action is unchecked, since the world is too small for any bound.
fn assert_unchecked(before: &Model, after: &Model, changes: &[Change], receipt: &Receipt) {
    let narrowed = BTreeSet::from_iter(before.roles.difference(&after.roles).map(|it| &it.1));
    let unchecked = receipt.unchecked.iter().map(|&index| match &changes[index as usize] {
        Change::DefineRole { role, .. } => role,
        other => panic!("{other:?} is unchecked"),
    });
    assert_eq!(BTreeSet::from_iter(unchecked), narrowed, "{changes:?}");
    let mut unverified =
        BTreeSet::from_iter(receipt.unchecked.iter().chain(&receipt.reached_nobody));
    unverified.extend(receipt.missed.iter().map(|it| &it.change));
    unverified.extend(receipt.now_allowed.iter().map(|it| &it.change));
    assert!(receipt.unverified.iter().eq(unverified), "{changes:?}");
}

/// The checks that `change` is meant to deny.
fn withdrawn(before: &Model, after: &Model, change: &Change, now: i64) -> Vec<Grant> {
    let (subject, holders) = match change {
        Change::Grant { .. } if admitted(change, now).is_some() => return Vec::new(),
        Change::Grant { subject, action, resource, .. }
        | Change::Revoke { subject, action, resource } => {
            let actions = below(&after.roles, action);
            let resources = below(&after.parents, resource);
            let on =
                |action| resources.iter().map(move |it| Grant::new(subject, action, it).unwrap());
            return actions.iter().flat_map(|action| on(action.as_str())).collect();
        }
        Change::UnsetParent { resource, parent } => {
            let mut lost = above(&before.parents, parent);
            if resource != parent {
                lost = &lost - &above(&after.parents, resource);
                lost.insert(parent.clone());
            }
            let grants = before.grants.keys().filter(|grant| lost.contains(&grant.resource));
            return grants.map(|it| Grant { resource: resource.clone(), ..it.clone() }).collect();
        }
        Change::RevokeAll { subject } => (subject, above(&before.groups, subject)),
        Change::Leave { subject, group } => {
            let mut lost = &above(&before.groups, group) - &above(&after.groups, subject);
            lost.insert(group.clone());
            (subject, if subject == group { above(&before.groups, group) } else { lost })
        }
        _ => return Vec::new(),
    };
    let grants = before.grants.keys().filter(|grant| holders.contains(&grant.subject));
    grants.map(|grant| Grant { subject: subject.clone(), ..grant.clone() }).collect()
}

/// `top`, and every name that `links` lead up from to reach it.
fn below(links: &Links, top: &Name) -> BTreeSet<Name> {
    let names = links.iter().map(|(lower, _)| lower).chain([top]);
    names.filter(|name| above(links, name).contains(top)).cloned().collect()
}

/// The subject to whom `change` is meant to give access.
fn admitted(change: &Change, now: i64) -> Option<&Name> {
    match change {
        Change::Grant { expires_at: Some(time), .. } if time.as_millisecond() <= now => None,
        Change::Grant { subject, .. }
        | Change::Join { subject, .. }
        | Change::Resume { subject } => Some(subject),
        _ => None,
    }
}

fn assert_people(
    past: &Past,
    before: &Model,
    after: &Model,
    changes: &[Change],
    now: i64,
    receipt: &Receipt,
) {
    let mut known: BTreeSet<_> = after.grants.keys().map(|grant| &grant.subject).collect();
    known.extend(after.groups.iter().flat_map(|(member, group)| [member, group]));
    known.extend(&past.holders);
    let mut suspended = None;
    let mut nobody = Vec::new();
    for (index, change) in (0..).zip(changes) {
        let has_changed = !receipt.unchanged.contains(&index);
        nobody
            .extend((!is_known(past, [before, after], change, now, has_changed)).then_some(index));
        let Change::Suspend { subject } = change else { continue };
        suspended.get_or_insert(BTreeSet::new()).extend(after.suspended.get(subject).cloned());
        nobody.extend(
            (!after.suspended.contains(subject) || !known.contains(subject)).then_some(index),
        );
    }
    let people = known.iter().filter(|&&name| after.groups.iter().all(|(_, group)| group != name));
    let under =
        |suspended| people.filter(|it| !above(&after.groups, it).is_disjoint(&suspended)).count();
    assert_eq!(receipt.people_reached, suspended.map(under).map(|it| it as u32), "{changes:?}");
    assert_eq!(receipt.reached_nobody, nobody, "{changes:?}");
}

/// Whether something vouches for each name of a removal, which a grant that has ended is too.
fn is_known(
    past: &Past,
    states: [&Model; 2],
    change: &Change,
    now: i64,
    has_changed: bool,
) -> bool {
    let is_somebody = |name: &Name| {
        past.holders.contains(name)
            || states.iter().any(|it| {
                it.grants.keys().any(|it| it.subject == *name)
                    || it.groups.iter().any(|it| it.0 == *name || it.1 == *name)
            })
    };
    match change {
        Change::RevokeAll { subject } if has_changed => is_somebody(subject),
        Change::RevokeAll { subject } => past.holders.contains(subject),
        _ if has_changed => true,
        Change::Grant { .. } if admitted(change, now).is_some() => true,
        Change::Grant { subject, action, resource, .. }
        | Change::Revoke { subject, action, resource } => {
            is_somebody(subject)
                && past.actions.contains(action)
                && past.resources.contains(resource)
        }
        Change::Leave { subject, group } => is_somebody(subject) && past.subjects.contains(group),
        Change::UnsetParent { resource, parent } => {
            past.resources.contains(resource) && past.resources.contains(parent)
        }
        _ => true,
    }
}

fn write(ledger: &mut Ledger, changes: impl IntoIterator<Item = Change>) -> Receipt {
    let request = WriteRequest::new(changes.into_iter().collect());
    let request = Request::new(&request, "admin");
    let mut baseline = ledger.baseline(&request.changes);
    let quick = baseline.quick_receipt(&request.changes, 0);
    ledger.apply(ledger.position().next(), 0, &request).unwrap();
    let receipt = baseline.receipt(&request.changes, 0);
    assert!(quick.is_none_or(|quick| quick == receipt), "{receipt:?}");
    receipt
}

fn join(subject: &str, group: &str) -> Change {
    Change::Join { subject: subject.parse().unwrap(), group: group.parse().unwrap() }
}

fn reader(subject: &str) -> Grant {
    Grant::new(subject, "read", "ward/4").unwrap()
}

#[test]
fn a_deactivation_outlasts_revoke_all_and_alone_is_nobody() {
    let mut ledger = Ledger::new().unwrap();
    let subject = reader("ana").subject;
    let [suspend, deactivated] =
        [subject.clone(), DEACTIVATED.parse().unwrap()].map(|subject| Change::Suspend { subject });
    write(&mut ledger, [deactivated, join("ana", DEACTIVATED)]);
    let receipt = write(&mut ledger, [Change::RevokeAll { subject }, reader("ana").grant()]);
    assert_eq!((receipt.unchanged, receipt.still_denied.len()), (vec![0], 1));
    let receipt = write(&mut ledger, [reader("ana").revoke(), suspend]);
    assert_eq!((receipt.people_reached, receipt.reached_nobody), (Some(0), vec![0, 1]));
}

#[test]
fn a_receipt_says_where_its_bounds_cut_it_short() {
    let mut ledger = Ledger::new().unwrap();
    let people = || (0..120_000).map(|number| format!("person-{number}"));
    write(&mut ledger, people().map(|it| join(&it, "firm")).chain([reader("firm").grant()]));

    let burst = write(&mut ledger, people().take(20_000).map(|it| reader(&it).revoke()));
    assert_eq!((burst.still_allowed.len(), burst.unchecked), (20_000, Vec::new()));
    let paths = burst.still_allowed.iter().filter(|it| it.because.is_some()).count();
    assert!((1_000..2_000).contains(&paths), "{paths}");

    write(&mut ledger, people().map(|it| join("hub", &it)));
    let receipt = write(&mut ledger, [reader("hub").revoke()]);
    assert_eq!((receipt.still_allowed, receipt.unchecked), (Vec::new(), vec![0]));

    let receipt = write(&mut ledger, [Change::Suspend { subject: reader("firm").subject }]);
    assert_eq!((receipt.reached_nobody, receipt.unchecked), (Vec::new(), vec![0]));
}

#[test]
fn a_revoked_role_on_a_ward_is_followed_to_its_actions_and_charts_within_a_bound() {
    let mut ledger = Ledger::new().unwrap();
    let name = |name: &str| name.parse::<Name>().unwrap();
    let under = |chart: &str, ward| Change::SetParent { resource: name(chart), parent: name(ward) };
    let held = |action, resource| Grant::new("ana", action, resource).unwrap();
    let role = Change::DefineRole { role: name("clinician"), actions: vec![name("read")] };
    write(&mut ledger, [role, under("chart/1", "ward/4"), under("chart/1", "ward/5")]);
    let revocation = || [held("clinician", "ward/4").revoke()];
    for (other, kept) in [
        (held("read", "ward/4"), Some(held("read", "ward/4"))),
        (held("read", "chart/1"), Some(held("read", "chart/1"))),
        (held("clinician", "ward/5"), Some(held("clinician", "chart/1"))),
        (held("bill", "ward/4"), None),
        (held("read", "chart/2"), None),
    ] {
        write(&mut ledger, [Change::RevokeAll { subject: name("ana") }, other.grant()]);
        let Receipt { mut still_allowed, unchecked, .. } = write(&mut ledger, revocation());
        assert_eq!((still_allowed.pop().and_then(|it| it.check), unchecked), (kept, Vec::new()));
    }
    write(&mut ledger, (0..5_000).map(|it| under(&format!("bed/{it}"), "ward/4")));
    assert_eq!(write(&mut ledger, revocation()).unchecked, [0; 0]);
    write(&mut ledger, (0..50_000).map(|it| under(&format!("bed/{it}"), "ward/4")));
    assert_eq!(write(&mut ledger, revocation()).unchecked, [0]);
}

#[test]
fn only_a_receipt_that_needs_few_reads_is_quick() {
    let mut ledger = Ledger::new().unwrap();
    let request = WriteRequest::new(vec![reader("ana").revoke()]);
    let changes = Request::new(&request, "admin").changes;
    for (groups, is_quick) in [(10, true), (1_000, false)] {
        write(&mut ledger, (0..groups).map(|it| join("ana", &format!("group-{it}"))));
        assert_eq!(ledger.baseline(&changes).quick_receipt(&changes, 0).is_some(), is_quick);
        assert_eq!(write(&mut ledger, request.changes.clone()).unchecked, [0; 0]);
    }
}

#[test]
fn closing_a_ward_in_one_request_is_verified() {
    let mut ledger = Ledger::new().unwrap();
    let parent = reader("ana").resource;
    let charts = || (0..5_000).map(|it| (format!("chart/{it}").parse().unwrap(), parent.clone()));
    let grants = || (0..5_000).map(|it| reader(&format!("nurse-{it}")));
    write(&mut ledger, charts().map(|(resource, parent)| Change::SetParent { resource, parent }));
    let emptying = charts().map(|(resource, parent)| Change::UnsetParent { resource, parent });
    assert_eq!(write(&mut ledger, emptying.chain(grants().map(Grant::revoke))).unchecked, [0; 0]);
}

#[test]
fn going_through_remembered_grants_has_a_budget_too() {
    let unchecked = |grants_a_team: usize| {
        let mut ledger = Ledger::new().unwrap();
        let on = |subject: &str, ward: String| Grant::new(subject, "read", &ward).unwrap();
        let teams = || (0..140).map(|it| format!("team-{it}"));
        write(&mut ledger, teams().map(|team| join("ana", &team)));
        for nth in 0..grants_a_team {
            write(&mut ledger, teams().map(|team| on(&team, format!("other/{nth}")).grant()));
        }
        let own = || (0..1_500).map(|it| on("ana", format!("ward/{it}")));
        write(&mut ledger, own().map(Grant::grant));
        write(&mut ledger, own().map(Grant::revoke)).unchecked.len()
    };
    assert_eq!(unchecked(1), 0);
    assert!(unchecked(32) > 0, "6 million grants were looked at for nothing");
}

#[test]
fn a_receipt_lists_only_so_much_of_what_an_offboarding_takes() {
    let mut ledger = Ledger::new().unwrap();
    for first in [0, 130_000] {
        write(&mut ledger, (first..first + 130_000).map(|it| join("ana", &format!("group-{it}"))));
    }
    let Grant { subject, resource, .. } = reader("ana");
    // It needs no search, and so is unchecked only if the request was not previewed at all.
    let link = Change::SetParent { resource, parent: "hospital".parse().unwrap() };
    let receipt = write(&mut ledger, [Change::RevokeAll { subject }, link]);
    assert_eq!((receipt.changed, receipt.unverified), (2, vec![0, 1]));
}

//! Recognises the commonest write: one grant or revocation that does just what it says.
//!
//! Working out a receipt costs the log's thread half as much again as the write does. For these a few
//! reads show that no search could find anything. Whenever they leave a doubt, the searches run.

use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_model::counterparts;

use super::overlay::Overlay;
use super::strangers::may_be_given_up;
use crate::case::people::{others_called, others_of};
use crate::queries::upward;
use crate::reads::edge_of;
use crate::{Ledger, Op, Triple};

/// The groups, roles or parents that are followed from one name.
const MAX_ABOVE: usize = 16;

/// The other grants that are looked for.
const MAX_PROBES: usize = 64;

impl Ledger {
    /// Whether the receipt of `changes` is sure to count one change, and to say nothing else.
    pub fn has_plain_receipt(&self, changes: &[Op<'_>]) -> bool {
        // A store may answer for the same three names.
        let may_be_tuple = |grant: Triple<'_>, marks: &[char]| {
            !self.stores.by_id.is_empty() && grant.resource.contains(marks)
        };
        let is_plain = match *changes {
            [Op::Grant { grant, expires_unix_ms: None }] if !may_be_tuple(grant, &[':']) => {
                self.is_new_and_admits(grant)
            }
            [Op::Revoke { grant }] if !may_be_tuple(grant, &[':', '/']) => self.is_only_way(grant),
            _ => None,
        };
        is_plain == Some(true)
    }

    fn is_new_and_admits(&self, grant: Triple<'_>) -> Option<bool> {
        let view = self.index.view();
        others_called(view, grant.subject).is_empty().then_some(())?;
        let Some(subject) = view.id(Space::Subject, grant.subject) else { return Some(true) };
        let state = Overlay::new(view, None, &self.stores);
        let holders = above(view, Space::Subject, subject)?;
        let exists = edge_of(view, grant).is_some_and(|edge| view.contains(edge));
        Some(!exists && !holders.into_iter().any(|it| state.is_suspended(it)))
    }

    /// Whether `grant` exists, has no parts and no other spelling, and no other grant covers it.
    fn is_only_way(&self, grant: Triple<'_>) -> Option<bool> {
        let view = self.index.view();
        let edge = edge_of(view, grant).filter(|&it| view.contains(it))?;
        let has_parts = !view.stores_none(Space::Action, edge.action, &[Relation::Actions])
            || !view.stores_none(Space::Resource, edge.to, &[Relation::Children]);
        let is_respelled =
            |space, name| counterparts(name).iter().any(|it| view.id(space, it).is_some());
        let holders = above(view, Space::Subject, edge.from)?;
        let roles = above(view, Space::Action, edge.action)?;
        let resources = above(view, Space::Resource, edge.to)?;
        let covers = |other: Edge| other != edge && view.contains(other);
        let holds_another = |&holder: &Id| {
            let on = |&to: &Id| roles.iter().any(|&role| covers(Edge::grant(holder, role, to)));
            resources.iter().any(on)
        };
        Some(
            !has_parts
                && holders.len() * roles.len() * resources.len() <= MAX_PROBES
                && !holders.iter().any(holds_another)
                && others_of(view, edge.from).is_empty()
                && !may_be_given_up(view, &self.former, grant.subject)
                && !is_respelled(Space::Subject, grant.subject)
                && !is_respelled(Space::Resource, grant.resource),
        )
    }
}

/// `start` and all that is above it, unless that is much.
fn above(view: View<'_>, space: Space, start: Id) -> Option<Vec<Id>> {
    let mut found = vec![start];
    let mut visited = 0;
    while let Some(&id) = found.get(visited) {
        visited += 1;
        for edge in view.edges(upward(space), id) {
            if !found.contains(&edge.to) {
                found.push(edge.to);
            }
            if found.len() > MAX_ABOVE {
                return None;
            }
        }
    }
    Some(found)
}

#[cfg(test)]
mod tests {
    use inforce_api::{Change, DEACTIVATED, Receipt, WriteRequest};
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use serde_json::json;

    use super::*;
    use crate::Request;

    fn any_change(random: &mut StdRng) -> Change {
        let mut pick = |names: &[&'static str]| [(); 2].map(|()| *names.choose(random).unwrap());
        let [subject, group] = pick(&["ana", "user:ana", "ben", "cy", "staff", "day", DEACTIVATED]);
        let [action, role] = pick(&["read", "write", "sign", "nurse"]);
        let [resource, parent] = pick(&["chart/1", "chart:1", "chart/2", "ward/4", "site"]);
        let grant =
            |op| json!({"op": op, "subject": subject, "action": action, "resource": resource});
        let change = match random.random_range(0..100) {
            0..4 => json!({"op": "join", "subject": subject, "group": group}),
            4..6 => json!({"op": "set_parent", "resource": resource, "parent": parent}),
            6 => json!({"op": "define_role", "role": role, "actions": [action]}),
            7 => json!({"op": "suspend", "subject": subject}),
            8 => json!({"op": "revoke_all", "subject": subject}),
            9..60 => grant("grant"),
            _ => grant("revoke"),
        };
        serde_json::from_value(change).unwrap()
    }

    #[test]
    fn a_receipt_that_is_taken_for_plain_is_so_and_most_plain_ones_are_recognised() {
        let plain = Receipt { changed: 1, ..Receipt::default() };
        let mut recognised = 0;
        let mut searched = 0;
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut ledger = Ledger::new().unwrap();
            for _ in 0..300 {
                let request = WriteRequest::new(vec![any_change(&mut random)]);
                let request = Request::new(&request, "admin");
                let receipt = ledger.baseline(&request.changes).receipt(&request.changes, 0);
                if ledger.has_plain_receipt(&request.changes) {
                    assert_eq!(receipt, plain, "seed {seed}: {:?}", request.changes);
                    recognised += 1;
                } else {
                    searched += u32::from(receipt == plain);
                }
                ledger.apply(ledger.position().next(), 0, &request).unwrap();
            }
        }
        assert!(recognised > 2 * searched, "{recognised} against {searched}");
    }
}

//! What a node remembers of [late holders](crate::late), and whom it names for a slow write.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::late::{Late, MOST_NAMED};
use crate::{CacheName, Moment, Position, RelayId, SiteName};

/// A write asks as soon as it is in force, so only the last few looks matter.
const RELAYS_KEPT: usize = 64 * MOST_NAMED;
const SERVERS_KEPT_EACH: usize = 16 * MOST_NAMED;
const KEPT_FOR: Duration = Duration::from_secs(10);

/// A relay that waits for a server says so again within this time, or is late for a reason of its own.
const NAMES_AGAIN_WITHIN: Duration = Duration::from_millis(60);

/// A relay, whose name is unique within its site.
pub type Place = (Option<SiteName>, RelayId);

/// A server or a relay that a position has waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cause {
    /// The relay that was late, or that waited for the `server`.
    pub relay: Place,
    /// There is none if the relay named none.
    pub server: Option<CacheName>,
    /// When the position was last seen to wait for it.
    pub until: Moment,
}

/// Findings with their times, oldest first.
type Findings<Who> = VecDeque<(Moment, Late<Who>)>;

/// The relays that this node has lately found late, and the servers that relays have.
#[derive(Debug, Default)]
pub struct Lateness {
    relays: Findings<Place>,
    servers: BTreeMap<Place, Findings<CacheName>>,
}

impl Lateness {
    /// The node's own grantor has found these relays late.
    pub fn note_relays(&mut self, now: Moment, late: &[Late<Place>]) {
        keep(&mut self.relays, now, late, RELAYS_KEPT);
    }

    /// `relay` has found these of its servers late.
    pub fn note_servers(&mut self, now: Moment, relay: Place, late: &[Late<CacheName>]) {
        if !self.servers.contains_key(&relay) {
            self.servers.retain(|_, it| it.back().is_some_and(|&(at, _)| now < at + KEPT_FOR));
        }
        keep(self.servers.entry(relay).or_default(), now, late, SERVERS_KEPT_EACH);
    }

    /// Whom `position` has waited for longest, the last of them first.
    pub fn of(&self, position: Position) -> Vec<Cause> {
        let mut causes = Vec::new();
        for (relay, until) in last_seen(&self.relays, position) {
            let servers = self.servers.get(&relay).map(|it| last_seen(it, position));
            let servers = servers.unwrap_or_default();
            let is_own_doing = match servers.first() {
                Some(&(_, named_at)) => until > named_at + NAMES_AGAIN_WITHIN,
                // After one look, the relay may not have had its own yet.
                None => {
                    let looks = self.relays.iter().filter(|(_, it)| it.holds_up(position));
                    looks.filter(|(_, it)| it.who == relay).nth(1).is_some()
                }
            };
            causes.extend(is_own_doing.then_some(Cause { relay, server: None, until }));
            let cause = |(server, until)| Cause { relay, server: Some(server), until };
            causes.extend(servers.into_iter().map(cause));
        }
        causes.sort_by_key(|it| Reverse(it.until));
        causes.truncate(MOST_NAMED);
        causes
    }
}

fn keep<Who: Copy>(findings: &mut Findings<Who>, now: Moment, late: &[Late<Who>], most: usize) {
    // The one that is furthest behind comes last, and so is named first.
    findings.extend(late.iter().rev().map(|it| (now, *it)));
    findings.drain(..findings.len().saturating_sub(most));
}

/// The last few that held `position` up, and when each was last seen to.
fn last_seen<Who: Copy + PartialEq>(
    findings: &Findings<Who>,
    position: Position,
) -> Vec<(Who, Moment)> {
    let mut seen: Vec<(Who, Moment)> = Vec::new();
    for (at, late) in findings.iter().rev().filter(|(_, it)| it.holds_up(position)) {
        if seen.len() == MOST_NAMED {
            break;
        }
        if seen.iter().all(|(who, _)| *who != late.who) {
            seen.push((late.who, *at));
        }
    }
    seen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    fn relay(name: &str) -> Place {
        (Some("north".parse().unwrap()), RelayId::Apart(name.parse().unwrap()))
    }

    fn late<Who>(who: Who, after: u64, upto: u64) -> [Late<Who>; 1] {
        [Late { who, after: Position(after), upto: Position(upto) }]
    }

    fn names(lateness: &Lateness, position: u64) -> Vec<String> {
        let name = |it: Cause| it.server.map_or(it.relay.1.to_string(), |it| it.to_string());
        lateness.of(Position(position)).into_iter().map(name).collect()
    }

    #[test]
    fn a_relay_is_named_only_for_the_time_that_none_of_its_servers_explains() {
        let mut lateness = Lateness::default();
        lateness.note_relays(at(20), &late(relay("r"), 4, 6));
        assert_eq!(names(&lateness, 5), [""; 0]);
        lateness.note_relays(at(30), &late(relay("r"), 4, 6));
        assert_eq!(names(&lateness, 5), ["r"]);

        lateness.note_servers(at(31), relay("r"), &late("s".parse().unwrap(), 4, 5));
        lateness.note_servers(at(31), relay("other"), &late("t".parse().unwrap(), 4, 5));
        assert_eq!(names(&lateness, 5), ["s"]);
        assert_eq!(names(&lateness, 6), ["r"]);
        assert_eq!([names(&lateness, 4), names(&lateness, 7)], [[""; 0]; 2]);

        lateness.note_relays(at(200), &late(relay("r"), 4, 6));
        assert_eq!(names(&lateness, 5), ["r", "s"]);
    }

    #[test]
    fn however_many_are_late_it_keeps_and_names_a_few() {
        let mut lateness = Lateness::default();
        for nth in 0..1_000 {
            let place = relay(&format!("r{}", nth % 2));
            lateness.note_relays(at(nth), &late(place, 0, 1));
            lateness.note_servers(at(nth), place, &late(format!("s{nth}").parse().unwrap(), 0, 1));
        }
        assert_eq!(names(&lateness, 1), ["s999", "s998", "s997", "s996"]);
        assert_eq!(lateness.relays.len(), RELAYS_KEPT);
        assert!(lateness.servers.values().all(|it| it.len() == SERVERS_KEPT_EACH));
        lateness.note_servers(at(60_000), relay("new"), &late("s".parse().unwrap(), 1, 2));
        assert_eq!(lateness.servers.len(), 1);
    }
}

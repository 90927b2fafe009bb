//! The log's record of the agents that may have sessions open (L8).

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, Vector};
use inforce_protocol::{AgentId, CacheName, Position, Stint, UNKNOWN_SERVERS};
use serde::{Deserialize, Serialize};

/// Pods may share a name. The limit keeps one stolen certificate from filling the nodes' memory.
const MOST_FOR_A_NAME: usize = 10_000;

/// So many agents that have gone off the record are remembered, in case an earlier request of theirs is late.
const MOST_REMEMBERED: usize = 4_096;

/// An agent, under the name that its certificate proves. So no server can speak for another.
type Key = (CacheName, AgentId);

/// The record. Clones are cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OnRecord {
    /// Each with the entry that put it there.
    on: OrdMap<Key, (Stint, Position)>,
    off: OrdMap<Key, (Stint, Position)>,
    /// The order in which those went off, oldest first.
    went_off: Vector<(Key, Position)>,
}

impl OnRecord {
    /// Whether no agent is on it.
    pub fn is_empty(&self) -> bool {
        self.on.is_empty()
    }

    /// The agents that are, by their servers' names.
    pub fn agents(&self) -> impl Iterator<Item = Key> {
        self.on.keys().copied()
    }

    /// The entry that has noted this `stint`, or a later one.
    pub fn noted_at(&self, server: CacheName, agent: AgentId, stint: Stint) -> Option<Position> {
        let (noted, position) = self.latest(server, agent)?;
        (noted >= stint).then_some(position)
    }

    /// The highest stint of an agent, and the entry that has noted it.
    pub fn latest(&self, server: CacheName, agent: AgentId) -> Option<(Stint, Position)> {
        let key = (server, agent);
        self.on.get(&key).or_else(|| self.off.get(&key)).copied()
    }

    /// Whether another of this server's agents fits.
    pub fn has_room_for(&self, server: CacheName) -> bool {
        let own = self.on.range((server, AgentId(0))..=(server, AgentId(u64::MAX)));
        self.on.len() < MOST_FOR_A_NAME || own.count() < MOST_FOR_A_NAME
    }

    /// The agents that have come or gone since the record was as `earlier`, and whether each is on it now.
    pub fn changes_since(&self, earlier: &Self) -> Vec<(AgentId, bool)> {
        if self.on.ptr_eq(&earlier.on) {
            return Vec::new();
        }
        let changes = earlier.on.diff(&self.on).filter_map(|change| match change {
            DiffItem::Add(&(_, agent), _) => Some((agent, true)),
            DiffItem::Remove(&(_, agent), _) => Some((agent, false)),
            DiffItem::Update { .. } => None,
        });
        changes.collect()
    }

    pub(crate) fn note(&mut self, at: Position, server: CacheName, agent: AgentId, stint: Stint) {
        let key = (server, agent);
        if agent == AgentId::STAND_IN || self.noted_at(server, agent, stint).is_some() {
            return;
        }
        if stint.is_on_record() {
            self.off.remove(&key);
            self.on.insert(key, (stint, at));
            return;
        }
        self.on.remove(&key);
        self.off.insert(key, (stint, at));
        self.went_off.push_back((key, at));
        if self.went_off.len() > MOST_REMEMBERED
            && let Some((oldest, then)) = self.went_off.pop_front()
            && self.off.get(&oldest).is_some_and(|&(_, last)| last == then)
        {
            self.off.remove(&oldest);
        }
    }

    /// The entries that followed this record are lost, so nothing that it says can be relied on.
    pub(crate) fn lose_track(&mut self, at: Position) {
        self.on.clear();
        let server = UNKNOWN_SERVERS.parse().expect("it is a valid name");
        self.on.insert((server, AgentId::STAND_IN), (Stint::default().saying(true), at));
    }

    /// An agent that is well after all goes on record again when it next says so.
    pub(crate) fn strike_off(&mut self, server: CacheName, agents: &[String]) {
        for agent in agents.iter().filter_map(|it| it.parse().ok()) {
            self.on.remove(&(server, agent));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGENT: AgentId = AgentId(7);

    fn stints() -> [Stint; 3] {
        let on = Stint::default().saying(true);
        [on, on.saying(false), on.saying(false).saying(true)]
    }

    fn web() -> CacheName {
        "web".parse().unwrap()
    }

    fn after(requests: &[Stint]) -> OnRecord {
        let mut record = OnRecord::default();
        (1..).zip(requests).for_each(|(at, &it)| record.note(Position(at), web(), AGENT, it));
        record
    }

    #[test]
    fn a_late_request_undoes_no_later_one() {
        let [on, off, again] = stints();
        assert!(after(&[on, off, on]).is_empty() && after(&[off, on]).is_empty());
        assert!(!after(&[on, again, off]).is_empty());
        assert!(after(&[on, Stint::LAST, again]).is_empty());
    }

    #[test]
    fn only_its_own_server_or_an_operator_takes_an_agent_off() {
        let [on, off, _] = stints();
        let mut record = after(&[on]);
        let before = record.clone();
        record.note(Position(2), "thief".parse().unwrap(), AGENT, off);
        assert_eq!(record.changes_since(&before), []);
        record.strike_off(web(), &[AGENT.to_string()]);
        assert_eq!(record.changes_since(&before), [(AGENT, false)]);
        record.note(Position(4), web(), AGENT, on);
        assert_eq!(record.noted_at(web(), AGENT, on), Some(Position(4)));
    }

    #[test]
    fn lost_entries_leave_a_stand_in_even_if_no_agent_was_ever_on_record() {
        let stand_in @ (unknown, _) = (UNKNOWN_SERVERS.parse().unwrap(), AgentId::STAND_IN);
        let mut used = after(&stints());
        used.lose_track(Position(4));
        let mut unused = OnRecord::default();
        unused.lose_track(Position(4));
        for mut record in [used, unused] {
            record.note(Position(6), unknown, AgentId::STAND_IN, Stint::LAST);
            assert_eq!(Vec::from_iter(record.agents()), [stand_in]);
            record.strike_off(unknown, &[AgentId::STAND_IN.to_string()]);
            record.note(Position(8), web(), AGENT, Stint::LAST);
            assert!(record.is_empty());
        }
    }

    #[test]
    fn a_snapshot_keeps_the_record() {
        let mut state = crate::State::empty().unwrap();
        state.on_record = after(&stints());
        let mut snapshot = Vec::new();
        state.snapshot(|| Ok(inforce_audit::Trail::default()))(&mut snapshot).unwrap();
        let (restored, _) = crate::State::restore(&snapshot[..], None).unwrap();
        assert_eq!(Vec::from_iter(restored.on_record.agents()), [(web(), AGENT)]);
    }

    #[test]
    fn agents_that_have_gone_take_bounded_room() {
        let mut record = OnRecord::default();
        for nth in 0..2 * MOST_REMEMBERED as u64 {
            record.note(Position(nth), web(), AgentId(nth), Stint::LAST);
        }
        assert_eq!([record.off.len(), record.went_off.len()], [MOST_REMEMBERED; 2]);
    }
}

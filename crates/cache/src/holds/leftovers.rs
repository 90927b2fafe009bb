//! The sessions on this server for which later removals answer, until their ends are confirmed (L7).
//!
//! A repeated removal changes nothing that a cache could see. So the nodes are told whose these sessions
//! are, and they decide which writes that concerns.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use inforce_protocol::{LEFTOVERS_REPEATED_EVERY, Leftover, Moment, Position, SubjectHash};

use super::owner::Owner;

/// A relay takes only so many messages from a server. Further sessions count as anybody's.
const MOST_NAMED: usize = 100;
const MOST_GROUPS: usize = MOST_NAMED + 20;

/// The sessions that one message tells of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Group {
    subject: Option<SubjectHash>,
    since: Position,
}

struct Session {
    group: Group,
    owner: Owner,
}

/// They outlast the cache's incarnations.
pub(super) struct Leftovers {
    server: u64,
    version: u64,
    /// By their holds.
    sessions: HashMap<u64, Session>,
    groups: BTreeMap<Group, u32>,
    changed: BTreeSet<Group>,
    repeat_at: Moment,
}

impl Default for Leftovers {
    fn default() -> Self {
        Self {
            server: rand::random(),
            version: 0,
            sessions: HashMap::new(),
            groups: BTreeMap::new(),
            changed: BTreeSet::new(),
            repeat_at: Moment::ZERO,
        }
    }
}

impl Leftovers {
    /// Whether there is nothing to tell, now or later.
    pub(super) fn is_empty(&self) -> bool {
        self.sessions.is_empty() && self.changed.is_empty()
    }

    /// Notes the session of `hold`, unless that is known.
    pub(super) fn add(&mut self, hold: u64, subject: SubjectHash, since: Position, owner: Owner) {
        if !self.sessions.contains_key(&hold) {
            let session = Session { group: self.group_for(subject, since), owner };
            *self.groups.entry(session.group).or_default() += 1;
            self.changed.insert(session.group);
            self.sessions.insert(hold, session);
        }
    }

    fn group_for(&self, subject: SubjectHash, since: Position) -> Group {
        let own = Group { subject: Some(subject), since };
        let is_known = self.groups.contains_key(&own);
        if is_known || self.groups.len() < MOST_NAMED {
            return own;
        }
        let oldest = self.groups.keys().next().filter(|it| it.subject.is_none());
        let oldest = oldest.filter(|_| self.groups.len() >= MOST_GROUPS);
        oldest.copied().unwrap_or(Group { subject: None, since })
    }

    /// Returns whether the hold was known.
    pub(super) fn remove(&mut self, hold: u64) -> bool {
        let Some(Session { group, .. }) = self.sessions.remove(&hold) else { return false };
        let sessions = self.groups.remove(&group).expect("each session is counted") - 1;
        self.groups.extend((sessions > 0).then_some((group, sessions)));
        self.changed.insert(group);
        true
    }

    /// The holds of those whose applications have gone.
    pub(super) fn orphans(&self, mut has_gone: impl FnMut(&Owner) -> bool) -> Vec<u64> {
        let gone = self.sessions.iter().filter(|(_, it)| has_gone(&it.owner));
        gone.map(|(&hold, _)| hold).collect()
    }

    /// The cache has loaded a state at `position`. After a restore that may be an earlier one.
    pub(super) fn begin_at(&mut self, position: Position) {
        self.repeat_at = Moment::ZERO;
        self.changed.extend(std::mem::take(&mut self.groups).into_keys());
        for Session { group, .. } in self.sessions.values_mut() {
            group.since = group.since.min(position);
            *self.groups.entry(*group).or_default() += 1;
        }
    }

    /// What the relays have yet to be told.
    pub(super) fn take_news(&mut self, now: Moment) -> impl Iterator<Item = Leftover> {
        if now >= self.repeat_at {
            self.repeat_at = now + LEFTOVERS_REPEATED_EVERY;
            self.changed.extend(self.groups.keys());
        }
        self.version += u64::from(!self.changed.is_empty());
        std::mem::take(&mut self.changed).into_iter().map(|group| Leftover {
            server: self.server,
            since: group.since,
            subject: group.subject,
            sessions: self.groups.get(&group).copied().unwrap_or(0),
            version: self.version,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::holds::owner::Census;

    const STAYS: Owner = Owner { process: None, stream: None };

    fn told(leftovers: &mut Leftovers, now: Moment) -> Vec<u32> {
        leftovers.take_news(now).map(|it| it.sessions).collect()
    }

    #[test]
    fn a_session_is_told_of_again_until_it_is_confirmed_or_its_process_has_gone() {
        let mut leftovers = Leftovers::default();
        let (stream, listener) = tokio::sync::mpsc::unbounded_channel();
        for (hold, owner) in
            [(1, STAYS), (1, STAYS), (2, Owner { stream: Some(stream), process: None })]
        {
            leftovers.add(hold, SubjectHash::of("ana"), Position(5), owner);
        }
        assert_eq!(told(&mut leftovers, Moment::ZERO), [2]);
        assert!(told(&mut leftovers, Moment::ZERO).is_empty());
        let later = Moment::ZERO + LEFTOVERS_REPEATED_EVERY;
        assert_eq!(told(&mut leftovers, later), [2]);
        drop(listener);
        assert_eq!(leftovers.orphans(|it| Census::default().has_gone(it)), [2]);
        leftovers.remove(2);
        assert_eq!(told(&mut leftovers, later), [1]);
        leftovers.remove(1);
        assert_eq!(told(&mut leftovers, later), [0]);
        assert!(leftovers.is_empty());
    }

    #[test]
    fn very_many_sessions_take_few_messages_and_count_as_anybodys() {
        let mut leftovers = Leftovers::default();
        for nth in 0..15_000 {
            leftovers.add(nth, SubjectHash::of(&nth.to_string()), Position(nth), STAYS);
        }
        let news = Vec::from_iter(leftovers.take_news(Moment::ZERO));
        assert_eq!(news.len(), MOST_GROUPS);
        let unnamed = news.iter().filter(|it| it.subject.is_none());
        assert_eq!(unnamed.map(|it| it.sessions as usize).sum::<usize>(), 15_000 - MOST_NAMED);
    }

    #[test]
    fn after_a_restore_every_new_write_is_later_than_the_session() {
        let mut leftovers = Leftovers::default();
        leftovers.add(1, SubjectHash::of("ana"), Position(50), STAYS);
        leftovers.begin_at(Position(7));
        let news = leftovers.take_news(Moment::ZERO).map(|it| (it.since.0, it.sessions));
        assert_eq!(Vec::from_iter(news), [(7, 1), (50, 0)]);
    }
}

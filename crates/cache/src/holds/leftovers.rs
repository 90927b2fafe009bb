//! The sessions on this server for which later removals answer, until their ends are confirmed (L7).
//!
//! A repeated removal changes nothing that a cache could see. So the nodes are told whose these sessions
//! are, and they decide which writes that concerns.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use inforce_index::boottime;
use inforce_protocol::{LEFTOVERS_REPEATED_EVERY, Leftover, Moment, Position, SubjectHash};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use tokio::sync::mpsc::UnboundedSender;

use super::{HoldTerms, Revocation};

/// A relay takes only so many messages from a server. Further sessions count as anybody's.
const MOST_NAMED: usize = 100;
const MOST_GROUPS: usize = MOST_NAMED + 20;

/// With so many, every removal is in doubt already.
const MOST_SESSIONS: usize = 10_000;

const UNKNOWN_OWNER_LASTS: Duration = Duration::from_secs(3_600);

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

/// What shows that a session's application has gone, and so will confirm nothing.
pub(super) enum Owner {
    /// All of a shared stream's sessions end with it.
    Stream(UnboundedSender<Revocation>),
    Process(Pid),
    /// Nothing does, so it counts until then.
    Unknown(Moment),
}

impl Owner {
    /// That of a hold which has been revoked.
    pub(super) fn of(terms: &HoldTerms) -> Self {
        let process = terms.process.and_then(Pid::from_raw).map(Self::Process);
        let known = terms.events.clone().map(Self::Stream).or(process);
        known.unwrap_or_else(|| Self::Unknown(boottime() + UNKNOWN_OWNER_LASTS))
    }

    fn has_hung_up(&self) -> bool {
        matches!(self, Self::Stream(stream) if stream.is_closed())
    }

    /// This may take a system call.
    pub(super) fn has_gone(&self, now: Moment) -> bool {
        match *self {
            Self::Stream(_) => self.has_hung_up(),
            Self::Process(id) => test_kill_process(id) == Err(Errno::SRCH),
            Self::Unknown(until) => now >= until,
        }
    }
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
        let session = Session { group: self.group_for(subject, since), owner };
        let is_new = !self.sessions.contains_key(&hold) && !session.owner.has_hung_up();
        if is_new && self.sessions.len() < MOST_SESSIONS {
            *self.groups.entry(session.group).or_default() += 1;
            self.changed.insert(session.group);
            self.sessions.insert(hold, session);
        }
    }

    fn group_for(&self, subject: SubjectHash, since: Position) -> Group {
        let own = Group { subject: Some(subject), since };
        let is_known = self.groups.contains_key(&own);
        if self.sessions.len() < MOST_SESSIONS / 2 && (is_known || self.groups.len() < MOST_NAMED) {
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

    /// Call it when a stream has ended.
    pub(super) fn sweep(&mut self) {
        self.remove_if(Owner::has_hung_up);
    }

    /// Forgets those whose applications have gone.
    pub(super) fn sweep_thoroughly(&mut self, now: Moment) {
        self.remove_if(|owner| owner.has_gone(now));
    }

    fn remove_if(&mut self, has_ended: impl Fn(&Owner) -> bool) {
        let ended = self.sessions.iter().filter(|(_, it)| has_ended(&it.owner));
        for hold in Vec::from_iter(ended.map(|(&hold, _)| hold)) {
            self.remove(hold);
        }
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
            self.sweep_thoroughly(now);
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

    const STAYS: Owner = Owner::Unknown(Moment(u64::MAX));

    fn told(leftovers: &mut Leftovers, now: Moment) -> Vec<u32> {
        leftovers.take_news(now).map(|it| it.sessions).collect()
    }

    #[test]
    fn a_session_is_told_of_again_until_it_is_confirmed_or_its_process_has_gone() {
        let mut leftovers = Leftovers::default();
        let (stream, listener) = tokio::sync::mpsc::unbounded_channel();
        for (hold, owner) in [(1, STAYS), (1, STAYS), (2, Owner::Stream(stream))] {
            leftovers.add(hold, SubjectHash::of("ana"), Position(5), owner);
        }
        assert_eq!(told(&mut leftovers, Moment::ZERO), [2]);
        assert!(told(&mut leftovers, Moment::ZERO).is_empty());
        let later = Moment::ZERO + LEFTOVERS_REPEATED_EVERY;
        assert_eq!(told(&mut leftovers, later), [2]);
        drop(listener);
        leftovers.sweep();
        assert_eq!(told(&mut leftovers, later), [1]);
        leftovers.remove(1);
        assert_eq!(told(&mut leftovers, later), [0]);
        assert!(leftovers.is_empty());
    }

    #[test]
    fn a_session_without_a_stream_ends_with_its_process_or_else_in_time() {
        let mut leftovers = Leftovers::default();
        // No process has so high an id.
        let gone = Owner::Process(Pid::from_raw(i32::MAX).unwrap());
        let owners = [Owner::Process(rustix::process::getpid()), gone, Owner::Unknown(Moment(1))];
        for (hold, owner) in (0..).zip(owners) {
            leftovers.add(hold, SubjectHash::of("ana"), Position(5), owner);
        }
        assert_eq!(told(&mut leftovers, Moment::ZERO), [2]);
        assert_eq!(told(&mut leftovers, Moment::ZERO + LEFTOVERS_REPEATED_EVERY), [1]);
    }

    #[test]
    fn very_many_sessions_take_few_messages_and_count_as_anybodys() {
        let mut leftovers = Leftovers::default();
        for nth in 0..5_000 {
            leftovers.add(nth, SubjectHash::of(&nth.to_string()), Position(nth), STAYS);
        }
        let news = Vec::from_iter(leftovers.take_news(Moment::ZERO));
        assert_eq!(news.len(), MOST_GROUPS);
        let unnamed = news.iter().filter(|it| it.subject.is_none());
        assert_eq!(unnamed.map(|it| it.sessions as usize).sum::<usize>(), 5_000 - MOST_NAMED);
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

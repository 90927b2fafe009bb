//! Whose connection makes way for a new one. A connection belongs to whoever paid for its latest
//! request, and until its first to a stranger.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;

use super::{ConnectionId, Payer};

/// Strangers' connections take memory too, however many files there are.
const MAX_STRANGERS: usize = 4_096;

/// The time that a connection has to sign in before it can be evicted. With none, a wave of honest
/// ones would evict each other.
const GRACE: Duration = Duration::from_millis(250);

/// The open connections.
pub(super) struct Places {
    max: usize,
    last_id: ConnectionId,
    open: HashMap<ConnectionId, Place>,
    by_owner: HashMap<Payer, BTreeSet<ConnectionId>>,
    /// How many [tenures](super::Tenure) each has, if it has any.
    kept: HashMap<ConnectionId, usize>,
}

struct Place {
    owner: Payer,
    opened: Instant,
    /// The requests that are being handled.
    requests: isize,
    last_use: Option<Instant>,
}

impl Places {
    pub(super) fn new(max: usize) -> Self {
        Self {
            max,
            last_id: ConnectionId(0),
            open: HashMap::default(),
            by_owner: HashMap::default(),
            kept: HashMap::default(),
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.open.len() >= self.max || self.strangers() >= MAX_STRANGERS
    }

    pub(super) fn open(&mut self, now: Instant) -> ConnectionId {
        self.last_id.0 += 1;
        let place = Place { owner: Payer::Stranger, opened: now, requests: 0, last_use: None };
        self.insert(self.last_id, place);
        self.last_id
    }

    pub(super) fn close(&mut self, id: ConnectionId) {
        self.remove(id);
    }

    pub(super) fn assign(&mut self, id: ConnectionId, owner: &Payer) {
        if self.open.get(&id).is_some_and(|place| place.owner != *owner)
            && let Some(place) = self.remove(id)
        {
            self.insert(id, Place { owner: owner.clone(), ..place });
        }
    }

    /// Spares a connection until it is let go. A quarter of the places is left for all the others.
    pub(super) fn keep(&mut self, id: ConnectionId) -> bool {
        let has_room = self.kept.contains_key(&id) || self.kept.len() < self.max / 4 * 3;
        if has_room {
            *self.kept.entry(id).or_default() += 1;
        }
        has_room
    }

    pub(super) fn let_go(&mut self, id: ConnectionId) {
        let left = self.kept.remove(&id).filter(|&tenures| tenures > 1);
        self.kept.extend(left.map(|tenures| (id, tenures - 1)));
    }

    /// Notes that the connection is in use, and has this many more `requests` being handled.
    pub(super) fn note_use(&mut self, id: ConnectionId, requests: isize, now: Instant) {
        if let Some(place) = self.open.get_mut(&id) {
            place.requests += requests;
            place.last_use = Some(now);
        }
    }

    pub(super) fn last_use(&self, id: ConnectionId, now: Instant) -> Option<Instant> {
        let place = self.open.get(&id)?;
        if place.requests > 0 || self.kept.contains_key(&id) { Some(now) } else { place.last_use }
    }

    /// The strangers' oldest connection. But an eighth of the places is theirs, so that anybody can
    /// sign in. Short of that, the caller with the most connections loses the one it needs least.
    pub(super) fn victim(&self, now: Instant) -> Option<ConnectionId> {
        let has_had_grace = |id: &ConnectionId| now >= self.open[id].opened + GRACE;
        if self.strangers() > self.max / 8 {
            self.by_owner[&Payer::Stranger].first().copied().filter(has_had_grace)
        } else {
            let most = self.by_owner.values().map(BTreeSet::len).max()?;
            let theirs = self.by_owner.values().filter(|ids| ids.len() == most).flatten();
            let need = |place: &Place| (place.requests > 0, place.last_use.unwrap_or(now));
            let theirs = theirs.filter(|id| !self.kept.contains_key(id));
            theirs.copied().filter(has_had_grace).min_by_key(|id| need(&self.open[id]))
        }
    }

    fn strangers(&self) -> usize {
        self.by_owner.get(&Payer::Stranger).map_or(0, BTreeSet::len)
    }

    fn insert(&mut self, id: ConnectionId, place: Place) {
        self.by_owner.entry(place.owner.clone()).or_default().insert(id);
        self.open.insert(id, place);
    }

    fn remove(&mut self, id: ConnectionId) -> Option<Place> {
        let place = self.open.remove(&id)?;
        let theirs = self.by_owner.get_mut(&place.owner)?;
        theirs.remove(&id);
        if theirs.is_empty() {
            self.by_owner.remove(&place.owner);
        }
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strangers_make_way_first_and_then_the_caller_with_the_most_connections() {
        let now = Instant::now();
        let mut places = Places::new(8);
        let ids = [(); 8].map(|()| places.open(now));
        assert!(places.is_full() && places.victim(now).is_none());

        places.assign(ids[0], &Payer::Caller("okta".into()));
        assert_eq!(places.victim(now + GRACE), Some(ids[1]));

        for (index, &id) in ids.iter().enumerate().skip(1) {
            places.assign(id, &Payer::Caller("hog".into()));
            places.note_use(id, (index != 5).into(), now);
        }
        assert_eq!(places.victim(now + GRACE), Some(ids[5]));
        places.note_use(ids[5], 1, now);
        assert_eq!(places.victim(now + GRACE), Some(ids[1]));
    }

    /// An agent would take the end of a silent stream for that of its application.
    #[test]
    fn a_connection_that_is_kept_is_never_idle() {
        let now = Instant::now();
        let mut places = Places::new(8);
        let id = places.open(now);
        places.note_use(id, 0, now);
        assert!(places.keep(id));
        assert_eq!(places.last_use(id, now + GRACE), Some(now + GRACE));
        places.let_go(id);
        assert_eq!(places.last_use(id, now + GRACE), Some(now));
    }

    /// At an agent's port each connection pays for itself, and a stream of holds is a request.
    #[test]
    fn one_applications_streams_are_refused_before_they_evict_anothers() {
        let now = Instant::now();
        let mut places = Places::new(8);
        let [bystander, ..] = [(); 8].map(|()| {
            let id = places.open(now);
            places.assign(id, &Payer::Connection(id));
            id
        });
        for id in 1..=8 {
            let is_first = ConnectionId(id) == bystander;
            places.note_use(ConnectionId(id), 1, if is_first { now } else { now + GRACE });
        }
        let streams = (1..=8).filter(|&id| places.keep(ConnectionId(id)));
        assert_eq!(streams.count(), 6);
        assert_eq!(places.victim(now + GRACE).map(|it| it.0 > 6), Some(true));
        places.let_go(bystander);
        assert_eq!(places.victim(now + GRACE), Some(bystander));
    }

    /// Waiting for it would let its owner hold up every connection that is yet to be accepted.
    #[test]
    fn a_callers_idle_newcomer_does_not_shield_their_busy_connections() {
        let start = Instant::now();
        let mut places = Places::new(2);
        let busy = places.open(start);
        let idle = places.open(start + GRACE);
        [busy, idle].into_iter().for_each(|id| places.assign(id, &Payer::Caller("hog".into())));
        places.note_use(busy, 1, start);
        assert_eq!(places.victim(start + GRACE), Some(busy));
    }
}

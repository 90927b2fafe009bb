//! Each request with its attempts, and what they say became of it.

use std::collections::BTreeMap;

use crate::{
    history::{Attempt, Event, Moment, Outcome, Position, Request},
    ward::Ward,
};

pub(crate) struct Story<'a> {
    pub(crate) request: &'a Request,
    /// In the order they were sent.
    pub(crate) attempts: Vec<&'a Attempt>,
}

pub(crate) enum Fate<'a> {
    /// At this position, as this attempt was the first to learn.
    Applied(Position, &'a Attempt),
    /// Its precondition failed, as this attempt was the first to learn.
    Rejected(&'a Attempt),
    NeverApplied,
    /// It may have applied at any position after this one.
    Unknown(Position),
}

impl<'a> Story<'a> {
    pub(crate) fn fate(&self) -> Fate<'a> {
        let faithful = || self.attempts.iter().filter(|attempt| !attempt.altered);
        let decided = faithful().find_map(|attempt| match attempt.outcome {
            Outcome::InForce(position) => Some(Fate::Applied(position, attempt)),
            Outcome::PreconditionFailed => Some(Fate::Rejected(attempt)),
            _ => None,
        });
        // "Not applied" speaks for one attempt: an earlier one may still be on its way.
        let open = faithful().any(|attempt| attempt.outcome != Outcome::NotApplied);
        match decided {
            Some(fate) => fate,
            None if open || self.attempts.is_empty() => Fate::Unknown(self.told()),
            None => Fate::NeverApplied,
        }
    }

    /// What the request did to a ward, if it touched it, and about where in the log.
    pub(crate) fn line(&self, ward: Ward) -> Option<(Position, String)> {
        let changes = self.request.changes.iter();
        let ops: Vec<_> = changes.filter(|(it, _)| *it == ward).map(|(_, op)| op).collect();
        let sent = self.attempts.first().filter(|_| !ops.is_empty())?.span.from;
        let (position, fate) = match self.fate() {
            Fate::Applied(position, _) => (position, "applied"),
            Fate::Rejected(_) => (self.told(), "rejected"),
            Fate::NeverApplied => (self.told(), "not applied"),
            Fate::Unknown(after) => (after, "unknown"),
        };
        let id = self.request.id;
        Some((position, format!("{position:>8}  request {id}, sent at {sent}, {fate}: {ops:?}")))
    }

    /// The highest position acknowledged before the request was first sent.
    pub(crate) fn told(&self) -> Position {
        self.attempts.first().map_or(0, |attempt| attempt.told)
    }
}

pub(crate) struct Requests<'a> {
    pub(crate) stories: Vec<Story<'a>>,
    /// By time: the highest position acknowledged so far.
    acknowledged: Vec<(Moment, Position)>,
    /// By time: the lowest position of the requests first sent from then on.
    upcoming: Vec<(Moment, Position)>,
}

impl<'a> Requests<'a> {
    pub(crate) fn gather(events: &'a [Event]) -> Self {
        let stories = stories(events);
        let mut acknowledged = Vec::new();
        let mut upcoming = Vec::new();
        for story in &stories {
            if let Fate::Applied(position, attempt) = story.fate() {
                acknowledged.push((attempt.span.to, position));
                upcoming.push((story.attempts[0].span.from, position));
            }
        }
        acknowledged.sort_unstable();
        upcoming.sort_unstable();
        carry(acknowledged.iter_mut(), 0, Position::max);
        carry(upcoming.iter_mut().rev(), Position::MAX, Position::min);
        Self { stories, acknowledged, upcoming }
    }

    pub(crate) fn attempts(&self) -> impl Iterator<Item = &'a Attempt> {
        self.stories.iter().flat_map(|story| story.attempts.iter().copied())
    }

    /// Whatever is appended from this moment on has a higher position than this.
    pub(crate) fn acknowledged_before(&self, moment: Moment) -> Position {
        let earlier = self.acknowledged.partition_point(|&(at, _)| at < moment);
        self.acknowledged[..earlier].last().map_or(0, |&(_, position)| position)
    }

    /// Whatever was committed by this moment has a lower position than this.
    pub(crate) fn first_sent_after(&self, moment: Moment) -> Position {
        let earlier = self.upcoming.partition_point(|&(at, _)| at <= moment);
        self.upcoming.get(earlier).map_or(Position::MAX, |&(_, position)| position)
    }
}

fn stories(events: &[Event]) -> Vec<Story<'_>> {
    let mut stories = BTreeMap::new();
    for event in events {
        if let Event::Request(request) = event {
            stories.insert(request.id, Story { request, attempts: Vec::new() });
        }
    }
    for event in events {
        if let Event::Attempt(attempt) = event {
            let story = stories.get_mut(&attempt.request).expect("requests are recorded first");
            story.attempts.push(attempt);
        }
    }
    stories.values_mut().for_each(|story| story.attempts.sort_by_key(|it| it.span.from));
    stories.into_values().collect()
}

/// Replaces each position by the best one so far.
fn carry<'a>(
    entries: impl Iterator<Item = &'a mut (Moment, Position)>,
    mut best: Position,
    better: fn(Position, Position) -> Position,
) {
    for (_, position) in entries {
        best = better(best, *position);
        *position = best;
    }
}

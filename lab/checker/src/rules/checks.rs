//! The rules for checks: fresh, right for their position, and refused only when they should be.

use std::time::Duration;

use crate::{
    Checker, Count, Report, Rule,
    conditions::{EXPIRY_BOUND, Spans},
    history::{Handle, Manner, Position, Reply, Round, Span},
    model::Bounds,
    rules::{scopes::ScopeHistory, stores},
    store::Answer,
    timeline::{CLOCK_GRAIN, Version},
    ward::{Scope, Triple, Ward},
};

/// The longest that a healthy server may keep a check waiting for an adaptive lease. The workers'
/// grace period is longer, and would by itself hide a failover that had become slow.
const LONGEST_LAPSE: Duration = Duration::from_millis(300);
/// A server whose relays have failed may first need the log from its node, and then ask again.
const DETOUR_ROUND_TRIPS: u32 = 2;
/// If it has lost its links to the nodes too, it must connect, shake hands, be admitted, follow and ask.
const DIALING_ROUND_TRIPS: u32 = 5;
/// Without a clock, a relay may fail just as a check's round trip ends. Its silence shows only after
/// another, and the next relay needs a third.
const TRIPS_WITHOUT_A_CLOCK: u32 = 3;

pub(crate) fn judge(
    checker: &Checker,
    handle: &Handle,
    rounds: impl Iterator<Item = Round>,
) -> Report {
    let mut judge = Judge {
        checker,
        handle,
        unhealthy: checker.conditions.unhealthy(handle.server),
        restarting: checker.conditions.restarting(handle.server),
        leaseless: checker.conditions.leaseless(handle.server),
        leaseless_neighbours: (0..handle.neighbours)
            .map(|it| checker.conditions.leaseless(it))
            .collect(),
        stranded: checker.conditions.stranded(handle.server),
        in_a_cut_site: checker.conditions.in_a_cut_site(handle.server),
        detoured: checker.conditions.detoured(handle.server),
        unlinked: checker.conditions.unlinked(handle.server),
        scopes: ScopeHistory::of(checker, handle.server),
        highest: 0,
        reason: String::new(),
        report: Report::default(),
    };
    rounds.for_each(|round| judge.round(&round));
    judge.report
}

/// What a server owes a check.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Answer,
    /// It would owe an answer, had the machine not stalled.
    Starved,
    Either,
    /// Only a neighbour can answer.
    FallBack,
    Refuse,
}

struct Judge<'a> {
    checker: &'a Checker<'a>,
    handle: &'a Handle,
    unhealthy: Spans,
    restarting: Spans,
    leaseless: Spans,
    leaseless_neighbours: Vec<Spans>,
    stranded: Spans,
    in_a_cut_site: Spans,
    detoured: Spans,
    unlinked: Spans,
    scopes: ScopeHistory<'a>,
    /// The highest position that the handle has answered from.
    highest: Position,
    /// Why it last refused.
    reason: String,
    report: Report,
}

impl Judge<'_> {
    fn round(&mut self, round: &Round) {
        let duty = self.duty(round, Span { from: round.began, to: round.end() });
        self.lapse(round);
        let is_detoured = self.detoured.cover(Span { from: round.began, to: round.began });
        let mut first_position = None;
        for (question, reply) in round.first.onwards().zip(&round.replies) {
            self.report.add(Count::OwedAnAnswer, duty == Duty::Answer);
            self.report.add(Count::OwedOnADetour, duty == Duty::Answer && is_detoured);
            self.report.add(Count::LeftToNeighbours, duty == Duty::FallBack);
            let Some((answer, position)) = self.read(round, duty, question, reply) else {
                continue;
            };
            self.require(Rule::Refuse, duty != Duty::Refuse, round, || {
                "answered more than a lease after it was cut off from leases".into()
            });
            self.report.add(Count::ByNeighbour, duty == Duty::FallBack);
            self.position(round, position, *first_position.get_or_insert(position));
            if matches!(answer, Answer::Allow | Answer::Deny) {
                self.within_scope(round, position);
            }
            match round.ward.scope() {
                None => self.decision(round, position, question, answer == Answer::Allow),
                Some(scope) => self.under_model(round, scope, (position, question, answer)),
            }
        }
        // A neighbour's answer does not show that this server has recovered.
        let is_current = first_position.is_some() || round.replies.contains(&Reply::OutOfScope);
        if is_current && self.handle.neighbours == 0 {
            self.report.last_answers.insert(self.handle.server, round.began);
        }
    }

    /// What a reply says, and of which position. One that says nothing is judged here.
    fn read(
        &mut self,
        round: &Round,
        duty: Duty,
        question: Triple,
        reply: &Reply,
    ) -> Option<(Answer, Position)> {
        let at = |lead: &i64| round.told.saturating_add_signed(*lead);
        match reply {
            Reply::Allow(lead) => return Some((Answer::Allow, at(lead))),
            Reply::Deny(lead) => return Some((Answer::Deny, at(lead))),
            Reply::NoStore => return self.place(round, Answer::NoStore),
            Reply::NoModel => return self.place(round, Answer::NoModel),
            Reply::Refused(reason) => self.refusal(round, duty, reason.as_deref()),
            Reply::Overdue => self.overdue(round, duty, question),
            Reply::OutOfScope => self.out_of_scope(round),
            Reply::Failed(error) => {
                self.require(Rule::Retryable, false, round, || format!("failed: {error}"));
            }
        }
        None
    }

    /// A neighbour may hold more than the server does.
    fn within_scope(&mut self, round: &Round, position: Position) {
        if self.handle.neighbours > 0 {
            return;
        }
        self.report.add(Count::WithinScope, self.scopes.is_scoped_at(position));
        let is_held = self.scopes.holds(round.ward, position) != Some(false);
        self.require(
            Rule::Scope,
            is_held && position >= self.scopes.in_force_for(round),
            round,
            || format!("answered for ward {} at {position}, outside its scope", round.ward.0),
        );
    }

    fn out_of_scope(&mut self, round: &Round) {
        self.report.add(Count::OutOfScope, true);
        let (first, last) = self.possible_positions(round);
        let first = first.max(self.scopes.in_force_for(round));
        self.require(Rule::Scope, self.scopes.may_lack(round.ward, (first, last)), round, || {
            format!("disowned ward {}, which it holds from {first} to {last}", round.ward.0)
        });
    }

    /// The first position that is fresh enough for `round`, and the last that can have existed.
    fn possible_positions(&self, round: &Round) -> (Position, Position) {
        let first = match round.manner {
            Manner::Http => round.told,
            Manner::AtLeast(lead) => self.highest.max(round.told + lead),
            Manner::Singly | Manner::Together => self.highest.max(round.told),
        };
        let last = match self.checker.conditions.stage {
            Some(_) => self.checker.requests.first_sent_after(round.end()) - 1,
            None => Position::MAX,
        };
        (first, last)
    }

    /// An error names no position. It gets the first that is fresh enough and would give it.
    fn place(&mut self, round: &Round, error: Answer) -> Option<(Answer, Position)> {
        let (first, last) = self.possible_positions(round);
        let place = |scope| stores::first_erring(self.checker, scope, (first, last), error);
        let position = round.ward.scope().and_then(place);
        self.require(Rule::Prefix, position.is_some(), round, || {
            let scope = round.ward.scope();
            format!("gave {error:?} in {scope:?}, as no position from {first} to {last} does")
        });
        Some((error, position?))
    }

    fn under_model(&mut self, round: &Round, scope: Scope, check: (Position, Triple, Answer)) {
        let is_right = stores::is_right(self.checker, (round, scope), check, &mut self.report);
        self.require(Rule::Prefix, is_right, round, || {
            let (position, question, answer) = check;
            let ward = Ward::store(scope.store).0;
            format!("gave {answer:?} to {question} in {scope:?} (ward {ward}) at {position}")
        });
    }

    /// Judges how long a worker waited for its own cache. Over HTTP or with neighbours, a round's
    /// time is more than that wait, and with a fixed lease nothing waits.
    fn lapse(&mut self, round: &Round) {
        let Some(stage) = self.checker.conditions.stage else { return };
        if round.manner == Manner::Http || self.handle.neighbours > 0 || stage.lease.is_some() {
            return;
        }
        let whole = Span { from: round.began, to: round.end() };
        if !self.restarting.meeting(whole).is_empty() {
            return;
        }
        let is_detoured = !self.detoured.meeting(whole).is_empty();
        let own = if stage.trusts_no_clock { TRIPS_WITHOUT_A_CLOCK } else { is_detoured.into() };
        let must_dial = !self.unlinked.meeting(whole).is_empty();
        let detour = if must_dial { DIALING_ROUND_TRIPS } else { DETOUR_ROUND_TRIPS };
        let trips = own + detour * u32::from(is_detoured);
        let check = round.slowest.unwrap_or(whole);
        if self.waited(round, check, LONGEST_LAPSE + stage.travel * trips) {
            let others = u32::from(trips > 0) * (round.replies.len() as u32).saturating_sub(1);
            // Without a clock, a check may first have to wait for the next round.
            let each = if stage.trusts_no_clock { stage.travel * 3 / 2 } else { stage.travel };
            let travel = stage.travel * trips + each * others;
            self.waited(round, whole, LONGEST_LAPSE + travel);
        }
    }

    /// Requires that this `part` of a round took no more than is `allowed`, and says whether it passes.
    fn waited(&mut self, round: &Round, part: Span, allowed: Duration) -> bool {
        let took = part.length();
        if took <= allowed
            || self.duty(round, Span { from: round.began, to: part.from + allowed }) != Duty::Answer
            || self.checker.conditions.thaws_workers(Span { from: round.began, to: round.end() })
        {
            return true;
        }
        let is_excused = took <= allowed + self.awaiting_expiries(round);
        self.require(Rule::Available, is_excused, round, || format!("waited for {took:?}"));
        is_excused
    }

    /// For how much of `round` promise 15 lets a question wait: from when a grant that decides it
    /// falls due, until 1 s later.
    fn awaiting_expiries(&self, round: &Round) -> Duration {
        let last = self.checker.requests.first_sent_after(round.end()) - 1;
        let versions = self.checker.timeline.ward(round.ward);
        let is_due = |&ms: &u64| {
            let now = round.began + Duration::from_millis(ms);
            versions.between(round.told, last).iter().any(|version| {
                round.first.onwards().take(round.replies.len()).any(|it| {
                    version.has_ended(it, now) && !version.has_ended(it, now.less(EXPIRY_BOUND))
                })
            })
        };
        Duration::from_millis((0..round.took / 1_000).filter(is_due).count() as u64)
    }

    /// What the server owed `round` throughout `span`.
    fn duty(&self, round: &Round, span: Span) -> Duty {
        let conditions = &self.checker.conditions;
        let from_the_future = matches!(round.manner, Manner::AtLeast(1..));
        if self.leaseless.cover(span) {
            let all_leaseless = self.leaseless_neighbours.iter().all(|spans| spans.cover(span));
            if all_leaseless { Duty::Refuse } else { Duty::FallBack }
        } else if conditions.stage.is_none()
            || from_the_future
            || !self.unhealthy.meeting(span).is_empty()
            || (round.manner == Manner::Http && !self.restarting.meeting(span).is_empty())
        {
            Duty::Either
        } else if conditions.starved.meeting(span).is_empty() {
            Duty::Answer
        } else {
            Duty::Starved
        }
    }

    fn position(&mut self, round: &Round, position: Position, first: Position) {
        self.require(Rule::Fresh, position >= round.told, round, || {
            format!("answered from {position}")
        });
        match round.manner {
            Manner::Singly => {}
            Manner::Http => return,
            Manner::AtLeast(lead) => {
                self.report.add(Count::WithToken, true);
                self.require(Rule::Token, position >= round.told + lead, round, || {
                    format!("answered from {position}, with a token for {}", round.told + lead)
                });
            }
            Manner::Together => {
                self.report.add(Count::Together, true);
                self.require(Rule::Together, position == first, round, || {
                    format!("answered one call from {first} and from {position}")
                });
            }
        }
        let highest = self.highest;
        self.require(Rule::Monotonic, position >= highest, round, || {
            format!("answered from {position} after {highest}")
        });
        self.highest = highest.max(position);
    }

    fn decision(&mut self, round: &Round, position: Position, question: Triple, allowed: bool) {
        let versions = self.checker.timeline.ward(round.ward);
        let version = versions.at(position);
        let right = version.allowed.holds(question);
        self.require(Rule::Prefix, right != Some(!allowed), round, || {
            let verb = if allowed { "allowed" } else { "denied" };
            let ward = round.ward.0;
            let since = version.since;
            format!("{verb} {question} in ward {ward} at {position}; it last changed at {since}")
        });
        let is_late = self.checker.conditions.stage.is_some()
            && version.has_ended(question, round.began.less(EXPIRY_BOUND + CLOCK_GRAIN));
        self.require(Rule::Expiry, !(allowed && is_late), round, || {
            format!("allowed {question} in ward {} over 1 s after its expiry", round.ward.0)
        });
        let reversed = version.since >= round.told.max(1)
            && versions.at(version.since - 1).allowed.holds(question) == Some(!allowed);
        self.report.add(Count::Answered, true);
        self.report.add(Count::Allowed, allowed);
        self.report.add(Count::Undecidable, right.is_none());
        self.report.add(Count::JustChanged, reversed && version.since == round.told);
        self.report.add(Count::Racing, reversed && version.since > round.told);
    }

    /// Such a refusal is right only if a grant that was due decides one of the call's questions, at
    /// some position that the cache can have had. Otherwise it is a refusal like any other.
    fn overdue(&mut self, round: &Round, duty: Duty, question: Triple) {
        let asked = match round.manner {
            Manner::Together => round.first.onwards().take(round.replies.len()).collect(),
            _ => vec![question],
        };
        if self.depends_on_expiry(round, &asked) {
            self.report.add(Count::Refused, true);
            self.report.add(Count::RefusedOverdue, true);
        } else {
            let last_reason = std::mem::take(&mut self.reason);
            self.refusal(round, duty, Some("an overdue expiry that does not bear on it"));
            self.reason = last_reason;
        }
    }

    fn depends_on_expiry(&self, round: &Round, asked: &[Triple]) -> bool {
        let depends = |version: &Version| {
            let has_ended = |&it: &Triple| version.has_ended(it, round.end() + CLOCK_GRAIN);
            version.allowed == Bounds::UNKNOWN || asked.iter().any(has_ended)
        };
        let last = self.checker.requests.first_sent_after(round.end()) - 1;
        self.checker.timeline.ward(round.ward).between(round.told, last).iter().any(depends)
    }

    fn refusal(&mut self, round: &Round, duty: Duty, reason: Option<&str>) {
        if let Some(reason) = reason {
            reason.clone_into(&mut self.reason);
        }
        self.report.add(Count::Refused, true);
        self.report.add(Count::RefusedUnderModel, round.ward.scope().is_some());
        self.report.add(Count::RefusedLeaseless, duty == Duty::Refuse);
        let had_to = |spans: &Spans| {
            duty == Duty::Refuse && spans.cover(Span { from: round.began, to: round.began })
        };
        self.report.add(Count::RefusedStranded, had_to(&self.stranded));
        self.report.add(Count::RefusedInACutSite, had_to(&self.in_a_cut_site));
        self.report.add(Count::RefusedStarved, duty == Duty::Starved);
        if duty == Duty::Answer {
            let breach = format!("refused: {}", self.reason);
            self.require(Rule::Available, false, round, || breach);
        }
    }

    fn require(&mut self, rule: Rule, holds: bool, round: &Round, what: impl FnOnce() -> String) {
        self.report.require(rule, holds, || {
            format!("at {}, {}, told of {}, {}", round.began, self.handle.name, round.told, what())
        });
    }
}

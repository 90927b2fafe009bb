//! A small sound history for the tests to spoil. Times are in milliseconds.

use std::time::Duration;

use inforce_checker::{Checker, Report, Rule, history::*, ward::*};

pub(crate) const WARD: Ward = Ward(0);
/// Granted at position 10, at 100 ms, and revoked at position 20, at 200 ms.
pub(crate) const CHART: Triple = Triple::new(0, 0, 0);
/// The request that revokes it.
pub(crate) const REVOCATION: u64 = 20;

pub(crate) struct History {
    pub(crate) events: Vec<Event>,
    /// One handle on each of two servers.
    pub(crate) rounds: [Vec<Round>; 2],
    /// Those of another handle on the second, which has both as neighbours.
    falling_back: Vec<Round>,
    /// It gains an entry for each request that is first acknowledged.
    pub(crate) trail: Trail,
}

pub(crate) fn at(ms: u64) -> Moment {
    Moment(ms * 1000)
}

pub(crate) fn span(from: u64, to: u64) -> Span {
    Span { from: at(from), to: at(to) }
}

pub(crate) fn grant(grant: Triple) -> Op {
    Op::Grant { grant, expires: None }
}

impl History {
    /// A grant, a revocation, and a second server that is frozen from 1 s to 3 s.
    pub(crate) fn sound() -> Self {
        let stage = Stage {
            lease: Some(Duration::from_millis(500)),
            nodes: 3,
            servers: 2,
            ..Stage::default()
        };
        let trail = Trail { watched: vec![], hashes: vec![Ok("a".into()); 3] };
        let mut history = Self {
            events: vec![Event::Staged(stage)],
            rounds: Default::default(),
            falling_back: vec![],
            trail,
        };
        history.write(10, span(90, 100), vec![grant(CHART)]);
        history.check(0, 110, 10, Reply::Allow(0));
        history.export(10, 10, &[CHART]);
        let asked = vec![CHART];
        let allowed = vec![Some(CHART)];
        let inquiry = Inquiry { told: 10, position: 10, ward: WARD, asked, allowed };
        history.events.push(Event::Inquiry(inquiry));
        history.write(REVOCATION, span(190, 200), vec![Op::Revoke { grant: CHART }]);
        history.check(0, 195, 10, Reply::Deny(10));
        history.fault(Reach::Silenced(vec![1]), span(1000, 3000));
        history.write(30, span(1010, 1500), vec![]);
        history.check(1, 1600, 30, Reply::Refused(None));
        history.check(0, 60_000, 30, Reply::Deny(0));
        history.check(1, 60_000, 30, Reply::Deny(0));
        history
    }

    /// A request whose id is the position that it is acknowledged at.
    pub(crate) fn write(&mut self, position: Position, span: Span, ops: Vec<Op>) {
        self.request(position, ops, None);
        self.attempt(position, span, Outcome::InForce(position));
    }

    pub(crate) fn request(&mut self, id: u64, ops: Vec<Op>, precondition: Option<Precondition>) {
        let changes = ops.into_iter().map(|op| (WARD, op)).collect();
        self.events.push(Event::Request(Request { id, changes, precondition }));
    }

    pub(crate) fn attempt(&mut self, request: u64, span: Span, outcome: Outcome) -> &mut Attempt {
        let acknowledged = self.events.iter().filter_map(|event| match event {
            Event::Attempt(Attempt { outcome: Outcome::InForce(position), span: done, .. }) => {
                (done.to < span.from).then_some(*position)
            }
            _ => None,
        });
        let told = acknowledged.max().unwrap_or(0);
        let watched = &mut self.trail.watched;
        if let Outcome::InForce(position) = outcome
            && !watched.iter().any(|&(_, it)| it == Some(request))
        {
            watched.push((position, Some(request)));
            watched.sort_unstable();
        }
        self.events.push(Event::Attempt(Attempt { request, altered: false, told, span, outcome }));
        let Some(Event::Attempt(attempt)) = self.events.last_mut() else { unreachable!() };
        attempt
    }

    pub(crate) fn export(&mut self, told: Position, position: Position, grants: &[Triple]) {
        let grants = grants.iter().map(|&grant| (WARD, grant)).collect();
        self.events.push(Event::Export(Export { told, position, grants, strangers: vec![] }));
    }

    pub(crate) fn fault(&mut self, reach: Reach, span: Span) -> &mut Fault {
        let fault = Fault { kind: "a fault".into(), reach, span, held: span, fired: true };
        self.events.push(Event::Fault(fault));
        let Some(Event::Fault(fault)) = self.events.last_mut() else { unreachable!() };
        fault
    }

    pub(crate) fn stall(&mut self, bystander: StallMonitor, span: Span) {
        self.events.push(Event::Stall(bystander, span));
    }

    /// One check of [`CHART`].
    pub(crate) fn check(
        &mut self,
        server: Server,
        ms: u64,
        told: Position,
        reply: Reply,
    ) -> &mut Round {
        let began = at(ms);
        let manner = Manner::Singly;
        let replies = vec![reply];
        let rounds = &mut self.rounds[server];
        let place = rounds.partition_point(|round| round.began <= began);
        rounds.insert(
            place,
            Round {
                began,
                took: 5,
                slowest: None,
                told,
                ward: WARD,
                first: CHART,
                manner,
                replies,
            },
        );
        &mut rounds[place]
    }

    /// The same, by a handle on server 1 that has neighbours.
    pub(crate) fn fall_back(&mut self, ms: u64, told: Position, reply: Reply) {
        let began = at(ms);
        let manner = Manner::Singly;
        let replies = vec![reply];
        let round = Round {
            began,
            took: 5,
            slowest: None,
            told,
            ward: WARD,
            first: CHART,
            manner,
            replies,
        };
        self.falling_back.push(round);
    }

    pub(crate) fn all_events(&self) -> Vec<Event> {
        [&self.events[..], &[Event::Trail(self.trail.clone())]].concat()
    }

    pub(crate) fn report(&self) -> Report {
        let events = self.all_events();
        let checker = Checker::new(&events);
        let plain = self.rounds.iter().enumerate().map(|(server, rounds)| (server, 0, rounds));
        checker.conclude(plain.chain([(1, 2, &self.falling_back)]).map(
            |(server, neighbours, rounds)| {
                let handle = Handle { server, name: "worker".into(), neighbours };
                checker.judge_handle(&handle, rounds.iter().cloned())
            },
        ))
    }

    #[track_caller]
    pub(crate) fn breaks(&self, rules: &[Rule]) {
        let report = self.report();
        assert_eq!(report.broken(), rules, "{report}");
    }

    #[track_caller]
    pub(crate) fn passes(&self) {
        self.breaks(&[]);
    }
}

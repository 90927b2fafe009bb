//! A feeder whose messages pass through one bottleneck, while the log grows without pause.

use std::collections::VecDeque;
use std::time::Duration;

use inforce_protocol::policy::{Backlog, Flow, LONGEST_ROUND, Pacer, Step};
use inforce_protocol::{LeaseLength, Moment, Position, Renewal};

use crate::relayed::ms;
use crate::stage::{Stage, request, server};

const TICK: Duration = Duration::from_micros(250);

struct Subscriber {
    flow: Flow,
    sent: Position,
    is_frozen: bool,
}

/// A report that is on its way back.
struct Report {
    arrives: Moment,
    from: usize,
    applied: Position,
}

struct Feeder {
    now: Moment,
    pacer: Pacer,
    subscribers: Vec<Subscriber>,
    /// What the bottleneck takes over one message, and when it will have passed all that it has.
    cost: Duration,
    busy_until: Moment,
    round_trip: Duration,
    reports: VecDeque<Report>,
}

/// The worst of a run.
#[derive(Debug, Default)]
struct Worst {
    queue: Duration,
    /// How far a subscriber that is not frozen has been behind the log when it was sent more.
    lag: Duration,
    messages: usize,
}

impl Feeder {
    /// One that has been running for long enough to have settled.
    fn new(subscribers: usize, cost: Duration, round_trip: Duration) -> Self {
        let mut pacer = Pacer::default();
        let join = |_| {
            let mut flow = Flow::default();
            flow.join(&mut pacer);
            Subscriber { flow, sent: Position::ZERO, is_frozen: false }
        };
        let mut feeder = Self {
            now: Moment::ZERO + ms(1_000),
            subscribers: (0..subscribers).map(join).collect(),
            pacer,
            cost,
            busy_until: Moment::ZERO,
            round_trip,
            reports: VecDeque::new(),
        };
        feeder.run(ms(3_000));
        feeder
    }

    fn run(&mut self, span: Duration) -> Worst {
        let mut worst = Worst::default();
        let end = self.now + span;
        while self.now < end {
            self.tick();
            (0..self.subscribers.len()).for_each(|number| self.serve(number, &mut worst));
            worst.queue = worst.queue.max(self.busy_until.since(self.now));
        }
        worst
    }

    /// Lets a moment pass, and hears the reports that come in it.
    fn tick(&mut self) {
        self.now = self.now + TICK;
        while let Some(report) = self.reports.pop_front_if(|it| it.arrives <= self.now) {
            let flow = &mut self.subscribers[report.from].flow;
            flow.report(self.now, &mut self.pacer, report.applied);
        }
    }

    /// The log has one entry for each millisecond.
    fn serve(&mut self, number: usize, worst: &mut Worst) {
        let Subscriber { flow, sent, is_frozen } = &mut self.subscribers[number];
        let end = Position(self.now.0 / 1_000_000);
        if flow.poll(
            self.now,
            &mut self.pacer,
            (end > *sent).then_some(Backlog { upto: end, is_bulk: false }),
            None,
        ) != Step::Ranges
        {
            return;
        }
        worst.messages += 1;
        self.busy_until = self.busy_until.max(self.now) + self.cost;
        if !*is_frozen {
            worst.lag = worst.lag.max(ms(end.0 - sent.0));
            let arrives = self.busy_until + self.round_trip;
            self.reports.push_back(Report { arrives, from: number, applied: end });
        }
        *sent = end;
    }
}

const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

#[test]
fn subscribers_take_turns_so_that_no_queue_forms() {
    let worst = Feeder::new(400, micros(35), ms(0)).run(ms(1_000));
    assert!(worst.queue < ms(1) && worst.lag <= ms(26), "{worst:?}");
}

#[test]
fn a_small_fleet_never_waits_for_a_turn() {
    let worst = Feeder::new(8, micros(35), ms(0)).run(ms(1_000));
    assert_eq!(worst.lag, ms(1));
}

#[test]
fn distance_is_not_taken_for_queueing() {
    let worst = Feeder::new(400, micros(35), ms(80)).run(ms(1_000));
    assert!(worst.lag <= ms(26), "{worst:?}");
}

#[test]
fn a_sudden_bottleneck_queues_one_message_for_each_subscriber_and_then_fewer() {
    let mut feeder = Feeder::new(400, micros(35), ms(0));
    feeder.cost = micros(250);
    let round = feeder.cost * 400;
    let onset = feeder.run(ms(3_000));
    assert!(onset.queue <= round, "{onset:?}");
    let later = feeder.run(ms(2_000));
    assert!(later.queue < round * 2 / 3 && later.lag < round * 2, "{later:?}");

    feeder.cost = micros(35);
    feeder.run(ms(1_000));
    let after = feeder.run(ms(500));
    assert!(after.lag <= ms(26), "{after:?}");
}

#[test]
fn a_hiccup_widens_the_round_by_one_step_only() {
    let mut feeder = Feeder::new(400, micros(35), ms(0));
    feeder.round_trip = ms(50);
    feeder.run(ms(60));
    feeder.round_trip = ms(0);
    let worst = feeder.run(ms(1_000));
    assert!(worst.lag <= ms(125), "{worst:?}");
}

#[test]
fn frozen_subscribers_are_sent_little_and_do_not_slow_the_rest() {
    let mut feeder = Feeder::new(400, micros(35), ms(0));
    feeder.subscribers.iter_mut().skip(200).for_each(|it| it.is_frozen = true);
    let worst = feeder.run(ms(2_000));
    assert!(worst.lag <= ms(26), "{worst:?}");

    feeder.subscribers.iter_mut().for_each(|it| it.is_frozen = true);
    feeder.run(LONGEST_ROUND);
    let messages = feeder.run(LONGEST_ROUND * 4).messages;
    assert!((3 * 400..=4 * 400).contains(&messages), "{messages}");
}

#[test]
fn a_held_link_is_woken_by_its_report_even_if_the_round_has_grown_meanwhile() {
    let mut pacer = Pacer::default();
    let mut flow = Flow::default();
    flow.join(&mut pacer);
    let upto = |end| Some(Backlog { upto: Position(end), is_bulk: false });
    let start = Moment::ZERO + ms(1_000);
    assert_eq!(flow.poll(start, &mut pacer, upto(1), None), Step::Ranges);
    let held = flow.poll(start + ms(5), &mut pacer, upto(2), None);
    assert_eq!(held, Step::Wait(Some(start + LONGEST_ROUND)));

    // Another node has failed, and its subscribers come here.
    (0..400).for_each(|_| Flow::default().join(&mut pacer));
    assert!(flow.report(start + ms(6), &mut pacer, Position(1)));
    let due = start + pacer.round() * 3 / 4;
    assert_eq!(flow.poll(start + ms(6), &mut pacer, upto(2), None), Step::Wait(Some(due)));
    assert_eq!(flow.poll(due, &mut pacer, upto(2), None), Step::Ranges);
}

/// How one large range reached 1,000 subscribers.
#[derive(Debug, Default)]
struct Burst {
    took: Duration,
    /// The most copies that the bottleneck had yet to pass.
    most_in_flight: usize,
    /// The longest that a subscriber was sent nothing while it waited for its copy.
    longest_silence: Duration,
}

impl Feeder {
    /// Sends every subscriber one range, which takes the bottleneck this `cost`.
    fn burst(&mut self, cost: Duration) -> Burst {
        const HEARTBEAT: Duration = Duration::from_millis(20);
        let start = self.now;
        let upto = Position(u64::MAX);
        let mut heard = vec![start; self.subscribers.len()];
        let mut in_flight = VecDeque::new();
        let mut burst = Burst::default();
        while self.subscribers.iter().any(|it| it.sent < upto) {
            self.tick();
            burst.took = self.now.since(start);
            assert!(burst.took < ms(5_000), "some never got it: {burst:?}");
            in_flight.retain(|&passed| self.now < passed);
            let waiting = self.subscribers.iter_mut().enumerate().filter(|(_, it)| it.sent < upto);
            for (number, Subscriber { flow, sent, is_frozen }) in waiting {
                burst.longest_silence = burst.longest_silence.max(self.now.since(heard[number]));
                let backlog = Some(Backlog { upto, is_bulk: true });
                let heartbeat = Some(heard[number] + HEARTBEAT);
                match flow.poll(self.now, &mut self.pacer, backlog, heartbeat) {
                    Step::Wait(_) => {}
                    Step::Heartbeat => heard[number] = self.now,
                    Step::Ranges => {
                        *sent = upto;
                        self.busy_until = self.busy_until.max(self.now) + cost;
                        let arrives = self.busy_until;
                        in_flight.push_back(arrives);
                        let report = Report { arrives, from: number, applied: upto };
                        self.reports.extend((!*is_frozen).then_some(report));
                    }
                }
            }
            burst.most_in_flight = burst.most_in_flight.max(in_flight.len());
        }
        burst
    }
}

#[test]
fn a_burst_goes_to_a_few_subscribers_at_a_time_while_the_rest_get_heartbeats() {
    let burst = Feeder::new(1_000, micros(35), ms(0)).burst(micros(300));
    assert!((100..=128).contains(&burst.most_in_flight), "{burst:?}");
    assert!(burst.longest_silence < ms(100) && burst.took < ms(400), "{burst:?}");
}

/// Of 9,600 caches, each of 5 nodes feeds 1,920. A burst of 20,000 revocations is then 160 MB from
/// each node, and this network carries 80 MB/s. Nodes hold a write for up to 2 s after they have applied it.
#[test]
#[should_panic(expected = "a write waited for over 2 s")]
fn known_issue_a_burst_to_9600_caches_on_a_slow_network_holds_a_write_for_over_2_s() {
    const COMMIT: Duration = Duration::from_millis(100);
    let each = Duration::from_secs(160 / 80) / 1_920;
    let mut feeder = Feeder::new(1_920, micros(65), ms(0));
    let began = feeder.now;
    feeder.burst(each);
    let last_arrives = feeder.busy_until.since(began);

    // The last cache goes on renewing, and there are no others to be late for.
    let mut stage = Stage::new();
    let mut asked = request(1, stage.log[1].history.mark(), LeaseLength::DEFAULT);
    asked.health.renewal = Renewal::Relayed;
    let mut write = None;
    let mut waited = Duration::ZERO;
    while write.is_none_or(|it| stage.in_force() < it) && waited < COMMIT + last_arrives {
        for grantor in &mut stage.nodes {
            grantor.request(stage.now, server("ward"), asked);
        }
        write = write.or_else(|| (waited >= COMMIT).then(|| stage.commit()));
        stage.wait(ms(10));
        waited += ms(10);
    }
    assert!(waited <= ms(2_000), "a write waited for over 2 s: {waited:?}");
}

#[test]
fn frozen_subscribers_give_up_their_place_in_a_burst() {
    let mut feeder = Feeder::new(1_000, micros(35), ms(0));
    feeder.subscribers.iter_mut().step_by(2).for_each(|it| it.is_frozen = true);
    let burst = feeder.burst(micros(300));
    assert!(burst.most_in_flight <= 128, "{burst:?}");
    assert!(burst.longest_silence < ms(100) && burst.took < ms(600), "{burst:?}");
}

#[test]
fn links_without_a_seat_take_no_room_from_other_servers_transfers() {
    let mut pacer = Pacer::default();
    let now = Moment::ZERO + ms(1_000);
    let burst = Some(Backlog { upto: Position(1), is_bulk: true });
    for _ in 0..1_000 {
        Flow::default().poll(now, &mut pacer, burst, Some(now));
    }
    let mut seated = Flow::default();
    seated.join(&mut pacer);
    assert_eq!(seated.poll(now, &mut pacer, burst, Some(now)), Step::Ranges);
}

//! One incarnation of a cache: a model of the driver around the production replica.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use inforce_protocol::cache::{Effect, Reload, Replica, Settings};
use inforce_protocol::{ClockTrust, Incarnation, Moment, Position, SignedRecord};

use super::Host;
use super::holds::Holds;
use super::region::Region;
use super::rounds::Rounds;
use crate::clock::{Time, ms};
use crate::env::Env;
use crate::event::{CacheTimer, Event, ToRelay, ToServer, TrueRange};
use crate::judge::{self, Knowledge, Verdict, Violation, require};
use crate::links::{Dials, Link, REDIAL_BACKOFF};
use crate::log::{Entry, Snapshot};
use crate::node::Shown;
use crate::party::{Nodes, Party, RelayAt};
use crate::store::Index;
use crate::tally::Count;
use crate::trace;

/// A cache makes many more steps in a second than there should be pauses.
const STEP_WEIGHT: f64 = 0.25;

/// Leaving is rare, so a pause in the midst of it is made likelier.
const RARE_STEP_WEIGHT: f64 = 15.0;

/// How a process ends, other than by a crash.
pub(super) enum Ending {
    Exit,
    Reload,
}

#[derive(Clone)]
pub(super) struct Process<I> {
    incarnation: Incarnation,
    replica: Replica,
    rounds: Rounds,
    holds: Holds,
    index: I,
    region: Rc<Region>,
    pub(super) dials: Dials<RelayAt>,
    /// The true ends of the ranges that the replica has been given, and has not yet gone beyond.
    incoming: Vec<Rc<Entry>>,
    /// The records that each relay showed last.
    shown: [Rc<[SignedRecord]>; RelayAt::COUNT],
    home: Option<RelayAt>,
    /// Whether the replica has begun to apply a range that it has not yet seen published.
    busy: bool,
    applying: Option<(Bytes, Position)>,
    leaving: bool,
    /// The name that it has given up, until it has carried out the effects of that.
    old_name: Option<Incarnation>,
    /// What it has heard of histories. That counts against it once it has carried out its effects.
    heard: Knowledge,
    /// When the round timer is set for.
    tick_at: Time,
    /// When the witnesses are to be asked again.
    readings_due: Moment,
}

impl<I: Index> Process<I> {
    pub(super) fn start(
        env: &mut Env,
        host: &mut Host,
        from: &Snapshot,
    ) -> Result<Self, Violation> {
        let holds = Holds::new(env, host.id);
        let incarnation = holds.mark(new_incarnation(env, host));
        let entry = &from.entry;
        let now = host.clock.read(env.now);
        let site_relays = host.site_relays.len();
        let settings =
            Settings { fixed: host.lease, clock: host.trust, is_agent: true, site_relays };
        let mut process = Self {
            replica: Replica::new(now, incarnation, settings, entry.head.clone()),
            incarnation,
            rounds: Rounds::default(),
            holds,
            index: I::load(&from.bytes, entry.position()),
            region: Rc::new(Region::new(incarnation, Rc::clone(entry), host.knows)),
            dials: Dials::default(),
            incoming: Vec::new(),
            shown: Default::default(),
            home: None,
            busy: false,
            applying: None,
            leaving: false,
            old_name: None,
            heard: host.knows,
            tick_at: env.now,
            readings_due: now,
        };
        process.check_state(env, host, entry)?;
        host.regions.retain(|region| now < region.deadline());
        host.regions.push(Rc::clone(&process.region));
        process.watch_host(env, host);
        process.dial_relays(env, host);
        host.set_timer(env, Duration::ZERO, CacheTimer::Round);
        Ok(process)
    }

    /// The machine has been put back to an image, whose timers have long since rung.
    pub(super) fn set_timers_again(&mut self, env: &mut Env, host: &Host) {
        self.tick_at = env.now;
        // The relays have heard what it no longer knows that it said, which no real link survives for long.
        for (relay, link) in self.dials.links() {
            let delay = env.outage();
            env.after(delay, Event::Server(host.id, ToServer::LinkClosed(relay, link)));
        }
        let applying =
            if self.applying.is_some() { CacheTimer::Publish } else { CacheTimer::Published };
        let timers = [
            Some(CacheTimer::Round),
            self.busy.then_some(applying),
            self.leaving.then_some(CacheTimer::Exit),
        ];
        let dials = self.dials.under_way().map(CacheTimer::Dialed);
        timers
            .into_iter()
            .flatten()
            .chain(dials)
            .for_each(|it| host.set_timer(env, Duration::ZERO, it));
    }

    pub(super) fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The nodes that its state names.
    pub(super) fn members(&self) -> Nodes {
        self.region.state().members.clone()
    }

    pub(super) fn handle(
        &mut self,
        env: &mut Env,
        host: &mut Host,
        event: ToServer,
    ) -> Result<Option<Ending>, Violation> {
        let now = host.clock.read(env.now);
        match event {
            ToServer::Timer(_, CacheTimer::Exit) => return Ok(Some(Ending::Exit)),
            ToServer::Timer(_, CacheTimer::Publish) => {
                return self.publish(env, host).map(|()| None);
            }
            ToServer::Timer(_, timer) => self.timer(env, host, now, timer),
            ToServer::Grant(from, link, shown, grant) if self.is_open(from, link) => {
                self.hear_records(env, host, from, &shown);
                self.replica.grant(now, from.id(), grant);
            }
            ToServer::Range(from, link, range) if self.is_open(from, link) => {
                self.offer(env, now, from, range)
            }
            ToServer::Reading(nth, nonce, it) => self.replica.hear_witness(now, nth, nonce, it),
            ToServer::Compacted(from, link) if self.is_open(from, link) => {
                self.replica.compacted(now, from.id())
            }
            ToServer::LinkClosed(from, link) if self.is_open(from, link) => {
                self.replica.disconnected(now, from.id());
                self.dial(env, host, from, REDIAL_BACKOFF);
            }
            _ => {}
        }
        self.watch_host(env, host);
        host.ask_witnesses(env, &mut self.replica, &mut self.readings_due);
        self.rounds.advance(env, host, &self.region, &mut self.replica);
        let mut ending = self.work(env, host)?;
        if ending.is_none() && env.now >= host.paused_until && !self.leaving {
            let state = Some(self.region.state()).filter(|_| !self.busy);
            self.holds.attend(env, host.clock, state.as_deref(), &mut self.replica);
            self.replica.tick(now);
            ending = self.work(env, host)?;
            self.note_home(env);
        }
        if self.next_tick(env, host) < self.tick_at {
            self.set_round_timer(env, host);
        }
        if ending.is_some() || env.now >= host.paused_until && !self.leaving {
            host.knows.add(self.heard);
            self.region.knows.set(host.knows);
        }
        Ok(ending)
    }

    /// C11, Q5: after a break in the host's clock or the witnesses', it goes on under a new name.
    fn watch_host(&mut self, env: &mut Env, host: &Host) {
        // The real driver carries out every effect before it looks again. This one may be paused first.
        let now = host.clock.read(env.now);
        let is_lost = self.replica.is_new_name_due(now);
        if self.old_name.is_none() && (is_lost || self.rounds.has_break(env, host, &self.region)) {
            let drawn = u128::from_le_bytes(new_incarnation(env, host).0);
            let new = self.replica.next_name(drawn as u64);
            self.old_name = Some(std::mem::replace(&mut self.incarnation, new));
            if is_lost {
                env.tally.count(Count::NewNamesForLostWitnesses);
                self.replica.regain_witnesses(now, new);
                self.region.warrant.set(self.replica.warrant());
            } else {
                self.replica.rename(now, new);
            }
        }
    }

    fn is_open(&self, relay: RelayAt, link: Link) -> bool {
        self.dials.link(relay) == Some(link)
    }

    fn note_home(&mut self, env: &mut Env) {
        let home = self.replica.home().map(RelayAt::of).or(self.home);
        let last = std::mem::replace(&mut self.home, home);
        env.tally.add(Count::MovesToAnotherRelay, (last.is_some() && last != home).into());
    }

    fn hear_records(&mut self, env: &mut Env, host: &mut Host, from: RelayAt, shown: &Shown) {
        self.heard.add(shown.knows);
        let last = std::mem::replace(&mut self.shown[from.index()], Rc::clone(&shown.records));
        // With one history, nothing is ever left to carry.
        if env.logs.len() > 1 || !Rc::ptr_eq(&last, &shown.records) {
            host.hear_records(env, from, &shown.records);
            self.replica.heed(&host.foundings);
        }
    }

    fn next_tick(&self, env: &Env, host: &Host) -> Time {
        let wake = self.rounds.next_wake().into_iter().fold(self.replica.next_tick(), Moment::min);
        let wake = if host.has_witnesses { wake.min(self.readings_due) } else { wake };
        host.clock.reaches(wake).max(env.now + ms(1) / 10)
    }

    fn set_round_timer(&mut self, env: &mut Env, host: &Host) {
        self.tick_at = self.next_tick(env, host);
        host.set_timer(env, self.tick_at - env.now, CacheTimer::Round);
    }

    fn timer(&mut self, env: &mut Env, host: &Host, now: Moment, timer: CacheTimer) {
        match timer {
            CacheTimer::Round if !self.leaving && env.now >= self.tick_at => {
                self.dial_relays(env, host);
                self.tick_at = Time::MAX;
            }
            CacheTimer::Dialed(relay) => {
                match self.dials.finish(env, Party::Server(host.id), relay, relay) {
                    Some(true) => self.replica.connected(now, relay.id()),
                    Some(false) => self.dial(env, host, relay, REDIAL_BACKOFF),
                    None => {}
                }
            }
            CacheTimer::Published => {
                self.busy = false;
                self.holds.sift(env, now, self.region.state().position(), &mut self.replica);
                self.replica.published();
            }
            CacheTimer::Bell => self.rounds.is_awaited = true,
            CacheTimer::Stop => {
                env.tally.count(Count::CachesLeft);
                self.leaving = true;
                self.replica.leave();
                // It lingers, so that replies still on their way find it.
                let linger = env.outage();
                host.set_timer(env, linger, CacheTimer::Exit);
            }
            _ => {}
        }
    }

    /// Carries out effects until it is done or paused.
    fn work(&mut self, env: &mut Env, host: &mut Host) -> Result<Option<Ending>, Violation> {
        loop {
            if host.trust != ClockTrust::Steady {
                self.region.table.borrow_mut().publish(host, self.replica.provable());
            }
            let Some(effect) = self.replica.next_effect() else {
                if host.has_witnesses {
                    self.region.warrant.set(self.replica.warrant());
                }
                if let Some(old) = self.old_name.take().filter(|_| !host.has_witnesses) {
                    self.dials
                        .wanted()
                        .for_each(|relay| host.tell(env, relay, ToRelay::Left(host.id, old)));
                }
                return Ok(None);
            };
            if env.traced {
                env.note(format_args!("    {} {}", host.id, trace::effect(&effect, host.clock)));
            }
            if let Some(ending) = self.perform(env, host, effect)? {
                return Ok(Some(ending));
            }
            if env.dice.chance(
                env.weather.pausing * if self.leaving { RARE_STEP_WEIGHT } else { STEP_WEIGHT },
            ) {
                env.tally.count(Count::PausesBetweenEffects);
                let pause = env.outage();
                host.paused_until = env.now + pause;
                host.set_timer(env, pause, CacheTimer::Resume);
                return Ok(None);
            }
        }
    }

    fn offer(
        &mut self,
        env: &mut Env,
        now: Moment,
        from: RelayAt,
        TrueRange { range, end }: TrueRange,
    ) {
        let position = self.region.state().position();
        let overlaps = range.span.after < position && position < range.span.upto;
        env.tally.add(Count::OverlappingRanges, overlaps.into());
        env.tally.add(Count::RangesQueued, self.busy.into());
        self.incoming.push(end);
        self.replica.range(now, from.id(), Rc::unwrap_or_clone(range));
    }

    fn perform(
        &mut self,
        env: &mut Env,
        host: &Host,
        effect: Effect,
    ) -> Result<Option<Ending>, Violation> {
        match effect {
            Effect::Apply { delta, position, .. } => {
                self.busy = true;
                self.applying = Some((delta, position));
                let (slow_until, slowness) = host.slow;
                let takes = if env.now < slow_until { slowness } else { env.lag() };
                host.set_timer(env, takes, CacheTimer::Publish);
            }
            Effect::SetDeadline(deadline) => self.set_deadline(env, host, deadline)?,
            Effect::SetConfirmed(round) => self.rounds.confirm(env, host, &self.region, round)?,
            Effect::Explain(_) | Effect::SetOverdue(_) | Effect::Moved(_) | Effect::DialAtOnce => {}
            Effect::Close => self.region.set_deadline(Moment::ZERO),
            Effect::Tell(relay, message) => {
                let relay = RelayAt::of(relay);
                if let Some(link) = self.dials.link(relay) {
                    host.tell(env, relay, ToRelay::Cache(host.id, link, message));
                }
            }
            Effect::Redial(relay) => self.dial(env, host, RelayAt::of(relay), Duration::ZERO),
            Effect::Reload(why) => {
                env.tally.count(match why {
                    Reload::Compacted => Count::ReloadsAfterCompaction,
                    Reload::Foreign => Count::ReloadsAfterRestore,
                    Reload::Rescoped => unreachable!("no server here has a scope"),
                    Reload::Tainted => unreachable!("no certificate is revoked here"),
                });
                return Ok(Some(Ending::Reload));
            }
        }
        Ok(None)
    }

    fn set_deadline(&self, env: &Env, host: &Host, deadline: Moment) -> Verdict {
        self.region.set_deadline(deadline);
        if host.was_reverted {
            return Ok(());
        }
        let until = host.clock.unstopped().reaches(deadline);
        let state = self.region.state();

        require!(
            until <= env.now || self.is_backed(env, &state, until),
            Unproven,
            "{} will answer from {} until {until:?}, and no majority's leases allow that",
            host.id,
            state.position()
        );
        // K1: a check that began before the deadline may still be waiting, even if that has passed.
        judge::fresh(host.id, &state, env.judge.acknowledged_before(state.history, until))
    }

    /// Effects from before a change of name rest on the old name's leases.
    fn is_backed(&self, env: &Env, state: &Rc<Entry>, until: Time) -> bool {
        self.old_name.iter().chain([&self.incarnation]).any(|&it| env.judge.backs(it, state, until))
    }

    fn publish(&mut self, env: &mut Env, host: &mut Host) -> Verdict {
        let (delta, position) = self.applying.take().expect("a range is being applied");
        let before = self.region.state();
        self.index.apply(&delta, position);
        // After a rollback, two ranges may end at one position.
        let ends = self.incoming.iter().filter(|end| end.position() == position);
        let after = ends.min_by_key(|end| end.answers != self.index.answers()).cloned();
        let Some(after) = after.filter(|_| position > before.position()) else {
            let from = before.position();
            return Err(Violation::NotAPrefix(format!(
                "{} goes from {from} to {position}, where no range ends",
                host.id
            )));
        };
        self.incoming.retain(|end| end.position() > position);
        self.check_state(env, host, &after)?;
        self.region.publish(Rc::clone(&after));

        if env.dice.chance(0.03) {
            host.checkpoints.push(Snapshot { entry: after, bytes: self.index.checkpoint() });
        }
        host.set_timer(env, Duration::ZERO, CacheTimer::Published);
        Ok(())
    }

    /// Promise 3: the copy gives exactly the answers that the log gives up to `entry`.
    fn check_state(&self, env: &mut Env, host: &Host, entry: &Entry) -> Verdict {
        env.tally.count(Count::StatesCompared);
        let wrong = self.index.answers() ^ entry.answers;
        require!(
            wrong == 0,
            NotAPrefix,
            "at {}, {} has the wrong answer to question {}",
            entry.position(),
            host.id,
            wrong.trailing_zeros()
        );
        Ok(())
    }

    /// Dials its site's relays and, if it wants them, the nodes that its state or its operator names.
    fn dial_relays(&mut self, env: &mut Env, host: &Host) {
        let mut wanted = host.site_relays.clone();
        let seeds = host.seeds.as_ref().unwrap_or(&env.log().last().roster);
        let state = self.region.state();
        let nodes = state.members.union(seeds).filter(|it| self.replica.wants_node(it.name()));
        wanted.extend(nodes.copied().map(RelayAt::Node));
        let (new, dropped) = self.dials.keep(&wanted);
        dropped
            .into_iter()
            .for_each(|it| self.replica.disconnected(host.clock.read(env.now), it.id()));
        new.into_iter().for_each(|relay| self.dial(env, host, relay, Duration::ZERO));
    }

    fn dial(&mut self, env: &mut Env, host: &Host, relay: RelayAt, backoff: Duration) {
        if let Some(handshake) = self.dials.begin(env, Party::Server(host.id), relay, relay) {
            host.set_timer(env, backoff + handshake, CacheTimer::Dialed(relay));
        }
    }
}

fn new_incarnation(env: &mut Env, host: &Host) -> Incarnation {
    // The first byte lets a trace say whose incarnation it is.
    Incarnation((u128::from(env.dice.word()) << 8 | host.id.0 as u128).to_le_bytes())
}

//! A model of an agent's holds and their applications, around the production replica.
//!
//! Each hold is doomed from the start to be taken away by some later entry. Each incarnation is an agent
//! of its own, which takes the server's earlier ones off the record (L8).

use inforce_protocol::cache::{Closing, Replica};
use inforce_protocol::{
    AgentId, Blame, GRACE_PERIOD, HOLDS_CURRENT_FOR, Incarnation, Moment, Position, Stint,
};

use crate::clock::{Clock, Time, ms};
use crate::env::Env;
use crate::event::{Event, Proposal};
use crate::judge::HoldId;
use crate::log::Entry;
use crate::party::ServerId;
use crate::tally::Count;

const CLOSE_WITHIN: Time = ms(250);
const MOST_STANDING: usize = 4;

/// How long an application may ignore that its hold has lapsed.
const STUCK_FOR: Time = ms(20_000);

/// One incarnation's holds.
#[derive(Clone, Default)]
pub(super) struct Holds {
    /// There is none in a scene without holds.
    agent: Option<AgentId>,
    stint: Stint,
    stated: Stint,
    standing: Vec<HoldId>,
    /// Those that have lapsed and are still watched, each with the end of its session.
    stuck: Vec<(HoldId, Time)>,
    /// Each with the next step of its closing, and when that comes.
    revoked: Vec<(HoldId, Closing, Time)>,
    wanted_at: Time,
    hurried_at: Time,
    covered_until: Moment,
}

fn blame((upto, _): HoldId) -> Blame {
    Blame { upto, after: upto.previous() }
}

fn propose(env: &mut Env, agent: AgentId, stint: Stint) {
    let lag = env.lag();
    env.after(lag, Event::Commit(env.current, Proposal::Holds(agent, stint)));
}

impl Holds {
    pub(super) fn new(env: &mut Env, server: ServerId) -> Self {
        if !env.judge.holds.is_on {
            return Self::default();
        }
        let (agent, earlier) = env.judge.holds.new_agent(server);
        earlier.into_iter().for_each(|earlier| propose(env, earlier, Stint::LAST));
        Self { agent: Some(agent), ..Self::default() }
    }

    /// Makes `name` that of one of this agent's incarnations.
    pub(super) fn mark(&self, name: Incarnation) -> Incarnation {
        self.agent.map_or(name, |agent| agent.incarnation(u128::from_le_bytes(name.0) as u64))
    }

    /// The state is at `position`, which the replica has yet to hear.
    pub(super) fn sift(
        &mut self,
        env: &mut Env,
        now: Moment,
        position: Position,
        replica: &mut Replica,
    ) {
        for (id, _) in self.stuck.extract_if(.., |(id, _)| id.0 <= position) {
            replica.count_hold(now, blame(id), Closing::Begun);
            self.revoked.push((id, Closing::Overdue, env.now));
        }
        for id in self.standing.extract_if(.., |id| id.0 <= position) {
            replica.count_hold(now, blame(id), Closing::Begun);
            self.revoked.push(match env.dice.chance(0.8) {
                true => (id, Closing::Confirmed, env.now + env.dice.spell(CLOSE_WITHIN)),
                false => (id, Closing::Overdue, env.now + CLOSE_WITHIN),
            });
        }
    }

    /// Call it before each tick. There is no `state`, and no hold is taken, while a range is applied.
    pub(super) fn attend(
        &mut self,
        env: &mut Env,
        clock: Clock,
        state: Option<&Entry>,
        replica: &mut Replica,
    ) {
        let Some(agent) = self.agent else { return };
        let now = clock.read(env.now);
        if now >= self.covered_until + GRACE_PERIOD {
            env.tally.add(Count::HoldsEndedForWantOfALease, self.standing.len() as u64);
            for id in self.standing.drain(..) {
                env.judge.holds.lapsed(id);
                self.stuck.push((id, env.now + env.dice.spell(STUCK_FOR)));
            }
        }
        let ended = self.stuck.extract_if(.., |&mut (_, end)| end <= env.now);
        ended.for_each(|(id, _)| env.judge.holds.ended(id));
        self.go_on_closing(env, now, replica);
        let is_wanted = env.now >= self.wanted_at && self.standing.len() < MOST_STANDING;
        let sessions = self.standing.len() + self.stuck.len() + self.revoked.len();
        let stint = self.stint.saying(is_wanted || sessions > 0);
        self.stint = stint;
        let is_noted = state.is_some_and(|it| it.stint_of(agent) == stint);
        replica.declare_holds(now, stint.is_on_record() || !is_noted && stint != Stint::default());
        self.covered_until = replica.holds_covered_until();
        let current_until = Some(self.covered_until).filter(|&it| it > Moment::ZERO);
        let current_until = current_until.map(|it| it + HOLDS_CURRENT_FOR);
        let silent_by = current_until.map_or(Time::ZERO, |it| clock.reaches(it + GRACE_PERIOD));
        env.judge.holds.covered(agent, silent_by);
        let is_current = Some(now) < current_until;
        if self.stated != stint && (is_current || !stint.is_on_record()) {
            self.stated = stint;
            propose(env, agent, stint);
        }
        if is_wanted && is_current && is_noted {
            let write = replica.head().history.position().0 + env.dice.within(1..12) as u64;
            env.note(format_args!("    takes a hold that ends at {write}"));
            self.standing.push(env.judge.holds.taken(agent, Position(write)));
            self.wanted_at = env.now + env.dice.spell(ms(2_000));
        } else if is_wanted && env.now >= self.hurried_at + ms(15) {
            self.hurried_at = env.now;
            replica.hurry();
        }
    }

    fn go_on_closing(&mut self, env: &mut Env, now: Moment, replica: &mut Replica) {
        for (id, step, _) in Vec::from_iter(self.revoked.extract_if(.., |it| it.2 <= env.now)) {
            replica.count_hold(now, blame(id), step);
            if step == Closing::Overdue {
                env.tally.count(Count::HoldsUnconfirmed);
                self.revoked.push((
                    id,
                    Closing::ConfirmedLate,
                    env.now + env.dice.spell(ms(1_000)),
                ));
            } else {
                env.tally.count(Count::HoldsClosed);
                env.judge.holds.closed(id);
            }
        }
    }
}

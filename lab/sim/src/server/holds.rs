//! A model of an agent's holds and their applications, around the production replica.
//!
//! Each hold is doomed from the start to be taken away by some later entry.

use inforce_protocol::cache::{Closing, Replica};
use inforce_protocol::{Blame, GRACE_PERIOD, HOLDS_CURRENT_FOR, Moment, Position};

use crate::clock::{Clock, Time, ms};
use crate::env::Env;
use crate::judge::HoldId;
use crate::tally::Count;

const CLOSE_WITHIN: Time = ms(250);
const MOST_STANDING: usize = 4;

/// One incarnation's holds.
#[derive(Clone, Default)]
pub(super) struct Holds {
    cache: Option<usize>,
    standing: Vec<HoldId>,
    /// Each with the next step of its closing, and when that comes.
    revoked: Vec<(HoldId, Closing, Time)>,
    wanted_at: Time,
    hurried_at: Time,
    covered_until: Moment,
}

fn blame((upto, _): HoldId) -> Blame {
    Blame { upto, after: upto.previous() }
}

impl Holds {
    /// The state is at `position`, which the replica has yet to hear.
    pub(super) fn sift(
        &mut self,
        env: &mut Env,
        now: Moment,
        position: Position,
        replica: &mut Replica,
    ) {
        for id in self.standing.extract_if(.., |id| id.0 <= position) {
            replica.count_hold(now, blame(id), Closing::Begun);
            self.revoked.push(match env.dice.chance(0.8) {
                true => (id, Closing::Confirmed, env.now + env.dice.spell(CLOSE_WITHIN)),
                false => (id, Closing::Overdue, env.now + CLOSE_WITHIN),
            });
        }
    }

    /// Call it before each tick. No hold is taken while the cache `is_applying` a range.
    pub(super) fn attend(
        &mut self,
        env: &mut Env,
        clock: Clock,
        is_applying: bool,
        replica: &mut Replica,
    ) {
        if !env.judge.holds.is_on {
            return;
        }
        let cache = *self.cache.get_or_insert_with(|| env.judge.holds.new_cache());
        let now = clock.read(env.now);
        if now >= self.covered_until + GRACE_PERIOD {
            env.tally.add(Count::HoldsEndedForWantOfALease, self.standing.len() as u64);
            self.standing.drain(..).for_each(|id| env.judge.holds.lapsed(id));
        }
        self.go_on_closing(env, now, replica);
        let is_wanted = env.now >= self.wanted_at && self.standing.len() < MOST_STANDING;
        replica.declare_holds(now, is_wanted || self.standing.len() + self.revoked.len() > 0);
        self.covered_until = replica.holds_covered_until();
        let current_until = Some(self.covered_until).filter(|&it| it > Moment::ZERO);
        let current_until = current_until.map(|it| it + HOLDS_CURRENT_FOR);
        let silent_by = current_until.map_or(Time::ZERO, |it| clock.reaches(it + GRACE_PERIOD));
        env.judge.holds.covered(cache, silent_by);
        if is_wanted && Some(now) < current_until && !is_applying {
            let write = replica.head().history.position().0 + env.dice.within(1..12) as u64;
            env.note(format_args!("    takes a hold that ends at {write}"));
            self.standing.push(env.judge.holds.taken(cache, Position(write)));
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

//! Makes a worker's checks, times them, and holds every answer against the history.

use anyhow::Result;
use inforce_protocol::{Moment, Position};
use inforce_worker::Via;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::bench::board::{Answer, Board, Count, History, Latency, Mark, Ring, Tally};
use crate::bench::clock;
use crate::bench::data::{Data, Names, Question};

/// The share of checks that ask about a recent change, where a fault would show.
const AIMED_SHARE: f64 = 0.25;

/// An aimed check goes back up to 2^15 changes, enough to cover a burst, and favours the newest.
const AIM_BITS: u32 = 15;

/// What a cache said to a call.
pub(crate) enum Reply {
    Answered {
        position: Position,
        via: Via,
    },
    Refused(String),
    Failed(String),
    /// The checks of one request were made one by one.
    Each(Vec<Reply>),
}

/// A call that has ended.
struct Call {
    due: Moment,
    began: Moment,
    ended: Moment,
    /// No answer may come from below this.
    floor: Position,
    reply: Reply,
}

pub(crate) struct Probe<'a> {
    data: Data,
    history: &'a History,
    tally: Tally<'a>,
    worker: usize,
    rng: SmallRng,
    /// These three are of the latest call.
    questions: Vec<Question>,
    names: Vec<Names>,
    allowed: Vec<bool>,
    /// K2: no answer may come from below this.
    highest: Position,
    waiting: Ring<'a>,
}

impl<'a> Probe<'a> {
    pub(crate) fn new(data: Data, board: &'a Board, worker: usize) -> Self {
        Self {
            data,
            history: &board.history,
            tally: board.tallies.of(worker),
            worker,
            rng: SmallRng::seed_from_u64(data.seed ^ (worker as u64) << 48),
            questions: Vec::new(),
            names: Vec::new(),
            allowed: Vec::new(),
            highest: Position::ZERO,
            waiting: board.ring(worker),
        }
    }

    /// Puts its latencies into another histogram than its own.
    pub(crate) fn time_in(&mut self, shard: usize) {
        self.tally.shard = shard;
    }

    /// Makes one request of so many `checks`, which was due at `due`. Each counts with the whole request's time.
    pub(crate) fn check(
        &mut self,
        due: Moment,
        checks: usize,
        ask: impl FnOnce(&[Names], &mut [bool]) -> Result<Reply>,
    ) -> Result<()> {
        self.names.resize_with(checks, Names::default);
        self.allowed.resize(checks, false);
        self.questions.clear();
        for names in &mut self.names {
            let question = draw(&self.data, self.history, &mut self.rng);
            self.data.spell(question, names);
            self.questions.push(question);
        }

        let began = clock::now();
        let floor = self.history.in_force().max(self.highest);
        let reply = ask(&self.names, &mut self.allowed)?;
        let call = Call { due, began, ended: clock::now(), floor, reply };
        (0..checks).for_each(|nth| self.count(nth, &call, &call.reply));
        Ok(())
    }

    /// Counts the `nth` check of the latest call.
    fn count(&mut self, nth: usize, call: &Call, reply: &Reply) {
        if let Reply::Each(replies) = reply {
            return self.count(nth, call, &replies[nth]);
        }
        let &Call { due, began, ended, floor, .. } = call;
        let healthy = ended >= self.tally.mark(Mark::ExcusedUntil);
        if healthy {
            self.tally.add(Count::Healthy, 1);
            self.tally.time(Latency::Call, ended.since(began));
            self.tally.time(Latency::FromDue, ended.since(due));
        }
        match reply {
            &Reply::Answered { position, via } => {
                if via == Via::Waiting {
                    self.tally.add(Count::Waited, healthy.into());
                    self.tally.set(Mark::LastWait, ended);
                }
                if via == Via::Neighbour {
                    self.tally.time_fallback(ended.since(began));
                    self.tally.set(Mark::LastRefusal, ended);
                } else {
                    self.tally.set(Mark::LastAnswer, ended);
                }
                let question = self.questions[nth];
                self.answered(Answer { question, allowed: self.allowed[nth], position }, floor);
            }
            Reply::Refused(reason) => self.refused(reason, healthy, ended),
            Reply::Failed(error) => self.violation(Count::Wrong, error),
            Reply::Each(_) => unreachable!("it has been taken apart"),
        }
    }

    /// Compares the waiting answers with the truth, as far as it is known by now.
    pub(crate) fn judge(&self) {
        let settled = self.history.settled();
        for number in self.tally.count(Count::Judged)..self.tally.count(Count::Answered) {
            let answer = self.waiting.get(number);
            if answer.position > settled {
                break;
            }
            let truth = match answer.question {
                Question::About(key) => self.history.granted_at(key, answer.position),
                Question::Beside(_) => false,
            };
            if answer.allowed != truth {
                self.violation(Count::Wrong, &format!("wrong: {answer:?}"));
            }
            self.tally.add(Count::Judged, 1);
        }
    }

    fn answered(&mut self, answer: Answer, floor: Position) {
        if answer.position < floor {
            self.violation(Count::Stale, &format!("stale: {answer:?}, begun after {floor}"));
        }
        self.highest = self.highest.max(answer.position);
        let number = self.tally.count(Count::Answered);
        if number - self.tally.count(Count::Judged) == self.waiting.capacity {
            self.tally.add(Count::Unverified, 1);
            self.tally.add(Count::Judged, 1);
        }
        self.waiting.put(number, answer);
        self.tally.add(Count::Answered, 1);
    }

    fn refused(&self, reason: &str, healthy: bool, now: Moment) {
        let first_in_a_row = self.tally.mark(Mark::LastAnswer) > self.tally.mark(Mark::LastRefusal);
        if healthy && first_in_a_row {
            self.log(reason);
        }
        self.tally.add(if healthy { Count::Refused } else { Count::Excused }, 1);
        self.tally.set(Mark::LastRefusal, now);
    }

    fn violation(&self, count: Count, what: &str) {
        if self.tally.count(count) == 0 {
            self.log(what);
        }
        self.tally.add(count, 1);
    }

    fn log(&self, what: &str) {
        // One write, because all workers append to the same file.
        let line = format!("{:.3} worker {}: {what}\n", jiff::Timestamp::now(), self.worker);
        eprint!("{line}");
    }
}

/// Draws the next question: about a recent change, or about a popular subject.
fn draw(data: &Data, history: &History, rng: &mut impl Rng) -> Question {
    if rng.random_bool(AIMED_SHARE) {
        let reach = 1 << rng.random_range(0..=AIM_BITS);
        if let Some(key) = history.recent(rng.random_range(0..reach)) {
            return Question::About(key);
        }
    }
    data.popular_question(rng)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::board::Toggle;
    use crate::bench::data::Key;
    use crate::bench::size::Size;

    const GRANTS: u64 = 1_000;
    const REVOKED: Key = Key(7);

    fn board() -> Board {
        let dir = tempfile::tempdir().unwrap();
        Board::create(dir.path(), &Size { grants: GRANTS, ..Size::full() }, 1).unwrap()
    }

    fn revoke(board: &Board, position: u64) {
        let toggles = [Toggle { key: REVOKED, granted: false }];
        board.history.record(&toggles, Position(position), Position(position)).unwrap();
    }

    /// Checks a cache that claims to be at `position`, and has applied the revocation or not.
    fn check_cache(probe: &mut Probe<'_>, position: u64, has_revoked: bool) {
        let data = probe.data;
        let held = data.keys_by_subject().filter(|&key| !(has_revoked && key == REVOKED));
        let held: Vec<_> = held.map(|key| data.names(key)).collect();
        let ask = |names: &[Names], allowed: &mut [bool]| {
            allowed.iter_mut().zip(names).for_each(|(slot, names)| *slot = held.contains(names));
            Ok(Reply::Answered { via: Via::Cache, position: Position(position) })
        };
        for checks in [1, 4].repeat(1_000) {
            probe.check(clock::now(), checks, ask).unwrap();
        }
        probe.judge();
    }

    fn stale_and_wrong(probe: &Probe<'_>) -> (bool, bool) {
        (probe.tally.count(Count::Stale) > 0, probe.tally.count(Count::Wrong) > 0)
    }

    #[test]
    fn only_a_cache_that_has_applied_the_revocation_passes() {
        for (position, has_revoked, verdict) in
            [(5, true, (false, false)), (4, false, (true, false)), (5, false, (false, true))]
        {
            let board = board();
            let mut probe = Probe::new(Data::new(1, GRANTS), &board, 0);
            revoke(&board, 5);
            check_cache(&mut probe, position, has_revoked);
            assert_eq!(stale_and_wrong(&probe), verdict);
            assert_eq!(probe.tally.count(Count::Judged), 5_000);
        }
    }

    #[test]
    fn an_answer_ahead_of_the_acknowledgement_is_judged_after_it_even_by_a_successor() {
        for has_revoked in [true, false] {
            let board = board();
            let mut probe = Probe::new(Data::new(1, GRANTS), &board, 0);
            let granted_again = [Toggle { key: REVOKED, granted: true }];
            board.history.record(&granted_again, Position(4), Position(4)).unwrap();
            check_cache(&mut probe, 5, has_revoked);
            assert_eq!(probe.tally.count(Count::Judged), 0);
            revoke(&board, 5);
            let probe = Probe::new(probe.data, &board, 0);
            probe.judge();
            assert_eq!(stale_and_wrong(&probe), (false, !has_revoked));
        }
    }

    #[test]
    fn going_back_is_stale_even_before_any_acknowledgement() {
        let board = board();
        let mut probe = Probe::new(Data::new(1, GRANTS), &board, 0);
        check_cache(&mut probe, 5, false);
        check_cache(&mut probe, 4, false);
        assert_eq!(stale_and_wrong(&probe), (true, false));
    }

    #[test]
    fn a_refusal_counts_unless_a_fault_excuses_it() {
        let board = board();
        let mut probe = Probe::new(Data::new(1, GRANTS), &board, 0);
        for (excused_until, counts) in [(Moment::ZERO, (1, 0)), (Moment(u64::MAX), (1, 1))] {
            probe.tally.set(Mark::ExcusedUntil, excused_until);
            probe.check(clock::now(), 1, |_, _| Ok(Reply::Refused(String::new()))).unwrap();
            let tally = probe.tally;
            assert_eq!((tally.count(Count::Refused), tally.count(Count::Excused)), counts);
        }
    }
}

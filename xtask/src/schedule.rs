//! Decides which job starts next, and on which cores. It does no I/O.
//!
//! A cluster that is starved of CPU loses its leases, so a test never shares a core with a build.
//! All cores begin with the builds. As builds end, the cores that the remaining ones cannot use
//! pass to the tests, and go back only while no test runs. The tests share their cores as one
//! pool, since most of them idle between short bursts. Each core of it has two places. A test
//! starts once what it needs is built, and the running tests leave it as many places as it weighs.
//! Tests that only compute take no places: they fill the time that the others leave unused.
//!
//! "The machine" is [this run's share](crate::share) of the cores, which can grow and shrink. A
//! running test is never moved or squeezed. When the share shrinks, new tests keep to what will be
//! left, and the other cores are given up once the last test that may use them has ended.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

/// Fewer cores cannot even out the bursts of several tests. A smaller machine builds everything
/// first, and then runs one test at a time.
const SMALLEST_POOL: usize = 6;

/// Cores of the pool that no test's weight may claim.
const SPARE: usize = 1;

const PLACES_OF_A_CORE: usize = 2;

/// One build at a time for every so many cores, which bounds their memory.
const CORES_FOR_A_BUILD: usize = 2;

/// What a job asks of the schedule.
pub(crate) struct Claim {
    pub(crate) kind: Kind,
    /// How many places a test takes, or how many cores any other job keeps busy.
    pub(crate) weight: usize,
    /// The jobs that must have passed first.
    pub(crate) after: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    /// Its result does not depend on time. Builds of one lane write to the same files, so they run
    /// one at a time, in the order in which they were added.
    Build { lane: &'static str },
    /// The lowest rank starts first.
    Test { rank: usize },
    /// Its result does not depend on time either, and it which gives way to any other thread at once.
    Filler,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    /// Start the job on these of the machine's cores.
    Start { job: usize, cores: Range<usize> },
    /// The job will never start, because the job `cause` did not pass.
    Drop { job: usize, cause: usize },
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Waiting,
    Running,
    Passed,
    Failed,
}

pub(crate) struct Schedule {
    claims: Vec<Claim>,
    states: Vec<State>,
    /// How many cores each test was started on, from the first core on.
    reach: Vec<usize>,
    machine: usize,
    /// What `machine` is to become. It is never more.
    share: usize,
    /// The tests have the cores below this, and the builds have the others.
    pool: usize,
}

impl Schedule {
    pub(crate) fn new(machine: usize) -> Self {
        Self {
            claims: Vec::new(),
            states: Vec::new(),
            reach: Vec::new(),
            machine,
            share: machine,
            pool: 0,
        }
    }

    /// Goes over to the first `share` cores. Returns how many it still uses, which is more than
    /// `share` while a running test needs them.
    pub(crate) fn resize(&mut self, share: usize) -> usize {
        assert!(share > 0);
        self.share = share;
        let pool = self.pool.min(share.saturating_sub(self.claimed_by_builds()));
        if self.running().all(|job| self.reach[job] <= pool) {
            self.pool = pool;
            self.machine = share;
        }
        self.machine = self.machine.max(share);
        self.machine
    }

    /// Returns the job's number.
    pub(crate) fn add(&mut self, claim: Claim) -> usize {
        let job = self.claims.len();
        assert!(claim.weight > 0 && claim.after.iter().all(|&earlier| earlier < job));
        assert!(self.pool == 0 || !claim.is_build(), "a late build might find no core");
        self.claims.push(claim);
        self.states.push(State::Waiting);
        self.reach.push(0);
        job
    }

    pub(crate) fn end(&mut self, job: usize, has_passed: bool) {
        self.states[job] = if has_passed { State::Passed } else { State::Failed };
        if self.running().eq(self.running_builds()) {
            self.pool = 0;
        }
    }

    pub(crate) fn running(&self) -> impl Iterator<Item = usize> {
        self.jobs(State::Running)
    }

    pub(crate) fn running_builds(&self) -> impl Iterator<Item = usize> {
        self.running().filter(|&job| self.claims[job].is_build())
    }

    pub(crate) fn cores_of_builds(&self) -> Range<usize> {
        self.pool..self.machine
    }

    /// What to do now, if anything can be done before another job ends.
    pub(crate) fn next(&mut self) -> Option<Step> {
        let step = self.next_drop().or_else(|| self.next_build());
        let step = step.or_else(|| self.next_test()).or_else(|| self.next_filler())?;
        match step {
            Step::Start { job, .. } => self.states[job] = State::Running,
            Step::Drop { job, .. } => self.states[job] = State::Failed,
        }
        Some(step)
    }

    fn next_drop(&self) -> Option<Step> {
        self.jobs(State::Waiting).find_map(|job| {
            let mut after = self.claims[job].after.iter().copied();
            Some(Step::Drop { job, cause: after.find(|&it| self.states[it] == State::Failed)? })
        })
    }

    fn next_build(&self) -> Option<Step> {
        let leads_its_lane = |&job: &usize| {
            let is_ahead = |it: usize| it < job && self.claims[it].kind == self.claims[job].kind;
            self.claims[job].is_build() && !self.unfinished().any(is_ahead)
        };
        let job = self.ready().find(leads_its_lane)?;
        let has_room = self.running_builds().count() < (self.machine / CORES_FOR_A_BUILD).max(1);
        has_room.then(|| Step::Start { job, cores: self.cores_of_builds() })
    }

    /// While a heavy test waits for room, all lighter ones together may fill only the cores that a
    /// pool full of such tests would leave over. So none that passes it can delay it.
    fn next_test(&mut self) -> Option<Step> {
        let turn = |job: usize| Some((self.claims[job].rank()?, job));
        let weight = |(_, job): (usize, usize)| self.claims[job].weight;
        let running = || self.running().filter_map(turn);
        let first = self.ready().filter_map(turn).min()?;
        let taken: usize = running().map(weight).sum();
        let pool = self.share.saturating_sub(self.claimed_by_builds());
        let room = if pool >= SMALLEST_POOL { PLACES_OF_A_CORE * (pool - SPARE) } else { 0 };
        let has_the_machine = self.running().next().is_none() && pool == self.share;
        let (_, job) = if taken + weight(first) <= room || has_the_machine {
            first
        } else {
            let left_over = if weight(first) <= room { room % weight(first) } else { 0 };
            let lighter: usize = running().map(weight).filter(|&it| it < weight(first)).sum();
            let free = left_over.saturating_sub(lighter).min(room.saturating_sub(taken));
            self.ready().filter_map(turn).filter(|&it| weight(it) <= free).min()?
        };
        Some(self.start_in_pool(job, pool))
    }

    /// The heaviest first. Together they have no more threads than the pool has cores.
    fn next_filler(&mut self) -> Option<Step> {
        let is_filler = |&job: &usize| self.claims[job].kind == Kind::Filler;
        let weight = |job: usize| self.claims[job].weight;
        let job = self.ready().filter(is_filler).min_by_key(|&job| Reverse(weight(job)))?;
        let taken: usize = self.running().filter(is_filler).map(weight).sum();
        let pool = self.share.saturating_sub(self.claimed_by_builds());
        let has_room = pool >= SMALLEST_POOL && taken + weight(job) <= pool;
        // A filler slows the other thread of its core, so none runs beside a test that wants all cores.
        let wants_all = |job| weight(job) > PLACES_OF_A_CORE * pool;
        let may_start = (has_room || (taken == 0 && pool == self.share))
            && !self.running().any(|job| !is_filler(&job) && wants_all(job));
        may_start.then(|| self.start_in_pool(job, pool))
    }

    fn start_in_pool(&mut self, job: usize, pool: usize) -> Step {
        self.pool = self.pool.max(pool);
        self.reach[job] = pool;
        Step::Start { job, cores: 0..pool }
    }

    /// The most cores that the builds can still keep busy at once. It never rises.
    fn claimed_by_builds(&self) -> usize {
        let mut lanes = BTreeMap::new();
        for Claim { kind, weight, .. } in self.unfinished().map(|job| &self.claims[job]) {
            if let Kind::Build { lane } = kind {
                let most = lanes.entry(lane).or_default();
                *most = usize::max(*most, *weight);
            }
        }
        lanes.into_values().sum()
    }

    fn jobs(&self, state: State) -> impl Iterator<Item = usize> {
        (0..self.states.len()).filter(move |&job| self.states[job] == state)
    }

    fn unfinished(&self) -> impl Iterator<Item = usize> {
        self.running().chain(self.jobs(State::Waiting))
    }

    fn ready(&self) -> impl Iterator<Item = usize> {
        let has_passed = |&job: &usize| self.states[job] == State::Passed;
        self.jobs(State::Waiting).filter(move |&job| self.claims[job].after.iter().all(has_passed))
    }
}

impl Claim {
    fn is_build(&self) -> bool {
        matches!(self.kind, Kind::Build { .. })
    }

    /// `None` for a job that takes no places.
    fn rank(&self) -> Option<usize> {
        match self.kind {
            Kind::Test { rank } => Some(rank),
            Kind::Build { .. } | Kind::Filler => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build(lane: &'static str, cores: usize) -> Claim {
        Claim { kind: Kind::Build { lane }, weight: cores, after: vec![] }
    }

    fn test(rank: usize, cores: usize, after: &[usize]) -> Claim {
        Claim { kind: Kind::Test { rank }, weight: PLACES_OF_A_CORE * cores, after: after.to_vec() }
    }

    fn schedule(machine: usize, claims: impl IntoIterator<Item = Claim>) -> Schedule {
        let mut schedule = Schedule::new(machine);
        claims.into_iter().for_each(|claim| _ = schedule.add(claim));
        schedule
    }

    fn after(schedule: &mut Schedule, passed: &[usize]) -> Vec<Step> {
        passed.iter().for_each(|&job| schedule.end(job, true));
        std::iter::from_fn(|| schedule.next()).collect()
    }

    fn start(job: usize, cores: Range<usize>) -> Step {
        Step::Start { job, cores }
    }

    #[test]
    fn tests_get_only_the_cores_that_no_build_will_want() {
        let builds = [build("a", 4), build("a", 20), build("b", 2)];
        let tests = [test(0, 4, &[0]), test(0, 4, &[0]), test(0, 4, &[0])];
        let mut it = schedule(32, builds.into_iter().chain(tests));
        assert_eq!(after(&mut it, &[]), [start(0, 0..32), start(2, 0..32)]);
        assert_eq!(after(&mut it, &[0]), [start(1, 0..32), start(3, 0..10), start(4, 0..10)]);
        assert_eq!(it.cores_of_builds(), 10..32);
        assert_eq!(after(&mut it, &[1]), [start(5, 0..30)]);
        assert_eq!(it.cores_of_builds(), 30..32);
        assert_eq!(after(&mut it, &[3, 4, 5]), []);
        assert_eq!(it.cores_of_builds(), 0..32);
    }

    #[test]
    fn two_cores_do_one_thing_at_a_time_and_build_first() {
        let claims =
            [test(0, 1, &[]), test(0, 1, &[]), test(0, 8, &[]), build("a", 1), build("b", 9)];
        let mut it = schedule(2, claims);
        assert_eq!(after(&mut it, &[]), [start(3, 0..2)]);
        for (passed, next) in [(3, 4), (4, 0), (0, 1), (1, 2)] {
            assert_eq!(after(&mut it, &[passed]), [start(next, 0..2)]);
        }
    }

    #[test]
    fn light_tests_pass_a_heavy_one_only_on_cores_that_it_could_not_use() {
        let heavy = [test(0, 4, &[]), test(0, 4, &[]), test(0, 4, &[])];
        let light = [test(1, 2, &[]), test(1, 2, &[]), test(2, 1, &[]), test(2, 1, &[])];
        let mut it = schedule(8, heavy.into_iter().chain(light));
        assert_eq!(after(&mut it, &[]), [start(0, 0..8), start(3, 0..8), start(5, 0..8)]);
        assert_eq!(after(&mut it, &[0]), [start(1, 0..8)]);
        assert_eq!(after(&mut it, &[3]), [start(4, 0..8)]);
        assert_eq!(after(&mut it, &[1]), [start(2, 0..8)]);
    }

    #[test]
    fn a_heavy_test_does_not_wait_for_a_long_light_one_because_others_have_passed_it() {
        let claims = [test(0, 3, &[]), test(0, 3, &[]), test(1, 4, &[]), test(2, 1, &[])];
        let mut it = schedule(8, claims);
        assert_eq!(after(&mut it, &[]), [start(0, 0..8), start(1, 0..8)]);
        assert_eq!(after(&mut it, &[0]), [start(2, 0..8)]);
    }

    #[test]
    fn no_light_test_passes_one_that_needs_the_whole_pool() {
        let mut it = schedule(8, [test(0, 1, &[]), test(0, 8, &[]), test(1, 1, &[])]);
        assert_eq!(after(&mut it, &[]), [start(0, 0..8)]);
        assert_eq!(after(&mut it, &[0]), [start(1, 0..8)]);
    }

    #[test]
    fn a_share_shrinks_only_once_no_test_uses_the_rest() {
        let mut it =
            schedule(32, [test(0, 7, &[]), test(0, 7, &[0]), test(0, 7, &[]), test(0, 7, &[0])]);
        assert_eq!(after(&mut it, &[]), [start(0, 0..32), start(2, 0..32)]);
        assert_eq!(it.resize(16), 32);
        assert_eq!(after(&mut it, &[0]), [start(1, 0..16)]);
        assert_eq!(it.resize(16), 32);
        assert_eq!(after(&mut it, &[2]), [start(3, 0..16)]);
        assert_eq!(it.resize(16), 16);
    }

    #[test]
    fn builds_keep_off_the_tests_while_a_share_changes() {
        let mut it =
            schedule(32, [build("a", 4), test(0, 2, &[]), test(0, 2, &[1]), test(0, 2, &[2])]);
        assert_eq!(after(&mut it, &[]), [start(0, 0..32), start(1, 0..28)]);
        assert_eq!((it.resize(16), it.cores_of_builds()), (32, 28..32));
        assert_eq!(after(&mut it, &[1]), [start(2, 0..12)]);
        assert_eq!((it.resize(16), it.cores_of_builds()), (16, 12..16));
        assert_eq!((it.resize(24), it.cores_of_builds()), (24, 12..24));
        assert_eq!(after(&mut it, &[2]), [start(3, 0..20)]);
        assert_eq!(it.cores_of_builds(), 20..24);
    }

    #[test]
    fn fillers_wait_for_the_builds_and_for_each_other_but_take_no_places() {
        let filler = |weight| Claim { kind: Kind::Filler, weight, after: vec![] };
        let claims = [build("a", 4), filler(4), filler(8), filler(4), test(0, 7, &[])];
        let mut it = schedule(8, claims);
        assert_eq!(after(&mut it, &[]), [start(0, 0..8)]);
        assert_eq!(after(&mut it, &[0]), [start(4, 0..8), start(2, 0..8)]);
        assert_eq!(after(&mut it, &[2]), [start(1, 0..8), start(3, 0..8)]);
    }

    #[test]
    fn no_filler_runs_beside_a_test_that_needs_the_whole_machine() {
        let filler = || Claim { kind: Kind::Filler, weight: 8, after: vec![] };
        let mut it = schedule(8, [test(0, 1, &[]), test(1, 20, &[]), filler(), filler()]);
        assert_eq!(after(&mut it, &[]), [start(0, 0..8), start(2, 0..8)]);
        assert_eq!(after(&mut it, &[0]), []);
        assert_eq!(after(&mut it, &[2]), [start(1, 0..8)]);
        assert_eq!(after(&mut it, &[1]), [start(3, 0..8)]);
    }

    #[test]
    fn a_failure_stops_only_what_depends_on_it() {
        let mut it =
            schedule(8, [build("a", 1), build("a", 1), test(0, 1, &[0]), test(0, 1, &[2])]);
        assert_eq!(after(&mut it, &[]), [start(0, 0..8)]);
        it.end(0, false);
        let dropped = |job, cause| Step::Drop { job, cause };
        assert_eq!(after(&mut it, &[]), [dropped(2, 0), dropped(3, 2), start(1, 0..8)]);
    }
}

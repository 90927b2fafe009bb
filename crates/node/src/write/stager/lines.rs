//! The lines in which jobs wait: to run at all, and for the one stage.

use inforce_http::{Payer, Quotas};
use tokio::sync::Semaphore;

use crate::write::scheduler::{Demand, Lane};

/// The jobs that may run without the stage, each of which can keep a core busy: of one caller, of
/// those that only take access away, and of the rest.
const JOBS_A_CALLER: usize = 2;
const PROTECTIVE_JOBS: usize = 64;
const OTHER_JOBS: usize = 4;

pub(super) struct Lines {
    /// Each of these pairs has a line for ordinary requests, and one for protective ones.
    to_run: [Line; 2],
    /// Each lets one through, so the two kinds have the stage in turn.
    to_stage: [Line; 2],
    stage: Semaphore,
}

/// Lets so many through at a time. Callers take turns.
struct Line {
    callers: Quotas,
    all: Semaphore,
}

impl Line {
    fn new(each: usize, all: usize) -> Self {
        Self { callers: Quotas::new(each), all: Semaphore::new(all) }
    }

    async fn pass<'a>(pair: &'a [Self; 2], demand: &Demand) -> impl Send + use<'a> {
        let line = &pair[usize::from(demand.lane <= Lane::Revocation)];
        let caller = Payer::Caller(demand.caller.clone());
        (line.callers.acquire(caller, 1).await, line.all.acquire().await)
    }
}

impl Default for Lines {
    fn default() -> Self {
        Self {
            to_run: [OTHER_JOBS, PROTECTIVE_JOBS].map(|all| Line::new(JOBS_A_CALLER, all)),
            to_stage: [(); 2].map(|()| Line::new(1, 1)),
            stage: Semaphore::new(1),
        }
    }
}

impl Lines {
    /// Each of these gives a turn, which lasts until it is dropped.
    pub(super) async fn to_run<'a>(&'a self, demand: &Demand) -> impl Send + use<'a> {
        Line::pass(&self.to_run, demand).await
    }

    pub(super) async fn to_stage<'a>(&'a self, demand: &Demand) -> impl Send + use<'a> {
        (Line::pass(&self.to_stage, demand).await, self.stage.acquire().await)
    }

    /// The stage, if no job has it.
    pub(super) fn free_stage(&self) -> Option<impl Send + use<'_>> {
        self.stage.try_acquire().ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn of(caller: impl ToString, lane: Lane) -> Demand {
        Demand { caller: caller.to_string().into(), ..Demand::of_node(lane, 1) }
    }

    #[test]
    fn no_caller_and_no_kind_of_job_takes_the_turns_of_another() {
        let lines = Lines::default();
        let run = |caller: usize, lane| lines.to_run(&of(caller, lane)).now_or_never();
        let of_one = Vec::from_iter((0..9).filter_map(|_| run(0, Lane::Bulk)));
        let of_others = Vec::from_iter((1..9).filter_map(|it| run(it, Lane::Ordinary)));
        let protective = Vec::from_iter((0..99).filter_map(|it| run(it, Lane::LockOut)));
        assert_eq!([of_one.len(), of_others.len(), protective.len()], [2, 2, 64]);
        drop(of_one);
        assert!(run(7, Lane::Bulk).is_some() && run(99, Lane::Revocation).is_none());
    }

    #[test]
    fn callers_and_kinds_have_the_stage_in_turn() {
        let lines = Lines::default();
        let [importer, other] = ["importer", "other"].map(|it| of(it, Lane::Bulk));
        let revoker = of("revoker", Lane::Revocation);
        let mut turn = lines.to_stage(&importer).now_or_never();
        let demands = [&importer, &importer, &other, &revoker];
        let mut waiting = Vec::from(demands.map(|it| (&*it.caller, Box::pin(lines.to_stage(it)))));
        let mut order = Vec::new();
        while !waiting.is_empty() {
            assert!(waiting.iter_mut().all(|it| (&mut it.1).now_or_never().is_none()));
            assert!(lines.free_stage().is_none() && turn.take().is_some());
            let next = waiting.iter_mut().position(|it| {
                turn = (&mut it.1).now_or_never();
                turn.is_some()
            });
            order.push(waiting.remove(next.unwrap()).0);
        }
        assert_eq!(order, ["revoker", "other", "importer", "importer"]);
    }
}

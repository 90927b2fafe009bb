//! Whether a feed's answer proves that a commit is in force whole, and has left no session open.

use std::time::Duration;

use inforce_api::{CommitInForce, Commits, FeedAnswer, Gap, NAME_THE_SERVER, Problem, ProblemKind};
use inforce_ledger::Source;
use inforce_protocol::Position;
use inforce_protocol::node::CLOSING_FOR;
use tokio::time::{Instant, sleep};

use crate::http::Api;
use crate::http::problems::unavailable;
use crate::write::wait_until_in_force;

const CLOSING_POLL: Duration = Duration::from_millis(10);

impl Api {
    pub(super) async fn judge_wait(
        &self,
        name: &str,
        source: &Source,
        commits: Commits,
        answer: FeedAnswer,
    ) -> Result<CommitInForce, Problem> {
        if let Some(detail) = may_be_lost(name, commits, &answer) {
            return Err(Problem::new(ProblemKind::Conflict, detail));
        }
        self.check_gaps(source, &answer.gaps).await?;
        self.check_sessions(answer.in_force.token.position).await?;
        Ok(answer.in_force)
    }

    /// A new model can make a block of a row that was harmless, so the present ones decide.
    async fn check_gaps(&self, source: &Source, gaps: &[Gap]) -> Result<(), Problem> {
        if gaps.is_empty() {
            return Ok(());
        }
        let can_deny =
            self.node.reader.pin().await.map_err(unavailable)?.relations_of(source).can_deny;
        let matters = |gap: &&Gap| gap.relation.as_ref().is_none_or(|it| can_deny.contains(it));
        gaps.iter().find(matters).map_or(Ok(()), |it| Err(unverified(&it.detail)))
    }

    async fn has_heard_all(&self, position: Position, deadline: Instant) -> bool {
        let closed = self.leases.await_holds(position, deadline).await;
        closed.is_some_and(|it| it.unheard == 0 && it.missing == 0)
    }

    /// L6 to L8. Nothing tells which of the feed's writes was the commit's, or whom it concerned. So a
    /// wait answers for every session that was taken away up to the `last` of them.
    async fn check_sessions(&self, last: Position) -> Result<(), Problem> {
        let leases = &self.leases;
        wait_until_in_force(leases, last).await.map_err(unavailable)?;
        let deadline = Instant::now() + CLOSING_FOR;
        let latest = *leases.watch_in_force().borrow();
        // Who was unheard at a position never changes, so only a new one shows that a server is back.
        if !self.has_heard_all(latest, Instant::now()).await {
            let fresh = self.node.writer.write_nothing().await.map_err(unavailable)?;
            if !self.has_heard_all(fresh, deadline).await {
                return Err(unverified(
                    "a server with holds has not been heard, so a session may still be open. Wait \
                     again, and see whether `inforce status` lists it as missing",
                ));
            }
        }
        loop {
            // In this order, since a session whose time runs out becomes a leftover.
            let own = leases.await_holds(last, deadline).await;
            let is_open = own.is_some_and(|it| it.unconfirmed > 0)
                || !leases.closing_before(last.next()).is_empty()
                || !leases.left_over(last.next()).is_empty();
            if !is_open {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(unverified("a session was told to close, and may still be open"));
            }
            sleep(CLOSING_POLL).await;
        }
    }
}

/// Why the feed's server may never have had the `commits`, or have them no longer.
fn may_be_lost(name: &str, commits: Commits, answer: &FeedAnswer) -> Option<String> {
    Some(match commits {
        Commits::Of(server) | Commits::Before(_, server) if answer.server != Some(server) => {
            format!(
                "the feed of {name} follows another server than the wait names, or the server has \
             restarted: see in a new transaction that the rows have the commit, and wait for that. \
             If that fails too, the feed follows a server that has been replaced"
            )
        }
        Commits::Before(lsn, _) if lsn > answer.in_force.lsn => format!(
            "the database of {name} has not reached {lsn}: that is of another database, or a crash \
             has lost the commit"
        ),
        Commits::Before(..) if answer.has_recovered => format!(
            "the database of {name} has recovered from a crash, so an LSN does not show that its \
             commit has survived. Name the server inside the transaction, with `{NAME_THE_SERVER}`"
        ),
        _ => return None,
    })
}

fn unverified(detail: &str) -> Problem {
    let detail = format!("the commit stands, but is not verified: {detail}");
    Problem::unknown(ProblemKind::PreconditionFailed, detail)
}

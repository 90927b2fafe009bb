//! What this node has heard from each source's feed, and who waits for it.
//!
//! A commit's LSN may lie beyond the last change that the feed has written, so the log cannot say
//! whether it is in force. Only the feed can. It keeps a report open at every node, and the node replies
//! with a question as soon as somebody waits. The feed then asks its database, and answers in its next
//! report once that much is in force. A wait is ended only by the answer to a question that was put
//! after it began. So nothing that a feed said of an earlier database, whose LSNs a failover or a
//! restore may have given out again, can end it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_api::{Divergence, FeedAnswer, FeedQuestion, FeedReport, Lsn, SourceName};
use inforce_protocol::Position;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

/// How long a report is held while nobody waits.
const HOLD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(in crate::http) struct Feeds(Mutex<HashMap<SourceName, Arc<Feed>>>);

struct Feed {
    heard: Mutex<Heard>,
    wanted: Notify,
}

struct Heard {
    /// The claim under which the last report came, and when.
    last: Option<(Position, Instant)>,
    /// When the feed last gave its lag, and that lag. At first, when this node began to listen.
    lag: (Instant, Duration),
    bad_rows: u64,
    divergence: Option<Divergence>,
    /// That of the last question. It starts at random, so that no answer to an earlier process fits.
    round: u64,
    waits: Vec<Wait>,
}

struct Wait {
    lsn: Lsn,
    /// The first question that was put after it began.
    round: u64,
    answer: oneshot::Sender<FeedAnswer>,
}

pub(super) struct Health {
    pub(super) silence: Option<Duration>,
    pub(super) lag: Duration,
    pub(super) bad_rows: u64,
    pub(super) divergence: Option<Divergence>,
}

impl Feeds {
    fn of(&self, source: &SourceName) -> Arc<Feed> {
        let new = || {
            let round = rand::random::<u64>() >> 12;
            let lag = (Instant::now(), Duration::ZERO);
            let heard =
                Heard { last: None, lag, bad_rows: 0, divergence: None, round, waits: Vec::new() };
            Arc::new(Feed { heard: heard.into(), wanted: Notify::new() })
        };
        self.0.lock().entry(source.clone()).or_insert_with(new).clone()
    }

    pub(super) fn retain(&self, is_kept: impl Fn(&str) -> bool) {
        self.0.lock().retain(|name, _| is_kept(name));
    }

    pub(super) fn health(&self, source: &SourceName, claim: Position) -> Health {
        let feed = self.of(source);
        let heard = feed.heard.lock();
        let Heard { last, lag: (since, lag), bad_rows, .. } = *heard;
        let divergence = heard.divergence.clone();
        let silence = last.filter(|it| it.0 == claim).map(|it| it.1.elapsed());
        Health { silence, lag: lag.saturating_add(since.elapsed()), bad_rows, divergence }
    }

    pub(super) fn wait(
        &self,
        source: &SourceName,
        lsn: Option<Lsn>,
    ) -> oneshot::Receiver<FeedAnswer> {
        let feed = self.of(source);
        let (answer, answered) = oneshot::channel();
        let mut heard = feed.heard.lock();
        // Nothing else does this while the feed is down.
        if heard.waits.len().is_power_of_two() {
            heard.waits.retain(|it| !it.answer.is_closed());
        }
        let round = heard.round + 1;
        heard.waits.push(Wait { lsn: lsn.unwrap_or(Lsn(u64::MAX)), round, answer });
        drop(heard);
        feed.wanted.notify_waiters();
        answered
    }

    /// Takes a report in, and gives the next question.
    pub(super) async fn hear(&self, report: FeedReport) -> FeedQuestion {
        let feed = self.of(&report.source);
        let wanted = feed.wanted.notified();
        if !feed.heard.lock().note(&report) {
            _ = timeout(HOLD, wanted).await;
        }
        let mut heard = feed.heard.lock();
        heard.round += 1;
        FeedQuestion { round: heard.round, lsn: heard.waits.iter().map(|it| it.lsn).max() }
    }
}

impl Heard {
    /// Returns whether anybody still waits.
    fn note(&mut self, report: &FeedReport) -> bool {
        let now = Instant::now();
        self.last = Some((report.claim, now));
        if let Some(lag_ms) = report.lag_ms {
            self.lag = (now, Duration::from_millis(lag_ms));
            self.bad_rows = report.bad_rows;
        }
        if report.lag_ms.is_some() || report.divergence.is_some() {
            self.divergence.clone_from(&report.divergence);
        }
        if let Some(answer) = report.answer.as_ref().filter(|it| it.round <= self.round) {
            for wait in self.waits.extract_if(.., |it| it.round <= answer.round) {
                _ = wait.answer.send(answer.clone());
            }
        }
        self.waits.retain(|it| !it.answer.is_closed());
        !self.waits.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use inforce_api::CommitInForce;
    use inforce_protocol::{Head, Token};

    use super::*;

    #[tokio::test]
    async fn a_wait_is_not_ended_by_the_answer_to_an_earlier_question() {
        let feeds = Feeds::default();
        let source = SourceName::new("rota").unwrap();
        let token = Token { origin: Head::default().history.origin(), position: Position(7) };
        let report = |round: Option<u64>| {
            let in_force = CommitInForce { lsn: Lsn(900), token, bad_rows: 0 };
            let answer = round.map(|round| FeedAnswer {
                round,
                in_force,
                server: None,
                has_recovered: false,
                gaps: Vec::new(),
            });
            let source = source.clone();
            feeds.hear(FeedReport {
                source,
                claim: Position(1),
                lag_ms: None,
                bad_rows: 0,
                answer,
                divergence: None,
            })
        };
        let mut first = feeds.wait(&source, Some(Lsn(900)));
        let question = report(None).await;
        let mut second = feeds.wait(&source, Some(Lsn(5)));
        let next = report(Some(question.round)).await;
        assert_eq!((question.lsn, next.lsn), (Some(Lsn(900)), Some(Lsn(5))));
        assert!(first.try_recv().is_ok() && second.try_recv().is_err());
        let next = report(Some(next.round + 1)).await;
        assert!(second.try_recv().is_err(), "that question was not this process's");
        report(Some(next.round)).await;
        assert!(second.try_recv().is_ok());
    }
}

//! Keeps a run from going back in its database's history.
//!
//! On a server that does not reach the source's mark, the run is *diverged*. It does not advance the mark,
//! applies what only takes access away, and holds back the rest. That ends when an operator moves the mark
//! to this server, or another host turns out to reach it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use inforce_api::client::Client;
use inforce_api::{Divergence, Lsn, SourceName, SourceStatus};
use tokio::time::sleep;

use crate::database::Database;
use crate::effect::Effect;
use crate::history::{History, Mark, Primary, Witness};
use crate::source::Source;
use crate::stream::Step;
use crate::tuples::{Changes, End, Key, NAMED};
use crate::writer::Writer;

const POLL: Duration = Duration::from_secs(1);

/// A tuple, the end that the store has for it, and the one that its rows give.
pub(crate) type Shift = (Key, Option<End>, Option<End>);

pub(crate) struct Course {
    history: History,
    /// The source's mark when the run began.
    recorded: Option<Mark>,
    /// Where the run's rows are.
    here: Mark,
    keeps_marks: bool,
    /// While the run is diverged, the end that the store has for each tuple that is held back.
    held_back: Option<HashMap<Key, Option<End>>>,
    /// The stream must bring this commit.
    awaited: Option<Witness>,
}

async fn status(nodes: &Client, name: &SourceName) -> Result<SourceStatus> {
    let mut sources = nodes.sources().await?.sources.into_iter();
    sources.find(|it| it.name == *name).context("the source has been dropped")
}

/// The source's mark, unless the nodes are slow to give it.
pub(crate) async fn mark_of(nodes: &Client, name: &SourceName) -> Option<Mark> {
    let status = status(&nodes.clone().with_timeout(2 * POLL), name).await.ok()?;
    status.mark.as_deref().map(Mark::read)
}

impl Course {
    /// No earlier feed can move the mark once the `writer` has its claim.
    pub(crate) async fn begin(
        source: &Source,
        history: History,
        writer: &mut Writer<'_>,
    ) -> Result<Self> {
        let SourceStatus { claim, mark, keeps_marks, .. } =
            status(&writer.nodes, &source.name()).await?;
        ensure!(claim == writer.claim, "another feed has claimed the source");
        let recorded = mark.as_deref().map(Mark::read);
        let here = history.end.clone();
        let mut course =
            Self { history, recorded, here, keeps_marks, held_back: None, awaited: None };
        match &course.recorded {
            Some(mark) if !course.history.reaches(mark) => course.diverge(writer).await?,
            Some(mark) => {
                course.here.witness = mark.witness;
                course.awaited = (mark.server != course.here.server).then_some(mark.witness);
            }
            None => {}
        }
        Ok(course)
    }

    /// Where a later run might find no sign of that, the mark is amended to say so.
    async fn diverge(&mut self, writer: &mut Writer<'_>) -> Result<()> {
        self.held_back = Some(HashMap::default());
        self.here.witness = Witness::default();
        if let Some(mark) = self.recorded.as_ref().and_then(|it| self.history.amended(it)) {
            writer.mark = Some(mark.spelled());
            writer.write(Changes::default(), Lsn(0)).await?;
            writer.mark = None;
        }
        Ok(())
    }

    pub(crate) fn is_diverged(&self) -> bool {
        self.held_back.is_some()
    }

    /// What a write that takes the rows to `lsn` says of that. A run that holds changes back has not
    /// finished comparing, and the ledger must go on expecting it to bring back what offboardings took.
    pub(crate) fn cursor(&self, lsn: Lsn) -> Lsn {
        if self.is_diverged() { Lsn(0) } else { lsn }
    }

    /// Takes the publication's `state`. It returns whether an earlier run has followed the same.
    pub(crate) fn note_publication(&mut self, state: String) -> bool {
        self.here.publication = state;
        let is_same = |it: &Mark| it.publication == self.here.publication;
        !self.is_diverged() && self.recorded.as_ref().is_some_and(is_same)
    }

    /// A stream that starts at `from` has no commit that ends by then.
    pub(crate) fn note_start(&mut self, from: Lsn) {
        self.awaited.take_if(|it| it.end <= from);
    }

    /// Takes a step from before the first write.
    pub(crate) async fn catch_up(&mut self, step: &Step, writer: &mut Writer<'_>) -> Result<()> {
        if self.awaited.take_if(|it| it.end <= step.end).is_some_and(|it| step.witness() != it) {
            self.diverge(writer).await?;
        }
        self.follow(step);
        Ok(())
    }

    /// A failover that loses only what concerns no mapped table must still reach the mark.
    pub(crate) fn follow(&mut self, step: &Step) {
        if !step.changes.is_empty() {
            self.here.lsn = step.end;
            self.here.witness = step.witness();
        }
    }

    /// What may be written of the `shifts` that take the store to `lsn`, when the run first compares them.
    pub(crate) async fn reconcile(
        &mut self,
        shifts: Vec<Shift>,
        lsn: Lsn,
        writer: &mut Writer<'_>,
    ) -> Result<Changes> {
        self.here.lsn = lsn;
        let changes = self.sift(shifts, writer).await?;
        let Some((held_back, mark)) = self.held_back.as_ref().zip(self.recorded.as_ref()) else {
            return Ok(changes);
        };
        let lacks = format!("the database is at {}, and lacks commits up to {mark}", self.here);
        if held_back.is_empty() && !self.history.is_older(mark) {
            tracing::warn!("{lacks}. None of them took access away, so its rows count from now on");
            self.held_back = None;
            self.stamp(writer);
        } else {
            tracing::error!(
                "{lacks}. The feed only takes access away, and holds back {} changes. See them with \
                 --dry-run. If this is a replaced primary, shut it down",
                held_back.len()
            );
            held_back
                .keys()
                .take(NAMED)
                .for_each(|it| tracing::error!(tuple = ?it.to_string(), "held back"));
        }
        Ok(changes)
    }

    /// Has the writer's next requests carry the mark, unless the run is diverged.
    pub(crate) fn stamp(&self, writer: &mut Writer<'_>) {
        writer.mark = (self.keeps_marks && !self.is_diverged()).then(|| self.here.spelled());
    }

    /// Those of the `shifts` that are not to be held back.
    pub(crate) async fn sift(
        &mut self,
        shifts: Vec<Shift>,
        writer: &mut Writer<'_>,
    ) -> Result<Changes> {
        self.stamp(writer);
        let mut changes = Changes::default();
        let Some(held_back) = &mut self.held_back else {
            shifts.into_iter().for_each(|(key, before, end)| changes.push(key, before, end));
            return Ok(changes);
        };
        let relations = writer.relations().await?;
        for (key, before, end) in shifts {
            let stored = match held_back.remove(&key) {
                Some(stored) if stored == end => continue,
                stored => stored.unwrap_or(before),
            };
            if Effect::of(&relations, &key, end < stored) == Effect::Takes {
                changes.push(key, stored, end);
            } else {
                held_back.insert(key, stored);
            }
        }
        Ok(changes)
    }

    pub(crate) fn divergence(&self) -> Result<Option<Divergence>> {
        let Some(held_back) = &self.held_back else { return Ok(None) };
        let server = self.here.server.parse()?;
        Ok(Some(Divergence {
            server,
            held_back: held_back.len() as u64,
            mark: self.here.spelled(),
        }))
    }

    /// A task that ends the run once a new one would do better, if that can happen.
    pub(crate) fn watch(
        &self,
        source: &Source,
        nodes: &Client,
        hosts: &[Database],
    ) -> Option<impl Future<Output = Result<()>> + use<>> {
        let is_diverged = self.is_diverged();
        let keeps_marks = self.keeps_marks;
        let history = self.history.clone();
        let name = source.name();
        let slot = source.name_in_database();
        let nodes = nodes.clone();
        let hosts = hosts.to_vec();
        (is_diverged || !keeps_marks).then_some(async move {
            loop {
                sleep(POLL).await;
                let Ok(status) = status(&nodes, &name).await else { continue };
                ensure!(keeps_marks || !status.keeps_marks, "the cluster has been upgraded");
                let Some(mark) = status.mark.as_deref().map(Mark::read).filter(|_| is_diverged)
                else {
                    continue;
                };
                ensure!(!history.reaches(&mark), "the database's history has been accepted");
                if hosts.len() > 1
                    && let Ok(other) = Primary::choose(&hosts, &slot, Some(&mark)).await
                {
                    ensure!(!other.history.reaches(&mark), "another host has every commit");
                    ensure!(!history.is_older(&other.history.end), "another host has replaced it");
                }
            }
        })
    }
}

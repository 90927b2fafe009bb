//! `inforce store migrate`: copies a store from a running OpenFGA, with its ids.
//!
//! Pages of tuples are no snapshot. So the changes made since before the first page are replayed
//! afterwards, in order, which leaves each tuple as its last change did. A deletion can
//! also make later pages pass over other tuples, so after one the whole history is replayed.

mod source;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use inforce_api::{Change, OldCondition, ProblemKind, StoreName, Timestamp, Ulid, WriteRequest};
use inforce_model::{Plan, Tuple};
use inforce_openfga::{Model, Operation, TupleKey};
use serde::Serialize;

use self::source::Source;
use crate::connection::Connection;
use crate::failure::BadInput;
use crate::output::{Output, count, warn};

/// The changes of one request to the cluster.
const BATCH: usize = 5_000;

/// The replay starts this long before the copy, since the source's servers' clocks may differ.
const CLOCK_MARGIN: Duration = Duration::from_secs(60);

const POLL: Duration = Duration::from_millis(500);

/// Copy a store from a running OpenFGA: its id, its newest 64 models and its tuples
///
/// The source is only read. Its token, if it needs one, is taken from FGA_API_TOKEN.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce store migrate 01JQ5X8Z3M7Q2ZK5T9HCV1W8E3 --from http://localhost:8080 --cluster demo")]
pub(crate) struct Args {
    /// The store's id, which it keeps.
    store: Ulid,
    /// OpenFGA's HTTP API: https, or else on loopback.
    #[arg(long, value_name = "URL")]
    from: String,
    /// Trust only these certificate authorities for --from, instead of the system's.
    #[arg(long, value_name = "FILE")]
    from_ca_file: Option<PathBuf>,
    /// Then go on copying its changes, until interrupted.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    connection: Connection,
}

/// What has been done so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
struct Tally {
    models: usize,
    tuples: u64,
    /// Writes and deletions that were replayed after those.
    changes: u64,
    /// Writes of tuples that no copied model admits, and so no check reads.
    left_out: u64,
}

struct Migration {
    source: Source,
    client: Client,
    store: StoreName,
    /// The models that have been copied, the oldest first.
    plans: Vec<(Ulid, Plan)>,
    /// The newest model that has been seen, copied or not.
    newest: Option<Ulid>,
    batch: Vec<Change>,
    tally: Tally,
}

pub(super) async fn run(args: Args, output: Output) -> Result<()> {
    let source =
        Source::new(&args.from, args.from_ca_file.as_ref(), &args.store).context(BadInput)?;
    let (name, now) = source.store().await?;
    ensure!(
        !source.is_inforce().await,
        "the source is inforce, and a copy through OpenFGA's API would lift the blocks of its \
         tombstones: use `inforce export --store` and `inforce import`"
    );
    let client = args.connection.client()?;
    let store = args.store.parse()?;
    let mut migration = Migration {
        source,
        client,
        store,
        plans: Vec::new(),
        newest: None,
        batch: Vec::new(),
        tally: Tally::default(),
    };
    migration
        .send(vec![Change::CreateStore { name, id: Some(args.store), allow_same_name: true }])
        .await?;
    if let Err(error) = migration.copy(now - CLOCK_MARGIN).await {
        // A part of a store may have a grant without the block that overrules it.
        let undone =
            migration.send(vec![Change::DeleteStore { store: migration.store.clone() }]).await;
        let fate = if undone.is_ok() { "has been deleted" } else { "must be deleted" };
        return Err(error.context(format!("the unfinished copy {fate}")));
    }
    loop {
        let shown = migration.tally;
        output.show(&shown, describe(shown))?;
        if !args.follow {
            return Ok(());
        }
        while migration.tally == shown {
            tokio::time::sleep(POLL).await;
            migration.catch_up().await.context("the copy no longer follows its source")?;
        }
    }
}

fn describe(Tally { models, tuples, changes, left_out }: Tally) -> String {
    let copied =
        [count(models, "model"), count(tuples, "tuple"), count(changes, "replayed change")];
    let left_out = count(left_out, "write");
    format!(
        "caught up, and in force: {}; left out {left_out} that no model admits",
        copied.join(", ")
    )
}

impl Migration {
    async fn copy(&mut self, since: Timestamp) -> Result<()> {
        self.source.start_changes_at(Some(since));
        self.copy_models().await?;
        while let Some(tuples) = self.source.next_tuples().await? {
            for tuple in tuples {
                self.tally.tuples += u64::from(self.queue(Operation::Write, tuple).await?);
            }
        }
        if self.catch_up().await? {
            self.source.start_changes_at(None);
            self.catch_up().await?;
        }
        Ok(())
    }

    /// Replays the changes so far, and says whether any was a deletion.
    async fn catch_up(&mut self) -> Result<bool> {
        let mut has_deleted = false;
        loop {
            let changes = self.source.next_changes().await?;
            // After the changes, so that the models which admit them are among these.
            self.copy_models().await?;
            if changes.is_empty() {
                return self.flush().await.map(|()| has_deleted);
            }
            for change in changes {
                has_deleted |= change.operation == Operation::Delete;
                self.tally.changes +=
                    u64::from(self.queue(change.operation, change.tuple_key).await?);
            }
        }
    }

    /// An old model that is invalid here is passed over: checks that are pinned to it are errors.
    async fn copy_models(&mut self) -> Result<()> {
        let models = self.source.models_after(self.newest.as_ref()).await?;
        for (age, model) in models.into_iter().enumerate().rev() {
            let id = model.id.clone().context("OpenFGA sent a model without an id")?;
            self.flush().await?;
            match self.copy_model(&id, model).await {
                Err(error) if age > 0 && is_invalid(&error) => {
                    warn(format_args!("passed over model {id}: {error}"))
                }
                copied => copied.with_context(|| format!("cannot copy model {id}"))?,
            }
            self.newest = Some(id);
        }
        Ok(())
    }

    async fn copy_model(&mut self, id: &Ulid, model: Model) -> Result<()> {
        let store = self.store.clone();
        let definition = model.definition()?;
        let plan = Plan::compile(&definition);
        self.send(vec![Change::WriteModel { store, definition, id: Some(id.clone()) }]).await?;
        self.plans.push((id.clone(), plan?));
        self.plans.drain(..self.plans.len().saturating_sub(inforce_ledger::MAX_MODELS));
        self.tally.models += 1;
        Ok(())
    }

    /// Says whether the change will be made. A tuple may be one that only an older model admits.
    async fn queue(&mut self, operation: Operation, key: TupleKey) -> Result<bool> {
        let Ok(tuple) = Tuple::parse(&key.user, &key.relation, &key.object) else {
            anyhow::bail!("the tuple {key:?} cannot be spelled here");
        };
        let label = tuple.label();
        let admits = |plan: &Plan| {
            plan.label(&label).map(|at| &plan.labels[at]).is_some_and(|label| {
                match &key.condition {
                    Some(condition) => label.conditions.contains(&condition.name),
                    None => label.is_unconditional,
                }
            })
        };
        let model = self.plans.iter().rev().find(|(_, plan)| admits(plan)).map(|(id, _)| id);
        if operation == Operation::Write && model.is_none() {
            self.tally.left_out += 1;
            return Ok(false);
        }
        // The copy follows the source, whatever that has done to a condition.
        self.batch.push(operation.on(key, &self.store, model, false, OldCondition::Remove)?);
        if self.batch.len() == BATCH {
            self.flush().await?;
        }
        Ok(true)
    }

    async fn flush(&mut self) -> Result<()> {
        let batch = std::mem::take(&mut self.batch);
        if batch.is_empty() { Ok(()) } else { self.send(batch).await }
    }

    async fn send(&self, changes: Vec<Change>) -> Result<()> {
        let reason = Some("migrated from OpenFGA".parse()?);
        self.client.write(&WriteRequest { reason, ..WriteRequest::new(changes) }).await?;
        Ok(())
    }
}

fn is_invalid(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref::<inforce_api::client::Error>().and_then(|it| it.kind());
    kind == Some(ProblemKind::InvalidModel)
}

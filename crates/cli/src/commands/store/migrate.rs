//! `inforce store migrate`: copies a store from a running OpenFGA, with its ids.
//!
//! Pages of tuples are no snapshot, so each tuple that has changed since before the first page is
//! read again. A change says only which tuple that is: the history may lack its end, which would
//! undo it. A deletion can also make later pages pass over other tuples, so after one the whole
//! history is searched for those.
//!
//! Only then are tuples written, and those that can deny first. The store is closed until the last,
//! since a contextual tuple grants without any. So half a copy lifts no block.

mod source;
mod spool;

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use inforce_api::client::Client;
use inforce_api::{Change, OldCondition, ProblemKind, StoreName, Ulid, WriteReply, WriteRequest};
use inforce_ledger::{MAX_CONDITION_BYTES, condition_bytes};
use inforce_model::{Condition, Plan, Tuple, TupleCondition};
use inforce_openfga::{Model, Operation, ReadChanges, TupleKey};
use serde::Serialize;

use self::source::{Current, Source, changes_from, names};
use self::spool::Spool;
use crate::commands::import::context_bytes;
use crate::connection::Connection;
use crate::failure::BadInput;
use crate::output::{Output, count, warn};
use crate::runtime::interrupted;

/// The changes of one request to the cluster.
const BATCH: usize = 5_000;

/// The replay starts this long before the copy, since the source's servers' clocks may differ.
const CLOCK_MARGIN: Duration = Duration::from_secs(60);

const POLL: Duration = Duration::from_millis(500);

/// How often a migration that follows its source asks whether the cluster still has its history.
const HISTORY_POLL: Duration = Duration::from_secs(2);

/// How long a migration that is told to stop following waits to hear that it had caught up.
const LAST_QUESTION: Duration = Duration::from_secs(10);

/// Copy a store from a running OpenFGA: its id, its newest 64 models and its tuples
///
/// The source is only read. Its tuples are kept in a temporary file until all have been. Its token, if it needs one, is taken from FGA_API_TOKEN.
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
    /// Call the store this, since another store here has its name.
    #[arg(long)]
    name: Option<StoreName>,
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

/// What a tuple may do under any of the models.
struct Traits {
    can_deny: bool,
    can_be_blocked: bool,
}

struct Migration {
    source: Source,
    /// How far the source's changes have been followed.
    place: ReadChanges,
    /// It writes only to the history that has the store, and so all that was copied before.
    client: Client,
    store: StoreName,
    /// The models that have been copied, the oldest first.
    plans: Vec<(Ulid, Plan)>,
    /// The newest model that has been seen, copied or not.
    newest: Option<Ulid>,
    batch: Vec<Change>,
    /// Those of the batch.
    context_bytes: usize,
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
    let place = changes_from(Some(now - CLOCK_MARGIN))?;
    let mut interrupted = pin!(interrupted()?);
    // A namesake would stop every check and write that names the store which is in use.
    let name = args.name.unwrap_or(name);
    let advice =
        format!("cannot create the store as {:?}. If that name is taken, give --name", &*name);
    let create = Change::CreateStore { name, id: Some(args.store), allow_same_name: false };
    let origin = write(&client, vec![create]).await.context(advice)?.token.origin;
    let mut migration = Migration {
        source,
        place,
        client: client.in_history(origin),
        store,
        plans: Vec::new(),
        newest: None,
        batch: Vec::new(),
        context_bytes: 0,
        tally: Tally::default(),
    };
    let copied = tokio::select! {
        copied = migration.copy() => copied,
        _ = &mut interrupted => Err(anyhow!("interrupted")),
    };
    if let Err(error) = copied {
        // Only in its own history, since a restore may bring back an earlier store with this id.
        let delete = Change::DeleteStore { store: migration.store.clone() };
        let fate = match migration.send(vec![delete]).await {
            Ok(()) => "has been deleted",
            Err(_) => "must be deleted, if the cluster still has it",
        };
        return Err(error.context(format!("the unfinished copy {fate}")));
    }
    output.confirm(&migration.tally, describe(migration.tally));
    if !args.follow {
        return Ok(());
    }
    let mut caught_up = migration.place.clone();
    tokio::select! {
        failed = migration.follow(&mut caught_up, output) => failed,
        ended = until_history_ends(client.in_history(origin)) => ended,
        _ = interrupted => migration.lacks_nothing(caught_up).await.context("interrupted"),
    }
    .context("the copy no longer follows its source")
}

/// Returns only if it fails. While the source does not change, no write would find out.
async fn until_history_ends(client: Client) -> Result<()> {
    loop {
        tokio::time::sleep(HISTORY_POLL).await;
        match client.write(&WriteRequest { dry_run: true, ..WriteRequest::new(Vec::new()) }).await {
            // Without its outcome, which may be unknown, and would then advise another try.
            Err(error) if error.kind() == Some(ProblemKind::Gone) => bail!("{error}"),
            // An outage loses nothing.
            Ok(_) | Err(_) => {}
        }
    }
}

async fn write(client: &Client, changes: Vec<Change>) -> Result<WriteReply> {
    let reason = Some("migrated from OpenFGA".parse()?);
    Ok(client.write(&WriteRequest { reason, ..WriteRequest::new(changes) }).await?)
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
    async fn copy(&mut self) -> Result<()> {
        self.send(vec![Change::CloseStore { store: self.store.clone() }]).await?;
        self.copy_models().await?;
        let mut spool = self.read_all().await?;
        // After the tuples, so that the models which admit them are among these.
        self.copy_models().await?;
        for key in spool.tuples()? {
            let key = key?;
            let Traits { can_deny, can_be_blocked } = self.traits(&key)?;
            // Until all blocks are there, a tuple that one of them may overrule must only block.
            if can_deny && can_be_blocked {
                self.queue_write(key, true).await?;
            } else if can_deny {
                self.copy_tuple(key).await?;
            }
        }
        for key in spool.tuples()? {
            let key = key?;
            let Traits { can_deny, can_be_blocked } = self.traits(&key)?;
            if !can_deny || can_be_blocked {
                self.copy_tuple(key).await?;
            }
        }
        self.catch_up().await?;
        self.send(vec![Change::OpenStore { store: self.store.clone() }]).await
    }

    async fn read_all(&mut self) -> Result<Spool> {
        let mut spool = Spool::new()?;
        while let Some(tuples) = self.source.next_tuples().await? {
            tuples.iter().try_for_each(|tuple| spool.add(tuple))?;
        }
        let mut has_deleted = false;
        while let changes @ [_, ..] = &*self.source.next_changes(&mut self.place).await? {
            has_deleted |= changes.iter().any(|it| it.operation == Operation::Delete);
            self.source.current(changes).await?.into_iter().for_each(|it| spool.correct(it));
            self.tally.changes += changes.len() as u64;
        }
        if has_deleted {
            self.find_unlisted(&mut spool).await?;
        }
        Ok(spool)
    }

    async fn find_unlisted(&self, spool: &mut Spool) -> Result<()> {
        let mut place = changes_from(None)?;
        loop {
            let mut changes = self.source.next_changes(&mut place).await?;
            if changes.is_empty() {
                return Ok(());
            }
            changes.retain(|it| {
                it.operation == Operation::Write && !spool.lists(&names(&it.tuple_key))
            });
            self.source.current(&changes).await?.into_iter().for_each(|it| spool.correct(it));
        }
    }

    /// Returns only if it fails. All the changes before `caught_up` are in force.
    async fn follow(&mut self, caught_up: &mut ReadChanges, output: Output) -> Result<()> {
        loop {
            let shown = self.tally;
            tokio::time::sleep(POLL).await;
            self.catch_up().await?;
            caught_up.clone_from(&self.place);
            if self.tally != shown {
                output.confirm(&self.tally, describe(self.tally));
            }
        }
    }

    /// Fails unless the source says that it has nothing more to copy.
    async fn lacks_nothing(&self, mut caught_up: ReadChanges) -> Result<()> {
        let asking = async {
            let changes = self.source.next_changes(&mut caught_up).await?;
            let models = self.source.models_after(self.newest.as_ref()).await?;
            ensure!(changes.is_empty() && models.is_empty(), "it had not caught up");
            Ok(())
        };
        let silent = "the source did not say in time whether it had caught up";
        tokio::time::timeout(LAST_QUESTION, asking).await.context(silent)?
    }

    /// Copies the tuples that have changed since the last time.
    async fn catch_up(&mut self) -> Result<()> {
        loop {
            let mut place = self.place.clone();
            let changes = self.source.next_changes(&mut place).await?;
            let tuples = self.source.current(&changes).await?;
            let conditions = tuples.iter().filter_map(|it| it.tuple.as_ref()?.condition.as_ref());
            let bytes = conditions.map(|it| condition_bytes(&it.context)).sum::<usize>();
            if bytes > MAX_CONDITION_BYTES && place.page_size.get() > 1 {
                self.place.page_size = (place.page_size.get() / 2).try_into()?;
                continue;
            }
            self.place = place;
            self.copy_models().await?;
            if changes.is_empty() {
                return self.flush().await;
            }
            // They are not in the order of their changes, so they must apply together.
            if self.batch.len() + tuples.len() >= BATCH || self.context_bytes > 0 {
                self.flush().await?;
            }
            for current in tuples {
                self.update(current).await?;
            }
            self.tally.changes += changes.len() as u64;
        }
    }

    async fn update(&mut self, Current { names, tuple }: Current) -> Result<()> {
        if let Some(tuple) = tuple {
            if self.queue_write(tuple, false).await? {
                return Ok(());
            }
            self.tally.left_out += 1;
        }
        let [user, relation, object] = names;
        let key = TupleKey { user, relation, object, condition: None };
        self.queue(Operation::Delete.on(key, &self.store, None, false, OldCondition::Remove)?).await
    }

    async fn copy_tuple(&mut self, key: TupleKey) -> Result<()> {
        if self.queue_write(key, false).await? {
            self.tally.tuples += 1;
        } else {
            self.tally.left_out += 1;
        }
        Ok(())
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

    fn traits(&self, key: &TupleKey) -> Result<Traits> {
        let name = label(key)?;
        let plans = self.plans.iter().map(|(_, plan)| plan);
        let mut labels = plans.filter_map(|plan| Some(&plan.labels[plan.label(&name)?]));
        Ok(Traits {
            can_deny: labels.clone().any(|it| it.can_deny),
            can_be_blocked: labels.any(|it| it.can_be_blocked),
        })
    }

    /// Says whether any model admits the tuple. It may be that only an older one does.
    async fn queue_write(&mut self, key: TupleKey, as_tombstone: bool) -> Result<bool> {
        let label = label(&key)?;
        let admits = |plan: &Plan| {
            plan.label(&label).map(|at| &plan.labels[at]).is_some_and(|label| {
                match &key.condition {
                    Some(condition) => label.conditions.contains(&condition.name),
                    None => label.is_unconditional,
                }
            })
        };
        let fits = |plan: &Plan| {
            key.condition.as_ref().is_none_or(|TupleCondition { name, context }| {
                inforce_condition::fits(Condition(&plan.conditions[name]), context).is_ok()
            })
        };
        let mut admitting = self.plans.iter().rev().filter(|(_, plan)| admits(plan));
        // A context that fits no model is for the cluster to refuse, since the tuple may be a block.
        let fitting = admitting.clone().find(|(_, plan)| fits(plan));
        let Some((model, _)) = fitting.or_else(|| admitting.next()) else {
            // OpenFGA 1.8 reads some tuples whose condition does not fit their kind of user.
            ensure!(
                !self.traits(&key)?.can_deny,
                "the tuple {:?} can deny, but no model admits it with its condition, or without one; \
                 write it again as the model demands, or delete it",
                names(&key).join(" ")
            );
            return Ok(false);
        };
        // The copy follows the source, whatever that has done to a condition.
        let mut change =
            Operation::Write.on(key, &self.store, Some(model), false, OldCondition::Remove)?;
        if let Change::WriteTuple { tombstone, .. } = &mut change {
            *tombstone = as_tombstone;
        }
        self.queue(change).await.map(|()| true)
    }

    async fn queue(&mut self, change: Change) -> Result<()> {
        let bytes = context_bytes(&change);
        if self.context_bytes + bytes > MAX_CONDITION_BYTES {
            self.flush().await?;
        }
        self.context_bytes += bytes;
        self.batch.push(change);
        if self.batch.len() == BATCH { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> Result<()> {
        let batch = std::mem::take(&mut self.batch);
        self.context_bytes = 0;
        if batch.is_empty() { Ok(()) } else { self.send(batch).await }
    }

    async fn send(&self, changes: Vec<Change>) -> Result<()> {
        write(&self.client, changes).await.map(drop)
    }
}

fn label(key: &TupleKey) -> Result<String> {
    let tuple = Tuple::parse(&key.user, &key.relation, &key.object);
    Ok(tuple.map_err(|_| anyhow!("the tuple {key:?} cannot be spelled here"))?.label())
}

fn is_invalid(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref::<inforce_api::client::Error>().and_then(|it| it.kind());
    kind == Some(ProblemKind::InvalidModel)
}

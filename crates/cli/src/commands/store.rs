//! `inforce store` and `inforce model`. Tuples are `grant --store`, and checks `check --store`.

mod diff;
mod lists;
mod migrate;
mod tombstones;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use inforce_api::{
    BoundGroups, Change, ModelQuery, Name, StoreInfo, StoreName, StoresQuery, Ulid, WriteRequest,
};

use super::change::{Guarded, Previewable};
use crate::connection::{self, Connection};
use crate::failure::BadInput;
use crate::output::{Output, harmless};

/// Create, list, query, migrate and delete stores of tuples
#[derive(clap::Subcommand)]
pub(crate) enum StoreCommand {
    /// Create a store, which then answers to its name as well as its id
    #[command(after_help = "Example:\n  inforce store create hospital --cluster demo")]
    Create {
        /// Its name.
        name: StoreName,
        #[command(flatten)]
        write: Previewable,
    },
    /// Delete a store, with its models and tuples
    #[command(after_help = "Example:\n  inforce store delete hospital --cluster demo")]
    Delete {
        /// Its id or name.
        store: StoreName,
        #[command(flatten)]
        write: Previewable,
    },
    /// Keep a tuple for each membership of a group/NAME, such as those that come through SCIM
    ///
    /// The relation must have no tuples, and only the directory changes it from then on.
    /// All bound stores share one copy of the memberships, which the first binding makes in the background.
    /// `inforce store list` shows when that is over.
    #[command(after_help = "Example:\n  inforce store bind hospital member --cluster demo")]
    Bind {
        /// Its id or name.
        store: StoreName,
        /// A relation of the model's type `group`.
        relation: Name,
        /// Let the store name only the groups that start with this, such as group/cafe-.
        #[arg(long, value_name = "PREFIX")]
        groups: Option<Name>,
        #[command(flatten)]
        write: Previewable,
    },
    /// Stop following the memberships, so that the store loses their tuples
    #[command(after_help = "Example:\n  inforce store unbind hospital --cluster demo")]
    Unbind {
        /// Its id or name.
        store: StoreName,
        #[command(flatten)]
        write: Guarded,
    },
    /// Keep a relation's tuples in the application's rows, and not in the store
    ///
    /// The relation must have no tuples, and the store refuses them from then on.
    /// A check that needs one brings it with --link, or fails.
    #[command(after_help = "Example:\n  inforce store supply ehr chart#ward --cluster demo")]
    Supply {
        /// Its id or name.
        store: StoreName,
        /// The relation, as TYPE#RELATION.
        relation: Name,
        #[command(flatten)]
        write: Previewable,
    },
    /// Keep a supplied relation's tuples in the store again
    #[command(after_help = "Example:\n  inforce store unsupply ehr chart#ward --cluster demo")]
    Unsupply {
        /// Its id or name.
        store: StoreName,
        /// The relation, as TYPE#RELATION.
        relation: Name,
        #[command(flatten)]
        write: Guarded,
    },
    /// List the stores, and the models that answer in each
    #[command(after_help = "Example:\n  inforce store list --cluster demo")]
    List {
        /// Only the store with this id or name.
        store: Option<StoreName>,
        #[command(flatten)]
        connection: Connection,
    },
    #[command(flatten)]
    Ask(lists::Command),
    Migrate(migrate::Args),
    Tombstones(tombstones::Args),
}

/// Compare, write, show, roll back and retire a store's authorization models
#[derive(clap::Subcommand)]
pub(crate) enum ModelCommand {
    /// Make a model the store's newest, by which checks are answered
    #[command(after_help = "Example:
  fga model transform --file model.fga > model.json
  inforce model write hospital model.json --cluster demo")]
    #[command(name = "write")]
    Add {
        /// The store's id or name.
        store: StoreName,
        /// The model, in OpenFGA's JSON.
        file: PathBuf,
        #[command(flatten)]
        write: Guarded,
    },
    /// Print a model as JSON
    #[command(after_help = "Example:\n  inforce model show hospital --cluster demo")]
    Show {
        /// The store's id or name.
        store: StoreName,
        /// The model's id [default: the newest]
        model: Option<Ulid>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Stop an older model from answering the checks that are pinned to it
    #[command(after_help = "Example:
  inforce model retire hospital 000000000CV1W8E3M7Q2ZK5T9H --cluster demo")]
    Retire {
        /// The store's id or name.
        store: StoreName,
        /// The model's id.
        model: Ulid,
        #[command(flatten)]
        write: Previewable,
    },
    Diff(diff::Args),
    /// Go back to the model before the newest, and retire the newest, in one change
    #[command(after_help = "Example:\n  inforce model rollback hospital --cluster demo")]
    Rollback {
        /// The store's id or name.
        store: StoreName,
        /// The bad model's id. If it is no longer the newest, nothing changes [default: the newest]
        model: Option<Ulid>,
        #[command(flatten)]
        write: Guarded,
    },
}

pub(crate) async fn store(command: StoreCommand, output: Output) -> Result<ExitCode> {
    match command {
        StoreCommand::Create { name, write } => {
            send(Change::CreateStore { name, id: None, allow_same_name: false }, write, output)
                .await
        }
        StoreCommand::Delete { store, write } => {
            send(Change::DeleteStore { store }, write, output).await
        }
        StoreCommand::Bind { store, relation, groups, write } => {
            send(Change::BindGroups { store, relation: Some(relation), groups }, write, output)
                .await
        }
        StoreCommand::Unbind { store, write } => {
            let change = Change::BindGroups { store, relation: None, groups: None };
            write.send(WriteRequest::new(vec![change]), output).await
        }
        StoreCommand::Supply { store, relation, write } => {
            send(Change::Supply { store, relation }, write, output).await
        }
        StoreCommand::Unsupply { store, relation, write } => {
            write.send(WriteRequest::new(vec![Change::Unsupply { store, relation }]), output).await
        }
        StoreCommand::Ask(list) => lists::run(list, output).await.map(|()| ExitCode::SUCCESS),
        StoreCommand::Migrate(args) => migrate::run(args, output).await.map(|()| ExitCode::SUCCESS),
        StoreCommand::Tombstones(args) => {
            tombstones::run(args, output).await.map(|()| ExitCode::SUCCESS)
        }
        StoreCommand::List { store, connection } => {
            let client = connection.client()?;
            let mut stores = Vec::new();
            let mut query = Some(StoresQuery { store, ..StoresQuery::default() });
            while let Some(this) = query {
                let page = client.stores(&this).await?;
                stores.extend(page.stores);
                query = page.next.map(|next| StoresQuery { after: Some(next), ..this });
            }
            output.show(&stores, Vec::from_iter(stores.iter().map(describe)).join("\n"))?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

pub(crate) async fn model(command: ModelCommand, output: Output) -> Result<ExitCode> {
    match command {
        ModelCommand::Add { store, file, write } => {
            let parsed = connection::read(&file).context(BadInput)?.parse();
            let definition = parsed.context("cannot read the model").context(BadInput)?;
            let change = Change::WriteModel { store, definition, id: None };
            write.send(WriteRequest::new(vec![change]), output).await
        }
        ModelCommand::Retire { store, model, write } => {
            send(Change::RetireModel { store, model }, write, output).await
        }
        ModelCommand::Diff(args) => diff::run(args, output).await.map(|()| ExitCode::SUCCESS),
        ModelCommand::Rollback { store, model, write } => {
            let newest = ModelQuery { store: store.clone(), model: None };
            let model = match model {
                Some(model) => model,
                None => write.connection().client()?.model(&newest).await?.id,
            };
            write
                .send(WriteRequest::new(vec![Change::RollBackModel { store, model }]), output)
                .await
        }
        ModelCommand::Show { store, model, connection } => {
            let model = connection.client()?.model(&ModelQuery { store, model }).await?;
            let definition: serde_json::Value = serde_json::from_str(&model.definition)?;
            output.show(&model, format!("{definition:#}"))?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

async fn send(change: Change, write: Previewable, output: Output) -> Result<ExitCode> {
    Guarded::from(write).send(WriteRequest::new(vec![change]), output).await
}

fn describe(StoreInfo { id, name, models, groups, supplied, .. }: &StoreInfo) -> String {
    let models = models.iter().enumerate().map(|(nth, model)| {
        format!("\n  model {model}{}", if nth == 0 { " (newest)" } else { "" })
    });
    let groups = groups.iter().map(|it| {
        let verb = match it {
            BoundGroups { is_copying: true, .. } => "is still copying",
            BoundGroups { is_ending: true, .. } => "is still removing",
            _ => "follows",
        };
        let prefix = it.prefix.as_ref().filter(|it| *it != inforce_model::ALL_GROUPS);
        let prefix = prefix.map(|it| format!(" of {}…", harmless(it))).unwrap_or_default();
        format!("\n  group#{} {verb} the memberships{prefix}", harmless(&it.relation))
    });
    let supplied = supplied.iter().map(|it| format!("\n  {} is supplied", harmless(it)));
    format!("{id} {}{}", harmless(name), String::from_iter(models.chain(groups).chain(supplied)))
}

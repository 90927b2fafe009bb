//! `inforce store objects` and `inforce store users`: whole lists under a model.

use anyhow::{Context as _, Result};
use inforce_api::{Context, StoreName, Ulid};
use inforce_openfga::{ListObjects, ListUsers, Object, Objects, UserFilter, Users};

use crate::connection::Connection;
use crate::failure::BadInput;
use crate::output::{Output, harmless};

/// The lists.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the objects of a type on which a user has a relation
    #[command(
        after_help = "Example:\n  inforce store objects hospital user:ana reader patient --cluster demo"
    )]
    Objects {
        /// The store's id or name.
        store: StoreName,
        /// As type:id, type:id#relation or type:*.
        user: String,
        /// A relation of the type.
        relation: String,
        /// The type of the objects.
        #[arg(value_name = "TYPE")]
        kind: String,
        #[command(flatten)]
        flags: Flags,
    },
    /// List the users of a type who have a relation on an object
    #[command(
        after_help = "Example:\n  inforce store users hospital user reader patient:17 --cluster demo"
    )]
    Users {
        /// The store's id or name.
        store: StoreName,
        /// The type of the users, or type#relation for usersets.
        #[arg(value_name = "TYPE")]
        kind: String,
        /// A relation of the object's type.
        relation: String,
        /// As type:id.
        object: String,
        #[command(flatten)]
        flags: Flags,
    },
}

// The flags of both lists.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// The id of the model that answers [default: the newest]
    #[arg(long, value_name = "ID")]
    model: Option<Ulid>,
    /// Values for the parameters of conditions.
    #[arg(long, value_name = "JSON")]
    context: Option<Context>,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Objects { store, user, relation, kind, flags } => {
            let request = ListObjects {
                user,
                relation,
                kind,
                authorization_model_id: flags.model,
                context: flags.context.unwrap_or_default(),
                contextual_tuples: Default::default(),
            };
            let client = flags.connection.client()?;
            let reply: Objects = client.ask_store(&store, "list-objects", &request).await?;
            output.show(&reply, lines(reply.objects.iter().map(|object| harmless(object))))
        }
        Command::Users { store, kind, relation, object, flags } => {
            let request = ListUsers {
                user_filters: [filter(&kind)],
                relation,
                object: split(&object)?,
                authorization_model_id: flags.model,
                context: flags.context.unwrap_or_default(),
                contextual_tuples: Vec::new(),
            };
            let client = flags.connection.client()?;
            let reply: Users = client.ask_store(&store, "list-users", &request).await?;
            let [users, excluded, people] =
                [&reply.users, &reply.excluded_users, &reply.excluded_in_any_case]
                    .map(|users| users.iter().map(|user| harmless(&user.to_string())));
            let excluded = excluded.chain(people.map(|user| format!("{user} in any case")));
            output.show(&reply, lines(users.chain(excluded.map(|user| format!("but not {user}")))))
        }
    }
}

fn filter(text: &str) -> UserFilter {
    let (kind, relation) = text.split_once('#').map_or((text, None), |(k, r)| (k, Some(r)));
    UserFilter { kind: kind.to_owned(), relation: relation.map(str::to_owned) }
}

fn split(object: &str) -> Result<Object> {
    let parts = object.split_once(':').context("spell the object type:id").context(BadInput)?;
    Ok(Object { kind: parts.0.to_owned(), id: parts.1.to_owned() })
}

fn lines(lines: impl Iterator<Item = String>) -> String {
    lines.reduce(|text, line| text + "\n" + &line).unwrap_or_else(|| "none".to_owned())
}

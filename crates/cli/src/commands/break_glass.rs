//! `inforce break-glass`: emergency access, and its review.

use std::time::Duration;

use anyhow::Result;
use inforce_api::{
    BreakGlassRequest, EmergencyAccess, Name, Reason, RequestId, ReviewQuery, ReviewRequest,
    StoreName,
};
use inforce_protocol::Position;
use serde_json::json;

use super::change::describe;
use crate::connection::Connection;
use crate::key::Key;
use crate::output::{Output, harmless, table};
use crate::wording::emergency_flags;

/// Give yourself a short access in an emergency, or review those who did
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Give yourself a short access, which raises an alert and is reviewed
    ///
    /// You must be allowed the action `break-glass:ACTION` on the resource, or with `--via`,
    /// `break-glass:RELATION`. If your check would still be denied, nothing changes.
    #[command(after_help = "Example:
  inforce break-glass open read chart/17 --reason unconscious --token-file ana.token --cluster demo")]
    Open {
        /// What you need to do.
        action: Name,
        /// What you need to do it to.
        resource: Name,
        /// The store in which the application checks, if several models have that relation.
        #[arg(long)]
        store: Option<StoreName>,
        /// In a store, the relation of the tuple to write, if that is not the action.
        #[arg(long, value_name = "RELATION")]
        via: Option<Name>,
        /// Why, for the reviewer.
        #[arg(long)]
        reason: Reason,
        /// For how long, such as 30m: 1h unless given, and 4h at most.
        #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
        length: Option<Duration>,
        /// An idempotency key: a request that is sent again with it applies only once.
        #[arg(long)]
        id: Option<RequestId>,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the emergency accesses that wait for a review, newest first
    #[command(after_help = "Example:\n  inforce break-glass list --cluster demo")]
    List {
        /// List those that have been reviewed instead.
        #[arg(long)]
        reviewed: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Mark somebody else's emergency access as reviewed
    #[command(
        after_help = "Example:\n  inforce break-glass review 17 --unjustified --note 'no emergency' --cluster demo"
    )]
    Review {
        /// Its position, as `list` shows it.
        position: u64,
        /// Record that it should not have been taken. This does not end the access.
        #[arg(long)]
        unjustified: bool,
        /// What you found.
        #[arg(long)]
        note: Option<Reason>,
        #[command(flatten)]
        connection: Connection,
    },
}

pub(crate) async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Open { action, resource, store, via, reason, length, id, connection } => {
            let seconds = length.map(|it| it.as_secs().try_into().unwrap_or(u32::MAX));
            let key = Key::new(id);
            let id = key.id.clone();
            let request = BreakGlassRequest { id, action, resource, store, via, reason, seconds };
            let reply = key.advise(key.client(&connection)?.break_glass(&request).await)?;
            let heading = describe(&reply.write);
            let end = reply.expires_at;
            let place = reply
                .store
                .as_ref()
                .map(|it| format!(" in store {}", harmless(it)))
                .unwrap_or_default();
            let text =
                format!("{heading}\nthe access{place} ends at {end:.0}, and will be reviewed");
            output.confirm(&reply, text);
            Ok(())
        }
        Command::List { reviewed, connection } => {
            let client = connection.client()?;
            let mut accesses = Vec::new();
            let mut query = ReviewQuery { reviewed, ..ReviewQuery::default() };
            loop {
                let page = client.review_list(&query).await?;
                accesses.extend(page.accesses);
                query.after = page.next;
                if query.after.is_none() {
                    return output.show(&json!({"accesses": accesses}), tabulate(&accesses));
                }
            }
        }
        Command::Review { position, unjustified, note, connection } => {
            let request = ReviewRequest { position: Position(position), unjustified, note };
            let reply = connection.client()?.review(&request).await?;
            output.confirm(&reply, format!("reviewed at position {}", reply.position));
            Ok(())
        }
    }
}

fn tabulate(accesses: &[EmergencyAccess]) -> String {
    let row = |it: &EmergencyAccess| {
        let review = it.review.as_ref().map(|review| {
            let verdict = if review.unjustified { "UNJUSTIFIED" } else { "justified" };
            let note = review.note.as_deref().unwrap_or_default();
            format!("{verdict}: {} {note:?}", harmless(&review.by))
        });
        [
            it.position.to_string(),
            format!("{:.0}", it.time),
            [&it.subject, &it.action, &it.resource].map(|name| harmless(name)).join(" ")
                + &emergency_flags(it.store.as_ref(), it.via.as_ref()),
            format!("{:.0}", it.expires_at),
            format!("{:?}", it.reason),
            review.unwrap_or_else(|| "waiting".to_owned()),
        ]
    };
    table(["POSITION", "TIME", "ACCESS", "UNTIL", "REASON", "REVIEW"], accesses.iter().map(row))
}

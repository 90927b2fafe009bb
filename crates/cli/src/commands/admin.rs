//! `inforce admin`: who may administer.

use std::collections::BTreeSet;
use std::fs::OpenOptions;
use std::io::Write as _;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use inforce_api::{
    Administrator, Administrators, ApiToken, InDirectory, Name, Reason, Rights, RightsChange,
    StoreName, TokenReply, TokenRequest,
};
use inforce_protocol::Position;
use serde_json::json;

use super::change::Write;
use crate::connection::Connection;
use crate::output::{Output, harmless, table, warn};
use crate::times::When;
use crate::wording::{self, MEGABYTE, issuers};

/// A list that only serves a warning must not hold a revocation up for long.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

/// Appoint and dismiss administrators, and issue their tokens
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Give an administrator exactly these rights
    #[command(after_help = "Examples:
  inforce admin appoint security-desk --read --change --cluster demo
  inforce admin appoint maria --read --change-under ward/4 --cluster demo
  inforce admin appoint cafe-team --own-store cafe --cluster demo
  inforce admin appoint okta --provision --outside-directory --cluster demo")]
    Appoint {
        /// Their name in the audit trail, and at the identity provider if they sign in there.
        name: Name,
        #[command(flatten)]
        rights: RightsFlags,
        /// Their `userName` in SCIM, so that this user's deactivation ends their rights. It is needed
        /// once SCIM has sent users, unless NAME is a user's `userName` or `externalId`.
        #[arg(long, value_name = "USER_NAME")]
        user: Option<Name>,
        /// They are none of SCIM's users: a program, or a person whom the provider does not send.
        #[arg(long, conflicts_with = "user")]
        outside_directory: bool,
        #[command(flatten)]
        write: Write,
    },
    /// Take away all of an administrator's rights and tokens
    ///
    /// The tokens that they issued for others end too. Those are listed first, on standard error.
    #[command(after_help = "Example:\n  inforce admin dismiss maria --reason left --cluster demo")]
    Dismiss {
        /// The administrator.
        name: Name,
        /// Only list the tokens of others that would end.
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        write: Write,
    },
    /// Make an API token for an administrator, which is shown this once
    ///
    /// Only the root token can issue one to a holder of the right `provision`.
    #[command(after_help = "Example:
  inforce admin issue-token maria --expires 30d --out maria.token --cluster demo")]
    IssueToken(Issue),
    /// End a token, and those that were issued with it
    ///
    /// Those are listed on standard error. The one that sends this command is spared, so that it can
    /// replace the token that it was issued with. Revoking a replaced token again ends its successors.
    #[command(after_help = "Example:\n  inforce admin revoke-token maria 17 --cluster demo")]
    RevokeToken {
        /// The administrator.
        name: Name,
        /// The number in the token, which `inforce admin list` shows too.
        token: u64,
        #[command(flatten)]
        write: Write,
    },
    /// Set the size at which the state stops growing
    ///
    /// At the ceiling, only removals, lock-outs, blocks and breaking the glass apply. A new cluster has
    /// 8,000 MB, and `inforce status` shows how near it is.
    #[command(after_help = "Example:\n  inforce admin ceiling 1500 --cluster demo")]
    Ceiling {
        /// At most 75% of the shared memory of your smallest server.
        megabytes: u32,
        #[command(flatten)]
        write: Write,
    },
    /// List the administrators, with their rights and tokens
    #[command(after_help = "Example:\n  inforce admin list --cluster demo")]
    List(Connection),
    /// Show whom your token stands for, and what you may do
    #[command(
        after_help = "Example:\n  inforce admin whoami --token-file maria.token --cluster demo"
    )]
    Whoami(Connection),
}

#[derive(clap::Args)]
pub(crate) struct RightsFlags {
    /// Ask questions, export, watch, and read the audit trail.
    #[arg(long)]
    read: bool,
    /// Make any change.
    #[arg(long)]
    change: bool,
    /// Grant and revoke on this resource and below it. It can be given several times.
    /// For tuples, give tuples:STORE:TYPE#RELATION, or tuples:STORE:* for a whole store.
    #[arg(long, value_name = "RESOURCE")]
    change_under: Vec<Name>,
    /// Read and change this store's tuples and models, and see no other. It can be given several times.
    #[arg(long = "own-store", value_name = "STORE")]
    own_stores: Vec<StoreName>,
    /// Change the roster, take backups, trim the audit trail, and appoint anyone to anything.
    #[arg(long)]
    operate: bool,
    /// Keep users and groups through SCIM, as an identity provider does. Give the provider itself
    /// --outside-directory too, or it can only remove people once somebody else deactivates a user.
    #[arg(long)]
    provision: bool,
}

#[derive(clap::Args)]
pub(crate) struct Issue {
    /// The administrator.
    name: Name,
    /// When it stops working: after a time such as 30d, or at one in RFC 3339. At most a year.
    #[arg(long, value_name = "WHEN", default_value = "90d")]
    expires: When,
    /// Write it to this new file, which only you can read, and not to standard output.
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Appoint { name, rights, user, outside_directory, write } => {
            let RightsFlags { read, change, change_under, operate, provision, own_stores } = rights;
            let rights = Rights { read, change, change_under, operate, provision, own_stores };
            let outside = outside_directory.then_some(InDirectory::Outside);
            let directory = user.map(InDirectory::User).or(outside);
            appoint(name, rights, directory, write, output).await
        }
        Command::Dismiss { name, dry_run, write } => {
            let all = write.connection.client()?.administrators().await;
            let ending = issued_for_others(&name, all.context("nothing was changed")?);
            let text = match &ending.administrators[..] {
                [] => "nobody else's token ends with this dismissal".to_owned(),
                some => format!("these tokens end with this dismissal:\n{}", describe(some)),
            };
            match output {
                _ if dry_run => return output.show(&ending, text),
                _ if ending.administrators.is_empty() => {}
                Output::Text => warn(text),
                Output::Json => warn(json!({"ending": ending.administrators})),
            }
            write.send_rights(RightsChange::Dismiss { name }, output).await
        }
        Command::RevokeToken { name, token, write } => {
            revoke_token(name, Position(token), write, output).await
        }
        Command::Ceiling { megabytes, write } => {
            write.send_ceiling(u64::from(megabytes) * MEGABYTE, output).await
        }
        Command::IssueToken(args) => issue(args, output).await,
        Command::List(connection) => {
            let all = connection.client()?.administrators().await?;
            output.show(&all, describe(&all.administrators))
        }
        Command::Whoami(connection) => {
            let you = connection.client()?.whoami().await?;
            output.show(&you, describe(std::slice::from_ref(&you)))
        }
    }
}

/// Appoints somebody, and warns of a provider that a deactivation would stop.
async fn appoint(
    name: Name,
    rights: Rights,
    directory: Option<InDirectory>,
    write: Write,
    output: Output,
) -> Result<()> {
    let client = write.connection.client()?.with_timeout(LISTING_TIMEOUT);
    let may_be_unidentified = rights.provision && directory.is_none();
    let change = RightsChange::Appoint { name: name.clone(), rights, directory };
    write.send_rights(change, output).await?;
    let is_identified = |it: &Administrator| it.name == name && it.directory.is_some();
    if may_be_unidentified
        && !client
            .administrators()
            .await
            .is_ok_and(|it| it.administrators.iter().any(is_identified))
    {
        let text = format!(
            "unless it is known who {name:?} is, a deactivation that somebody else sends locks them \
             out of all but removals. Appoint the identity provider again with \
             --outside-directory, and a person with --user. Give all their rights again too."
        );
        match output {
            Output::Text => warn(text),
            Output::Json => warn(json!({"warning": text})),
        }
    }
    Ok(())
}

async fn issue(args: Issue, output: Output) -> Result<()> {
    let Issue { name, expires, out, reason, connection } = args;
    let client = connection.client()?;
    let expires_at = expires.ahead(&client).await?;
    let reply = client.issue_token(&TokenRequest { name, expires_at, reason }).await?;
    let (TokenReply { id, token }, Some(path)) = (&reply, out) else {
        return output.show(&reply, &reply.token);
    };
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
    file.and_then(|mut file| writeln!(file, "{token}"))
        .with_context(|| format!("cannot write {}, so nobody has token {id}", path.display()))?;
    let text = format!("wrote token {id} to {}; it expires at {expires_at:.0}", path.display());
    output.show(&json!({"id": id, "file": path, "expires_at": expires_at}), text)
}

/// Revokes a token, and lists those that have ended with it.
async fn revoke_token(name: Name, id: Position, write: Write, output: Output) -> Result<()> {
    let client = write.connection.client()?.with_timeout(LISTING_TIMEOUT);
    let before = client.administrators().await;
    write.send_rights(RightsChange::RevokeToken { name: name.clone(), id }, output).await?;
    let Ok(Administrators { administrators: mut heirs }) = before else {
        warn("tokens that were issued with it have ended too: see `inforce admin list`");
        return Ok(());
    };
    // This very token may be the one that was revoked.
    let after = client.administrators().await.ok();
    let left = after.iter().flat_map(|it| &it.administrators).flat_map(|it| &it.tokens);
    let left = BTreeSet::from_iter(left.map(|it| it.id));
    heirs.retain_mut(|holder| {
        holder
            .tokens
            .retain(|it| it.id > id && it.issued_by.contains(&name) && !left.contains(&it.id));
        !holder.tokens.is_empty()
    });
    let have = if after.is_some() { "have" } else { "may have" };
    match output {
        _ if heirs.is_empty() => {}
        Output::Text => warn(format!("these tokens {have} ended with it:\n{}", describe(&heirs))),
        Output::Json => warn(json!({"ended": heirs, "certain": after.is_some()})),
    }
    Ok(())
}

/// The others who hold tokens that `issuer` issued, with only those tokens.
fn issued_for_others(issuer: &Name, mut all: Administrators) -> Administrators {
    all.administrators.retain_mut(|holder| {
        holder.tokens.retain(|token| token.issued_by.contains(issuer));
        holder.name != *issuer && !holder.tokens.is_empty()
    });
    all
}

fn describe(administrators: &[Administrator]) -> String {
    let token =
        |it: &ApiToken| format!("{} from {} until {:.0}", it.id, issuers(it), it.expires_at);
    let row = |Administrator { name, rights, directory, tokens }: &Administrator| {
        [
            harmless(name),
            wording::rights(rights),
            directory.as_ref().map_or("unknown".to_owned(), wording::in_directory),
            tokens.iter().map(token).collect::<Vec<_>>().join(", "),
        ]
    };
    table(["NAME", "RIGHTS", "DIRECTORY", "TOKENS"], administrators.iter().map(row))
}

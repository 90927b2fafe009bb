//! `inforce hold`: runs a command for as long as a check stays allowed.

mod keeper;
mod session;
mod signals;

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use inforce_api::{MAX_CLOSE_WITHIN_MS, Name, StoreName, Ulid};
use inforce_worker::{Holds, Question, Revocation, Scope, Terms, Token};
use tokio::sync::oneshot;

pub(crate) use self::keeper::play_part;
use self::session::Session;
use self::signals::Signals;
use super::check::NO_ANSWER;
use crate::failure::TRY_AGAIN;
use crate::output::warn;

/// `EX_NOPERM`, since most commands have their own use for 1.
const NO_ACCESS: u8 = 77;

/// Run a command for as long as a subject may do an action to a resource
///
/// When that ends, the command and all that it started get SIGTERM and then SIGKILL, and the write
/// that took the access away returns once they are gone. Exits with the command's own code, with
/// 77 if access is denied or revoked, and with 75 if the server cannot prove that it is current.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce hold ana read ward/4 --cache /dev/shm/inforce/cache -- tail -f ward-4.log
  inforce hold user:ana admin db:ehr --store hospital --cache /dev/shm/inforce/cache -- psql ehr")]
pub(crate) struct Args {
    /// Who acts.
    subject: Name,
    /// What they do.
    action: Name,
    /// What they do it to.
    resource: Name,
    /// Ask this store's model instead: a user, a relation and an object.
    #[arg(long)]
    store: Option<StoreName>,
    /// Pin the hold to one of the store's models [default: whichever is the newest]
    #[arg(long, value_name = "ID", requires = "store")]
    model: Option<Ulid>,
    /// The region that this server's agent keeps.
    #[arg(long, value_name = "PATH")]
    cache: PathBuf,
    /// Refuse unless the answer reflects the write that returned this token.
    #[arg(long, value_name = "TOKEN")]
    at_least: Option<Token>,
    /// How long a write waits for the command to end, up to 1s. SIGKILL comes after half of it.
    #[arg(long, value_name = "TIME", default_value = "250ms", value_parser = close_within)]
    close_within: Duration,
    /// The command and its arguments.
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

fn close_within(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text)?;
    ensure!(time.as_millis() <= MAX_CLOSE_WITHIN_MS.into(), "a write waits 1s at most");
    Ok(time)
}

pub(crate) async fn run(args: Args) -> Result<ExitCode> {
    let Args { subject, action, resource, store, model, .. } = &args;
    let scope = store.as_deref().map(|it| Scope { model: model.as_deref(), ..Scope::new(it) });
    let question = Question { subject, action, resource, scope };
    let terms = Terms { at_least: args.at_least, close_within: Some(args.close_within) };
    let (revoke, revoked) = oneshot::channel();
    let hold = match Holds::open(&args.cache).hold(question, terms, |it| _ = revoke.send(it)) {
        Ok(Some(hold)) => hold,
        Ok(None) => return Ok(fail("denied", NO_ACCESS)),
        Err(error) if error.is_retryable() => {
            return Ok(fail(&format!("refused: {error}"), TRY_AGAIN));
        }
        Err(error) => return Ok(fail(&format!("error: {error}"), NO_ANSWER)),
    };

    let mut signals = Signals::catch()?;
    let patience = args.close_within / 2;
    let mut session = Session::start(&mut keeper::of(&args.command, patience))?;
    let revocation = tokio::select! {
        revocation = revoked => revocation.ok(),
        () = session.lasts(&mut signals) => None,
    };
    session.dismiss().await;
    // Nothing is left by now, unless the keeper was killed.
    let code = session.end(patience).await?;
    // If the agent cannot hear this, the receipt says so.
    _ = hold.close();
    Ok(revocation.as_ref().map_or(code.into(), explain))
}

fn explain(revocation: &Revocation) -> ExitCode {
    let may_pass = matches!(&*revocation.reason, "not_current" | "overloaded");
    fail(&format!("revoked: {revocation}"), if may_pass { TRY_AGAIN } else { NO_ACCESS })
}

/// Standard output is the command's.
fn fail(why: &str, code: u8) -> ExitCode {
    warn(why);
    code.into()
}

//! `inforce grant`, `revoke` and the other commands that make one change.

mod namings;
pub(super) mod receipt;

use std::process::ExitCode;

use anyhow::{Context, Result};
use inforce_api::{
    CeilingRequest, Change, Name, OldCondition, Reason, RequestId, RightsChange, RightsRequest,
    Safeguard, StoreName, Timestamp, Timing, TupleCondition, WriteReply, WriteRequest,
    WriteVerdict,
};

use crate::connection::Connection;
use crate::failure::NOT_VERIFIED;
use crate::key::Key;
use crate::output::{Output, count, warn};
use crate::times::When;

/// The commands that make one change.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Let a subject do an action to a resource
    #[command(after_help = "Examples:
  inforce grant ana read ward/4 --cluster demo
  inforce grant locum-7 read ward/4 --expires 12h --reason 'night shift' --cluster demo
  inforce grant user:ana treats patient:17 --store hospital --cluster demo")]
    Grant {
        #[command(flatten)]
        grant: Names,
        /// Write a tuple of this store instead: a user, a relation and an object.
        #[arg(long)]
        store: Option<StoreName>,
        /// When the grant ends by itself: after a time such as 12h, or at one in RFC 3339.
        #[arg(long, value_name = "WHEN")]
        expires: Option<When>,
        /// The tuple counts only while this condition of the model holds.
        #[arg(long, value_name = "NAME", requires = "store")]
        condition: Option<String>,
        /// Values for some of that condition's parameters, which override a check's.
        #[arg(long, value_name = "JSON", requires = "condition")]
        context: Option<inforce_api::Context>,
        /// If the tuple exists with a condition, let it count without one. Otherwise that is refused.
        #[arg(long, requires = "store", conflicts_with = "condition")]
        remove_condition: bool,
        /// Exit with 0 even if the tuple lifts a block, now or when it expires.
        #[arg(long, requires = "store")]
        lift_lockout: bool,
        #[command(flatten)]
        write: Previewable,
    },
    /// Take a grant away
    ///
    /// Exits with 3 if the subject still has that access another way, and says by which path. It
    /// also does if that could not be verified.
    #[command(after_help = "Example:
  inforce revoke ana read ward/4 --reason 'moved to ward 5' --cluster demo")]
    Revoke {
        #[command(flatten)]
        grant: Names,
        /// Delete a tuple of this store instead: a user, a relation and an object.
        #[arg(long)]
        store: Option<StoreName>,
        #[command(flatten)]
        write: Guarded,
    },
    /// Take away every grant and membership of a subject
    #[command(after_help = "Example:\n  inforce revoke-all ana --reason left --cluster demo")]
    RevokeAll(Subject),
    /// Lock a subject out, whatever it holds
    #[command(after_help = "Example:\n  inforce suspend ana --reason 'lost badge' --cluster demo")]
    Suspend(Subject),
    /// Lift a suspension
    #[command(after_help = "Example:\n  inforce resume ana --cluster demo")]
    Resume(Subject),
    /// Put a subject in a group
    #[command(after_help = "Example:\n  inforce join ana nurses --cluster demo")]
    Join(Membership),
    /// Take a subject out of a group
    #[command(after_help = "Example:\n  inforce leave ana nurses --cluster demo")]
    Leave(Membership),
    /// Make a role stand for a list of actions
    #[command(after_help = "Example:\n  inforce define-role carer read annotate --cluster demo")]
    DefineRole {
        /// The role, which can then be granted like an action.
        role: Name,
        /// All its actions, which may be roles themselves. With none, the role is removed.
        actions: Vec<Name>,
        #[command(flatten)]
        write: Previewable,
    },
    /// Put a resource under another, whose grants then reach it
    #[command(after_help = "Example:\n  inforce set-parent chart/17 ward/4 --cluster demo")]
    SetParent(Parentage),
    /// Take a resource out from under another
    #[command(after_help = "Example:\n  inforce unset-parent chart/17 ward/4 --cluster demo")]
    UnsetParent(Parentage),
}

#[derive(clap::Args)]
pub(crate) struct Names {
    /// A person, a service or a group.
    pub(super) subject: Name,
    /// An action or a role.
    pub(super) action: Name,
    /// The thing acted on.
    pub(super) resource: Name,
}

#[derive(clap::Args)]
pub(crate) struct Subject {
    /// A person, a service or a group.
    subject: Name,
    #[command(flatten)]
    write: Guarded,
}

#[derive(clap::Args)]
pub(crate) struct Membership {
    /// A person, a service or another group.
    subject: Name,
    /// The group.
    group: Name,
    #[command(flatten)]
    write: Guarded,
}

#[derive(clap::Args)]
pub(crate) struct Parentage {
    /// The resource below.
    resource: Name,
    /// The resource above.
    parent: Name,
    #[command(flatten)]
    write: Previewable,
}

// The flags of every command that sends one request.
#[derive(clap::Args)]
pub(crate) struct Write {
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    /// An idempotency key: a request that is sent again with it, within 1 hour, applies only once.
    #[arg(long)]
    id: Option<RequestId>,
    #[arg(skip)]
    key: Option<Key>,
    #[command(flatten)]
    pub(super) connection: Connection,
}

// The flags of every command that changes who may do what.
#[derive(clap::Args)]
pub(crate) struct Previewable {
    /// Say what would happen, and change nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    write: Write,
}

// The flags of every command that could miss a lock-out, or lift one as a side effect.
#[derive(clap::Args)]
pub(crate) struct Guarded {
    /// Lock out a name even if nothing mentions it yet.
    #[arg(long)]
    allow_unknown: bool,
    /// Go ahead, and exit with 0, even if somebody who is locked out or blocked gets in.
    #[arg(long)]
    lift_lockout: bool,
    #[command(flatten)]
    write: Previewable,
}

pub(crate) async fn run(command: Command, output: Output) -> Result<ExitCode> {
    let (change, write): (_, Guarded) = match command {
        Command::Grant {
            grant,
            store: Some(store),
            expires,
            condition,
            context,
            remove_condition,
            lift_lockout,
            mut write,
        } => {
            let expires = write.write.expiry(expires).await?;
            let names = [grant.subject, grant.action, grant.resource];
            let context = context.unwrap_or_default();
            let condition = condition.map(|name| TupleCondition { name, context });
            let old = if remove_condition { OldCondition::Remove } else { OldCondition::Replace };
            let change = Change::write_tuple_if(store, names, expires, condition, old);
            (change, Guarded { lift_lockout, ..write.into() })
        }
        Command::Revoke { grant, store: Some(store), write } => {
            let Names { subject: user, action: relation, resource: object } = grant;
            (Change::DeleteTuple { store, user, relation, object, strict: false }, write)
        }
        Command::Grant {
            grant: Names { subject, action, resource }, expires, mut write, ..
        } => {
            let expires_at = write.write.expiry(expires).await?;
            (Change::Grant { subject, action, resource, expires_at }, write.into())
        }
        Command::Revoke { grant: Names { subject, action, resource }, write, .. } => {
            (Change::Revoke { subject, action, resource }, write)
        }
        Command::RevokeAll(Subject { subject, write }) => (Change::RevokeAll { subject }, write),
        Command::Suspend(Subject { subject, write }) => (Change::Suspend { subject }, write),
        Command::Resume(Subject { subject, write }) => (Change::Resume { subject }, write),
        Command::Join(Membership { subject, group, write }) => {
            (Change::Join { subject, group }, write)
        }
        Command::Leave(Membership { subject, group, write }) => {
            (Change::Leave { subject, group }, write)
        }
        Command::DefineRole { role, actions, write } => {
            (Change::DefineRole { role, actions }, write.into())
        }
        Command::SetParent(Parentage { resource, parent, write }) => {
            (Change::SetParent { resource, parent }, write.into())
        }
        Command::UnsetParent(Parentage { resource, parent, write }) => {
            (Change::UnsetParent { resource, parent }, write.into())
        }
    };
    write.send(WriteRequest::new(vec![change]), output).await
}

impl From<Previewable> for Guarded {
    fn from(write: Previewable) -> Self {
        Self { allow_unknown: false, lift_lockout: false, write }
    }
}

impl Guarded {
    pub(super) fn connection(&self) -> &Connection {
        &self.write.write.connection
    }

    /// Whether a flag is given that makes sense only for a single request.
    pub(super) fn is_for_one_request(&self) -> bool {
        self.write.dry_run || self.write.write.id.is_some()
    }

    /// Takes `id` for the key, unless a flag gives one.
    pub(super) fn or_id(mut self, id: Option<RequestId>) -> Self {
        self.write.write.id = self.write.write.id.or(id);
        self
    }

    /// Takes `id` for the key of the next request, or else a random one.
    pub(super) fn set_id(&mut self, id: Option<RequestId>) {
        self.write.write.id = id;
    }

    /// Sends `request` with every safeguard that no flag waives. One unknown name does not hold up
    /// other lock-outs, though: the verdict reports it.
    pub(super) async fn send(&self, mut request: WriteRequest, output: Output) -> Result<ExitCode> {
        let mut locked_out = request.changes.iter().filter_map(|change| match change {
            Change::Suspend { subject } | Change::RevokeAll { subject } => Some(subject),
            _ => None,
        });
        let is_batch = locked_out.next().is_some_and(|first| locked_out.any(|it| it != first));
        let may_be_unknown = self.allow_unknown || is_batch;
        request.refuse.extend((!may_be_unknown).then_some(Safeguard::UnknownSubject));
        request.waive.extend(self.lift_lockout.then_some(Safeguard::LiftsLockout));
        self.write.send(request, output).await
    }
}

impl Previewable {
    /// Sends `request`, under the key of the flags and with any reason that they give, and says what it did.
    async fn send(&self, mut request: WriteRequest, output: Output) -> Result<ExitCode> {
        let Write { reason, id, key, connection } = &self.write;
        let key = key.clone().unwrap_or_else(|| Key::new(id.clone()));
        request.id = key.id.clone();
        request.reason = reason.clone().or(request.reason);
        request.dry_run |= self.dry_run;
        let sent = key.client(connection)?.write_with_receipt(&request).await;
        let sent = sent.map(|reply| namings::pass_over(reply, &request.changes));
        let (reply, heading) = if request.dry_run {
            let reply = sent.context("dry run")?;
            let position = reply.write.position;
            (reply, format!("dry run at position {position}: nothing was applied"))
        } else {
            let reply = key.advise(sent)?;
            let heading = describe_timed(&reply.write, reply.timing.as_ref());
            (reply, heading)
        };
        let created = reply.created.as_ref().map(|id| format!("its id is {id}"));
        let lines = receipt::summary(&reply, &request.changes).into_iter().chain(created);
        output.confirm(&reply, lines.fold(heading, |text, it| format!("{text}\n{it}")));
        if output == Output::Text {
            for warning in receipt::warnings(&reply, &request.changes) {
                warn(format_args!("warning: {warning}"));
            }
        }
        Ok(match reply.verdict {
            WriteVerdict::Verified => ExitCode::SUCCESS,
            WriteVerdict::AccessRemains | WriteVerdict::Unverified => NOT_VERIFIED.into(),
        })
    }
}

impl Write {
    fn key(&mut self) -> Key {
        self.key.get_or_insert_with(|| Key::new(self.id.clone())).clone()
    }

    async fn expiry(&mut self, expires: Option<When>) -> Result<Option<Timestamp>> {
        match expires {
            None => Ok(None),
            Some(When::At(time)) => Ok(Some(time)),
            Some(span) => {
                let key = self.key();
                span.after(self.key.insert(key).start(&self.connection).await?).map(Some)
            }
        }
    }

    pub(super) async fn send_ceiling(mut self, bytes: u64, output: Output) -> Result<()> {
        let key = self.key();
        let request = CeilingRequest { id: key.id.clone(), bytes, reason: self.reason };
        let reply = key.advise(key.client(&self.connection)?.set_ceiling(&request).await)?;
        output.confirm(&reply, describe(&reply));
        Ok(())
    }

    /// Sends a change to who may administer, and says that it is in force.
    pub(super) async fn send_rights(mut self, change: RightsChange, output: Output) -> Result<()> {
        let key = self.key();
        let request = RightsRequest { id: key.id.clone(), reason: self.reason, change };
        let reply = key.advise(key.client(&self.connection)?.change_rights(&request).await)?;
        output.confirm(&reply, describe(&reply));
        Ok(())
    }
}

pub(super) fn describe(reply: &WriteReply) -> String {
    describe_timed(reply, None)
}

/// The same, with the reason if it was slow. That stays on the one line, which scripts may count on.
fn describe_timed(reply: &WriteReply, timing: Option<&Timing>) -> String {
    let why = timing.filter(|it| it.is_slow()).map(|timing| {
        let causes = timing.causes().map(|it| format!("; waited for {it}"));
        format!("(slow: {}{}) ", timing.phases, causes.unwrap_or_default())
    });
    let why = why.unwrap_or_default();
    let fenced = match reply.fenced {
        0 => String::new(),
        fenced => format!(", {fenced} fenced out and refusing"),
    };
    let caches = count(reply.caches, "cache");
    let WriteReply { position, waited_ms, token, .. } = reply;
    format!(
        "in force after {waited_ms} ms: on {caches}{fenced} (estimated count) \
         {why}(position {position}, token {token})"
    )
}

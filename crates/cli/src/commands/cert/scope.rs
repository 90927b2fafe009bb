//! `inforce cert scope`: which stores a server or a relay holds.

use anyhow::{Result, anyhow};
use inforce_api::{MAX_SERVERS, Reason, ScopeRequest, ScopeSpec, Status, StoreName};
use inforce_protocol::CacheName;

use crate::connection::Connection;
use crate::failure::BadInput;
use crate::output::{Output, warn};
use crate::wording;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("holding").required(true).multiple(true)
    .args(["stores", "grants", "everything"]))]
pub(crate) struct Args {
    /// The names in their certificates. They need not have enrolled yet.
    #[arg(value_name = "NAME", required = true, num_args = 1..=MAX_SERVERS)]
    names: Vec<CacheName>,
    #[command(flatten)]
    scope: ScopeFlags,
    /// End their scope, so that they hold every store and the plain grants.
    #[arg(long, conflicts_with_all = ["stores", "grants"])]
    everything: bool,
    /// The names are those of relays. A relay serves only servers whose scope is within its own.
    #[arg(long)]
    relays: bool,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct ScopeFlags {
    /// Have them hold only these stores, by id or name, in place of any earlier scope.
    #[arg(long, value_name = "STORE", value_delimiter = ',')]
    stores: Vec<StoreName>,
    /// Have them hold the plain grants, and no store besides those of --stores.
    #[arg(long)]
    grants: bool,
}

impl ScopeFlags {
    pub(super) fn spec(self) -> Option<ScopeSpec> {
        let Self { stores, grants } = self;
        (grants || !stores.is_empty()).then_some(ScopeSpec { stores, grants })
    }
}

pub(super) async fn run(args: Args, output: Output) -> Result<()> {
    let Args { names, scope, relays: are_relays, reason, connection, .. } = args;
    let client = connection.client()?;
    check_names(&client.status().await?, &names, are_relays)?;
    let whom = Vec::from_iter(names.iter().map(CacheName::as_str)).join(", ");
    let mut request = ScopeRequest { reason, ..ScopeRequest::new(names, scope.spec()) };
    if are_relays {
        let names = request.servers.drain(..).map(|it| it.as_str().parse());
        request.relays = names.collect::<Result<_, _>>()?;
    }
    let reply = client.set_scope(&request).await?;
    let held = match &request.scope {
        Some(ScopeSpec { stores, grants }) => format!("only {}", wording::scope(stores, *grants)),
        None => "everything".to_owned(),
    };
    output.confirm(&reply, format!("{whom}: {held}, in force at position {}", reply.position));
    Ok(())
}

/// Whoever misspells a name must not believe that a server has been narrowed.
fn check_names(status: &Status, names: &[CacheName], are_relays: bool) -> Result<()> {
    for name in names {
        let is_server = status.caches.iter().any(|it| it.name == *name);
        let is_relay = status.relays.iter().any(|it| it.site.is_some() && it.name == name.as_str());
        if !is_server && !is_relay {
            warn(format_args!("warning: `inforce status` lists no {name}: check the spelling"));
        } else if is_server != is_relay && is_relay != are_relays {
            let advice = if is_relay { "a relay: add" } else { "a server: leave out" };
            return Err(anyhow!("{name} is {advice} --relays").context(BadInput));
        }
    }
    Ok(())
}

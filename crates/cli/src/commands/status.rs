//! `inforce status`: the nodes, the relays, the caches, and who is delaying writes.

mod fleet;
mod proofs;

use std::process::ExitCode;

use anyhow::Result;
use inforce_api::{NodeState, NodeStatus, Outage, SlowWrite, StateSize, Status, TokenWarning};
use inforce_protocol::UNKNOWN_SERVERS;

use crate::connection::Connection;
use crate::failure::TRY_AGAIN;
use crate::output::{Output, alarm, count, harmless, table, word};
use crate::wording::MEGABYTE;

const SEALED: &str = "SEALED: This cluster answers checks, but takes no change, not even a \
    revocation. See \"Moving a cluster\" in docs/backups.md.";

/// Show the nodes, the leader, the relays, the caches, and who is delaying writes
///
/// It is the view of the first node that answers, so that it works without a majority. Exits with 75
/// if that node knows of no server that answers checks, or cannot reach a majority.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce status --cluster demo
  inforce status --url https://node-1.example:7401 --token-file ~/.inforce-token --json")]
pub(crate) struct Args {
    /// List every relay and cache, even in a large fleet.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<ExitCode> {
    let status = args.connection.client()?.status().await?;
    let parts =
        [summary(&status), nodes(&status)].into_iter().chain(fleet::relays(&status, args.all));
    let parts = parts.chain([fleet::caches(&status, args.all)]);
    let parts = parts.chain(fleet::scopes(&status, args.all)).chain([fleet::delays(&status)]);
    if let Some(Outage { summary, .. }) = status.outage.as_ref().filter(|_| output == Output::Text)
    {
        alarm(format_args!("OUTAGE: {summary}"))?;
    }
    let parts = status
        .outage
        .iter()
        .map(|outage| outage.advice.clone())
        .chain(two_histories(&status))
        .chain(status.sealed.then(|| SEALED.to_owned()))
        .chain(parts)
        .chain(slowest_writes(&status))
        .chain(sources(&status))
        .chain(diverged_sources(&status))
        .chain(missing_servers(&status))
        .chain(older_servers(&status))
        .chain(stopped_providers(&status))
        .chain(unidentified(&status))
        .chain(tokens(&status));
    output.show(&status, Vec::from_iter(parts).join("\n\n"))?;
    let well = status.outage.is_none() && status.reaches_majority;
    Ok(if well { ExitCode::SUCCESS } else { TRY_AGAIN.into() })
}

fn summary(status: &Status) -> String {
    let Status { node, term, committed, in_force, .. } = status;
    let leader = match status.leader {
        Some(leader) => format!("{leader} leads in term {term}"),
        None => "There is no leader".to_owned(),
    };
    let mut summary =
        format!("{leader}, says {node}. Committed: {committed}. In force: {in_force}.");
    if !status.waiting_for.is_empty() {
        let awaited: Vec<&str> = status.waiting_for.iter().map(|name| name.as_str()).collect();
        summary +=
            &format!("\n{node} is repairing its disk, and waits for {}.", awaited.join(", "));
    }
    if status.state == NodeState::Serving && !status.reaches_majority {
        summary += &format!(
            "\n{node} cannot reach a majority of the nodes, so this view may be far behind."
        );
    }
    for NodeStatus { name, .. } in status.nodes.iter().filter(|it| !it.voter) {
        summary += &format!(
            "\n{name} is not on the roster, and takes no change. Unless `inforce roster` is at \
             work, run that command again, or `inforce roster remove {name}`."
        );
    }
    if !status.upgrade_waits_for.is_empty() {
        let version = status.version;
        let awaited = status.upgrade_waits_for.join(", ");
        summary += &format!("\nThe cluster stays at version {version} for {awaited}.");
    }
    if let Some(size) = status.size {
        summary += &format!("\n{}", fullness(size));
    }
    summary
}

fn fullness(size: StateSize) -> String {
    let [used, ceiling] = [size.taken_bytes(), size.ceiling_bytes].map(|bytes| bytes / MEGABYTE);
    let mut figures = format!("The state takes {used} of {ceiling} MB.");
    if size.directory_bytes >= MEGABYTE {
        figures += &format!(" The directory takes {} MB.", size.directory_bytes / MEGABYTE);
    }
    let expiries = size.of_expiries();
    if expiries.bytes >= MEGABYTE {
        let [used, ceiling] = [expiries.bytes, expiries.ceiling_bytes].map(|it| it / MEGABYTE);
        figures += &format!(" The expiries take {used} of {ceiling} MB.");
    }
    let advice = "See \"A full state\" in docs/runbook.md.";
    if size.is_full() {
        format!("FULL: {figures} Only removals, lock-outs and blocks apply. {advice}")
    } else if size.of_directory().is_full() {
        format!("FULL: {figures} The identity provider can add nothing. {advice}")
    } else if expiries.is_full() {
        format!("FULL: {figures} New grants that expire are refused. {advice}")
    } else if size.is_filling_up() {
        format!("WARNING: {figures} At the ceiling, grants are refused. {advice}")
    } else if size.of_directory().is_filling_up() {
        format!("WARNING: {figures} At the ceiling, new users are refused. {advice}")
    } else if expiries.is_filling_up() {
        format!("WARNING: {figures} At their ceiling, new grants that expire are refused. {advice}")
    } else {
        figures
    }
}

fn nodes(status: &Status) -> String {
    let rows = status.nodes.iter().map(|node| {
        let role = match node.voter {
            _ if status.leader == Some(node.name) => "leader",
            true => "voter",
            false => "learner",
        };
        let name = node.name.to_string();
        let vouched = node.vouched.to_string();
        [name, node.address.clone(), role.to_owned(), word(node.state), vouched]
    });
    table(["NODE", "ADDRESS", "ROLE", "STATE", "VOUCHED"], rows)
}

fn slowest_writes(status: &Status) -> Option<String> {
    let slow = Vec::from_iter(status.slowest_writes.iter().filter(|it| it.timing.is_slow()));
    let rows = slow.iter().map(|SlowWrite { at, position, waited_ms, timing }| {
        let causes = timing.causes().unwrap_or_else(|| "-".to_owned());
        let took = format!("{waited_ms} ms");
        [format!("{at:.0}"), position.to_string(), took, timing.phases.to_string(), causes]
    });
    let heads = ["SLOWEST WRITES", "POSITION", "TOOK", "PHASES", "WAITED FOR"];
    (!slow.is_empty()).then(|| table(heads, rows))
}

fn sources(status: &Status) -> Option<String> {
    let seconds = |ms: u64| format!("{:.1} s", ms as f64 / 1e3);
    let rows = status.sources.iter().map(|it| {
        [
            harmless(&it.name),
            it.heard_ms_ago.map_or("never".to_owned(), |ms| format!("{} ago", seconds(ms))),
            seconds(it.lag_ms),
            it.lsn.map_or("comparing".to_owned(), |it| it.to_string()),
            it.bad_rows.to_string(),
            harmless(&it.relations.join(",")),
        ]
    });
    let listed = table(["SOURCE", "HEARD", "LAG", "LAST WRITE", "BAD ROWS", "OWNS"], rows);
    (!status.sources.is_empty()).then(|| listed.to_string())
}

fn diverged_sources(status: &Status) -> impl Iterator<Item = String> {
    status.sources.iter().filter_map(|it| {
        let held_back = count(it.divergence.as_ref()?.held_back, "change");
        Some(format!(
            "WARNING: The database of {} lacks commits that have been in force. Its feed only takes \
             access away, and holds back {held_back}. See them with `inforce sync FILE --dry-run`.",
            harmless(&it.name)
        ))
    })
}

fn missing_servers(status: &Status) -> Option<String> {
    let names = &status.missing_servers;
    let advice = "Each fell silent while it may have had sessions open, so no removal is verified. \
                  Start or reconnect its agent. If its applications have stopped for good, run \
                  `inforce strike-off NAME`.";
    let listed = table(["MISSING SERVER"], names.iter().map(|it| [it.to_string()]));
    let has_stand_in = names.iter().any(|it| it.as_str() == UNKNOWN_SERVERS);
    let stand_in = has_stand_in.then(|| {
        format!(
            "\n\n{UNKNOWN_SERVERS} stands for those of which a restore or an excuse has lost track. \
             Strike it off once each server that may have holds is back, or has no application running."
        )
    });
    (!names.is_empty()).then(|| format!("{listed}\n\n{advice}{}", stand_in.unwrap_or_default()))
}

fn older_servers(status: &Status) -> Option<String> {
    let names = &status.older_servers;
    let advice = "Each has an agent or a private cache of the last release, and lacks the fixes that \
                  the changelog lists. Upgrade it, and the SDKs of its applications.";
    let listed = table(["OLDER SERVER"], names.iter().map(|it| [harmless(it)]));
    (!names.is_empty()).then(|| format!("{listed}\n\n{advice}"))
}

fn stopped_providers(status: &Status) -> Option<String> {
    let rows = status.stopped_providers.iter().map(|it| [harmless(&it.name), it.why.clone()]);
    let advice = "Whoever they deactivate keeps their access. Issue each a token with the root \
                  token and install that, or end its lock-out. Dismiss one that is no longer needed.";
    let providers = table(["STOPPED PROVIDER", "WHY"], rows);
    (!status.stopped_providers.is_empty()).then(|| format!("{providers}\n\n{advice}"))
}

/// In an outage, its advice has this already, or comes first.
fn two_histories(status: &Status) -> Option<String> {
    let advice = status.two_histories.as_ref().filter(|_| status.outage.is_none())?;
    Some(format!("SOME SERVERS REFUSE CHECKS, since they know of another history. {advice}"))
}

fn unidentified(status: &Status) -> Option<String> {
    let names = &status.unidentified_administrators;
    let advice = "Each could be any user of the directory, and so has no rights from its first \
                  deactivation on, or a provider from the first that it does not send itself. \
                  Appoint them again, with all their rights and --user or --outside-directory.";
    let listed = table(["UNIDENTIFIED ADMINISTRATOR"], names.iter().map(|it| [harmless(it)]));
    (!names.is_empty()).then(|| format!("{listed}\n\n{advice}"))
}

fn tokens(status: &Status) -> Option<String> {
    let rows = status.token_warnings.iter().map(|warning| {
        let TokenWarning { name, id, expires_at, expired, refused_at } = warning;
        let state = match (expired, refused_at) {
            (_, Some(time)) => format!("EXPIRED, and last refused at {time:.0}"),
            (true, None) => "EXPIRED, so its provider can deactivate nobody with it".to_owned(),
            (false, None) => "expires soon".to_owned(),
        };
        [name.to_string(), id.to_string(), format!("{expires_at:.0}"), state]
    });
    let advice = "For each, run `inforce admin issue-token`, install the new token, and then run \
                  `inforce admin revoke-token`.";
    let tokens = table(["TOKEN OF", "ID", "EXPIRES", "WARNING"], rows);
    (!status.token_warnings.is_empty()).then(|| format!("{tokens}\n\n{advice}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_fills_up_is_reported_beside_an_empty_state() {
        let at = |megabytes: u64| {
            let directory_bytes = megabytes * MEGABYTE;
            let ceiling_bytes = 100 * MEGABYTE;
            fullness(StateSize {
                bytes: 0,
                ceiling_bytes,
                directory_bytes,
                expiry_bytes: 0,
                reserved_bytes: 0,
            })
        };
        assert_eq!(at(74), "The state takes 0 of 100 MB. The directory takes 74 MB.");
        assert!(at(75).starts_with("WARNING") && at(75).contains("new users are refused"));
        assert!(at(100).starts_with("FULL") && at(100).contains("provider can add nothing"));
    }
}

//! Tells PostgreSQL how much of its stream is in force, which ends the commits that wait for the feed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use inforce_api::Lsn;
use tokio::sync::watch;
use tokio::time::{interval, sleep};

use crate::reports::{Probe, Progress, UNSEEN_PAUSE};
use crate::wire::Outbox;

/// The stream's slot keeps the log from the last flush on. Only a new stream lets go of it otherwise.
const MAX_UNFLUSHED_BYTES: u64 = 1 << 30;

/// Confirms what is in force at once, and shows every second that the feed lives.
///
/// PostgreSQL takes any stream that reports a flush for a standby, if its name fits. So the feed reports
/// none while a `*` would have it pass for a replica, or while it holds changes back.
pub(crate) async fn keep_confirming(
    mut outbox: Outbox,
    mut progress: watch::Receiver<Progress>,
    probe: Arc<Probe>,
) -> Result<()> {
    let mut seconds = interval(Duration::from_secs(1));
    let mut confirmed = Lsn(0);
    let mut is_standby = false;
    let mut kept_from = None;
    // The seconds that have begun since a confirmation was first withheld.
    let mut withheld: Option<u64> = None;
    loop {
        let is_due = tokio::select! {
            _ = seconds.tick() => true,
            changed = progress.changed() => changed.map(|()| false)?,
            () = sleep(UNSEEN_PAUSE), if withheld.is_some() => false,
        };
        let reached =
            progress.borrow_and_update().as_ref().map(|it| (it.lsn, it.divergence.is_none()));
        let (lsn, is_whole) = reached.unwrap_or_default();
        let mut is_withheld = false;
        if lsn > confirmed || (is_due && is_whole && !is_standby) {
            let sight = probe.look(lsn).await?;
            // The stream also moves past a commit that alters a table, and those to one that is no longer published.
            is_withheld = sight.has_unseen;
            is_standby = is_whole && !sight.would_pass_for_a_replica;
        }
        withheld = is_withheld.then(|| withheld.unwrap_or(0) + u64::from(is_due));
        if is_due && withheld.is_some_and(|it| it % 60 == 2) {
            tracing::warn!(
                "confirming nothing while a transaction alters a mapped table or the publication: \
                 if its commit waits for this feed, cancel that wait"
            );
        }
        let sure = if is_withheld { confirmed } else { lsn };
        if is_due || sure > confirmed {
            outbox.confirm(sure, if is_standby { sure } else { Lsn(0) }, is_due).await?;
            confirmed = sure;
        }
        kept_from = kept_from.or(reached.map(|_| lsn)).filter(|_| !is_standby);
        ensure!(
            kept_from.is_none_or(|it: Lsn| lsn.0 - it.0 < MAX_UNFLUSHED_BYTES),
            "its stream keeps too much of the log, since it may report no flush. That is so while it \
             holds changes back, or synchronous_standby_names has a `*`"
        );
    }
}

/// Whether these `synchronous_standby_names` would count the feed of this `name` without naming it.
pub(crate) fn would_pass_for_a_replica(names: &str, name: &str) -> bool {
    let names = names.split(|it: char| it.is_whitespace() || ",()".contains(it));
    let has =
        |wanted: &str| names.clone().any(|it| it.trim_matches('"').eq_ignore_ascii_case(wanted));
    has("*") && !has(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_name_makes_the_feed_a_standby() {
        for names in ["*", "\"*\"", "ANY 1(replica,*)", "inforce_rota_2, *"] {
            assert!(would_pass_for_a_replica(names, "inforce_rota"), "{names}");
        }
        for names in ["", "replica", "inforce_rota", "FIRST 2 (\"Inforce_Rota\", *)"] {
            assert!(!would_pass_for_a_replica(names, "inforce_rota"), "{names}");
        }
    }
}

//! `up --demo`: keeps the hospital at work, so that the console has something to show.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use inforce_api::{Grant, StoresQuery};
use inforce_local::Fleet;
use inforce_worker::Cache;
use tokio::time::sleep;

use super::hospital::{self, FIRM, STORE};
use crate::output::warn;

const CHECK_EVERY: Duration = Duration::from_millis(100);
const HANDOVER_EVERY: Duration = Duration::from_secs(1);

/// Longer than any lease, so that the server is first waited for and then fenced out.
const FROZEN_FOR: Duration = Duration::from_secs(5);
const WELL_FOR: Duration = Duration::from_secs(15);

pub(super) async fn fill(fleet: &Fleet) -> Result<()> {
    let client = fleet.client();
    // An earlier attempt may have been interrupted.
    let query = StoresQuery { store: Some(STORE.parse()?), ..StoresQuery::default() };
    if client.stores(&query).await?.stores.is_empty() {
        client.write(&hospital::new_store()?).await?;
    }
    for request in hospital::founding()? {
        client.write(&request).await?;
    }
    Ok(())
}

/// `dir` is quoted for a shell.
pub(super) fn introduction(dir: &str) -> String {
    format!(
        "The demo hospital is at work: shifts change, a worker checks on every server, and the last \
         server\nfreezes now and then. Suspend {FIRM} in the console, and watch the answers here.\n\n\
         A patient has blocked one of the nurses who treat them. See the block:\n\n  \
         inforce explain {} --store {STORE} --cluster {dir}",
        hospital::blocked_nurse()
    )
}

/// Runs until it is dropped.
pub(super) async fn run(fleet: &Fleet) -> Result<Infallible> {
    tokio::select! {
        ended = change_shifts(fleet) => ended,
        ended = keep_checking(fleet) => ended,
        never = freeze_now_and_then(fleet) => Ok(never),
    }
}

async fn change_shifts(fleet: &Fleet) -> Result<Infallible> {
    let client = fleet.client();
    let mut shift = 0;
    loop {
        // A visitor may have stopped the nodes, to see what happens.
        shift += usize::from(client.write(&hospital::handover(shift)?).await.is_ok());
        sleep(HANDOVER_EVERY).await;
    }
}

/// Asks every server the same thing, and says so whenever the answers change.
async fn keep_checking(fleet: &Fleet) -> Result<Infallible> {
    let Grant { subject, action, resource } = hospital::contractor_at_work()?;
    let caches: Vec<_> = fleet.servers().iter().map(|server| Cache::open(&server.cache)).collect();
    let mut before = None;
    loop {
        let answer = |cache: &Cache| Some(cache.check(&subject, &action, &resource).ok()?.allowed);
        let answers: Vec<_> = caches.iter().map(answer).collect();
        let count = |wanted| answers.iter().filter(|&&answer| answer == wanted).count();
        let tally @ [allow, deny, refuse] = [Some(true), Some(false), None].map(count);
        if before.replace(tally) != Some(tally) {
            warn(format_args!(
                "may {subject} {action} {resource}? {allow} allow, {deny} deny, {refuse} refuse"
            ));
        }
        sleep(CHECK_EVERY).await;
    }
}

async fn freeze_now_and_then(fleet: &Fleet) -> Infallible {
    let Some(server) = fleet.servers().pop() else { return std::future::pending().await };
    loop {
        sleep(WELL_FOR).await;
        server.freeze();
        sleep(FROZEN_FOR).await;
        server.thaw();
    }
}

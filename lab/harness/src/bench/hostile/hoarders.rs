//! Attacks on a node's memory: by a stranger, a locked-out administrator and an auditor.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use inforce_api::{
    Change, Name, RequestId, Rights, RightsChange, RightsRequest, Timestamp, TokenRequest,
    WriteRequest,
};
use inforce_faults::Hoarder;
use inforce_local::Fleet;
use reqwest::Method;

use super::links::repeat;

const BETWEEN_BATCHES: Duration = Duration::from_millis(100);

/// For each node and attacker: 1,000 requests a second.
const BATCH: usize = 100;

/// For each node: 80 MB a second, which uses up the auditor's budget in 5 s.
static BODY: [u8; 8 << 20] = [b' '; 8 << 20];

/// Attacks every node until `until`. It is an error if a node never pushed back.
pub(super) fn attack(fleet: &Fleet, until: Instant) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let auditor = &appoint(fleet, "hoarding-auditor".parse()?).await?;
        let leaver: Name = "hoarding-leaver".parse()?;
        let locked_out = &appoint(fleet, leaver.clone()).await?;
        fleet.client().write(&WriteRequest::new(vec![Change::Suspend { subject: leaver }])).await?;
        let attacks = fleet.nodes().iter().map(async |node| {
            let (wrong, dead, bodies) = tokio::join!(
                leave_replies_unread(&node.url, "wrong", until),
                leave_replies_unread(&node.url, locked_out, until),
                leave_bodies_unfinished(&node.url, auditor, until),
            );
            let cut_off = wrong + dead;
            eprintln!("{} cut off {cut_off} hoarders, and was sent {bodies} bodies", node.name);
            ensure!(cut_off > 0 && bodies > 0, "a hoarder missed {}", node.name);
            Ok(())
        });
        try_join_all(attacks).await.map(drop)
    })
}

/// Appoints a reader, and returns a token of theirs.
async fn appoint(fleet: &Fleet, name: Name) -> Result<String> {
    let client = fleet.client();
    let rights = Rights { read: true, ..Rights::default() };
    let change = RightsChange::Appoint { name: name.clone(), rights, directory: None };
    client.change_rights(&RightsRequest { id: RequestId::random(), reason: None, change }).await?;
    let expires_at = Timestamp::now() + Duration::from_secs(86_400);
    Ok(client.issue_token(&TokenRequest { name, expires_at, reason: None }).await?.token)
}

/// Returns how often the node has cut the hoarder off.
async fn leave_replies_unread(url: &str, token: &str, until: Instant) -> usize {
    let hoard = async || {
        let Ok(mut hoarder) = Hoarder::connect(url, token).await else { return 0 };
        while hoarder.ask(&Method::GET, "/metrics", BATCH).await.is_ok() {
            tokio::time::sleep(BETWEEN_BATCHES).await;
        }
        1
    };
    repeat(until, BETWEEN_BATCHES, hoard).await
}

/// Returns how many bodies the node has taken.
async fn leave_bodies_unfinished(url: &str, token: &str, until: Instant) -> usize {
    let Ok(mut hoarder) = Hoarder::connect(url, token).await else { return 0 };
    let begin = async || {
        let begun = hoarder.begin(&Method::POST, "/v1/break-glass", BODY.as_slice().into()).await;
        usize::from(begun.unwrap_or(false))
    };
    repeat(until, BETWEEN_BATCHES, begin).await
}

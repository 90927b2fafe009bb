//! The publication, and the two slots.
//!
//! A feed begins by reading the tables, and needs every commit that its snapshot does not show. Some of
//! those can be old: a commit that waits for a synchronous standby is in the log, and is not visible yet.
//! An earlier feed may even have confirmed it, while it still waits for a real standby. A slot forgets
//! whatever is confirmed on it. So each feed streams from a temporary copy, and the lasting slot is only
//! ever moved past commits that are visible. Copying a slot waits for nobody, whereas making one waits for
//! every running transaction, and so would never end while a commit waits for the feed.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inforce_api::Lsn;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;

use crate::catalog::{HARM, Layout};
use crate::database::{Connection, TIMEOUT, Visible, promptly};
use crate::stream::Step;
use crate::wire::Wire;

/// Each move has the database read its log again, from the oldest open transaction on.
const MOVE_EVERY: Duration = Duration::from_secs(5);

/// PostgreSQL then drops a feed that has frozen, with its temporary slot.
const SENDER_TIMEOUT: &str = "5s";

const PUBLISHES_ALL: &str = "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate
    AND NOT pubviaroot FROM pg_publication WHERE pubname = $1::text::name";

/// Whether it is whole. Release 14 has no filters and no lists of columns.
const PUBLISHED: &str =
    "SELECT to_jsonb(r) ->> 'prqual' IS NULL AND to_jsonb(r) ->> 'prattrs' IS NULL
    FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
    WHERE pubname = $1::text::name AND prrelid = $2";

const SLOT: &str = "SELECT coalesce(database = current_database(), false),
        CASE WHEN wal_status <> 'lost' AND restart_lsn IS NOT NULL THEN confirmed_flush_lsn::text END
    FROM pg_replication_slots WHERE slot_name = $1::text::name";

/// Changes with the publication's settings, and with each table that it gains.
const STATE: &str = "SELECT concat(p.xmin, '/', (SELECT sum(xmin::text::int8) FROM pg_publication_rel WHERE prpubid = p.oid))
    FROM pg_publication p WHERE pubname = $1::text::name";

/// The open transactions that may have written to a table before it was published as it is now. The slot's
/// `catalog_xmin` passes a change to the catalog only once every writer from before it has ended.
const EARLY_WRITERS: &str = "WITH locks AS (SELECT * FROM pg_locks WHERE granted)
    SELECT DISTINCT own.transactionid::text FROM pg_replication_slots, pg_publication p
        JOIN pg_publication_rel r ON prpubid = p.oid
        JOIN locks t ON t.relation = prrelid AND t.mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
            AND t.database = (SELECT oid FROM pg_database WHERE datname = current_database())
        JOIN locks own ON own.virtualtransaction = t.virtualtransaction AND own.locktype = 'transactionid'
    WHERE slot_name = $1::text::name AND pubname = slot_name
        AND (age(p.xmin) BETWEEN 0 AND age(catalog_xmin) OR age(r.xmin) BETWEEN 0 AND age(catalog_xmin))";

const ANY_IS_OPEN: &str = "SELECT EXISTS (SELECT FROM pg_locks WHERE transactionid::text = ANY($1) AND mode = 'ExclusiveLock' AND granted)";

const OPEN_POLL: Duration = Duration::from_millis(20);

/// Has the publication `name` include every change to these tables.
pub(crate) async fn publish(database: &Connection, name: &str, layouts: &[Layout]) -> Result<()> {
    let found = database.query_opt(PUBLISHES_ALL, &[&name]).await?;
    let mut is_whole = found.as_ref().is_none_or(|it| it.get(0));
    let mut missing = Vec::new();
    for layout in layouts {
        match database.query_opt(PUBLISHED, &[&name, &layout.oid]).await? {
            Some(published) => is_whole &= published.get::<_, bool>(0),
            None => missing.push(layout.name.as_str()),
        }
    }
    ensure!(is_whole, "the publication {name} leaves out some changes, rows or columns: drop it");
    if missing.is_empty() {
        return Ok(());
    }
    let tables = missing.join(", ");
    let command = if found.is_some() {
        format!("ALTER PUBLICATION {name} ADD TABLE {tables}")
    } else {
        // A slot cannot decode what is older than its publication.
        drop_lasting(database, name).await?;
        format!("CREATE PUBLICATION {name} FOR TABLE {tables}")
    };
    // The stream would lack what an open transaction had written before.
    let locked = format!("SET LOCAL lock_timeout = '1s'; LOCK {tables} IN SHARE MODE; {command}");
    database.batch_execute(&locked).await.map_err(|error| {
        let is_locked = error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE);
        let advice = if is_locked { ", so cancel any commit that waits for this feed" } else { "" };
        anyhow::Error::new(error).context(format!("cannot run `{command}`{advice}"))
    })
}

/// Takes the tables out of the publication whose updates and deletions it makes fail, as after the loss of a key.
pub(crate) async fn withdraw_harmed(database: &Connection, name: &str) -> Result<()> {
    let harmed = format!(
        "SELECT c.oid::regclass::text FROM pg_publication own JOIN pg_publication_rel ON prpubid = own.oid
        JOIN pg_class c ON c.oid = prrelid WHERE own.pubname = $1::text::name AND relkind = 'r' AND {HARM} IS NOT NULL"
    );
    for table in database.query(&harmed, &[&name]).await? {
        let command =
            format!("ALTER PUBLICATION {name} DROP TABLE ONLY {}", table.get::<_, &str>(0));
        match database.batch_execute(&format!("SET LOCAL lock_timeout = '1s'; {command}")).await {
            Ok(()) => {
                tracing::warn!("ran `{command}`, or that table's updates and deletions would fail")
            }
            Err(error) => tracing::error!(
                "that table's updates and deletions fail until you run `{command}`: {:#}",
                anyhow::Error::new(error)
            ),
        }
    }
    Ok(())
}

pub(crate) async fn state_of_publication(database: &Connection, name: &str) -> Result<String> {
    Ok(database.query_one(STATE, &[&name]).await?.get(0))
}

/// The stream lacks what a transaction wrote to a table before somebody published it, so a snapshot must show that.
pub(crate) async fn outwait_early_writers(database: &Connection, name: &str) -> Result<()> {
    let writers = promptly(async { Ok(database.query(EARLY_WRITERS, &[&name]).await?) }).await?;
    let writers = Vec::from_iter(writers.iter().map(|it| it.get::<_, &str>(0)));
    let mut warn_at = Instant::now() + Duration::from_secs(1);
    while promptly(async { Ok(database.query_one(ANY_IS_OPEN, &[&writers]).await?.get(0)) }).await?
    {
        if Instant::now() >= warn_at {
            warn_at += Duration::from_secs(60);
            tracing::warn!(
                "waiting for the transactions {}, which may be older than the publication, so \
                 cancel any commit that waits for this feed",
                writers.join(", ")
            );
        }
        sleep(OPEN_POLL).await;
    }
    Ok(())
}

pub(crate) async fn drop_lasting(database: &Connection, name: &str) -> Result<()> {
    let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
        WHERE slot_name = $1::text::name AND database = current_database()";
    Ok(database.execute(drop, &[&name]).await.map(|_| ())?)
}

/// Makes the lasting slot if it is missing or lost, and says where it is.
pub(crate) async fn lasting(database: &Connection, name: &str) -> Result<Lsn> {
    if let Some(slot) = database.query_opt(SLOT, &[&name]).await? {
        ensure!(
            slot.get::<_, bool>(0),
            "the slot {name} is another database's: give the source another name"
        );
        if let Some(lsn) = slot.get::<_, Option<&str>>(1) {
            return Ok(lsn.parse()?);
        }
        drop_lasting(database, name).await?;
    }
    tracing::info!(
        "making the slot {name}. That waits for every open transaction, even one that waits for this feed"
    );
    let draft = temporary(name);
    let create = "SELECT pg_create_logical_replication_slot($1::text::name, 'pgoutput', true)";
    database.execute(create, &[&draft]).await?;
    // The slot lacks what has committed while it was being made, so that must be visible first.
    // Only a transaction's own id is surely above those that are running.
    let newest = database.query_one("SELECT pg_current_xact_id()::text", &[]).await?;
    let newest: u64 = newest.get::<_, &str>(0).parse()?;
    while Visible::to(database).await?.oldest < newest {
        sleep(Duration::from_millis(20)).await;
    }
    let keep = "SELECT lsn::text FROM pg_copy_logical_replication_slot($1::text::name, $2::text::name, false)";
    let kept = database.query_one(keep, &[&draft, &name]).await?;
    drop_lasting(database, &draft).await?;
    Ok(kept.get::<_, &str>(0).parse()?)
}

fn temporary(name: &str) -> String {
    format!("{name:.50}_{:08x}", rand::random::<u32>())
}

/// Streams from a copy of the lasting slot, which must still be at `from`.
pub(crate) async fn start(wire: &mut Wire, name: &str, from: Lsn) -> Result<()> {
    let copy = temporary(name);
    let statements = format!(
        "SET wal_sender_timeout = '{SENDER_TIMEOUT}';
        SELECT lsn FROM pg_copy_logical_replication_slot('{name}', '{copy}', true)"
    );
    let at: Lsn = wire.query(&statements).await?.parse()?;
    ensure!(at == from, "another feed has moved the slot {name}");
    let options = format!("proto_version '1', publication_names '{name}'");
    wire.start(&format!("START_REPLICATION SLOT {copy} LOGICAL {from} ({options})")).await
}

/// How far the lasting slot may be moved.
#[derive(Default)]
pub(crate) struct Horizon {
    /// The commits that have not been seen to be visible, in order.
    commits: VecDeque<(u32, Lsn)>,
    received: Lsn,
}

impl Horizon {
    pub(crate) fn note(&mut self, step: &Step) {
        self.commits.extend(step.commit);
        self.received = self.received.max(step.end);
    }

    /// Every commit before this place is visible, or concerns no mapped table.
    fn given(&mut self, visible: &Visible) -> Lsn {
        self.commits.retain(|&(xid, _)| !visible.shows(xid));
        self.commits.front().map_or(self.received, |&(_, begins)| begins)
    }
}

/// Moves the lasting slot along, also while no mapped table changes, so that it keeps little of the log.
pub(crate) async fn keep_moving(
    database: &Connection,
    name: &str,
    mut at: Lsn,
    horizon: &Mutex<Horizon>,
) -> Result<()> {
    loop {
        sleep(MOVE_EVERY).await;
        let visible = timeout(TIMEOUT, Visible::to(database)).await;
        let visible = visible.context("PostgreSQL does not answer")??;
        let to = horizon.lock().given(&visible);
        if to > at {
            let advance = format!("SELECT pg_replication_slot_advance('{name}', '{to}')");
            database
                .batch_execute(&advance)
                .await
                .with_context(|| format!("cannot move the slot {name}"))?;
            at = to;
        }
    }
}

//! The stream of committed transactions, in version 1 of the protocol of `pgoutput`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use inforce_api::Lsn;
use tokio::time::timeout;

use crate::history::Witness;
use crate::wire::Inbox;

/// The feed asks for a sign of life every second.
const SILENCE: Duration = Duration::from_secs(30);

/// A table, as the stream last described it.
pub(crate) struct Relation {
    /// Each one's name, its type, and whether it is part of the replica identity.
    pub(crate) columns: Vec<(String, u32, bool)>,
}

pub(crate) enum Value {
    Null,
    /// A large value that an update has left alone.
    Unchanged,
    Text(Bytes),
}

pub(crate) enum RowChange {
    /// An insertion has no `old`, and a deletion no `new`. Only the replica identity counts in `old`,
    /// and an update leaves it out if that is the same in `new`.
    Row {
        oid: u32,
        relation: Arc<Relation>,
        is_new: bool,
        old: Option<Vec<Value>>,
        new: Option<Vec<Value>>,
    },
    Truncate(u32),
}

/// The stream has come to `end`, by a transaction or by nothing that concerns the source.
pub(crate) struct Step {
    /// The transaction's id, and where its commit record begins.
    pub(crate) commit: Option<(u32, Lsn)>,
    pub(crate) changes: Vec<RowChange>,
    pub(crate) end: Lsn,
    /// When it committed, in PostgreSQL's microseconds, or else 0.
    time: u64,
}

impl Step {
    pub(crate) fn witness(&self) -> Witness {
        Witness { end: self.end, time: self.time }
    }
}

pub(crate) struct Stream {
    inbox: Inbox,
    /// Those of the mapped tables.
    oids: Vec<u32>,
    relations: HashMap<u32, Arc<Relation>>,
    open: Option<(u32, Vec<RowChange>)>,
}

impl Stream {
    pub(crate) fn new(inbox: Inbox, oids: Vec<u32>) -> Self {
        Self { inbox, oids, relations: HashMap::new(), open: None }
    }

    pub(crate) async fn next(&mut self) -> Result<Step> {
        loop {
            let next = timeout(SILENCE, self.inbox.next()).await;
            let (tag, mut body) = next.context("PostgreSQL's stream has fallen silent")??;
            ensure!(tag == b'd', "PostgreSQL has ended the stream");
            match body.try_get_u8()? {
                // In the middle of a transaction it may name a place beyond changes that are still to come.
                b'k' if self.open.is_some() => {}
                b'k' => {
                    let end = Lsn(body.try_get_u64()?);
                    return Ok(Step { commit: None, changes: Vec::new(), end, time: 0 });
                }
                b'w' => {
                    take(&mut body, 24)?;
                    if let Some(step) = self.take_in(body)? {
                        return Ok(step);
                    }
                }
                other => bail!("the stream has a message of the unknown kind {other}"),
            }
        }
    }

    fn take_in(&mut self, mut message: Bytes) -> Result<Option<Step>> {
        const OUTSIDE: &str = "the stream has a change outside any transaction";
        match message.try_get_u8()? {
            b'B' => {
                take(&mut message, 16)?;
                self.open = Some((message.try_get_u32()?, Vec::new()));
            }
            b'C' => {
                message.try_get_u8()?;
                let (xid, changes) = self.open.take().context(OUTSIDE)?;
                let commit = Some((xid, Lsn(message.try_get_u64()?)));
                let end = Lsn(message.try_get_u64()?);
                return Ok(Some(Step { commit, changes, end, time: message.try_get_u64()? }));
            }
            b'R' => {
                let oid = message.try_get_u32()?;
                self.relations.insert(oid, relation(message)?.into());
            }
            kind @ (b'I' | b'U' | b'D') => {
                let oid = message.try_get_u32()?;
                if self.oids.contains(&oid) {
                    let relation = self.relations.get(&oid).context("a table is not described")?;
                    let mut old = None;
                    let mut new = None;
                    while message.has_remaining() {
                        let side = if message.get_u8() == b'N' { &mut new } else { &mut old };
                        *side = Some(values(&mut message)?);
                    }
                    let relation = Arc::clone(relation);
                    let change = RowChange::Row { oid, relation, is_new: kind == b'I', old, new };
                    self.open.as_mut().context(OUTSIDE)?.1.push(change);
                }
            }
            b'T' => {
                let tables = message.try_get_u32()?;
                message.try_get_u8()?;
                for _ in 0..tables {
                    let change = RowChange::Truncate(message.try_get_u32()?);
                    self.open.as_mut().context(OUTSIDE)?.1.push(change);
                }
            }
            // An origin, and the name of a type.
            b'O' | b'Y' => {}
            other => bail!("the stream has a change of the unknown kind {other}"),
        }
        Ok(None)
    }
}

fn relation(mut message: Bytes) -> Result<Relation> {
    let _names = [text(&mut message)?, text(&mut message)?];
    let _identity = message.try_get_u8()?;
    let count = message.try_get_u16()?;
    let mut column = || {
        let is_key = message.try_get_u8()? & 1 == 1;
        let column = (text(&mut message)?, message.try_get_u32()?, is_key);
        take(&mut message, 4).map(|_| column)
    };
    Ok(Relation { columns: (0..count).map(|_| column()).collect::<Result<_>>()? })
}

fn values(message: &mut Bytes) -> Result<Vec<Value>> {
    let count = message.try_get_u16()?;
    let mut value = || match message.try_get_u8()? {
        b'n' => Ok(Value::Null),
        b'u' => Ok(Value::Unchanged),
        b't' => {
            let length = message.try_get_u32()? as usize;
            take(message, length).map(Value::Text)
        }
        other => bail!("the stream has a value of the unknown kind {other}"),
    };
    (0..count).map(|_| value()).collect()
}

fn text(message: &mut Bytes) -> Result<String> {
    let length = message.iter().position(|&it| it == 0).unwrap_or(message.len());
    Ok(String::from_utf8_lossy(&take(message, length + 1)?[..length]).into_owned())
}

fn take(message: &mut Bytes, bytes: usize) -> Result<Bytes> {
    ensure!(bytes <= message.len(), "a message of the stream is cut short");
    Ok(message.split_to(bytes))
}

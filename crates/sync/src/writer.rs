//! Writes a source's changes to its store, each request behind an advance of its cursor.
//!
//! [`delivery`] decides what goes in which request. A tuple that the nodes refuse is set aside, counted as
//! a bad row, and tried again later.

mod delivery;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use inforce_api::client::{Client, Error};
use inforce_api::{
    Change, Lsn, Name, OldCondition, Outcome, SourceQuery, SourceRelations, WriteRequest,
};
use inforce_protocol::{Position, Token};
use tokio::time::sleep;

use self::delivery::{Limits, deliver};
use crate::source::Source;
use crate::tuples::{Changes, End, Key, NAMED, Tuples, Wanted};

/// No number of bad rows keeps a sound block from being sent. Later revocations wait behind the rest.
const FIRST_TRY: Limits = Limits { protective: usize::MAX, others: 1_000 };
const RETRY: Limits = Limits { protective: 40, others: 40 };

/// Why a tuple is set aside that the nodes have not seen.
const UNTRIED: &str = "it waits behind many that are refused";

/// The tuples that one retry takes. Revocations wait behind it.
const RETRIED: usize = 1_000;

/// After this long the feed starts again, well before the nodes forget a request's key.
const PATIENCE: Duration = Duration::from_secs(600);

pub(crate) struct Writer<'a> {
    source: &'a Source,
    /// Bound to the history of the claim.
    pub(crate) nodes: Client,
    pub(crate) claim: Position,
    /// That of the latest write.
    pub(crate) token: Token,
    /// What each request says of its place in the database's history.
    pub(crate) mark: Option<Name>,
    lsn: Lsn,
    /// The tuples that the nodes have refused, and why.
    refused: BTreeMap<Key, String>,
    /// Where the next retry goes on.
    retried: Bound<Key>,
}

impl<'a> Writer<'a> {
    /// Makes this feed the only one that may write.
    pub(crate) async fn claim(source: &'a Source, nodes: &Client) -> Result<Self> {
        let store = source.store.clone();
        let relations = source.relations()?;
        let request = WriteRequest::new(vec![Change::ClaimSource {
            source: source.name(),
            store,
            relations,
            mapping: Some(source.mapping()),
        }]);
        let reply = nodes.write(&request).await.context("cannot claim the source")?;
        Ok(Self {
            source,
            nodes: nodes.in_history(reply.token.origin),
            claim: reply.position,
            token: reply.token,
            mark: None,
            lsn: Lsn(0),
            refused: BTreeMap::new(),
            retried: Bound::Unbounded,
        })
    }

    pub(crate) fn refused(&self) -> u64 {
        self.refused.len() as u64
    }

    /// Which of the source's relations grant, and which deny, under the models that answer now.
    pub(crate) async fn relations(&self) -> Result<SourceRelations> {
        Ok(self.nodes.source_relations(&SourceQuery { source: self.source.name() }).await?)
    }

    /// The tuples that the nodes have refused, and why.
    pub(crate) fn refusals(&self) -> impl Iterator<Item = (&Key, &str)> {
        self.refused.iter().map(|(key, cause)| (key, cause.as_str()))
    }

    /// Returns once `changes`, which take the source to `lsn`, are in force.
    pub(crate) async fn write(&mut self, changes: Changes, lsn: Lsn) -> Result<()> {
        self.write_within(changes, lsn, FIRST_TRY).await.map(drop)
    }

    /// Tries some of the refused tuples again. It returns whether the next retry should follow at once.
    pub(crate) async fn retry(&mut self, tuples: &Tuples) -> Result<bool> {
        let from = std::mem::replace(&mut self.retried, Bound::Unbounded);
        let keys = self.refused.range((from, Bound::Unbounded)).take(RETRIED);
        let wanted = Vec::from_iter(keys.map(|(key, _)| (key.clone(), tuples.end_of(key))));
        if let Some((last, _)) = wanted.get(RETRIED - 1) {
            self.retried = Bound::Excluded(last.clone());
        }
        let before = self.refused();
        let changes = Changes { wanted, ..Changes::default() };
        if let Some(untried) = self.write_within(changes, self.lsn, RETRY).await? {
            self.retried = Bound::Included(untried);
        }
        Ok(self.refused() < before || self.refusals().any(|(_, cause)| cause == UNTRIED))
    }

    /// Returns the first tuple that it has left untried.
    async fn write_within(
        &mut self,
        mut changes: Changes,
        lsn: Lsn,
        limits: Limits,
    ) -> Result<Option<Key>> {
        let known = changes.wanted.iter().filter_map(|(key, _)| self.refused.remove_entry(key));
        let mut known = BTreeMap::from_iter(known);
        for key in known.keys() {
            // The store does not have what its rows gave before.
            changes.lengthened.remove(key);
            changes.repeated.remove(key);
        }
        let sent = deliver(self, changes, lsn, limits).await?;
        self.token = sent.token.unwrap_or(self.token);
        self.lsn = lsn;
        let mut named = 0;
        for (key, cause) in sent.refused {
            if known.get(&key).is_none_or(|it| it == UNTRIED) && named < NAMED {
                named += 1;
                tracing::error!(tuple = ?key.to_string(), "bad row: the nodes refuse its tuple: {cause}");
            }
            self.refused.insert(key, cause);
        }
        for key in &sent.untried {
            self.refused.insert(key.clone(), known.remove(key).unwrap_or_else(|| UNTRIED.into()));
        }
        Ok(sent.untried.into_iter().min())
    }

    /// No later request may be sent while this one's outcome is unknown, except under a new claim.
    async fn request(&self, changes: &[Wanted], lsn: Lsn) -> Result<Token, Error> {
        let advance = Change::AdvanceSource {
            source: self.source.name(),
            claim: self.claim,
            lsn,
            mark: self.mark.clone(),
        };
        let request = WriteRequest::new(
            [advance].into_iter().chain(changes.iter().map(|it| self.change(it))).collect(),
        );
        let began = Instant::now();
        let mut is_in_doubt = false;
        loop {
            match self.nodes.write(&request).await {
                Ok(reply) => return Ok(reply.token),
                Err(error) if error.is_retryable() && began.elapsed() < PATIENCE => {
                    is_in_doubt |= error.outcome() == Outcome::Unknown;
                    tracing::warn!("cannot write to the store yet: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
                Err(error) => return Err(if is_in_doubt { error.after_doubt() } else { error }),
            }
        }
    }

    fn change(&self, (key, end): &Wanted) -> Change {
        let store = self.source.store.clone();
        let [user, relation, object] =
            key.names().map(|it| Name::new(it).expect("a key holds names"));
        match *end {
            Some(End::TOMBSTONE) => Change::WriteTuple {
                store,
                user,
                relation,
                object,
                model: None,
                expires_at: None,
                strict: false,
                condition: None,
                old_condition: OldCondition::Remove,
                tombstone: true,
            },
            Some(end) => Change::write_tuple_if(
                store,
                [user, relation, object],
                end.time(),
                None,
                OldCondition::Remove,
            ),
            None => Change::DeleteTuple { store, user, relation, object, strict: false },
        }
    }
}

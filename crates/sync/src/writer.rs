//! Writes a source's changes to its store, each request behind an advance of its cursor.
//!
//! Changes go in one request, and so apply at one position, unless there are too many or the nodes
//! refuse some. They are then put in an order in which nobody is let in on the way whom both the old
//! state and the new keep out: first what only takes access away, and last what only gives it. A tuple
//! that the nodes refuse is set aside, counted as a bad row, and tried again later. If its old expiry
//! would give access for too long, it is deleted meanwhile.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use foldhash::HashSet;
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::client::{Client, Error};
use inforce_api::{
    Change, Lsn, MAX_CHANGES, MAX_REQUEST_BYTES, Name, OldCondition, Outcome, Problem, ProblemKind,
    SourceQuery, SourceRelations, WriteRequest,
};
use inforce_protocol::{Position, Token};
use tokio::time::sleep;

use crate::source::Source;
use crate::tuples::{Changes, End, Key, NAMED, Tuples, Wanted};

/// The changes in each request of something that does not fit in one.
const PIECE: usize = 1_500;
const PIECES_IN_FLIGHT: usize = 4;

/// What JSON adds to a change's names, at most.
const BYTES_A_CHANGE: usize = 200;

/// The refusals after which a request's culprits are no longer looked for.
const MAX_REFUSALS: usize = 40;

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

/// What has become of some changes.
#[derive(Default)]
struct Sent {
    token: Option<Token>,
    refused: Vec<(Key, String)>,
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
        let Changes { wanted: mut changes, shortened } = changes;
        let mut known = BTreeMap::new();
        known.extend(changes.iter().filter_map(|(key, _)| self.refused.remove_entry(key)));
        // Quotes and backslashes double.
        let bytes =
            |(key, _): &Wanted| 2 * (key.bytes() + self.source.store.len()) + BYTES_A_CHANGE;
        let mut sent = Vec::new();
        if changes.len() >= MAX_CHANGES
            || changes.iter().map(bytes).sum::<usize>() > MAX_REQUEST_BYTES
        {
            tracing::info!(
                "{} changes do not fit in one request, so removals go first",
                changes.len()
            );
            for phase in self.in_phases(std::mem::take(&mut changes)).await? {
                let pieces = stream::iter(phase.chunks(PIECE))
                    .map(|it| self.send(it.to_vec(), &shortened, self.lsn));
                sent.extend(
                    pieces.buffer_unordered(PIECES_IN_FLIGHT).try_collect::<Vec<_>>().await?,
                );
            }
        }
        sent.push(self.send(changes, &shortened, lsn).await?);
        self.token = sent.iter().rev().find_map(|it| it.token).unwrap_or(self.token);
        self.lsn = lsn;
        let mut named = 0;
        for (key, cause) in sent.into_iter().flat_map(|it| it.refused) {
            if !known.contains_key(&key) && named < NAMED {
                named += 1;
                tracing::error!(tuple = ?key.to_string(), "bad row: the nodes refuse its tuple: {cause}");
            }
            self.refused.insert(key, cause);
        }
        Ok(())
    }

    /// Tries some of the refused tuples again. It returns whether any was taken.
    pub(crate) async fn retry(&mut self, tuples: &Tuples) -> Result<bool> {
        let from = std::mem::replace(&mut self.retried, Bound::Unbounded);
        let keys = self.refused.range((from, Bound::Unbounded)).take(RETRIED);
        let changes = Vec::from_iter(keys.map(|(key, _)| (key.clone(), tuples.end_of(key))));
        if let Some((last, _)) = changes.get(RETRIED - 1) {
            self.retried = Bound::Excluded(last.clone());
        }
        let before = self.refused();
        self.write(Changes { wanted: changes, ..Changes::default() }, self.lsn).await?;
        Ok(self.refused() < before)
    }

    /// Those that only take access away, those that may do either, and those that only give it.
    async fn in_phases(&self, changes: Vec<Wanted>) -> Result<[Vec<Wanted>; 3]> {
        let relations =
            self.nodes.source_relations(&SourceQuery { source: self.source.name() }).await?;
        let mut phases = <[Vec<Wanted>; 3]>::default();
        for (key, end) in changes {
            let phase = match grants_and_denies(&relations, &key) {
                (true, true) => 1,
                (_, is_block) if is_block == end.is_some() => 0,
                _ => 2,
            };
            phases[phase].push((key, end));
        }
        Ok(phases)
    }

    /// The deletions that take the place of `refused` writes: of each tuple that has ended, and of each
    /// that is to end sooner and can only give access.
    async fn stand_ins(&self, refused: &[Wanted], shortened: &HashSet<Key>) -> Result<Vec<Wanted>> {
        let relations =
            self.nodes.source_relations(&SourceQuery { source: self.source.name() }).await?;
        let now = Some(End::at(self.nodes.time().await?));
        let only_grants = |key| grants_and_denies(&relations, key) == (true, false);
        let must_go = refused
            .iter()
            .filter(|(key, end)| *end <= now || (shortened.contains(key) && only_grants(key)));
        Ok(must_go.map(|(key, _)| (key.clone(), None)).collect())
    }

    /// Sends what fits in one request, without whatever the nodes refuse.
    async fn send(&self, changes: Vec<Wanted>, shortened: &HashSet<Key>, lsn: Lsn) -> Result<Sent> {
        let mut sent = Sent::default();
        let mut refusals = 0;
        let mut pieces = vec![changes];
        while let Some(mut piece) = pieces.pop() {
            let problem =
                match self.request(&piece, if pieces.is_empty() { lsn } else { self.lsn }).await {
                    Ok(token) => {
                        sent.token = Some(token);
                        continue;
                    }
                    Err(Error::Problem(it))
                        if may_be_one_tuples(&it) && piece.iter().any(|it| it.1.is_some()) =>
                    {
                        it
                    }
                    Err(error) => return Err(error).context("cannot write to the store"),
                };
            refusals += 1;
            let (named, cause) = culprit(&problem.detail);
            let named = named
                .and_then(|it| piece.get(it))
                .filter(|it| it.1.is_some())
                .map(|it| it.0.clone());
            if named.is_none() && piece.len() > 1 && refusals < MAX_REFUSALS {
                let mut first = self.in_phases(piece).await?.concat();
                pieces.extend([first.split_off(first.len() / 2), first]);
                continue;
            }
            let is_refused = |(key, end): &mut Wanted| match named
                .as_ref()
                .filter(|_| refusals < MAX_REFUSALS)
            {
                Some(named) if problem.kind == ProblemKind::InvalidTuple => {
                    end.is_some() && key.label() == named.label()
                }
                Some(named) => key == named,
                None => end.is_some(),
            };
            let refused = Vec::from_iter(piece.extract_if(.., is_refused));
            if refused.iter().any(|it| it.1 != Some(End::NEVER)) {
                piece.extend(self.stand_ins(&refused, shortened).await?);
            }
            sent.refused.extend(refused.into_iter().map(|(key, _)| (key, cause.to_owned())));
            pieces.push(piece);
        }
        Ok(sent)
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
        match end {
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

/// Whether a tuple can give access, and whether it can take it away.
fn grants_and_denies(relations: &SourceRelations, key: &Key) -> (bool, bool) {
    let [.., relation, kind] = key.label();
    let is_among = |all: &[Name]| all.iter().any(|it| it.split_once('#') == Some((kind, relation)));
    (is_among(&relations.can_grant), is_among(&relations.can_deny))
}

/// Whether the request might be taken without some of its tuples.
fn may_be_one_tuples(problem: &Problem) -> bool {
    use ProblemKind::{BadRequest, Conflict, InvalidTuple, NoRoom};
    problem.outcome == Outcome::NotApplied
        && matches!(problem.kind, InvalidTuple | Conflict | NoRoom | BadRequest)
}

/// The change that a refusal names, not counting the advance, and the rest of its words.
fn culprit(detail: &str) -> (Option<usize>, &str) {
    let named = detail.strip_prefix("change ").and_then(|it| it.split_once(": "));
    named.map_or((None, detail), |(index, cause)| {
        (index.parse::<usize>().ok().and_then(|it| it.checked_sub(1)), cause)
    })
}

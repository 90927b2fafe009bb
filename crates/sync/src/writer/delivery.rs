//! Gets some changes to the nodes so that nobody is let in on the way whom both the old state and the
//! new keep out.
//!
//! They go in one request, without the few tuples that the nodes refuse. If they are too many, or the
//! refusals are, they go in the order of their [`Effect`]. What only takes access away may be cut
//! anywhere, and so may what only gives it. What may do either goes in one request. Failing that, each
//! of its tuples first becomes a tombstone, which only takes, and its real change then only gives.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::client::Error;
use inforce_api::{
    Lsn, MAX_CHANGES, MAX_REQUEST_BYTES, Outcome, Problem, ProblemKind, SourceRelations,
};
use inforce_protocol::Token;
use tokio::sync::OnceCell;

use super::Writer;
use crate::effect::Effect;
use crate::tuples::{Changes, End, Key, Wanted};

/// The changes in each request of something that does not go in one.
const PIECE: usize = 1_500;
const PIECES_IN_FLIGHT: usize = 4;

/// What JSON adds to a change's names, at most.
const BYTES_A_CHANGE: usize = 200;

/// How often changes are sent whole, each time without what was refused. Their removals wait for that.
const WHOLE_TRIES: usize = 4;

/// After so many refusals, one step of a delivery leaves its other writes for later.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// For those that may keep somebody out.
    pub(super) protective: usize,
    pub(super) others: usize,
}

/// What has become of some changes.
#[derive(Default)]
pub(super) struct Sent {
    pub(super) token: Option<Token>,
    pub(super) refused: Vec<(Key, String)>,
    /// The writes that were left for later.
    pub(super) untried: Vec<Key>,
}

impl Sent {
    fn merge(&mut self, mut later: Self) {
        self.token = later.token.or(self.token);
        self.refused.append(&mut later.refused);
        self.untried.append(&mut later.untried);
    }
}

/// Why a request has changed nothing, if it might be taken without some of its writes.
struct Refusal {
    kind: ProblemKind,
    cause: String,
    /// The write that is to blame, if that is known.
    culprit: Option<Key>,
}

struct Delivery<'a> {
    writer: &'a Writer<'a>,
    /// Without its `wanted`.
    changes: Changes,
    /// The source's relations and the nodes' time, which most deliveries do not need.
    facts: OnceCell<(SourceRelations, End)>,
}

/// Returns once all of `changes` that the nodes take are in force, and the source is at `lsn`.
pub(super) async fn deliver(
    writer: &Writer<'_>,
    mut changes: Changes,
    lsn: Lsn,
    limits: Limits,
) -> Result<Sent> {
    let wanted = std::mem::take(&mut changes.wanted);
    let delivery = Delivery { writer, changes, facts: OnceCell::new() };
    let mut sent = Sent::default();
    if !delivery.fit_in_one(&wanted) {
        tracing::info!("{} changes do not fit in one request, so removals go first", wanted.len());
    }
    if let Some(rest) = delivery.whole(wanted, lsn, &mut sent).await? {
        delivery.in_order(rest, limits, &mut sent).await?;
        delivery.send(&[], lsn, &mut sent).await?;
    }
    Ok(sent)
}

impl Delivery<'_> {
    fn fit_in_one(&self, changes: &[Wanted]) -> bool {
        // Quotes and backslashes double.
        let bytes =
            |(key, _): &Wanted| 2 * (key.bytes() + self.writer.source.store.len()) + BYTES_A_CHANGE;
        changes.len() < MAX_CHANGES && changes.iter().map(bytes).sum::<usize>() <= MAX_REQUEST_BYTES
    }

    async fn facts(&self) -> Result<&(SourceRelations, End)> {
        let ask = || async {
            anyhow::Ok((self.writer.relations().await?, End::at(self.writer.nodes.time().await?)))
        };
        self.facts.get_or_try_init(ask).await
    }

    /// Applies `changes` at one position, or else none of them, and then returns those still to be sent.
    async fn whole(
        &self,
        mut changes: Vec<Wanted>,
        lsn: Lsn,
        sent: &mut Sent,
    ) -> Result<Option<Vec<Wanted>>> {
        for _ in 0..WHOLE_TRIES {
            if !self.fit_in_one(&changes) {
                break;
            }
            let Some(refusal) = self.send(&changes, lsn, sent).await? else { return Ok(None) };
            if self.set_aside(&refusal, &mut changes, sent).await? == 0 {
                break;
            }
        }
        Ok(Some(changes))
    }

    async fn in_order(&self, changes: Vec<Wanted>, limits: Limits, sent: &mut Sent) -> Result<()> {
        let (relations, _) = self.facts().await?;
        let [mut removals, mut blocks, mut either, mut gives] = <[Vec<Wanted>; 4]>::default();
        for change in changes {
            match self.changes.effect_of(&change, relations) {
                // The nodes refuse none of these, so they wait for no search.
                Effect::Takes if change.1.is_none() => removals.push(change),
                Effect::Takes => blocks.push(change),
                Effect::Either => either.push(change),
                Effect::Gives => gives.push(change),
            }
        }
        for takes in [removals, blocks] {
            sent.merge(self.in_pieces(takes, limits.protective).await?);
        }
        if !either.is_empty()
            && let Some(either) = self.whole(either, self.writer.lsn, sent).await?
        {
            let tombstones = either.iter().map(|(key, _)| (key.clone(), Some(End::TOMBSTONE)));
            // One that is refused is reported with its real change.
            self.in_pieces(tombstones.collect(), limits.others).await?;
            sent.merge(self.in_pieces(either, limits.protective).await?);
        }
        sent.merge(self.in_pieces(gives, limits.others).await?);
        Ok(())
    }

    /// Sends changes that are safe in any order.
    async fn in_pieces(&self, mut changes: Vec<Wanted>, refusals: usize) -> Result<Sent> {
        // What is left untried is then the last, and a retry can go on from there.
        changes.sort_unstable();
        let refusals_left = AtomicUsize::new(refusals);
        let pieces = changes.chunks(PIECE).map(|it| self.sift(it.to_vec(), &refusals_left));
        let all = stream::iter(pieces).buffer_unordered(PIECES_IN_FLIGHT);
        let mut sent = Sent::default();
        all.try_collect::<Vec<_>>().await?.into_iter().for_each(|it| sent.merge(it));
        Ok(sent)
    }

    /// Halves what is refused, so that each bad row costs about one short request.
    async fn sift(&self, piece: Vec<Wanted>, refusals_left: &AtomicUsize) -> Result<Sent> {
        let mut sent = Sent::default();
        let mut pieces = vec![piece];
        while let Some(mut piece) = pieces.pop() {
            if refusals_left.load(Relaxed) == 0 {
                sent.untried.extend(piece.extract_if(.., |it| it.1.is_some()).map(|it| it.0));
            }
            if piece.is_empty() {
                continue;
            }
            let Some(refusal) = self.send(&piece, self.writer.lsn, &mut sent).await? else {
                continue;
            };
            if refusal.kind == ProblemKind::NoRoom && refusal.culprit.is_some() {
                piece.extend(pieces.drain(..).rev().flatten());
            }
            if self.set_aside(&refusal, &mut piece, &mut sent).await? <= 1 {
                refusals_left.store(refusals_left.load(Relaxed).saturating_sub(1), Relaxed);
                pieces.push(piece.split_off(piece.len() / 2));
            }
            pieces.push(piece);
        }
        Ok(sent)
    }

    /// Takes out of `changes` the culprit, and those that would be refused for the same cause, and
    /// returns how many. A deletion stands in for each that has ended, or would grant for too long.
    async fn set_aside(
        &self,
        Refusal { kind, cause, culprit }: &Refusal,
        changes: &mut Vec<Wanted>,
        sent: &mut Sent,
    ) -> Result<usize> {
        let Some(culprit) = culprit else { return Ok(0) };
        let is_alike = |key: &Key| {
            let Changes { shortened, lengthened, repeated, .. } = &self.changes;
            let sets = [shortened, lengthened, repeated];
            key.label() == culprit.label()
                && sets.iter().all(|it| it.contains(key) == it.contains(culprit))
        };
        let is_general = matches!(kind, ProblemKind::InvalidTuple | ProblemKind::NoRoom);
        let is_refused = |(key, end): &mut Wanted| {
            end.is_some() && (key == culprit || (is_general && is_alike(key)))
        };
        let refused = Vec::from_iter(changes.extract_if(.., is_refused));
        let (relations, now) = self.facts().await?;
        for change @ (key, end) in &refused {
            let grants_too_long = self.changes.shortened.contains(key)
                && self.changes.effect_of(change, relations) == Effect::Takes;
            changes.extend((*end <= Some(*now) || grants_too_long).then(|| (key.clone(), None)));
            sent.refused.push((key.clone(), cause.clone()));
        }
        Ok(refused.len())
    }

    /// One request. It fails unless that applies, or may do so without some of its writes.
    async fn send(&self, changes: &[Wanted], lsn: Lsn, sent: &mut Sent) -> Result<Option<Refusal>> {
        let error = match self.writer.request(changes, lsn).await {
            Ok(token) => {
                sent.token = Some(token);
                return Ok(None);
            }
            Err(error) => error,
        };
        match &error {
            Error::Problem(problem) if let Some(it) = Refusal::of(problem, changes) => Ok(Some(it)),
            _ => Err(error).context("cannot write to the store"),
        }
    }
}

impl Refusal {
    fn of(Problem { kind, outcome, detail, .. }: &Problem, changes: &[Wanted]) -> Option<Self> {
        use ProblemKind::{BadRequest, Conflict, Forbidden, InvalidTuple, NoRoom};
        if *outcome != Outcome::NotApplied {
            return None;
        }
        let is_write = |it: &&Wanted| it.1.is_some();
        let (culprit, cause) = match (named_change(detail), kind) {
            // The advance comes first.
            (Some((index, cause)), InvalidTuple | Conflict | NoRoom | BadRequest | Forbidden) => {
                (Some(changes.get(index.checked_sub(1)?).filter(is_write)?), cause)
            }
            (None, InvalidTuple | Conflict | NoRoom | BadRequest) => {
                let mut writes = changes.iter().filter(is_write);
                (Some(writes.next()?).filter(|_| writes.next().is_none()), detail.clone())
            }
            _ => return None,
        };
        Some(Self { kind: *kind, cause, culprit: culprit.map(|it| it.0.clone()) })
    }
}

/// The index of the change with which the words of a refusal begin, and the rest of them.
fn named_change(detail: &str) -> Option<(usize, String)> {
    let rest = detail.strip_prefix("change ")?;
    let (index, cause) = rest.split_at(rest.find(|it: char| !it.is_ascii_digit())?);
    Some((
        index.parse().ok()?,
        cause.strip_prefix(": ").map_or_else(|| format!("it{cause}"), str::to_owned),
    ))
}

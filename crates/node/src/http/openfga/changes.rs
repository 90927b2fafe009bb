//! OpenFGA's ReadChanges, from the audit trail: every tuple that came or went, for whatever reason.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use inforce_api::{
    AuditEntry, AuditQuery, BoundGroups, Change, Effect, FactKind, PageSize, Problem, StoreInfo,
    Timestamp, TupleEffects,
};
use inforce_audit::{ReadError, Reader};
use inforce_model::{DIRECTORY, Tuple};
use inforce_openfga::{Changes, Code, Failure, Operation, ReadChanges, TupleChange, TupleKey};
use inforce_protocol::{Origin, Position};
use parking_lot::Mutex;

use super::{Call, Reply};

/// Clients take an empty page for the end, so a search goes on through other stores' entries.
const SEARCH_TIME: Duration = Duration::from_secs(5);

/// An empty page repeats the token that it was given, since that tells clients to stop. But each poll
/// then searches from the same place, so one that takes this long moves the token on.
const IDLE_SEARCH_TIME: Duration = Duration::from_millis(100);

/// Decoding an entry takes as long for one page as for many. So whoever goes on within an entry has
/// this many of its changes read ahead, and that is done for so many readers.
const READ_AHEAD: usize = 10_000;
const MAX_READERS: usize = 8;

/// The changes that have been read ahead, the least recently read first.
#[derive(Default)]
pub(in crate::http) struct ReadAhead(Mutex<VecDeque<Arc<Stretch>>>);

/// Consecutive changes of one entry.
struct Stretch {
    /// The store's id, its binding, and the scope of the tokens.
    key: [String; 3],
    start: Cursor,
    changes: Vec<TupleChange>,
    /// The cursor after the last of them.
    end: Cursor,
}

/// A continuation token: the changes through `position` have been listed, and `listed` of those at
/// the next position.
#[derive(Clone, Copy, Default, PartialEq)]
struct Cursor {
    position: Position,
    listed: usize,
}

impl Cursor {
    /// A token holds its `scope`, outside which it would count other changes.
    fn parse(token: &str, scope: &str) -> Option<Self> {
        let (position, rest) = token.split_once('-')?;
        let (listed, _) = rest.split_once('-').filter(|&(_, its_scope)| its_scope == scope)?;
        Some(Self { position: Position(position.parse().ok()?), listed: listed.parse().ok()? })
    }

    fn token(self, scope: &str) -> String {
        format!("{}-{}-{scope}", self.position.0, self.listed)
    }
}

pub(super) async fn read(call: Call) -> Reply<Changes> {
    let query: ReadChanges = call.query()?;
    let pin = call.api.read(&call.caller).await?;
    let store = pin.info(call.path.find(&pin)?);
    let through = pin.position();
    drop(pin);
    let origin = call.api.leases.origin();
    let api = call.api.clone();
    let search = move |trail: &Reader| {
        Ok(Search { trail, read_ahead: &api.read_ahead, store, query, origin, through }.page())
    };
    call.api.consult(through, search).await?.map(Json)
}

struct Search<'a> {
    trail: &'a Reader,
    read_ahead: &'a ReadAhead,
    store: StoreInfo,
    query: ReadChanges,
    origin: Origin,
    /// Later entries may not be in force yet.
    through: Position,
}

impl Search<'_> {
    fn page(&self) -> Result<Changes, Failure> {
        let began = Instant::now();
        // Another history has other entries at the same positions, and another filter other counts.
        let mut scope =
            format!("{}-{}", self.origin, self.query.kind.as_deref().unwrap_or_default());
        // No entry lists the shared tuples that a store gains or loses with its binding.
        if let Some(BoundGroups { relation, prefix: Some(prefix), .. }) = &self.store.groups {
            let binding = blake3::hash(format!("{relation} {prefix}").as_bytes()).to_hex();
            scope = format!("{}-{scope}", &binding[..8]);
        }
        let start = self.start(&scope)?;
        let mut cursor = start;
        let mut changes = Vec::new();
        let size = self.query.page_size.get();
        let is_full = |changes: &Vec<_>| changes.len() == size;
        while cursor.position < self.through && !is_full(&changes) && began.elapsed() < SEARCH_TIME
        {
            if cursor.listed > 0 {
                let stretch = self.stretch_at(cursor, &scope)?;
                let rest = &stretch.changes[cursor.listed - stretch.start.listed..];
                let count = rest.len().min(size - changes.len());
                changes.extend_from_slice(&rest[..count]);
                let within = Cursor { listed: cursor.listed + count, ..cursor };
                cursor = if count < rest.len() { within } else { stretch.end };
                continue;
            }
            let page = self.trail.search(&self.after(cursor, size)).map_err(Problem::from)?;
            for entry in page.entries.iter().take_while(|entry| entry.position <= self.through) {
                self.take(entry, &mut cursor, &mut changes, size);
                if is_full(&changes) {
                    break;
                }
            }
            if !is_full(&changes) {
                let position = page.next.map_or(self.through, |next| next.min(self.through));
                cursor = Cursor { position, listed: 0 };
            }
        }
        let stays =
            changes.is_empty() && began.elapsed() < IDLE_SEARCH_TIME && !self.is_aging(start)?;
        let given = self.query.continuation_token.clone().unwrap_or_default();
        Ok(Changes {
            changes,
            continuation_token: if stays { given } else { cursor.token(&scope) },
        })
    }

    /// Some changes of the entry that `start` is within, among them the one that it points at.
    fn stretch_at(&self, start: Cursor, scope: &str) -> Result<Arc<Stretch>, Problem> {
        let key = [self.store.id.to_string(), format!("{:?}", self.store.groups), scope.to_owned()];
        let is_within = |it: &&Arc<Stretch>| {
            let listed = it.start.listed..it.start.listed + it.changes.len();
            it.key == key && it.start.position == start.position && listed.contains(&start.listed)
        };
        if let Some(stretch) = self.read_ahead.0.lock().iter().find(is_within) {
            return Ok(stretch.clone());
        }
        let limit = PageSize::try_from(1).expect("a page may have 1 row");
        let query = AuditQuery { limit, since: None, ..self.after(start, READ_AHEAD) };
        let mut end = Cursor { position: start.position.next(), listed: 0 };
        let mut changes = Vec::new();
        let entries = self.trail.search(&query)?.entries;
        if let Some(entry) = entries.first().filter(|entry| entry.position == end.position) {
            end = start;
            self.take(entry, &mut end, &mut changes, READ_AHEAD);
        }
        let stretch = Arc::new(Stretch { key, start, changes, end });
        let mut kept = self.read_ahead.0.lock();
        kept.retain(|it| it.key != stretch.key || it.end != start);
        kept.push_back(stretch.clone());
        if kept.len() > MAX_READERS {
            kept.pop_front();
        }
        Ok(stretch)
    }

    /// Whether an entry from over a day ago follows `cursor`. A token that stayed there for good would
    /// be refused once the trail was trimmed.
    fn is_aging(&self, cursor: Cursor) -> Result<bool, Problem> {
        let limit = PageSize::try_from(1).expect("a page may have 1 row");
        let next = AuditQuery {
            after: Some(cursor.position),
            limit,
            oldest_first: true,
            ..AuditQuery::default()
        };
        let yesterday = Timestamp::now() - Duration::from_secs(86_400);
        Ok(!self.trail.search(&AuditQuery { until: Some(yesterday), ..next })?.entries.is_empty())
    }

    fn start(&self, scope: &str) -> Result<Cursor, Failure> {
        let Some(token) = &self.query.continuation_token else { return Ok(Cursor::default()) };
        let advice = "pass the last token, with its `type`, or start again after a restore or a \
                      change of binding";
        let bad = || Code::InvalidContinuationToken.because(advice);
        let cursor =
            Cursor::parse(token, scope).filter(|it| it.position <= self.through).ok_or_else(bad)?;
        if cursor.position < self.trail.trimmed() {
            return Err(Problem::from(ReadError::Trimmed(self.trail.trimmed())).into());
        }
        Ok(cursor)
    }

    fn after(&self, Cursor { position, listed }: Cursor, size: usize) -> AuditQuery {
        let since = self.query.start_time.filter(|_| self.query.continuation_token.is_none());
        let after = Some(position);
        let limit = PageSize::default();
        let kind = self.query.kind.as_ref().map(|kind| format!("{kind}#")).unwrap_or_default();
        let label_prefix = format!("{}:{kind}", self.store.id);
        let has_groups = self.query.kind.as_deref().is_none_or(|kind| kind == "group");
        let groups =
            self.store.groups.as_ref().filter(|_| has_groups).and_then(|it| it.prefix.clone());
        // One more than a page holds shows whether the entry goes on.
        let most = size + 1;
        let only_tuples = Some(TupleEffects { label_prefix, groups, skipped: listed, most });
        AuditQuery { since, after, limit, only_tuples, oldest_first: true, ..AuditQuery::default() }
    }

    /// Adds as many of an entry's changes as fit in `size`, and moves the cursor past them.
    fn take(
        &self,
        entry: &AuditEntry,
        cursor: &mut Cursor,
        page: &mut Vec<TupleChange>,
        size: usize,
    ) {
        let skipped = if entry.position == cursor.position.next() { cursor.listed } else { 0 };
        let room = size - page.len();
        let before = page.len();
        let mut rest = self.changes(entry);
        page.extend(rest.by_ref().take(room));
        *cursor = match rest.next() {
            Some(_) => Cursor {
                position: entry.position.previous(),
                listed: skipped + page.len() - before,
            },
            None => Cursor { position: entry.position, listed: 0 },
        };
    }

    fn changes<'a>(&'a self, entry: &'a AuditEntry) -> impl Iterator<Item = TupleChange> + 'a {
        let conditions = entry.changes.iter().filter_map(|change| match change {
            Change::WriteTuple { store, user, relation, object, condition, .. }
                if **store == *self.store.id || *store == self.store.name =>
            {
                Some(([user, relation, object].map(|it| it.as_str()), condition))
            }
            _ => None,
        });
        let conditions = HashMap::<_, _>::from_iter(conditions);
        entry.effects.iter().flatten().filter_map(move |effect| {
            let Tuple { user, relation, object } = self.tuple(effect)?;
            let user = user.to_string();
            let relation = relation.to_owned();
            let object = object.to_string();
            let condition = conditions.get(&[&*user, &relation, &object]).filter(|_| effect.added);
            let condition = condition.and_then(|&it| it.clone());
            Some(TupleChange {
                tuple_key: TupleKey { user, relation, object, condition },
                operation: if effect.added { Operation::Write } else { Operation::Delete },
                timestamp: entry.time,
            })
        })
    }

    /// The tuple of an effect, if it is in the store and has the type that was asked for.
    fn tuple<'a>(&'a self, effect: &'a Effect) -> Option<Tuple<'a>> {
        let (store, mut tuple) = effect.tuple().filter(|_| effect.fact == FactKind::Tuple)?;
        if store == DIRECTORY {
            tuple.relation = &self.store.groups.as_ref()?.relation;
            tuple.user.relation = tuple.user.relation.and(Some(tuple.relation));
            return Some(tuple);
        }
        let is_wanted = self.query.kind.as_deref().is_none_or(|kind| kind == tuple.object.kind);
        (is_wanted && *store == *self.store.id).then_some(tuple)
    }
}

//! Searching and tailing the audit trail, a page at a time.

use std::cell::LazyCell;
use std::time::Instant;

use inforce_api::{
    AuditEntry, AuditOutcome, AuditPage, AuditQuery, Name, PageSize, StoreInfo, Timestamp, unix_ms,
};
use inforce_ledger::fold_subject;
use inforce_model::DIRECTORY;
use inforce_protocol::Position;
use memchr::memmem::Finder;

use crate::bloom::Probe;
use crate::entry::Filter;
use crate::past::tells_time;
use crate::segment::{ChainedRecord, Segment, SegmentMeta};
use crate::{ReadError, Reader, SegmentStore, entry};

/// A page ends, at the latest, with the entry that brings it to about this size: that of
/// 50,000 ordinary grants.
const PAGE_BYTES: usize = 6 << 20;

impl Reader {
    /// One page of the entries that match `query`.
    pub fn search(&self, query: &AuditQuery) -> Result<AuditPage, ReadError> {
        self.page(query, &[], &[])
    }

    /// The same, where what happened to one of `groups` counts as having happened to the subject. If
    /// it has `spellings`, which must include the folded one, it is a person, and is found in any case.
    /// The filters of earlier releases' segments can be asked only for those.
    ///
    /// It fails if a trim has overtaken the cursor, since the pages would have a hole between them.
    pub fn search_widely(
        &self,
        query: &AuditQuery,
        spellings: &[Name],
        groups: &[Name],
    ) -> Result<AuditPage, ReadError> {
        let trimmed = self.trimmed();
        if query.oldest_first && query.after.is_some_and(|it| Position::ZERO < it && it < trimmed) {
            return Err(ReadError::Trimmed(trimmed));
        }
        self.page(query, spellings, groups)
    }

    fn page(
        &self,
        query: &AuditQuery,
        spellings: &[Name],
        groups: &[Name],
    ) -> Result<AuditPage, ReadError> {
        let (after, through) = match query.after {
            Some(cursor) if query.oldest_first => (cursor, self.position()),
            Some(cursor) => (Position::ZERO, cursor.previous()),
            None => (Position::ZERO, self.position()),
        };
        let disputed = self.disputed(query)?;
        let started = Instant::now();
        let mut filter = Filter::new(query, groups);
        filter.subjects.extend_from_slice(spellings);
        filter.person = spellings.first().map(|it| fold_subject(it).into_owned());
        let mut page = Page { filter, entries: Vec::new(), bytes: 0, effects: 0 };
        for meta in in_order(self.metas(after, through), query) {
            let earliest_ms = if disputed.contains(&meta) { 0 } else { meta.earliest_ms };
            if !overlaps(query, earliest_ms, meta.latest_ms) || !self.may_match(meta, &page.filter)
            {
                continue;
            }
            let segment = match query.only_tuples {
                Some(_) => self.read(meta, SegmentStore::get_and_keep)?,
                None => self.segment(meta)?,
            };
            let mut next = self.fill(&mut page, &segment, after, through);
            if next.is_none() && started.elapsed() > self.time_per_reply {
                let first = meta.after.position.next();
                next = Some(if query.oldest_first { meta.last.position } else { first });
            }
            if next.is_some() {
                return Ok(page.end(next));
            }
        }
        Ok(page.end(None))
    }

    /// The next requests that applied after a position, and the position to go on from.
    pub fn follow(&self, after: Position) -> Result<(Vec<AuditEntry>, Position), ReadError> {
        self.follow_in(after, None)
    }

    /// The same, but only with what happened in these stores, if any are given.
    pub fn follow_in(
        &self,
        after: Position,
        only_stores: Option<Vec<StoreInfo>>,
    ) -> Result<(Vec<AuditEntry>, Position), ReadError> {
        let trimmed = self.trimmed();
        if after < trimmed {
            return Err(ReadError::Trimmed(trimmed));
        }
        let limit = PageSize::MAX;
        let query = AuditQuery {
            after: Some(after),
            limit,
            oldest_first: true,
            only_stores,
            ..AuditQuery::default()
        };
        let AuditPage { mut entries, next, .. } = self.search(&query)?;
        entries.retain(|it| it.outcome == AuditOutcome::Applied);
        Ok((entries, next.unwrap_or(self.position()).max(after)))
    }

    /// The segments that are dated after the query's end, up to the first that surely reaches past it.
    fn disputed(&self, query: &AuditQuery) -> Result<Vec<&SegmentMeta>, ReadError> {
        let mut disputed = Vec::new();
        let Some(until_ms) = query.until.map(unix_ms) else { return Ok(disputed) };
        let metas = self.metas(Position::ZERO, self.position());
        for meta in metas.filter(|it| until_ms <= it.latest_ms) {
            disputed.push(meta);
            let segment = self.segment(meta)?;
            let last = segment.records.iter().rev().find(|it| tells_time(it));
            if last.is_some_and(|it| until_ms <= it.earliest_ms()) {
                break;
            }
        }
        Ok(disputed)
    }

    fn may_match(&self, meta: &SegmentMeta, wanted: &Filter<'_>) -> bool {
        let Filter { query, subjects, resources, groups, .. } = wanted;
        let filter = LazyCell::new(|| self.filter(meta));
        let may_mention = |name: &str| filter(Probe::of(name));
        let may_have = |names: &[Name]| names.is_empty() || names.iter().any(|it| may_mention(it));
        (may_have(subjects) || groups.iter().any(|it| may_mention(it)))
            && may_have(resources)
            && may_have(query.actor.as_slice())
            && (query.only_tuples.as_ref()).is_none_or(|it| {
                self.store.may_have_store(meta, &it.label_prefix)
                    || (it.groups.is_some() && self.store.may_have_store(meta, DIRECTORY))
            })
    }

    /// Adds a segment's matches. If the page fills, returns the position of its last entry.
    fn fill(
        &self,
        page: &mut Page<'_>,
        segment: &Segment,
        after: Position,
        through: Position,
    ) -> Option<Position> {
        let query = page.filter.query;
        let records = segment.between(after, through);
        let labels = query.only_tuples.as_ref().map(|it| {
            let shared = it.groups.as_ref().map(|_| DIRECTORY);
            Vec::from_iter([it.label_prefix.as_str()].into_iter().chain(shared).map(Finder::new))
        });
        for linked in in_order(records.iter(), query) {
            let position = linked.link.position;
            // That takes far less time than decoding another store's record.
            let lacks_label = labels
                .as_ref()
                .is_some_and(|all| all.iter().all(|it| it.find(linked.stored.bytes()).is_none()));
            if lacks_label || !may_be_within(query, linked) {
                continue;
            }
            let Some((mut entry, bytes)) = entry::matching(linked, &page.filter) else {
                continue;
            };
            entry.in_force_by = segment.in_force_ms(position).map(inforce_api::time);
            page.bytes += bytes;
            page.effects += entry.effects.as_ref().map_or(0, Vec::len);
            page.entries.push(entry);
            let has_enough = query.only_tuples.as_ref().is_some_and(|it| page.effects >= it.most);
            if has_enough || page.entries.len() == query.limit.get() || page.bytes >= PAGE_BYTES {
                return Some(position);
            }
        }
        None
    }
}

struct Page<'a> {
    filter: Filter<'a>,
    entries: Vec<AuditEntry>,
    bytes: usize,
    effects: usize,
}

impl Page<'_> {
    fn end(self, next: Option<Position>) -> AuditPage {
        // A person's other spellings come from facts that the asker may have no right to read.
        let Filter { subjects, resources, .. } = Filter::new(self.filter.query, &[]);
        AuditPage { entries: self.entries, subjects, resources, next }
    }
}

fn in_order<T>(
    mut oldest_first: impl DoubleEndedIterator<Item = T>,
    query: &AuditQuery,
) -> impl Iterator<Item = T> {
    let forwards = query.oldest_first;
    std::iter::from_fn(
        move || if forwards { oldest_first.next() } else { oldest_first.next_back() },
    )
}

/// Only a record that is dated too late needs decoding.
fn may_be_within(query: &AuditQuery, linked: &ChainedRecord) -> bool {
    let time = linked.link.unix_ms;
    overlaps(query, time, time)
        || (overlaps(query, 0, time) && overlaps(query, linked.earliest_ms(), time))
}

fn overlaps(query: &AuditQuery, earliest_ms: u64, latest_ms: u64) -> bool {
    let ms = |time: Option<Timestamp>| time.map(unix_ms);
    ms(query.since).is_none_or(|since| since <= latest_ms)
        && ms(query.until).is_none_or(|until| earliest_ms < until)
}

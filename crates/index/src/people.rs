//! Who a name is: the one place that says which subjects are spellings of the same person.
//!
//! Names are compared byte for byte, except those of a *person*: somebody whom an identity provider
//! has, or has had, as a user. Each person has a record among the actions, which is named after the
//! [folded](fold_subject) spelling, and lists every subject that folds alike. The rule for those is:
//!
//! **Whatever denies one spelling denies them all, and whatever grants goes by its own bytes.**
//!
//! A spelling that no fact mentions finds the record by its name. One that has a record of its own
//! leads there only if there is a second, so most checks learn from that record alone that there is none.

use std::borrow::Cow;
use std::fmt::Write;

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
pub use inforce_model::fold_case;
use xxhash_rust::xxh3::xxh3_128;

use crate::relate::Source;
use crate::relate::plan::RecordName;
use crate::{Damaged, Edge, Id, MAX_NAME_BYTES, Relation, Space};

/// Starts the name of a person's record.
const PERSON: &str = "\0~";

/// [`fold_case`] for a subject that a provider could send: `Ana` and `user:Ana` fold to `ana`, and
/// `group/Nurses` to `group/nurses`. Any other name stays as it is.
pub fn fold_subject(name: &str) -> Cow<'_, str> {
    if name.contains('/') {
        return if name.starts_with("group/") { fold_case(name) } else { name.into() };
    }
    fold_case(untyped(name))
}

/// `name` in small letters, in capitals, and with a capital to each word, with its accents composed and not.
fn usual_spellings(name: &str) -> impl Iterator<Item = String> + use<> {
    let lower = ComposingNormalizerBorrowed::new_nfc().normalize(name).to_lowercase();
    let words = lower.split_inclusive(|it: char| !it.is_alphanumeric());
    let title = String::from_iter(words.flat_map(|word| {
        let mut letters = word.chars();
        letters.next().into_iter().flat_map(char::to_uppercase).chain(letters)
    }));
    let folded = fold_case(name).into_owned();
    let decomposed = |it: &str| DecomposingNormalizerBorrowed::new_nfd().normalize(it).into_owned();
    let all = [lower.to_uppercase(), lower, title].map(|it| [decomposed(&it), it]);
    all.into_iter().flatten().filter(move |it| fold_case(it) == folded)
}

fn untyped(name: &str) -> &str {
    name.strip_prefix("user:").filter(|&id| id != "*").unwrap_or(name)
}

/// What the record of the person `subject` would be called. No user's name has a slash.
pub fn record_name(subject: &str) -> Option<RecordName> {
    if subject.contains('/') {
        return None;
    }
    let id = untyped(subject);
    let mut name = RecordName::from(PERSON).ok()?;
    // This way a check allocates nothing.
    if id.is_ascii() && name.try_push_str(id).is_ok() {
        name.make_ascii_lowercase();
    } else if let folded = fold_case(id)
        && name.try_push_str(&folded).is_err()
    {
        write!(name, "/{:x}", xxh3_128(folded.as_bytes())).ok()?;
    }
    Some(name)
}

impl Edge {
    /// Keeps the record of a person in being.
    pub const fn person(record: Id) -> Self {
        Self::link(Relation::Spellings, record, Id(0))
    }

    /// Lists `subject` in the record of a `person`. It lasts for as long as the subject has its name.
    pub const fn spelling(person: Id, subject: Id) -> Self {
        Self { relation: Relation::Spellings, from: person, to: Id(1), action: subject }
    }

    /// Leads from `subject` to that record.
    pub const fn spelling_of(subject: Id, person: Id) -> Self {
        Self::link(Relation::Person, subject, person)
    }
}

/// The record of the person whom `subject` spells, if it spells one.
pub fn find<S: Source>(source: &S, subject: &str) -> Result<Option<(Id, S::Record)>, Damaged> {
    record_name(subject).map_or(Ok(None), |name| source.find(Space::Action, &name))
}

/// The edges that keep the provider's spelling of a `person` in her record, unless the record's name
/// has it. Each has its number and 2 bytes, and comes before every [`Edge::spelling`].
pub fn edges_of_name(person: Id, name: &str) -> impl Iterator<Item = Edge> {
    let id = untyped(name);
    let is_evident = fold_case(id) == id && PERSON.len() + id.len() <= MAX_NAME_BYTES;
    let bytes = if is_evident { &[] } else { id.as_bytes() };
    (1..).zip(bytes.chunks(2)).map(move |(nth, pair): (u32, _)| {
        let pair = u16::from_be_bytes([pair[0], pair.get(1).copied().unwrap_or(0)]);
        Edge { action: Id(nth << u16::BITS | u32::from(pair)), ..Edge::person(person) }
    })
}

/// The name under which the provider first sent the person who has this record, if it is a person's.
pub fn name_of(source: &impl Source, person: Id) -> Result<Option<String>, Damaged> {
    let record = source.record(Space::Action, person)?;
    let mut name = Vec::new();
    source.copy_name(record, &mut name);
    let name = String::from_utf8(name).map_err(|_| Damaged)?;
    let Some(folded) = name.strip_prefix(PERSON) else { return Ok(None) };
    let provided = provided_spelling(source, (person, record))?;
    Ok(Some(if provided.is_empty() { folded.to_owned() } else { provided }))
}

/// What [`edges_of_name`] keep.
fn provided_spelling<S: Source>(
    source: &S,
    (person, record): (Id, S::Record),
) -> Result<String, Damaged> {
    let mut bytes = Vec::new();
    let mut last = Edge::person(person);
    while let Some(edge) = source.seek(record, Edge { action: Id(last.action.0 + 1), ..last })?
        && edge.to == last.to
        && bytes.len() < MAX_NAME_BYTES
    {
        bytes.extend((edge.action.0 as u16).to_be_bytes());
        last = edge;
    }
    bytes.pop_if(|it| *it == 0);
    String::from_utf8(bytes).map_err(|_| Damaged)
}

/// The provider's spelling of the person `name`, and the folded one, as far as they are others that
/// no fact mentions. Applications use those all the same.
pub fn unstored_spellings(source: &impl Source, name: &str) -> Result<Vec<String>, Damaged> {
    let Some(person) = find(source, name)? else { return Ok(Vec::new()) };
    let provided = provided_spelling(source, person)?;
    let mut spellings = Vec::new();
    for spelling in [provided, fold_subject(name).into_owned()] {
        let is_other = !spelling.is_empty() && spelling != name && !spellings.contains(&spelling);
        if is_other && source.find(Space::Subject, &spelling)?.is_none() {
            spellings.push(spelling);
        }
    }
    Ok(spellings)
}

/// The spellings of the person `name` that an application's rows may well have, some of them twice.
pub(crate) fn likely_spellings(source: &impl Source, name: &str) -> Result<Vec<String>, Damaged> {
    let Some(person) = find(source, name)? else { return Ok(Vec::new()) };
    let known = [provided_spelling(source, person)?, fold_subject(name).into_owned()];
    let known = known.into_iter().filter(|it| !it.is_empty());
    Ok(known.flat_map(|it| usual_spellings(&it).chain([it])).collect())
}

/// The other subjects that are the same person as `name`, which has been `found` among them or not.
#[inline]
pub fn other_spellings<S: Source>(
    source: &S,
    name: &str,
    found: Option<(Id, S::Record)>,
) -> Result<Vec<Id>, Damaged> {
    match found {
        Some(subject) => others_of(source, subject),
        None => find(source, name)?.map_or(Ok(Vec::new()), |it| listed(source, it, None)),
    }
}

/// The same for a subject that has been found.
#[inline]
pub fn others_of<S: Source>(source: &S, (id, record): (Id, S::Record)) -> Result<Vec<Id>, Damaged> {
    match source.seek(record, Edge::spelling_of(id, Id(0)))? {
        Some(Edge { to, .. }) => listed(source, (to, source.record(Space::Action, to)?), Some(id)),
        None => Ok(Vec::new()),
    }
}

#[inline(never)]
fn listed<S: Source>(
    source: &S,
    (person, record): (Id, S::Record),
    except: Option<Id>,
) -> Result<Vec<Id>, Damaged> {
    let mut spellings = Vec::new();
    let mut next = Id(0);
    while let Some(Edge { action: id, .. }) = source.seek(record, Edge::spelling(person, next))? {
        spellings.extend((Some(id) != except).then_some(id));
        next = Id(id.0 + 1);
    }
    Ok(spellings)
}

/// A subject that a person's record does not list yet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NewSpelling {
    /// That record.
    pub person: Id,
    /// The subject.
    pub subject: Id,
    /// The first that the record does list.
    pub listed: Option<Id>,
}

impl NewSpelling {
    /// That of a `subject` which is being given this `name`, if that spells a person.
    pub fn of(source: &impl Source, subject: Id, name: &str) -> Result<Option<Self>, Damaged> {
        let Some((person, record)) = find(source, name)? else { return Ok(None) };
        let listed = source.seek(record, Edge::spelling(person, Id(0)))?.map(|it| it.action);
        Ok(Some(Self { person, subject, listed }))
    }

    /// The edges that list `all` of these.
    pub fn edges(mut all: Vec<Self>) -> Vec<Edge> {
        all.sort_unstable();
        let mut edges = Vec::new();
        for new in all.chunk_by(|one, other| one.person == other.person) {
            let Self { person, listed, .. } = new[0];
            let subjects = new.iter().map(|it| it.subject);
            edges.extend(subjects.clone().map(|it| Edge::spelling(person, it)));
            if listed.is_some() || new.len() > 1 {
                edges.extend(subjects.chain(listed).map(|it| Edge::spelling_of(it, person)));
            }
        }
        edges
    }
}

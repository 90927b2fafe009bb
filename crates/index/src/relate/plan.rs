//! How stores, models and labels are kept in the index: as records among the actions.
//!
//! Their names start with a NUL, which no action's can. Each holds numbered *entries* in its set
//! [`Relation::Plan`]. So deltas, snapshots and checkpoints carry plans as they carry grants, and a
//! check reads the plan and the tuples at one position.
//!
//! | record | named by | its entries |
//! | --- | --- | --- |
//! | store | its id; another by its name | the id of the first record, and the newest model's number |
//! | model | its store's record, and its id | its number |
//! | definition | its model's number, and `type` or `type#relation` | its [`Step`]s |
//! | label | its store's id, and [`Tuple::label`](inforce_model::Tuple::label) | one, which keeps the record in being, and for a bound relation names the label that has its tuples |
//! | prefix | its store's id | none, but a [`text`]: how the groups that a bound store may name start |
//! | condition | its model's number, a label that it may be on, and its name | none, but a [`text`] |
//! | demand | its model's number, and a label that needs a condition | one, as for a label |
//! | terms | the ids of a tuple | none, but a [`text`] |
//!
//! Unlike an id, a model's number is not reused. So nothing can reach a retired model's definitions,
//! and they are erased at leisure.

use arrayvec::ArrayString;
pub use inforce_model::DIRECTORY;
use inforce_model::{Parameter, Step};
use inforce_protocol::StoreId;

use super::{Scope, Source, Stop, Unanswerable, text};
use crate::{Damaged, Edge, Id, MAX_NAME_BYTES, Relation, Space};

/// Starts the name of every record here.
pub const RESERVED: char = '\0';
const STORE: &str = "\0store ";
const MODEL: &str = "\0model ";
const DEFINITION: &str = "\0def ";
const CONDITION: &str = "\0if ";
const DEMAND: &str = "\0only ";
const TERMS: &str = "\0with ";

/// An entry is two edges, one for each operand. Their targets hold its number and its code.
pub const EDGES_PER_ENTRY: u32 = 2;
const CODE_BITS: u32 = 4;

/// Stands in a store's entry for the model that it does not have yet.
const NO_MODEL: u32 = Id::LIMIT - 1;

/// Marks the entry of a store none of whose models answers.
const CLOSED: u32 = 8;

/// The name of a record. It is empty, and so names nothing, if its parts are too long.
pub type RecordName = ArrayString<MAX_NAME_BYTES>;

/// A code and two operands.
pub type Entry = (u32, [u32; 2]);

/// Which model a definition belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModelNumber(u32);

impl ModelNumber {
    /// That of the `nth` model of a cluster. The numbers wrap around after 268 million.
    pub fn of(nth: u64) -> Self {
        Self((nth % u64::from(NO_MODEL)) as u32)
    }
}

/// The model that answers a check.
#[derive(Clone, Copy)]
pub(super) struct Chosen {
    pub(super) number: ModelNumber,
    /// Its store's record by id.
    store: Id,
    pub(super) uses: Uses,
}

/// What the checks of a store must look out for. Those of other stores pay nothing for it.
#[derive(Clone, Copy)]
pub struct Uses {
    /// Some tuple can have a condition.
    pub conditions: bool,
    /// Some label is [supplied](Edge::supplied).
    pub supplied_links: bool,
    /// No question may name a group outside its [prefix](prefix_name).
    pub hidden_groups: bool,
}

/// What the name of a record says of whose it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Belonging {
    /// It is a store's id or name, and its entry says which store's.
    Store,
    /// It is a model of the store that has this record.
    ModelOf(Id),
    /// It is a definition, a condition or a demand of the model that has this number.
    InModel(u32),
    /// It is a label of this store, or else one that stores share.
    Label(Option<StoreId>),
    /// It has the terms of a tuple of this label.
    Terms(Id),
}

impl Belonging {
    pub(crate) fn of(name: &str) -> Option<Self> {
        let number = |kind| name.strip_prefix(kind).and_then(number_in);
        let label = || {
            let (owner, _) = name.strip_prefix(RESERVED)?.split_once(':')?;
            let is_word = owner.bytes().all(|byte| byte.is_ascii_alphanumeric());
            is_word.then(|| Self::Label(StoreId::new(owner)))
        };
        (name.starts_with(STORE).then_some(Self::Store))
            .or_else(|| number(MODEL).map(|store| Self::ModelOf(Id(store))))
            .or_else(|| number(TERMS).map(|label| Self::Terms(Id(label))))
            .or_else(|| {
                [DEFINITION, CONDITION, DEMAND].into_iter().find_map(number).map(Self::InModel)
            })
            .or_else(label)
    }
}

/// The entry of a label.
pub const ANCHOR: Entry = (0, [0, 0]);

/// The entry of a name that several stores have.
pub const AMBIGUOUS_STORE: Entry = (0, [NO_STORE, NO_MODEL]);
const NO_STORE: u32 = NO_MODEL;

/// The entry of a label that has no tuples, and stands for those of the directory's `shared` one.
pub fn stand_in_entry(shared: Id) -> Entry {
    (1, [shared.0, 0])
}

/// The label under which the tuples of `label` are stored.
pub fn stored_label(source: &impl Source, label: Id) -> Result<Id, Damaged> {
    let found = entry(source, (label, source.record(Space::Action, label)?), 0)?;
    Ok(if found == ANCHOR { label } else { Id(found.1[0]) })
}

/// The entry of a model.
pub fn model_entry(model: ModelNumber) -> Entry {
    (0, [model.0, 0])
}

/// The entry of a store, whose record by id is `store`.
pub fn store_entry(
    store: Id,
    newest_model: Option<ModelNumber>,
    uses: Uses,
    is_closed: bool,
) -> Entry {
    let flags = u32::from(uses.conditions)
        | u32::from(uses.supplied_links) << 1
        | u32::from(uses.hidden_groups) << 2
        | if is_closed { CLOSED } else { 0 };
    (flags, [store.0, newest_model.map_or(NO_MODEL, |model| model.0)])
}

/// Whether the store that has this id is closed.
pub fn is_closed(source: &impl Source, store: &str) -> Result<bool, Damaged> {
    let Some(record) = find(source, &[STORE, store])? else { return Ok(false) };
    Ok(entry(source, record, 0)?.0 & CLOSED != 0)
}

/// The edges that give `record` these entries.
pub fn edges(record: Id, entries: impl IntoIterator<Item = Entry>) -> impl Iterator<Item = Edge> {
    (0..).zip(entries).flat_map(move |(nth, (code, operands))| {
        (0..).zip(operands).map(move |(half, operand)| {
            let first = first_edge(record, nth, half);
            Edge { to: Id(first.to.0 | code), action: Id(operand), ..first }
        })
    })
}

/// The name of a store's record, by its id or by its name.
pub fn store_name(store: &str) -> RecordName {
    name(&[STORE, store])
}

/// The id or the name that [`store_name`] was given.
pub(crate) fn store_in(record_name: &str) -> Option<&str> {
    record_name.strip_prefix(STORE)
}

/// The name of a model's record.
pub fn model_name(store: Id, model: &str) -> RecordName {
    name(&[MODEL, &digits(store.0), model])
}

/// The name of the record of `type` or `type#relation`.
pub fn definition_name(model: ModelNumber, definition: &str) -> RecordName {
    name(&[DEFINITION, &digits(model.0), definition])
}

/// The `type` or `type#relation` in a name that [`definition_name`] gave.
pub fn definition_in(record_name: &str) -> &str {
    &record_name[definition_name(ModelNumber(0), "").len()..]
}

/// The name of a label's record. The audit trail has it without the NUL.
pub fn label_name(store_id: &str, label: &str) -> RecordName {
    name(&["\0", store_id, ":", label])
}

/// The name of the record of a bound store's prefix.
pub fn prefix_name(store_id: &str) -> RecordName {
    label_name(store_id, "groups")
}

/// The name of the record of a condition that a model admits on `label`.
pub fn condition_name(model: ModelNumber, label: Id, condition: &str) -> RecordName {
    name(&[CONDITION, &digits(model.0), &digits(label.0), condition])
}

/// The name of the record which says that a model admits `label` only with a condition.
pub fn demand_name(model: ModelNumber, label: Id) -> RecordName {
    name(&[DEMAND, &digits(model.0), &digits(label.0)])
}

/// The name of the record of a tuple's [`Terms`](super::Terms). The tuple is given at its home.
pub fn terms_name(Edge { from, to, action, .. }: Edge) -> RecordName {
    name(&[TERMS, &digits(to.0), &digits(from.0), &digits(action.0)])
}

/// The text of a [`Condition`](inforce_model::Condition), if `model` admits it on `label`.
pub fn condition(
    source: &impl Source,
    model: ModelNumber,
    label: Id,
    name: &str,
) -> Result<Option<String>, Damaged> {
    text::read(source, &condition_name(model, label, name))
}

/// Whether questions must bring the tuples of `label`.
pub(super) fn is_supplied(source: &impl Source, label: Id) -> Result<bool, Damaged> {
    let mark = Edge::supplied(label);
    Ok(source.seek(source.record(Space::Action, label)?, mark)? == Some(mark))
}

/// Whether `label` is one of the two that all bound stores read.
pub(super) fn is_shared(source: &impl Source, label: Id) -> Result<bool, Damaged> {
    Ok(name_of(source, label)?.starts_with(&*label_name(DIRECTORY, "")))
}

/// The error of a question that needs the tuples of `label`, and has not brought them.
#[cold]
pub(super) fn missing_link(source: &impl Source, label: Id) -> Result<Unanswerable, Damaged> {
    let name = name_of(source, label)?;
    let relation = name.split_once(':').and_then(|(_, label)| label.split_once('@'));
    Ok(Unanswerable::MissingLink(Parameter::new(relation.ok_or(Damaged)?.0)))
}

/// The `type` or `type#relation` that a definition is.
pub(super) fn name_of_definition(source: &impl Source, definition: Id) -> Result<String, Damaged> {
    let prefix = definition_name(ModelNumber(0), "").len();
    name_of(source, definition)?.get(prefix..).map(str::to_owned).ok_or(Damaged)
}

/// The steps of a definition that read its own tuples: one for each kind of user that it admits.
pub(super) fn assignments<S: Source>(
    source: &S,
    definition: (Id, S::Record),
) -> Result<Vec<(Id, Step)>, Damaged> {
    let mut found = Vec::new();
    for nth in 1..step(source, definition, 0)?.end().ok_or(Damaged)? {
        if let step @ (Step::Direct { label, .. }
        | Step::Wildcard { label, .. }
        | Step::Userset { label, .. }
        | Step::Groups { label, .. }) = step(source, definition, nth)?
            && found.iter().all(|&(known, _)| known != Id(label))
        {
            found.push((Id(label), step));
        }
    }
    Ok(found)
}

fn name_of(source: &impl Source, record: Id) -> Result<String, Damaged> {
    let mut name = Vec::new();
    source.copy_name(source.record(Space::Action, record)?, &mut name);
    String::from_utf8(name).map_err(|_| Damaged)
}

pub(super) fn store_id(source: &impl Source, model: Chosen) -> Result<String, Damaged> {
    store_in(&name_of(source, model.store)?).map(str::to_owned).ok_or(Damaged)
}

/// A scoped copy cannot tell whether a store that it lacks exists.
#[cold]
fn no_store(source: &impl Source) -> Result<Unanswerable, Damaged> {
    Ok(if source.is_scoped()? { Unanswerable::OutOfScope } else { Unanswerable::NoStore })
}

#[inline]
pub(super) fn choose(
    source: &impl Source,
    Scope { store, model, .. }: Scope<'_>,
) -> Result<Chosen, Stop> {
    let Some(record) = find(source, &[STORE, store])? else { return Err(no_store(source)?.into()) };
    let (flags, [store, newest]) = entry(source, record, 0)?;
    if store == NO_STORE {
        return Err(Unanswerable::AmbiguousStore.into());
    }
    let number = match model {
        _ if flags & CLOSED != 0 => NO_MODEL,
        Some(id) => match source.find(Space::Action, &model_name(Id(store), id))? {
            Some(record) => entry(source, record, 0)?.1[0],
            None => NO_MODEL,
        },
        None => newest,
    };
    let uses = Uses {
        conditions: flags & 1 != 0,
        supplied_links: flags & 2 != 0,
        hidden_groups: flags & 4 != 0,
    };
    let chosen = Chosen { number: ModelNumber(number), store: Id(store), uses };
    if number == NO_MODEL { Err(Unanswerable::NoModel.into()) } else { Ok(chosen) }
}

/// The record of a type of `model`, or of one of that type's relations.
#[inline]
pub fn definition<S: Source>(
    source: &S,
    model: ModelNumber,
    kind: &str,
    relation: Option<&str>,
) -> Result<Option<(Id, S::Record)>, Damaged> {
    match relation {
        Some(relation) => find(source, &[DEFINITION, &digits(model.0), kind, "#", relation]),
        None => find(source, &[DEFINITION, &digits(model.0), kind]),
    }
}

/// Step `nth` of a definition.
#[inline(always)]
pub fn step<S: Source>(source: &S, definition: (Id, S::Record), nth: u32) -> Result<Step, Damaged> {
    let (code, operands) = entry(source, definition, nth)?;
    // Operands lie ahead, so no definition can loop.
    Step::decode(code, operands).filter(|it| it.end().is_none_or(|end| end > nth)).ok_or(Damaged)
}

#[inline]
fn entry<S: Source>(source: &S, record: (Id, S::Record), nth: u32) -> Result<Entry, Damaged> {
    let [first, second] = source.plan_keys(record, nth)?;
    Ok((first.to.0 % (1 << CODE_BITS), [first.action.0, second.action.0]))
}

/// Finds the edges of an entry as any source can.
pub(super) fn search<S: Source>(
    source: &S,
    (id, record): (Id, S::Record),
    nth: u32,
) -> Result<[Edge; 2], Damaged> {
    let half = |half| source.seek(record, first_edge(id, nth, half))?.ok_or(Damaged);
    Ok([half(0)?, half(1)?])
}

#[inline]
fn first_edge(record: Id, nth: u32, half: u32) -> Edge {
    Edge::link(Relation::Plan, record, Id((nth * EDGES_PER_ENTRY + half) << CODE_BITS))
}

fn name(parts: &[&str]) -> RecordName {
    let mut name = RecordName::new();
    spell(&mut name, parts);
    name
}

/// The record among the actions that has this name, which is built in place.
#[inline(always)]
fn find<S: Source>(source: &S, parts: &[&str]) -> Result<Option<(Id, S::Record)>, Damaged> {
    let mut name = RecordName::new();
    spell(&mut name, parts);
    source.find(Space::Action, &name)
}

/// Inlined, so that the parts whose lengths are known are copied without a call.
#[inline(always)]
fn spell(name: &mut RecordName, parts: &[&str]) {
    if parts.iter().map(|part| part.len()).sum::<usize>() <= MAX_NAME_BYTES {
        for part in parts {
            name.push_str(part);
        }
    }
}

/// A number of 28 bits as 7 letters, which is quicker than formatting it.
#[inline(always)]
fn digits(number: u32) -> ArrayString<7> {
    let mut digits = ArrayString::new();
    for nth in 0..7 {
        digits.push(char::from(b'a' + (number >> (4 * nth) & 0xf) as u8));
    }
    digits
}

/// The number whose [`digits`] `text` begins with.
fn number_in(text: &str) -> Option<u32> {
    let digits = text.as_bytes().first_chunk::<7>()?.iter().rev();
    digits.copied().try_fold(0, |number, it| Some(number << 4 | u32::from(it.checked_sub(b'a')?)))
}

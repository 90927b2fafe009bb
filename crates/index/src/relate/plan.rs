//! How stores, models and labels are kept in the index: as records among the actions.
//!
//! Their names start with a NUL, which no action's can. Each holds numbered *entries* in its set
//! [`Relation::Plan`]. So deltas, snapshots and checkpoints carry plans as they carry grants, and a
//! check reads the plan and the tuples at one position.
//!
//! | record | named by | its entries |
//! | --- | --- | --- |
//! | store | its id; another by its name | the id of the first record, and that of the newest model |
//! | model | its store's record, and its id | one, which keeps the record in being |
//! | definition | its model's record, and `type` or `type#relation` | its [`Step`]s |
//! | label | its store's id, and [`Tuple::label`](inforce_model::Tuple::label) | one, as for a model |

use arrayvec::ArrayString;
use inforce_model::Step;

use super::{Scope, Source, Stop, Unanswerable};
use crate::{Damaged, Edge, Id, MAX_NAME_BYTES, Relation, Space};

/// Starts the name of every record here.
pub const RESERVED: char = '\0';

/// An entry is two edges, one for each operand. Their targets hold its number and its code.
pub const EDGES_PER_ENTRY: u32 = 2;
const CODE_BITS: u32 = 4;

/// Stands in a store's entry for the model that it does not have yet.
const NO_MODEL: u32 = Id::LIMIT - 1;

/// The name of a record. It is empty, and so names nothing, if its parts are too long.
pub type RecordName = ArrayString<MAX_NAME_BYTES>;

/// A code and two operands.
pub type Entry = (u32, [u32; 2]);

/// The entry of a model or a label.
pub const ANCHOR: Entry = (0, [0, 0]);

/// The entry of a store, whose record by id is `store`.
pub fn store_entry(store: Id, newest_model: Option<Id>) -> Entry {
    (0, [store.0, newest_model.map_or(NO_MODEL, |id| id.0)])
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
    name(&["\0store ", store])
}

/// The name of a model's record.
pub fn model_name(store: Id, model: &str) -> RecordName {
    name(&["\0model ", &digits(store), model])
}

/// The name of the record of `type` or `type#relation`.
pub fn definition_name(model: Id, definition: &str) -> RecordName {
    name(&["\0def ", &digits(model), definition])
}

/// The name of a label's record. The audit trail has it without the NUL.
pub fn label_name(store_id: &str, label: &str) -> RecordName {
    name(&["\0", store_id, ":", label])
}

/// The record of the model that answers in `scope`.
pub fn model(source: &impl Source, Scope { store, model }: Scope<'_>) -> Result<Id, Stop> {
    let record = source.find(Space::Action, &store_name(store))?.ok_or(Unanswerable::NoStore)?;
    let (_, [store, newest]) = entry(source, record, 0)?;
    let model = match model {
        Some(id) => source.find(Space::Action, &model_name(Id(store), id))?.map(|it| it.0),
        None => (newest != NO_MODEL).then_some(Id(newest)),
    };
    Ok(model.ok_or(Unanswerable::NoModel)?)
}

/// The record of a type of `model`, or of one of that type's relations.
#[inline]
pub fn definition<S: Source>(
    source: &S,
    model: Id,
    kind: &str,
    relation: Option<&str>,
) -> Result<Option<(Id, S::Record)>, Damaged> {
    let [mark, relation] = relation.map_or(["", ""], |relation| ["#", relation]);
    source.find(Space::Action, &name(&["\0def ", &digits(model), kind, mark, relation]))
}

/// Step `nth` of a definition.
#[inline]
pub fn step<S: Source>(source: &S, definition: (Id, S::Record), nth: u32) -> Result<Step, Damaged> {
    let (code, operands) = entry(source, definition, nth)?;
    // Operands lie ahead, so no definition can loop.
    Step::decode(code, operands).filter(|it| it.end().is_none_or(|end| end > nth)).ok_or(Damaged)
}

#[inline]
fn entry<S: Source>(source: &S, (id, record): (Id, S::Record), nth: u32) -> Result<Entry, Damaged> {
    let half = |half| source.seek(record, first_edge(id, nth, half))?.ok_or(Damaged);
    let (first, second) = (half(0)?, half(1)?);
    Ok((first.to.0 % (1 << CODE_BITS), [first.action.0, second.action.0]))
}

#[inline]
fn first_edge(record: Id, nth: u32, half: u32) -> Edge {
    Edge::link(Relation::Plan, record, Id((nth * EDGES_PER_ENTRY + half) << CODE_BITS))
}

#[inline]
fn name(parts: &[&str]) -> RecordName {
    let mut name = RecordName::new();
    if parts.iter().any(|part| name.try_push_str(part).is_err()) {
        name.clear();
    }
    name
}

/// An id as 7 letters, which is quicker than formatting it.
#[inline]
fn digits(id: Id) -> ArrayString<7> {
    let mut digits = ArrayString::new();
    (0..7).for_each(|nth| digits.push(char::from(b'a' + (id.0 >> (4 * nth) & 0xf) as u8)));
    digits
}

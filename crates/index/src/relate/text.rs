//! Texts of any length in the index, such as a condition or a tuple's context.
//!
//! A name holds 1,024 bytes, so a text is cut into *pieces*, each the name of a record among the
//! actions. Its owner lists them in order, in [`Relation::Text`]. Equal pieces are stored once.

use super::Source;
use crate::{Damaged, Edge, Id, MAX_NAME_BYTES, Relation, Space};

const PREFIX: &str = "\0=";

/// More than the longest context with the name of its condition.
const MAX_PIECES: u32 = 64;

/// The names of the pieces of `text`.
pub fn pieces(mut text: &str) -> impl Iterator<Item = String> {
    std::iter::from_fn(move || {
        let piece;
        (piece, text) = text.split_at(text.floor_char_boundary(MAX_NAME_BYTES - PREFIX.len()));
        (!piece.is_empty()).then(|| [PREFIX, piece].concat())
    })
}

/// The edge that makes `piece` the `nth` of the text of `owner`.
pub const fn edge(owner: Id, nth: u32, piece: Id) -> Edge {
    Edge { relation: Relation::Text, from: owner, to: Id(nth), action: piece }
}

/// The text of the record that has this name. Only if there is one does it allocate.
pub fn read<S: Source>(source: &S, name: &str) -> Result<Option<String>, Damaged> {
    let Some((owner, record)) = source.find(Space::Action, name)? else { return Ok(None) };
    let mut text = Vec::new();
    let mut piece = Vec::new();
    for nth in 0..MAX_PIECES {
        let Some(found) = source.seek(record, edge(owner, nth, Id(0)))? else {
            // A record keeps its name for as long as it stores pieces that have ended.
            return (nth > 0).then(|| String::from_utf8(text).map_err(|_| Damaged)).transpose();
        };
        source.copy_name(source.record(Space::Action, found.action)?, &mut piece);
        text.extend_from_slice(piece.strip_prefix(PREFIX.as_bytes()).ok_or(Damaged)?);
    }
    Err(Damaged)
}

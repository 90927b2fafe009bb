//! Makes one sorted encoding of many that lie end to end.

use super::{encode_emptied, encode_names, encode_sections, is_staged};
use crate::changes::{Assignment, Changes, Part};
use crate::{Edge, Relation, Space, WriteError};

/// The shortest encoding that does to a region exactly what `encoded` does. It has the very
/// assignments that a writer would take from that, so it is as quick to apply as one large delta.
pub fn compact(encoded: &[u8]) -> Result<Vec<u8>, WriteError> {
    let mut changes = Changes::decode(encoded).ok_or(WriteError::BadDelta)?;
    let mut out = Vec::new();
    let mut emptied = Vec::new();
    let mut ended = Vec::new();
    let mut edges = Relation::ALL.map(|_| Vec::new());
    let mut window = Vec::new();
    for space in Space::ALL {
        let mut names = Vec::new();
        while {
            changes.take_window(space, &mut window);
            !window.is_empty()
        } {
            for change in &window {
                let Part::Set(relation) = change.part else {
                    let name = str::from_utf8(change.name_in(encoded));
                    names.push((space, change.owner, Some(name.or(Err(WriteError::BadDelta))?)));
                    continue;
                };
                let edge = Edge::with_key(relation, change.owner, change.key);
                match change.assignment {
                    Assignment::EmptySet => emptied.push((relation, change.owner)),
                    Assignment::EndSet => ended.push((edge, Assignment::EndSet)),
                    set => edges[relation as usize].push((edge, set)),
                }
            }
        }
        if !names.is_empty() {
            encode_names(&mut out, &names);
        }
    }
    ended.sort_unstable_by_key(|it| it.0);
    encode_sections(&mut out, ended.into_iter());
    emptied.sort_unstable();
    emptied.chunk_by(|a, b| a.0 == b.0).for_each(|section| encode_emptied(&mut out, section));
    let edges = edges.iter().flatten().copied();
    encode_sections(&mut out, edges.clone().filter(|it| !is_staged(it.1)));
    encode_sections(&mut out, edges.filter(|it| is_staged(it.1)));
    Ok(out)
}

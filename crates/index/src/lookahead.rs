//! Asks for the memory that a call's next checks will read, so that they wait for it together.
//!
//! In a large state, finding a name is 3 cache misses in a row, and those are most of a check's time.
//! Nothing here decides anything, so it verifies nothing and passes over every error.

use arrayvec::{ArrayString, ArrayVec};
use inforce_model::User;

use crate::layout::names::Hash;
use crate::layout::state::State;
use crate::{Question, Space};

/// About as many as a core can have misses under way for.
const STRIDE: usize = 16;

/// Call it before the check at `place`.
#[inline]
pub(crate) fn before(state: State, questions: &[Question], place: usize) {
    if place.is_multiple_of(STRIDE) && questions.len() > place + 1 {
        prefetch(state, &questions[place..questions.len().min(place + STRIDE)]);
    }
}

#[inline(never)]
fn prefetch(state: State, questions: &[Question]) {
    let region = state.region;
    let names = Space::ALL.map(|space| state.names(space).ok());
    let heads = Space::ALL.map(|space| state.heads(space).ok());
    let mut hashed = ArrayVec::<_, { 2 * STRIDE }>::new();
    let mut add = |space: Space, name: &str| {
        if let (Some(names), Some(heads)) = (names[space as usize], heads[space as usize]) {
            let hash = Hash::of(region, name.as_bytes());
            names.prefetch(region, hash);
            hashed.push((names, heads, hash));
        }
    };
    for &Question { subject, resource, scope, .. } in questions {
        if scope.is_none() {
            add(Space::Subject, subject);
            add(Space::Resource, resource);
            continue;
        }
        for end in [subject, resource].into_iter().flat_map(User::parse) {
            add(Space::Subject, end.object.subject_in(&mut ArrayString::new()));
        }
    }
    let found = hashed.iter().filter_map(|&(names, heads, hash)| {
        let id = names.first_hinted(hash)?;
        heads.prefetch(region, id);
        Some((heads, id))
    });
    for (heads, id) in ArrayVec::<_, { 2 * STRIDE }>::from_iter(found) {
        heads.prefetch_record(region, id);
    }
}

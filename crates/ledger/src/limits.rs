//! Limits on the shape that a request may give the state, so that nobody's grants can make other
//! people's checks slow or unanswerable.

pub(crate) mod actions;
pub(crate) mod groups;
pub(crate) mod parents;
pub(crate) mod usersets;

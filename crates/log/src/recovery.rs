//! The operator's commands that found a history, or let a repair go on without a member.

pub(crate) mod ballot;
pub(crate) mod excuse;
pub(crate) mod init;
pub(crate) mod refound;
pub(crate) mod restore;

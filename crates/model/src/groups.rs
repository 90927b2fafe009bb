//! Which of the directory's groups a bound store may name.

/// How the name of each group that a binding follows starts.
pub const ALL_GROUPS: &str = "group/";

/// Stands for a store's id in the names of the two labels that all bound stores read.
pub const DIRECTORY: &str = "directory";

/// Whether `subject` is a group outside `prefix`. The wildcard is no group.
pub fn is_hidden_group(prefix: &str, subject: &str) -> bool {
    subject.strip_prefix(ALL_GROUPS).is_some_and(|id| id != crate::WILDCARD)
        && !subject.starts_with(prefix)
}

//! What is known of names beyond their facts.

/// The identity provider's directory and the administrators, as they were before a request.
pub trait Register: Send + Sync {
    /// Whether the provider has a user of this name, in any case.
    fn has_user_in_any_case(&self, name: &str) -> bool;

    /// Whether it has a group of just this name.
    fn has_group(&self, name: &str) -> bool;

    /// Whether a user or an administrator has just this name.
    fn has_user_or_administrator(&self, name: &str) -> bool;
}

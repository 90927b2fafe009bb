//! What a binding holds: a cache, and the store that its checks go to.
//!
//! A store's name crosses from the host once, here, so no check takes another argument for it.

use std::sync::Arc;

use inforce_worker::{Cache, Scope};

/// A cache, which several handles can share, as one of them sees it.
pub struct Handle {
    pub(crate) cache: Arc<Cache>,
    store: Option<Store>,
}

struct Store {
    name: String,
    model: Option<String>,
}

impl Handle {
    /// A handle on the same cache, whose checks go to a store, under `model` or else its newest.
    ///
    /// Each check judges the names. Pass an empty one for what is not Unicode, and they all fail.
    #[must_use]
    pub fn store(&self, name: String, model: Option<String>) -> Self {
        Self { cache: Arc::clone(&self.cache), store: Some(Store { name, model }) }
    }

    #[inline]
    pub(crate) fn scope(&self) -> Option<Scope<'_>> {
        self.store.as_ref().map(|it| Scope { store: &it.name, model: it.model.as_deref() })
    }
}

impl From<Cache> for Handle {
    fn from(cache: Cache) -> Self {
        Self { cache: Arc::new(cache), store: None }
    }
}

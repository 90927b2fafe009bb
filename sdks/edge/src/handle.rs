//! What a binding holds: a cache, and the store that its checks go to.
//!
//! A store's name and options cross from the host once, here, so no check takes an argument for them.

use std::sync::Arc;

use inforce_worker::{Cache, Given, Scope};

use crate::Failure;

/// A cache, which several handles can share, as one of them sees it.
pub struct Handle {
    pub(crate) cache: Arc<Cache>,
    store: Option<Store>,
}

struct Store {
    name: String,
    model: Option<String>,
    given: Option<Given>,
}

impl Handle {
    /// A handle on the same cache, whose checks go to a store, under `model` or else its newest.
    ///
    /// Each check judges the names. Pass an empty one for what is not Unicode, and they all fail.
    /// `given` is JSON, with the `context` and `contextual_tuples` that the agent's routes take.
    pub fn store(
        &self,
        name: String,
        model: Option<String>,
        given: Option<&[u8]>,
    ) -> Result<Self, Failure> {
        let given = given.map(serde_json::from_slice::<Given>).transpose();
        let given = given.map_err(Failure::bad_setting)?.filter(|it| !it.is_empty());
        Ok(Self { cache: Arc::clone(&self.cache), store: Some(Store { name, model, given }) })
    }

    #[inline]
    pub(crate) fn scope(&self) -> Option<Scope<'_>> {
        let Store { name, model, given } = self.store.as_ref()?;
        Some(Scope { store: name, model: model.as_deref(), given: given.as_ref() })
    }
}

impl From<Cache> for Handle {
    fn from(cache: Cache) -> Self {
        Self { cache: Arc::new(cache), store: None }
    }
}

//! What a binding holds: a cache, the store that its checks go to, and what they assert.
//!
//! A store's name and options cross from the host once, here, so no check takes an argument for them.

use std::collections::BTreeSet;
use std::sync::Arc;

use inforce_worker::{Began, Cache, Given, Links, Proof, Question, Scope};
use serde::Deserialize;

use crate::Failure;

/// A cache, which several handles can share, as one of them sees it.
#[derive(Clone)]
pub struct Handle {
    pub(crate) cache: Arc<Cache>,
    store: Option<Store>,
    given: Option<Given>,
    /// The one resource that has the given parents.
    child: Option<String>,
    /// That of the request which it serves, if it serves one.
    proof: Option<Proof>,
}

#[derive(Clone)]
struct Store {
    name: String,
    model: Option<String>,
}

/// What the application's row says of one resource.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Row {
    links: Links,
    parents: Option<Vec<String>>,
}

impl Handle {
    /// The same handle for one request, whose checks share a proof that begins now. It never blocks.
    ///
    /// The handles that are made from it share that too. A [`Proof`] stops serving by itself, so the
    /// host may keep the handle, share it among threads or fork with it.
    pub fn for_request(&self) -> Self {
        Self { proof: Some(self.cache.prove()), ..self.clone() }
    }

    /// Has a check that has made no attempt yet begin with the request's proof.
    #[inline]
    pub(crate) fn begin(&self, began: &mut Began) {
        if let Some(proof) = &self.proof
            && *began == Began::default()
        {
            *began = proof.began();
        }
    }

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
        if given.as_ref().is_some_and(|it| !it.parents.is_empty()) {
            return Err(misplaced_parents());
        }
        let store = Some(Store { name, model });
        Ok(Self { cache: Arc::clone(&self.cache), store, given, child: None, proof: self.proof })
    }

    /// The same handle, which also knows what the application's `row` says of `resource`.
    ///
    /// That is JSON: `links` for a store, of which a bare relation is one of `resource`, or else
    /// `parents`. A handle with parents answers only about that resource. It is an error to give
    /// other users for a link that the handle has: both lists may be meant, or only the newer.
    pub fn about(&self, resource: &str, row: &[u8]) -> Result<Self, Failure> {
        let Row { links, parents } = serde_json::from_slice(row).map_err(Failure::bad_setting)?;
        let mut handle = self.clone();
        match (&self.store, parents) {
            (Some(_), Some(_)) => return Err(misplaced_parents()),
            (Some(_), None) => {
                let known = &mut handle.given.get_or_insert_default().links;
                for (relation, users) in links.about(resource).iter() {
                    match known.get(relation).map(BTreeSet::from_iter) {
                        None => known.add(relation, users),
                        Some(old) if old == BTreeSet::from_iter(users) => {}
                        Some(_) => return Err(given_twice(relation)),
                    }
                }
            }
            (None, _) if !links.is_empty() => {
                return Err(Failure::bad_setting("links need a store; grants take parents"));
            }
            (None, parents) => {
                let parents = parents.filter(|it| !it.is_empty());
                handle.given = parents.map(|parents| Given { parents, ..Given::default() });
                handle.child = Some(resource.to_owned());
            }
        }
        Ok(handle)
    }

    /// The scope of its plans.
    #[inline]
    pub(crate) fn store_scope(&self) -> Option<Scope<'_>> {
        let Store { name, model } = self.store.as_ref()?;
        Some(Scope { store: name, model: model.as_deref(), given: self.given.as_ref() })
    }

    /// Gives each of `questions` the handle's scope.
    #[inline]
    pub(crate) fn apply<'a>(&'a self, questions: &mut [Question<'a>]) -> Result<(), Failure> {
        if self.child.as_ref().is_some_and(|child| questions.iter().any(|it| it.resource != child))
        {
            return Err(Failure::bad_setting("this handle has the parents of another resource"));
        }
        let scope = self.store_scope().or_else(|| self.given.as_ref().map(Scope::of_grants));
        questions.iter_mut().for_each(|question| question.scope = scope);
        Ok(())
    }
}

impl From<Cache> for Handle {
    fn from(cache: Cache) -> Self {
        Self { cache: Arc::new(cache), store: None, given: None, child: None, proof: None }
    }
}

fn misplaced_parents() -> Failure {
    Failure::bad_setting("parents are for grants; a store takes links")
}

fn given_twice(relation: &str) -> Failure {
    Failure::bad_setting(format!(
        "this handle has other users for {relation}: give all of them at once, to the store's handle"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_is_given_again_keeps_no_old_user() {
        let store = Handle::from(Cache::detached()).store("ehr".into(), None, None).unwrap();
        let link = |handle: &Handle, chart, ward: &str| {
            handle.about(chart, format!(r#"{{"links": {{"ward": {ward}}}}}"#).as_bytes())
        };
        let row = link(&store, "chart:1", r#""ward:4""#).unwrap();
        for moved in [r#""ward:5""#, "null"] {
            assert_eq!(link(&row, "chart:1", moved).err().map(|it| it.reason), Some("bad_setting"));
        }
        assert_eq!(link(&row, "chart:1", r#"["ward:4"]"#).unwrap().given, row.given);
        assert_eq!(link(&row, "chart:2", r#""ward:5""#).unwrap().given.unwrap().links.len(), 4);
    }
}

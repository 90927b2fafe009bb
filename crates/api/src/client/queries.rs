//! The client's queries. Lists are paginated: pass `next` as `after`.

use super::{Client, Error};
use crate::{
    AccessPage, ExplainQuery, Explanation, Grant, HoldersQuery, ModelInfo, ModelQuery, NamesPage,
    NamesQuery, PermissionsQuery, StoresPage, StoresQuery, TuplesPage, TuplesQuery,
};

impl Client {
    /// What a subject can do.
    pub async fn permissions(&self, query: &PermissionsQuery) -> Result<AccessPage, Error> {
        self.get("/v1/permissions", query).await
    }

    /// Who can reach a resource.
    pub async fn holders(&self, query: &HoldersQuery) -> Result<AccessPage, Error> {
        self.get("/v1/holders", query).await
    }

    /// The reply of `GET /v1/explain`: why a check is allowed or denied.
    pub async fn explain(&self, check: &Grant) -> Result<Explanation, Error> {
        self.get("/v1/explain", check).await
    }

    /// The same, for a check that may be under a model.
    pub async fn explain_in(&self, check: &ExplainQuery) -> Result<Explanation, Error> {
        self.get("/v1/explain", check).await
    }

    /// One page of the stores.
    pub async fn stores(&self, query: &StoresQuery) -> Result<StoresPage, Error> {
        self.get("/v1/stores", query).await
    }

    /// One page of a store's tuples, or of its tombstones.
    pub async fn tuples(&self, query: &TuplesQuery) -> Result<TuplesPage, Error> {
        self.get("/v1/tuples", query).await
    }

    /// A model, as it was written.
    pub async fn model(&self, query: &ModelQuery) -> Result<ModelInfo, Error> {
        self.get("/v1/model", query).await
    }

    /// Posts a question to an `endpoint` of OpenFGA's API, such as `list-objects`.
    pub async fn ask_store<T: serde::de::DeserializeOwned>(
        &self,
        store: &str,
        endpoint: &str,
        question: &impl serde::Serialize,
    ) -> Result<T, Error> {
        let escaped = String::from_iter(store.bytes().map(|byte| format!("%{byte:02X}")));
        self.post(&format!("/stores/{escaped}/{endpoint}"), question).await
    }

    /// The names that start with a prefix.
    pub async fn names(&self, query: &NamesQuery) -> Result<NamesPage, Error> {
        self.get("/v1/names", query).await
    }
}

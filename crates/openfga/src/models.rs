//! Stores and their models.

use inforce_api::{Change, ModelJson, PageSize, StoreInfo, StoreName, Timestamp, Ulid};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::empty::{or_none, page_size};
use crate::{Code, Failure};

/// The query string of a list of stores or models.
#[derive(Debug, Deserialize)]
pub struct Paging {
    /// The most to list.
    #[serde(default, deserialize_with = "page_size", alias = "pageSize")]
    pub page_size: PageSize,
    /// The id of the last one listed.
    #[serde(default, deserialize_with = "or_none", alias = "continuationToken")]
    pub continuation_token: Option<Ulid>,
    /// Only the stores of this name.
    #[serde(default, deserialize_with = "or_none")]
    pub name: Option<StoreName>,
}

impl Paging {
    /// The first page of `rest`, and the token for the next. After the last page that is empty.
    pub fn page<T>(
        &self,
        mut rest: impl Iterator<Item = T>,
        id: impl Fn(&T) -> Ulid,
    ) -> (Vec<T>, String) {
        let page = Vec::from_iter(rest.by_ref().take(self.page_size.get()));
        let last = page.last().filter(|_| rest.next().is_some());
        let token = last.map(|last| id(last).to_string()).unwrap_or_default();
        (page, token)
    }
}

/// `POST /stores`.
#[derive(Debug, Deserialize)]
pub struct CreateStore {
    /// Other stores may have it too.
    pub name: StoreName,
}

/// A store. It is never updated, since it cannot be renamed.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields explain themselves")]
pub struct Store {
    pub id: Ulid,
    pub name: StoreName,
    pub created_at: Timestamp,
    pub updated_at: Timestamp,
}

impl From<StoreInfo> for Store {
    fn from(StoreInfo { id, name, created_at, .. }: StoreInfo) -> Self {
        Self { id, name, created_at, updated_at: created_at }
    }
}

/// The reply to `GET /stores`.
#[derive(Debug, Serialize)]
#[expect(missing_docs, reason = "the fields explain themselves")]
pub struct Stores {
    pub stores: Vec<Store>,
    pub continuation_token: String,
}

/// A model. It has an id, except when it is written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Model {
    /// Its id.
    #[serde(default, deserialize_with = "or_none", skip_serializing_if = "Option::is_none")]
    pub id: Option<Ulid>,
    #[serde(alias = "schemaVersion")]
    schema_version: String,
    #[serde(alias = "typeDefinitions")]
    pub(crate) type_definitions: Vec<Value>,
    #[serde(default, deserialize_with = "crate::empty::or_default")]
    conditions: Map<String, Value>,
}

impl Model {
    /// Reads back a model that has been written. Its JSON may have an `id` of any kind.
    pub fn stored(id: Ulid, json: &str) -> Self {
        let mut fields: Map<_, _> = serde_json::from_str(json).expect("it is canonical");
        fields.insert("id".to_owned(), (*id).into());
        serde_json::from_value(fields.into()).expect("it has been compiled")
    }

    /// The model as the log takes it.
    pub fn definition(self) -> Result<ModelJson, Failure> {
        let json = serde_json::to_string(&Self { id: None, ..self });
        json.and_then(|json| json.parse()).map_err(|it| Code::ExceededEntityLimit.because(it))
    }

    /// The change that writes it to `store`, under a new id.
    pub fn into_change(self, store: StoreName) -> Result<Change, Failure> {
        Ok(Change::WriteModel { store, definition: self.definition()?, id: None })
    }
}

/// The reply to `GET /stores/{store}/authorization-models`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Models {
    /// The newest first.
    pub authorization_models: Vec<Model>,
    /// Empty after the last page.
    #[serde(default)]
    pub continuation_token: String,
}

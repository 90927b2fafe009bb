//! As much of OpenFGA's HTTP API as the benchmark needs.

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::Change;
use serde_json::{Map, Value, json};

use crate::bench::data::ACTIONS;

/// OpenFGA's default limit.
const CHANGES_PER_REQUEST: usize = 100;
const REQUESTS_AT_ONCE: usize = 8;

/// A new store, with one model.
pub(crate) struct Store {
    http: reqwest::Client,
    /// The store's address on each instance.
    urls: Vec<String>,
    model: Value,
}

impl Store {
    pub(crate) async fn create(instances: &[String], model: Value) -> Result<Self> {
        #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let http = reqwest::Client::builder().no_proxy().build()?;
        let mut store = Self { http, urls: instances.to_vec(), model: Value::Null };
        let created = store.post(0, "stores", json!({ "name": "inforce bench" })).await?;
        let id = created["id"].as_str().context("OpenFGA gave the store no id")?;
        store.urls.iter_mut().for_each(|url| *url = format!("{url}/stores/{id}"));
        let written = store.post(0, "authorization-models", model).await?;
        store.model = written["authorization_model_id"].clone();
        Ok(store)
    }

    /// Through the first instance, in as many requests as it takes.
    pub(crate) async fn write(&self, changes: &[Change]) -> Result<()> {
        let requests: Vec<_> =
            changes.chunks(CHANGES_PER_REQUEST).map(|part| self.write_once(part)).collect();
        stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    pub(crate) async fn check(
        &self,
        instance: usize,
        [user, relation, object]: [&str; 3],
    ) -> Result<bool> {
        let question = tuple(user, relation, object);
        let body = json!({ "authorization_model_id": self.model, "tuple_key": question });
        let reply = self.post(instance, "check", body).await?;
        reply["allowed"].as_bool().context("OpenFGA gave no decision")
    }

    async fn write_once(&self, changes: &[Change]) -> Result<()> {
        let (mut writes, mut deletes) = (Vec::new(), Vec::new());
        for change in changes {
            match change {
                Change::Grant { subject, action, resource, .. } => {
                    writes.push(tuple(subject, action, resource))
                }
                Change::Revoke { subject, action, resource } => {
                    deletes.push(tuple(subject, action, resource))
                }
                Change::WriteTuple { user, relation, object, .. } => {
                    writes.push(tuple(user, relation, object))
                }
                Change::DeleteTuple { user, relation, object, .. } => {
                    deletes.push(tuple(user, relation, object))
                }
                _ => bail!("the load only adds and removes grants and tuples"),
            }
        }
        let mut body = json!({ "authorization_model_id": self.model });
        for (name, tuples) in [("writes", writes), ("deletes", deletes)] {
            if !tuples.is_empty() {
                body[name] = json!({ "tuple_keys": tuples });
            }
        }
        self.post(0, "write", body).await.map(drop)
    }

    async fn post(&self, instance: usize, path: &str, body: Value) -> Result<Value> {
        let url = format!("{}/{path}", self.urls[instance % self.urls.len()]);
        let response = self.http.post(&url).json(&body).send().await?;
        ensure!(response.status().is_success(), "{url}: {}", response.text().await?);
        Ok(response.json().await?)
    }
}

/// Generated names begin with their type and a colon, as OpenFGA wants them.
fn tuple(subject: &str, action: &str, resource: &str) -> Value {
    json!({ "user": subject, "relation": action, "object": resource })
}

/// Each action is a direct relation of an account to a chart.
pub(super) fn model_of_grants() -> Value {
    let each = |value: Value| Map::from_iter(ACTIONS.map(|name| (name.to_owned(), value.clone())));
    let of_accounts = json!({ "directly_related_user_types": [{ "type": "account" }] });
    let chart = json!({
        "type": "chart",
        "relations": each(json!({ "this": {} })),
        "metadata": { "relations": each(of_accounts) },
    });
    json!({ "schema_version": "1.1", "type_definitions": [{ "type": "account" }, chart] })
}

//! As much of OpenFGA's HTTP API as the benchmark needs.

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::Change;
use serde_json::{Value, json};

/// OpenFGA's default limit.
const CHANGES_PER_REQUEST: usize = 100;
const REQUESTS_AT_ONCE: usize = 8;

/// A new store, with one model.
pub(super) struct Store {
    http: reqwest::Client,
    /// The store's address.
    url: String,
    model: Value,
}

impl Store {
    pub(super) async fn create(server: &str, model: Value) -> Result<Self> {
        #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let http = reqwest::Client::builder().no_proxy().build()?;
        let mut store = Self { http, url: server.to_owned(), model: Value::Null };
        let created = store.post("stores", json!({ "name": "inforce bench" })).await?;
        let id = created["id"].as_str().context("OpenFGA gave the store no id")?;
        store.url = format!("{server}/stores/{id}");
        let written = store.post("authorization-models", model).await?;
        store.model = written["authorization_model_id"].clone();
        Ok(store)
    }

    /// Sends the changes in as many requests as it takes.
    pub(super) async fn write(&self, changes: &[Change]) -> Result<()> {
        let requests: Vec<_> =
            changes.chunks(CHANGES_PER_REQUEST).map(|part| self.write_once(part)).collect();
        stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    pub(super) async fn check(&self, [user, relation, object]: [&str; 3]) -> Result<bool> {
        let question = tuple(user, relation, object);
        let body = json!({ "authorization_model_id": self.model, "tuple_key": question });
        let reply = self.post("check", body).await?;
        reply["allowed"].as_bool().context("OpenFGA gave no decision")
    }

    async fn write_once(&self, changes: &[Change]) -> Result<()> {
        let mut writes = Vec::new();
        let mut deletes = Vec::new();
        for change in changes {
            match change {
                Change::WriteTuple { user, relation, object, .. } => {
                    writes.push(tuple(user, relation, object))
                }
                Change::DeleteTuple { user, relation, object, .. } => {
                    deletes.push(tuple(user, relation, object))
                }
                _ => bail!("the load only writes and deletes tuples"),
            }
        }
        let mut body = json!({ "authorization_model_id": self.model });
        for (name, tuples) in [("writes", writes), ("deletes", deletes)] {
            if !tuples.is_empty() {
                body[name] = json!({ "tuple_keys": tuples });
            }
        }
        self.post("write", body).await.map(drop)
    }

    async fn post(&self, path: &str, body: Value) -> Result<Value> {
        let url = format!("{}/{path}", self.url);
        let response = self.http.post(&url).json(&body).send().await?;
        ensure!(response.status().is_success(), "{url}: {}", response.text().await?);
        Ok(response.json().await?)
    }
}

fn tuple(user: &str, relation: &str, object: &str) -> Value {
    json!({ "user": user, "relation": relation, "object": object })
}

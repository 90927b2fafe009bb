//! Reads one store of a running OpenFGA, a page at a time.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::client::{secure_url, trusting};
use inforce_api::{StoreName, Timestamp, TuplesPage, Ulid};
use inforce_ledger::MAX_MODELS;
use inforce_openfga::{Changes, Model, Models, ReadChanges, Store, TupleChange, TupleKey, Tuples};
use reqwest::header::DATE;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::json;

use crate::connection;

/// OpenFGA's largest page.
const PAGE: usize = 100;

const TOKEN_VARIABLE: &str = "FGA_API_TOKEN";
const TIMEOUT: Duration = Duration::from_secs(60);

/// A large store takes 600,000 requests, so a few will fail. These are the pauses before each retry.
const PAUSES_MS: [u64; 4] = [100, 1_000, 5_000, 20_000];

/// The tuples that are read one by one at the same time.
const READS_IN_FLIGHT: usize = 16;

/// A tuple's user, relation and object.
pub(super) type Names = [String; 3];

pub(super) fn names(tuple: &TupleKey) -> Names {
    [&tuple.user, &tuple.relation, &tuple.object].map(String::clone)
}

/// The tuple that the source has under these names, if it has one.
pub(super) struct Current {
    pub(super) names: Names,
    pub(super) tuple: Option<TupleKey>,
}

/// A place in the store's history: at `time`, or else at the first change of all.
pub(super) fn changes_from(time: Option<Timestamp>) -> Result<ReadChanges> {
    Ok(ReadChanges { page_size: PAGE.try_into()?, start_time: time, ..ReadChanges::default() })
}

pub(super) struct Source {
    http: reqwest::Client,
    url: String,
    /// Where a node of inforce would list the store's tuples.
    native_url: String,
    /// The token for the next page of tuples, until the last has been read.
    tuples: Option<String>,
    last_page: Vec<TupleKey>,
}

impl Source {
    pub(super) fn new(url: &str, ca_file: Option<&PathBuf>, store: &Ulid) -> Result<Self> {
        let authority = ca_file.map(connection::read).transpose()?;
        let http = trusting(&[secure_url(url)?], authority.as_deref().map(str::as_bytes))?;
        let base = url.trim_end_matches('/');
        Ok(Self {
            http: http.timeout(TIMEOUT).build()?,
            url: format!("{base}/stores/{store}"),
            native_url: format!("{base}/v1/tuples?store={store}&limit=1"),
            tuples: Some(String::new()),
            last_page: Vec::new(),
        })
    }

    /// The store's name, and the time by OpenFGA's clock.
    pub(super) async fn store(&self) -> Result<(StoreName, Timestamp)> {
        let reply = send(self.request(Method::GET, "")).await?;
        let date = reply.headers().get(DATE).context("OpenFGA's reply has no Date")?.to_str()?;
        let now = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(date)?;
        Ok((reply.json::<Store>().await?.name, now))
    }

    /// Whether it is a node of inforce, which speaks OpenFGA's API too.
    pub(super) async fn is_inforce(&self) -> bool {
        let Ok(reply) = send(authorized(self.http.get(&self.native_url))).await else {
            return false;
        };
        reply.json::<TuplesPage>().await.is_ok()
    }

    /// The models that are newer than `known`, the newest first.
    pub(super) async fn models_after(&self, known: Option<&Ulid>) -> Result<Vec<Model>> {
        let is_new = |model: &Model| model.id.as_ref() != known;
        let mut models = Vec::new();
        let mut token = String::new();
        loop {
            // OpenFGA fails if a page is over 4 MiB, and its operator sets how large a model may be.
            let query = [("page_size", "1"), ("continuation_token", &token)];
            let request = self.request(Method::GET, "/authorization-models").query(&query);
            let page: Models = send(request).await?.json().await?;
            for model in page.authorization_models {
                // A token may be an offset, which each model that is written meanwhile moves back.
                if models.iter().all(|it: &Model| it.id != model.id) {
                    models.push(model);
                }
            }
            token = page.continuation_token;
            if token.is_empty() || models.len() >= MAX_MODELS || !models.iter().all(is_new) {
                return Ok(models.into_iter().take_while(is_new).collect());
            }
        }
    }

    pub(super) async fn next_tuples(&mut self) -> Result<Option<Vec<TupleKey>>> {
        let Some(token) = &self.tuples else { return Ok(None) };
        let read = json!({"page_size": PAGE, "continuation_token": token, "consistency": "HIGHER_CONSISTENCY"});
        let page: Tuples =
            send(self.request(Method::POST, "/read").json(&read)).await?.json().await?;
        let keys = Vec::from_iter(page.tuples.into_iter().map(|tuple| tuple.key));
        // Once deletions have left a token past its end, a store in memory gives one page for ever.
        let is_stuck = !keys.is_empty() && keys == self.last_page;
        self.tuples = Some(page.continuation_token).filter(|token| !token.is_empty() && !is_stuck);
        self.last_page.clone_from(&keys);
        Ok(Some(keys))
    }

    /// The changes from `place` on, which it moves past them. None, once all so far have been read.
    pub(super) async fn next_changes(&self, place: &mut ReadChanges) -> Result<Vec<TupleChange>> {
        let request = self.request(Method::GET, "/changes").query(place);
        let Changes { changes, continuation_token } = send(request).await?.json().await?;
        if !changes.is_empty() {
            place.continuation_token = Some(continuation_token);
            place.start_time = None;
        }
        Ok(changes)
    }

    /// What has become of the tuples that these changes were made to.
    pub(super) async fn current(&self, changes: &[TupleChange]) -> Result<Vec<Current>> {
        let wanted = BTreeSet::from_iter(changes.iter().map(|change| names(&change.tuple_key)));
        stream::iter(wanted).map(|it| self.read(it)).buffered(READS_IN_FLIGHT).try_collect().await
    }

    async fn read(&self, wanted: Names) -> Result<Current> {
        let [user, relation, object] = &wanted;
        let key = json!({"user": user, "relation": relation, "object": object});
        let read =
            json!({"tuple_key": key, "page_size": PAGE, "consistency": "HIGHER_CONSISTENCY"});
        let page: Tuples =
            send(self.request(Method::POST, "/read").json(&read)).await?.json().await?;
        let tuple = page.tuples.into_iter().map(|it| it.key).find(|it| names(it) == wanted);
        Ok(Current { names: wanted, tuple })
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        authorized(self.http.request(method, format!("{}{path}", self.url)))
    }
}

fn authorized(request: RequestBuilder) -> RequestBuilder {
    match std::env::var(TOKEN_VARIABLE) {
        Ok(token) => request.bearer_auth(token),
        Err(_) => request,
    }
}

async fn send(request: RequestBuilder) -> Result<Response> {
    let mut pauses = PAUSES_MS.into_iter().map(Duration::from_millis);
    loop {
        let sent = request.try_clone().context("the request is malformed")?.send().await;
        let may_pass =
            sent.as_ref().map_or(true, |it| it.status() == 429 || it.status().is_server_error());
        match (pauses.next().filter(|_| may_pass), sent) {
            (Some(pause), _) => tokio::time::sleep(pause).await,
            (None, Ok(reply)) if reply.status().is_success() => return Ok(reply),
            (None, Ok(reply)) => bail!("OpenFGA says {}: {}", reply.status(), reply.text().await?),
            (None, Err(error)) => return Err(error).context("OpenFGA does not answer"),
        }
    }
}

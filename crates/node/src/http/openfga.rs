//! OpenFGA's HTTP API, on the same paths to the log and to the state as our own.
//!
//! Its requests are described by OpenFGA's OpenAPI document, and so are left out of ours.

mod changes;
mod models;
mod questions;
mod tuples;

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::Uri;
use axum::routing::{get, post};
use inforce_api::{Change, RequestId, StoreName, Ulid, WriteRequest};
use inforce_http::Path;
use inforce_index::relate::Unanswerable;
use inforce_ledger::{Pin, Store};
use inforce_openfga::{Code, Failure};
use inforce_rights::Need;
use inforce_state::KEYLESS;
use inforce_state::command::FirstSent;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa_axum::router::OpenApiRouter;

pub(super) use self::changes::ReadAhead;
use super::age::Sent;
use super::auth::Caller;
use super::changes::Draft;
use super::{Api, request_log};

/// OpenFGA has no such header. With it, a write that is sent twice applies once.
const IDEMPOTENCY_KEY: &str = "idempotency-key";

type Reply<T> = Result<axum::Json<T>, Failure>;

pub(super) fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .route("/stores", get(models::stores).post(models::create_store))
        .route("/stores/{store}", get(models::store).delete(models::delete_store))
        .route("/stores/{store}/authorization-models", get(models::all).post(models::write))
        .route("/stores/{store}/authorization-models/{model}", get(models::one))
        .route("/stores/{store}/assertions/{model}", get(models::assertions).put(models::assert))
        .route("/stores/{store}/write", post(tuples::write))
        .route("/stores/{store}/read", post(tuples::read))
        .route("/stores/{store}/changes", get(changes::read))
        .route("/stores/{store}/check", post(questions::check))
        .route("/stores/{store}/batch-check", post(questions::batch_check))
        .route("/stores/{store}/expand", post(questions::expand))
        .route("/stores/{store}/list-objects", post(questions::list_objects))
        .route("/stores/{store}/streamed-list-objects", post(questions::stream_objects))
        .route("/stores/{store}/list-users", post(questions::list_users))
}

/// A request from somebody who has proved their name. `P` is what its path names.
struct Call<P = InStore> {
    api: Arc<Api>,
    caller: Caller,
    path: P,
    uri: Uri,
    id: Option<RequestId>,
    first_sent: FirstSent,
    arrived: Instant,
    /// A body is not `Sync`, and a call is borrowed across waits.
    body: Mutex<Body>,
}

#[derive(Clone, Deserialize)]
struct InStore {
    store: StoreName,
    model: Option<Ulid>,
}

impl InStore {
    fn find<'a>(&self, pin: &'a Pin) -> Result<&'a Store, Unanswerable> {
        pin.store(&self.store)
    }
}

impl<P: DeserializeOwned + Send> FromRequest<Arc<Api>> for Call<P> {
    type Rejection = Failure;

    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Self, Failure> {
        let arrived = Instant::now();
        let (mut head, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut head, api).await?;
        let Path(path) = Path::from_request_parts(&mut head, api).await?;
        let key = head.headers.get(IDEMPOTENCY_KEY);
        let id = key.map(|key| String::from_utf8_lossy(key.as_bytes()).parse()).transpose()?;
        let Sent(first_sent) = Sent::from_request_parts(&mut head, api).await?;
        Ok(Self {
            api: api.clone(),
            caller,
            path,
            uri: head.uri,
            id,
            first_sent,
            arrived,
            body: body.into(),
        })
    }
}

impl<P: Clone + Send + 'static> Call<P> {
    fn body(&self) -> Body {
        std::mem::take(&mut self.body.lock())
    }

    fn query<T: DeserializeOwned>(&self) -> Result<T, Failure> {
        let query = axum::extract::Query::try_from_uri(&self.uri);
        query.map(|query| query.0).map_err(|bad| Code::ValidationError.because(bad.body_text()))
    }

    /// The body of a read, if the caller seems to have the right. That is judged again with the answer.
    async fn question<T>(&self) -> Result<T, Failure>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        self.api.admit(&self.caller, Need::Read).await?;
        let mut bytes = self.api.documents.bytes(self.body()).await?;
        // To OpenFGA, no body is a message with no fields.
        if bytes.trim_ascii().is_empty() {
            bytes = b"{}".into();
        }
        let question = self.api.documents.parse_into(bytes, Ok).await?;
        request_log::note_question(&question);
        Ok(question)
    }

    /// Answers from a state that is in force, and has every write acknowledged before the call.
    async fn read<T: Send + 'static>(
        &self,
        ask: impl FnOnce(&Pin, &P) -> Result<T, Failure> + Send + 'static,
    ) -> Reply<T> {
        let pin = self.api.read(&self.caller).await?;
        let path = self.path.clone();
        self.api.questions.run(move || ask(&pin, &path)).await?.map(axum::Json)
    }

    /// Makes the changes that the body stands for, and returns once they are in force. So does a
    /// refusal, such as "no such tuple". The result is the id of what they have created.
    async fn write<T: DeserializeOwned>(
        &self,
        changes: impl FnOnce(T, P) -> Result<Vec<Change>, Failure> + Send + 'static,
    ) -> Result<Option<Ulid>, Failure> {
        let encode = self.encoder().await?;
        let path = self.path.clone();
        let prepare = move |request| Ok(changes(request, path).and_then(encode));
        let draft = self.api.documents.json_into(self.body(), prepare).await?;
        self.commit(draft?).await
    }

    async fn encoder(
        &self,
    ) -> Result<impl FnOnce(Vec<Change>) -> Result<Draft, Failure> + use<P>, Failure> {
        let encode = self.api.encoder(&self.caller, self.first_sent).await?;
        let id = self
            .id
            .clone()
            .map_or_else(|| format!("{KEYLESS}{}", RequestId::random()).parse(), Ok)?;
        Ok(move |changes| Ok(encode(&WriteRequest { id, ..WriteRequest::new(changes) })?))
    }

    async fn commit(&self, draft: Draft) -> Result<Option<Ulid>, Failure> {
        let proposal = self.api.vet(&self.caller, draft).await?;
        let reply = self.api.commit(proposal.clone(), self.arrived, |_| ()).await?;
        if proposal.needs_receipt {
            self.api.close_sessions_unseen(&[reply.position], self.arrived).await;
        }
        Ok(proposal.created(reply.position))
    }
}

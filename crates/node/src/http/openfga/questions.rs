//! OpenFGA's Check, BatchCheck, Expand and lists.

use std::time::{Duration, Instant};

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_index::relate::Unanswerable;
use inforce_ledger::{ListError, Lister, Pin, UserIds, UserKind};
use inforce_openfga::{
    Allowed, BatchCheck, BatchReply, Check, Code, Expand, Failure, ListObjects, ListUsers, Objects,
    OwnedScope, Users,
};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::{Call, Reply, models};

/// A list that takes longer is an error, and so is the rest of a batch. OpenFGA has the same limit,
/// but then sends as much of a list as it has.
const LIST_TIME: Duration = Duration::from_secs(3);

pub(super) async fn check(call: Call) -> Reply<Allowed> {
    let check = call.question().await?;
    let store = call.path.store.clone();
    let ask = move |pin: &Pin| allows(pin, &store, check);
    Ok(Json(Allowed { allowed: call.api.decide(&call.caller, &call.api.checks, ask).await?? }))
}

pub(super) async fn batch_check(call: Call) -> Reply<BatchReply> {
    let batch = call.question::<BatchCheck>().await?;
    let store = call.path.store.clone();
    let ask = move |pin: &Pin| {
        let mut reply = BatchReply::default();
        let began = Instant::now();
        for (id, check) in batch.into_checks()? {
            let answer = (began.elapsed() < LIST_TIME).then(|| allows(pin, &store, check));
            reply.add(id, answer.unwrap_or_else(|| Err(Unanswerable::TooComplex.into())))?;
        }
        Ok(reply)
    };
    call.api.decide(&call.caller, &call.api.checks, ask).await?.map(Json)
}

fn allows(pin: &Pin, store: &str, check: Check) -> Result<bool, Failure> {
    let (key, scope) = check.into_question();
    let tuple = pin.question([&key.user, &key.relation, &key.object])?;
    Ok(pin.relates(scope.within(store), tuple, &mut ())?)
}

pub(super) async fn expand(call: Call) -> Reply<Value> {
    let expand = call.question::<Expand>().await?;
    call.list(expand.scope(), move |lister| {
        let model = models::shown(lister.model());
        let object = lister.object(expand.object()).map_err(failure)?;
        expand.reply(object, &model, &mut |object, relation| {
            lister.named(object, relation).map_err(failure)
        })
    })
    .await
}

pub(super) async fn list_objects(call: Call) -> Reply<Objects> {
    let asked = call.question::<ListObjects>().await?;
    call.list(asked.scope(), move |lister| {
        let objects = lister.objects(&asked.user, &asked.relation, &asked.kind).map_err(failure)?;
        Ok(Objects { objects })
    })
    .await
}

/// The list is whole before its first line is sent, so no error can come after a part of it.
pub(super) async fn stream_objects(call: Call) -> Result<impl IntoResponse, Failure> {
    let Json(Objects { objects }) = list_objects(call).await?;
    let line = |object| format!("{}\n", json!({"result": {"object": object}}));
    let lines = spawn_blocking(move || String::from_iter(objects.into_iter().map(line))).await;
    let lines = lines.map_err(|error| Code::InternalError.because(error))?;
    Ok(([(CONTENT_TYPE, "application/json")], lines))
}

pub(super) async fn list_users(call: Call) -> Reply<Users> {
    let asked = call.question::<ListUsers>().await?;
    call.list(asked.scope(), move |lister| {
        let ListUsers { user_filters: [filter], relation, object, .. } = asked;
        let wanted = UserKind { kind: &filter.kind, relation: filter.relation.as_deref() };
        let UserIds { allowed, excluded, excluded_in_any_case } =
            lister.users(wanted, &relation, &object.to_string()).map_err(failure)?;
        let [users, excluded_users, excluded_in_any_case] =
            [allowed, excluded, excluded_in_any_case]
                .map(|ids| ids.into_iter().map(|id| filter.user(id)).collect());
        Ok(Users { users, excluded_users, excluded_in_any_case })
    })
    .await
}

impl Call {
    async fn list<T: PartialEq + Send + 'static>(
        &self,
        scope: OwnedScope,
        list: impl FnOnce(&mut Lister<'_>) -> Result<T, Failure> + Clone + Send + Sync + 'static,
    ) -> Reply<T> {
        let store = self.path.store.clone();
        let ask = move |pin: &Pin| {
            let began = Instant::now();
            list(&mut pin.lister(scope.within(&store), &|| began.elapsed() > LIST_TIME)?)
        };
        self.api.decide(&self.caller, &self.api.questions, ask).await?.map(Json)
    }
}

fn failure(why: ListError) -> Failure {
    match why {
        ListError::Unanswerable(why) => why.into(),
        ListError::UnknownType => Code::TypeNotFound.because(why),
        ListError::UnknownRelation => Code::RelationNotFound.because(why),
        ListError::TooLong => Code::ExceededEntityLimit.because(why),
    }
}

//! OpenFGA's Check and BatchCheck. The rest of its API is on the nodes: to forward it would show
//! administrators' tokens to an agent.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::routing::{any, post};
use inforce_api::{Problem, StoreName};
use inforce_http::Path;
use inforce_openfga::{Allowed, BatchCheck, BatchReply, Check, Code, Failure};
use inforce_worker::{CheckError, Question};
use utoipa_axum::router::OpenApiRouter;

use crate::api::{Api, Caller, Shared};
use crate::checks::{CHECK, problem};

pub(crate) fn routes() -> OpenApiRouter<Arc<Api>> {
    let elsewhere = async || Code::Unimplemented.because("an agent serves only checks: ask a node");
    OpenApiRouter::new()
        .route("/stores/{store}/check", post(check))
        .route("/stores/{store}/batch-check", post(batch_check))
        .route("/stores", any(elsewhere))
        .route("/stores/{store}", any(elsewhere))
        .route("/stores/{store}/{*rest}", any(elsewhere))
}

async fn check(
    State(api): Shared,
    caller: Result<Caller, Problem>,
    store: Result<Path<StoreName>, Problem>,
    body: Body,
) -> Result<Json<Allowed>, Failure> {
    caller?;
    let Path(store) = store?;
    let check = api.bodies.json(body).await?;
    allows(&api, &store, check).await.map(|allowed| Json(Allowed { allowed }))
}

/// Each check may fail alone.
async fn batch_check(
    State(api): Shared,
    caller: Result<Caller, Problem>,
    store: Result<Path<StoreName>, Problem>,
    body: Body,
) -> Result<Json<BatchReply>, Failure> {
    caller?;
    let Path(store) = store?;
    let batch = api.bodies.json::<BatchCheck>(body).await?;
    let (ids, checks): (Vec<_>, Vec<_>) =
        batch.into_checks()?.into_iter().map(|(id, check)| (id, check.into_question())).unzip();
    let questions = Vec::from_iter(checks.iter().map(|(key, scope)| Question {
        subject: &key.user,
        action: &key.relation,
        resource: &key.object,
        scope: Some(scope.within(&store)),
    }));
    let outcomes = api.ask_each(&questions).await.map_err(failure)?;
    let mut reply = BatchReply::default();
    for (id, outcome) in ids.into_iter().zip(outcomes) {
        reply.add(id, outcome.map(|(allowed, _)| allowed).map_err(failure))?;
    }
    Ok(Json(reply))
}

async fn allows(api: &Api, store: &str, check: Check) -> Result<bool, Failure> {
    let (key, scope) = check.into_question();
    let mut allowed = [false];
    let scope = Some(scope.within(store));
    let question =
        Question { subject: &key.user, action: &key.relation, resource: &key.object, scope };
    api.ask_and_record(CHECK, &[question], &mut allowed, None, None).await.map_err(failure)?;
    Ok(allowed[0])
}

fn failure(error: CheckError) -> Failure {
    match error {
        CheckError::Unanswerable(why) => why.into(),
        _ => problem(error).into(),
    }
}

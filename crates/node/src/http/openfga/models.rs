//! OpenFGA's stores and models.

use axum::Json;
use axum::http::StatusCode;
use inforce_api::{Change, Timestamp};
use inforce_index::relate::Unanswerable;
use inforce_openfga::{Code, CreateStore, Failure, Model, Models, Paging, Store, Stores};
use serde_json::{Value, json};

use super::{Call, InStore, Reply};

type Created<T> = Result<(StatusCode, Json<T>), Failure>;

pub(super) async fn create_store(call: Call<()>) -> Created<Store> {
    let encode = call.encoder().await?;
    let CreateStore { name } = call.api.documents.json(call.body()).await?;
    let create = Change::CreateStore { name: name.clone(), id: None, allow_same_name: true };
    let id = call.commit(encode(vec![create])?).await?.expect("a store has been created");
    let now = Timestamp::now();
    Ok((StatusCode::CREATED, Json(Store { id, name, created_at: now, updated_at: now })))
}

pub(super) async fn stores(call: Call<()>) -> Reply<Stores> {
    let paging: Paging = call.query()?;
    call.read(move |pin, ()| {
        let rest = pin.stores_after(paging.continuation_token.as_deref());
        let rest = rest.map(|store| Store::from(store.info()));
        let named =
            rest.filter(|store| paging.name.as_ref().is_none_or(|name| store.name == *name));
        let (stores, continuation_token) = paging.page(named, |store| store.id.clone());
        Ok(Stores { stores, continuation_token })
    })
    .await
}

pub(super) async fn store(call: Call) -> Reply<Store> {
    call.read(|pin, path| Ok(path.find(pin)?.info().into())).await
}

pub(super) async fn delete_store(call: Call) -> Result<StatusCode, Failure> {
    let delete = Change::DeleteStore { store: call.path.store.clone() };
    let draft = call.encoder().await?(vec![delete])?;
    call.commit(draft).await.map(|_| StatusCode::NO_CONTENT)
}

pub(super) async fn write(call: Call) -> Created<Value> {
    let write = |model: Model, InStore { store, .. }| Ok(vec![model.into_change(store)?]);
    Ok((StatusCode::CREATED, Json(json!({"authorization_model_id": call.write(write).await?}))))
}

pub(super) async fn all(call: Call) -> Reply<Models> {
    let paging: Paging = call.query()?;
    call.read(move |pin, path| {
        let mut models = path.find(pin)?.models();
        if let Some(last) = &paging.continuation_token {
            let retired = || Code::InvalidContinuationToken.because("that model no longer answers");
            models.find(|model| model.id() == *last).ok_or_else(retired)?;
        }
        let (page, continuation_token) = paging.page(models, |model| model.id());
        Ok(Models {
            authorization_models: page.into_iter().map(shown).collect(),
            continuation_token,
        })
    })
    .await
}

pub(super) async fn one(call: Call) -> Reply<Value> {
    call.read(|pin, path| {
        let model = path.find(pin)?.model(path.model.as_deref()).ok_or(Unanswerable::NoModel)?;
        Ok(json!({"authorization_model": shown(model)}))
    })
    .await
}

/// None can be written, but `fga store export` asks.
pub(super) async fn assertions(call: Call) -> Reply<Value> {
    call.read(|_, path| Ok(json!({"authorization_model_id": path.model, "assertions": []}))).await
}

pub(super) async fn assert(_: Call) -> Failure {
    Code::Unimplemented.because("assertions are not kept: run them with `fga model test`")
}

pub(super) fn shown(model: &inforce_ledger::Model) -> Model {
    Model::stored(model.id(), model.json())
}

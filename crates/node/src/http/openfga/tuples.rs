//! OpenFGA's Write and Read.

use axum::Json;
use inforce_index::relate::Unanswerable;
use inforce_ledger::{Pin, Selection, StoredTuple, TupleCursor};
use inforce_model::{Malformed, Object, User};
use inforce_openfga::{Code, Failure, Pattern, Read, StampedTuple, TupleKey, Tuples, Write};
use serde_json::{Value, json};

use super::{Call, InStore, Reply};

pub(super) async fn write(call: Call) -> Reply<Value> {
    let changes = |write: Write, InStore { store, .. }| write.into_changes(&store);
    call.write(changes).await.map(|_| Json(json!({}))).map_err(Failure::of_write)
}

pub(super) async fn read(call: Call) -> Reply<Tuples> {
    let Read { tuple_key, page_size, continuation_token } = call.question().await?;
    let start = match &*continuation_token {
        "" => TupleCursor::default(),
        token => token.parse().map_err(|bad| Code::InvalidContinuationToken.because(bad))?,
    };
    call.read(move |pin, path| {
        let store = path.find(pin)?;
        let (tuples, next) = pin.tuples(store, selection(&tuple_key, pin)?, start, page_size.get());
        let timestamp = store.info().created_at;
        let stamped = |StoredTuple { user, relation, object, condition, .. }| StampedTuple {
            key: TupleKey { user, relation, object, condition },
            timestamp,
        };
        let continuation_token = next.map(|next| next.to_string()).unwrap_or_default();
        Ok(Tuples { tuples: tuples.into_iter().map(stamped).collect(), continuation_token })
    })
    .await
}

fn selection<'a>(
    Pattern { user, relation, object }: &'a Pattern,
    pin: &Pin,
) -> Result<Selection<'a>, Failure> {
    let is_known = &|it: &str| pin.knows_subject(it);
    let user = user
        .as_deref()
        .map(|it| User::parse_known(it, is_known))
        .transpose()
        .map_err(Unanswerable::from)?;
    let relation = relation.as_deref();
    let object = object.as_deref();
    match (user, object, object.and_then(|object| object.strip_suffix(':'))) {
        (None, None, _) if relation.is_none() => Ok(Selection::All),
        (Some(user), _, Some(kind)) => Ok(Selection::Of { user, relation, kind }),
        (_, Some(object), None) => {
            let object = Object::parse_known(object, is_known)
                .ok_or(Unanswerable::from(Malformed::Object))?;
            Ok(Selection::On { object, relation, user })
        }
        _ => {
            Err(Code::ValidationError.because("give an object, or a user and `type:`, or nothing"))
        }
    }
}

//! A question as the agent's routes take it.

use serde_json::{Value, json};

use crate::Scope;

pub(crate) fn spelled(scope: Option<Scope<'_>>, names: [(&str, &str); 3]) -> Value {
    let mut question = json!(scope.and_then(|it| it.given));
    for (key, name) in names {
        question[key] = Value::from(name);
    }
    if let Some(scope) = scope.filter(|it| it.parents().is_none()) {
        question["store"] = scope.store.into();
        question["model"] = scope.model.into();
    }
    question
}

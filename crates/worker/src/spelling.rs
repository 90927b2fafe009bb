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

/// The body that asks a neighbour. What all the `questions` give, such as a page's links, is in it once.
#[cfg(feature = "fallback")]
pub(crate) fn spelled_checks(questions: &[crate::Question<'_>]) -> Value {
    let shared = questions.first().and_then(|it| it.scope).filter(|first| {
        // The agent takes a link that names no object for one of its own check's.
        let is_general = |it: &crate::Given| it.links.iter().all(|(key, _)| key.contains('#'));
        questions.len() > 1
            && first.parents().is_none()
            && first.given.is_some_and(is_general)
            && questions.iter().all(|it| it.scope.is_some_and(|it| it.is_same(*first)))
    });
    let checks = questions.iter().enumerate().map(|(nth, it)| {
        let bare = shared.filter(|_| nth > 0).map(|scope| Scope { given: None, ..scope });
        let names = [("subject", it.subject), ("action", it.action), ("resource", it.resource)];
        spelled(bare.or(it.scope), names)
    });
    let mut body = json!({ "checks": Value::from_iter(checks), "wait_ms": 0 });
    if shared.is_some() {
        body["shares_given"] = true.into();
    }
    body
}

//! Plans and links, which cross as JSON.

use std::sync::Arc;

use inforce_edge::{Began, Failure, Handle, Name};
use napi::bindgen_prelude::{AsyncTask, Either, External};
use napi::{Env, JsString, Task};
use napi_derive::napi;

use crate::{Thrown, read, returning, round_trip};

/// The same handle, which also knows what the application's row says of `resource`.
#[napi]
pub fn about(
    cache: &External<Arc<Handle>>,
    resource: Option<JsString>,
    row: String,
) -> Either<External<Arc<Handle>>, Thrown> {
    returning(|| {
        let mut name = Name::default();
        resource.map_or(Some(()), |it| read(&it, &mut name)).ok_or_else(Failure::bad_name)?;
        Ok(External::new(Arc::new(cache.about(name.as_ref(), row.as_bytes())?)))
    })
}

/// A plan's JSON.
#[napi]
pub fn plan(
    cache: &External<Arc<Handle>>,
    question: String,
    at_least: Option<String>,
    wait_ms: u32,
    began: Option<Vec<u32>>,
) -> Either<String, Thrown> {
    Planning::new(cache, question, at_least, wait_ms, began).answer()
}

/// The same as a promise, from a thread of Node's pool, which may block.
#[napi]
pub fn plan_async(
    cache: &External<Arc<Handle>>,
    question: String,
    at_least: Option<String>,
    wait_ms: u32,
    began: Option<Vec<u32>>,
) -> AsyncTask<Planning> {
    AsyncTask::new(Planning::new(cache, question, at_least, wait_ms, began))
}

/// A plan in another form.
#[napi]
pub fn render(plan: String, rendering: String) -> Either<String, Thrown> {
    returning(|| inforce_edge::render(plan.as_bytes(), rendering.as_bytes()))
}

/// One attempt at a plan.
pub struct Planning {
    cache: Arc<Handle>,
    question: String,
    at_least: Option<String>,
    wait_ms: u32,
    began: Began,
}

impl Planning {
    fn new(
        cache: &Arc<Handle>,
        question: String,
        at_least: Option<String>,
        wait_ms: u32,
        began: Option<Vec<u32>>,
    ) -> Self {
        let began = began.as_deref().map(round_trip::from_js).unwrap_or_default();
        Self { cache: Arc::clone(cache), question, at_least, wait_ms, began }
    }

    fn answer(&mut self) -> Either<String, Thrown> {
        let Self { cache, question, at_least, wait_ms, began } = self;
        let mut answer = returning(|| {
            inforce_edge::plan(cache, question.as_bytes(), at_least.as_deref(), *wait_ms, began)
        });
        if let Either::B(thrown) = &mut answer {
            thrown.began = Some(round_trip::to_js(*began));
        }
        answer
    }
}

impl Task for Planning {
    type Output = Either<String, Thrown>;
    type JsValue = Self::Output;

    fn compute(&mut self) -> napi::Result<Self::Output> {
        Ok(self.answer())
    }

    fn resolve(&mut self, _: Env, output: Self::Output) -> napi::Result<Self::JsValue> {
        Ok(output)
    }
}

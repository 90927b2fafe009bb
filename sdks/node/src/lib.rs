//! `inforce.node`, the native addon. Failures are return values, which `lib/cache.js` throws.

#![expect(unsafe_code, reason = "the edge where Node calls in")]

pub mod fake;
pub mod plans;
pub mod round_trip;

use std::mem::MaybeUninit;
use std::slice;
use std::sync::Arc;

use inforce_edge::{Began, Failure, Handle, MAX_UNITS, Name, Options, catch_panic, pack, question};
use napi::bindgen_prelude::{AsyncTask, Either, External};
use napi::{Env, JsString, JsValue, Task, sys};
use napi_derive::napi;

/// What `lib/cache.js` makes an error from.
#[napi(object, object_from_js = false)]
pub struct Thrown {
    /// The name of its class.
    pub class: &'static str,
    /// A stable error code.
    pub reason: &'static str,
    /// A human-readable description.
    pub message: String,
    /// After `check_many` or `plan`, what the check's next attempt must be given.
    pub began: Option<Vec<u32>>,
}

/// The settings of a handle, as `inforce_edge::Options` describes them.
#[napi(object, object_to_js = false)]
#[expect(missing_docs, reason = "they are described there")]
pub struct Settings {
    pub path: Option<String>,
    pub grace_ms: u32,
    pub fallback: Vec<String>,
    pub token: Option<String>,
    pub ca_file: Option<String>,
    pub timeout_ms: u32,
    pub decision_log: Option<String>,
}

/// A handle, which the garbage collector frees.
#[napi]
pub fn open(settings: Settings) -> Either<External<Arc<Handle>>, Thrown> {
    let Settings { path, grace_ms, fallback, token, ca_file, timeout_ms, decision_log } = settings;
    let path = path.map(Into::into);
    let ca_file = ca_file.map(Into::into);
    let decision_log = decision_log.map(Into::into);
    let options = Options { path, grace_ms, fallback, token, ca_file, timeout_ms, decision_log };
    returning(|| Ok(External::new(Arc::new(inforce_edge::open(options)?))))
}

/// The same handle for one request, whose checks share a proof.
#[napi]
pub fn for_request(cache: &External<Arc<Handle>>) -> Either<External<Arc<Handle>>, Thrown> {
    returning(|| Ok(External::new(Arc::new(cache.for_request()))))
}

/// Another handle on the same cache, whose checks go to a store.
#[napi]
pub fn store(
    cache: &External<Arc<Handle>>,
    store: JsString,
    model: Option<JsString>,
    given: String,
) -> Either<External<Arc<Handle>>, Thrown> {
    let name = |string| {
        let mut name = Name::default();
        read(&string, &mut name).map(|()| name.as_ref().to_owned()).unwrap_or_default()
    };
    returning(|| {
        let handle = cache.store(name(store), model.map(name), Some(given.as_bytes()))?;
        Ok(External::new(Arc::new(handle)))
    })
}

/// One packed decision. A double holds it exactly, up to position 2^52.
#[napi]
pub fn check(
    cache: &External<Arc<Handle>>,
    subject: JsString,
    action: JsString,
    resource: JsString,
    at_least: Option<String>,
    wait_ms: u32,
) -> Either<f64, Thrown> {
    returning(|| {
        let mut names = <[Name; 3]>::default();
        let mut allowed = [false];
        read_all(&[subject, action, resource], &mut names)?;
        let mut questions = [question(&names)];
        let at_least = at_least.as_deref();
        let position = inforce_edge::check(
            cache,
            &mut questions,
            &mut allowed,
            at_least,
            wait_ms,
            &mut Began::default(),
        )?;
        Ok(pack(position, allowed[0]) as f64)
    })
}

/// A packed decision for each question.
#[napi]
pub fn check_many(
    cache: &External<Arc<Handle>>,
    questions: Vec<(JsString, JsString, JsString)>,
    at_least: Option<String>,
    wait_ms: u32,
    began: Option<Vec<u32>>,
) -> Either<Vec<f64>, Thrown> {
    Page::new(cache, questions, at_least, wait_ms, began).answer()
}

/// The same as a promise, from a thread of Node's pool, which may block.
#[napi]
pub fn check_many_async(
    cache: &External<Arc<Handle>>,
    questions: Vec<(JsString, JsString, JsString)>,
    at_least: Option<String>,
    wait_ms: u32,
    began: Option<Vec<u32>>,
) -> AsyncTask<Page> {
    AsyncTask::new(Page::new(cache, questions, at_least, wait_ms, began))
}

/// Many questions, copied out of JavaScript's heap.
pub struct Page {
    cache: Arc<Handle>,
    names: Result<Vec<[String; 3]>, Failure>,
    at_least: Option<String>,
    wait_ms: u32,
    began: Began,
}

impl Page {
    fn new(
        cache: &Arc<Handle>,
        questions: Vec<(JsString, JsString, JsString)>,
        at_least: Option<String>,
        wait_ms: u32,
        began: Option<Vec<u32>>,
    ) -> Self {
        let began = began.as_deref().map(round_trip::from_js).unwrap_or_default();
        let mut scratch = <[Name; 3]>::default();
        let names = questions.into_iter().map(|strings| {
            read_all(&strings.into(), &mut scratch)?;
            Ok(scratch.each_ref().map(|name| name.as_ref().to_owned()))
        });
        Self {
            cache: Arc::clone(cache),
            names: catch_panic(|| names.collect()),
            at_least,
            wait_ms,
            began,
        }
    }

    fn answer(&self) -> Either<Vec<f64>, Thrown> {
        let Self { cache, names, at_least, wait_ms, .. } = self;
        let mut began = self.began;
        let mut answer = returning(|| {
            let mut questions: Vec<_> =
                names.as_ref().map_err(Clone::clone)?.iter().map(question).collect();
            let mut allowed = vec![false; questions.len()];
            let at_least = at_least.as_deref();
            let position = inforce_edge::check(
                cache,
                &mut questions,
                &mut allowed,
                at_least,
                *wait_ms,
                &mut began,
            )?;
            Ok(allowed.into_iter().map(|allowed| pack(position, allowed) as f64).collect())
        });
        if let Either::B(thrown) = &mut answer {
            thrown.began = Some(round_trip::to_js(began));
        }
        answer
    }
}

impl Task for Page {
    type Output = Either<Vec<f64>, Thrown>;
    type JsValue = Self::Output;

    fn compute(&mut self) -> napi::Result<Self::Output> {
        Ok(self.answer())
    }

    fn resolve(&mut self, _: Env, output: Self::Output) -> napi::Result<Self::JsValue> {
        Ok(output)
    }
}

fn read_all(strings: &[JsString; 3], names: &mut [Name; 3]) -> Result<(), Failure> {
    let all = strings.iter().zip(names).try_for_each(|(string, name)| read(string, name));
    all.ok_or_else(Failure::bad_name)
}

fn read(string: &JsString, name: &mut Name) -> Option<()> {
    // Node cuts a string short to fit, and adds a NUL. With room for one unit more than any name
    // has, what was cut short is still too long.
    const ROOM: usize = MAX_UNITS + 2;
    let mut buffer = MaybeUninit::<[u16; ROOM]>::uninit();
    let string = string.value();
    let units = buffer.as_mut_ptr().cast();
    let mut length = 0;
    // SAFETY: the value belongs to this call. Node writes at most `ROOM` units, and says how many.
    let units = unsafe {
        let status =
            sys::napi_get_value_string_utf16(string.env, string.value, units, ROOM, &mut length);
        (status == sys::Status::napi_ok).then(|| slice::from_raw_parts(units, length))?
    };
    name.set(units)
}

fn returning<T>(call: impl FnOnce() -> Result<T, Failure>) -> Either<T, Thrown> {
    let thrown = |Failure { kind, reason, message }| Thrown {
        class: kind.class(),
        reason,
        message,
        began: None,
    };
    catch_panic(call).map_or_else(|failure| Either::B(thrown(failure)), Either::A)
}

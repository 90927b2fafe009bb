//! `inforce._native`. The Python extension module. A check takes less time than releasing the GIL
//! would, so a check releases the GIL only once the local cache has refused, or needs a round trip.

use std::path::PathBuf;

use inforce_edge::fake::{self, Fake};
use inforce_edge::{
    Began, Failure, Kind, NON_BLOCKING, Options, Question, catch_panic, check, open,
};
use pyo3::prelude::*;
use pyo3::types::PyString;

type Text<'py> = Bound<'py, PyString>;

/// The answer to a check. It is true only if the check was allowed.
#[pyclass(frozen, get_all, eq, hash, module = "inforce")]
#[derive(PartialEq, Eq, Hash)]
struct Decision {
    /// Whether the subject may go ahead.
    allowed: bool,
    /// The position of the state that gave the answer.
    position: u64,
}

#[pymethods]
impl Decision {
    fn __bool__(&self) -> bool {
        self.allowed
    }

    fn __repr__(&self) -> String {
        let verdict = if self.allowed { "allow" } else { "deny" };
        format!("<Decision: {verdict} at position {}>", self.position)
    }
}

/// What the attempts of one check share.
#[pyclass(module = "inforce._native")]
struct Attempts(Began);

#[pymethods]
impl Attempts {
    #[new]
    fn new() -> Self {
        Self(Began::default())
    }

    fn copy(&self) -> Self {
        Self(self.0)
    }
}

/// When to attempt a check again. It keeps its socket open.
#[pyclass(frozen, module = "inforce._native")]
struct Readiness(inforce_edge::Readiness);

#[pymethods]
impl Readiness {
    #[getter]
    fn descriptor(&self) -> Option<i32> {
        #[cfg(unix)]
        return self.0.socket.as_ref().map(std::os::fd::AsRawFd::as_raw_fd);
        #[cfg(not(unix))]
        return None;
    }

    #[getter]
    fn seconds(&self) -> f64 {
        self.0.within.as_secs_f64()
    }
}

#[pyclass(frozen, module = "inforce._native")]
struct Handle(inforce_edge::Handle);

#[pymethods]
impl Handle {
    #[new]
    fn new(
        path: Option<PathBuf>,
        grace_ms: u32,
        fallback: Vec<String>,
        token: Option<String>,
        ca_file: Option<PathBuf>,
        timeout_ms: u32,
        decision_log: Option<PathBuf>,
    ) -> PyResult<Self> {
        let options =
            Options { path, grace_ms, fallback, token, ca_file, timeout_ms, decision_log };
        Python::attach(|py| raising(py, || open(options).map(Self)))
    }

    fn store(&self, store: &Text, model: Option<&Text>, given: &[u8]) -> PyResult<Self> {
        let name = |text: &Text| text.to_str().unwrap_or_default().to_owned();
        raising(store.py(), || self.0.store(name(store), model.map(name), Some(given)).map(Self))
    }

    fn for_request(&self, py: Python) -> PyResult<Self> {
        raising(py, || Ok(Self(self.0.for_request())))
    }

    fn about(&self, resource: &Text, row: &[u8]) -> PyResult<Self> {
        raising(resource.py(), || {
            self.0.about(resource.to_str().unwrap_or_default(), row).map(Self)
        })
    }

    /// A plan can take milliseconds, so it never holds the GIL.
    fn plan(
        &self,
        py: Python,
        question: &[u8],
        at_least: Option<&Text>,
        wait_ms: u32,
        mut attempts: Option<PyRefMut<Attempts>>,
    ) -> PyResult<String> {
        let only = &mut Began::default();
        let began = attempts.as_mut().map_or(only, |it| &mut it.0);
        raising(py, || {
            let at_least = token(at_least)?;
            py.detach(|| inforce_edge::plan(&self.0, question, at_least, wait_ms, began))
        })
    }

    fn check(
        &self,
        subject: &Text,
        action: &Text,
        resource: &Text,
        at_least: Option<&Text>,
        wait_ms: u32,
        attempts: Option<PyRefMut<Attempts>>,
    ) -> PyResult<Decision> {
        let py = subject.py();
        raising(py, || {
            let mut questions = [question(subject, action, resource)?];
            let mut allowed = [false];
            let position =
                self.ask(py, &mut questions, &mut allowed, token(at_least)?, wait_ms, attempts)?;
            Ok(Decision { allowed: allowed[0], position })
        })
    }

    fn check_many(
        &self,
        py: Python,
        questions: Vec<(Text, Text, Text)>,
        at_least: Option<&Text>,
        wait_ms: u32,
        attempts: Option<PyRefMut<Attempts>>,
    ) -> PyResult<Vec<Decision>> {
        raising(py, || {
            let questions = questions.iter().map(|it| question(&it.0, &it.1, &it.2));
            let mut questions = questions.collect::<Result<Vec<_>, _>>()?;
            let mut allowed = vec![false; questions.len()];
            let position =
                self.ask(py, &mut questions, &mut allowed, token(at_least)?, wait_ms, attempts)?;
            Ok(allowed.into_iter().map(|allowed| Decision { allowed, position }).collect())
        })
    }

    fn readiness(&self, attempts: &Attempts) -> Option<Readiness> {
        inforce_edge::readiness(&self.0, &attempts.0).map(Readiness)
    }

    fn await_round_trip(&self, py: Python, attempts: &Attempts) {
        py.detach(|| inforce_edge::await_round_trip(&self.0, attempts.0));
    }
}

impl Handle {
    #[inline]
    fn ask<'a>(
        &'a self,
        py: Python,
        questions: &mut [Question<'a>],
        allowed: &mut [bool],
        at_least: Option<&str>,
        wait_ms: u32,
        mut attempts: Option<PyRefMut<Attempts>>,
    ) -> Result<u64, Failure> {
        let only = &mut Began::default();
        let began = attempts.as_mut().map_or(only, |it| &mut it.0);
        match check(&self.0, questions, allowed, at_least, NON_BLOCKING, began) {
            Err(Failure { kind: Kind::NotCurrent, .. }) if wait_ms != NON_BLOCKING => {
                py.detach(|| check(&self.0, questions, allowed, at_least, wait_ms, began))
            }
            outcome => outcome,
        }
    }
}

#[pyclass(frozen, module = "inforce._native")]
struct FakeHandle(Fake);

#[pymethods]
impl FakeHandle {
    #[new]
    fn new(py: Python) -> PyResult<Self> {
        raising(py, fake::new).map(Self)
    }

    fn cache(&self) -> Handle {
        Handle(fake::cache(&self.0))
    }

    fn post(&self, py: Python, request: &[u8]) -> PyResult<String> {
        raising(py, || Ok(fake::post(&self.0, request)))
    }

    fn refuse(&self, py: Python, reason: &str) -> PyResult<()> {
        raising(py, || fake::refuse(&self.0, reason))
    }

    fn recover(&self) {
        self.0.recover();
    }

    fn advance(&self, py: Python, ms: i64) -> PyResult<()> {
        raising(py, || fake::advance(&self.0, ms))
    }
}

fn question<'a>(
    subject: &'a Text,
    action: &'a Text,
    resource: &'a Text,
) -> Result<Question<'a>, Failure> {
    let name = |text: &'a Text| text.to_str().map_err(|_| Failure::bad_name());
    Ok(Question::new(name(subject)?, name(action)?, name(resource)?))
}

fn token<'a>(text: Option<&'a Text>) -> Result<Option<&'a str>, Failure> {
    text.map(|text| text.to_str().map_err(|_| Failure::bad_token())).transpose()
}

fn raising<T>(py: Python, call: impl FnOnce() -> Result<T, Failure>) -> PyResult<T> {
    catch_panic(call).or_else(|Failure { kind, reason, message }| {
        let class = py.import("inforce._errors")?.getattr(kind.class())?;
        Err(PyErr::from_value(class.call1((message, reason))?))
    })
}

/// Writes out every handle's decision log. A normal exit does so too, but `os._exit` does not.
#[pyfunction]
fn flush(py: Python) {
    py.detach(|| inforce_edge::flush());
}

#[pyfunction]
fn render(py: Python, plan: &str, rendering: &[u8]) -> PyResult<String> {
    raising(py, || inforce_edge::render(plan.as_bytes(), rendering))
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Attempts, Decision, FakeHandle, Handle, Readiness, flush, render};
}

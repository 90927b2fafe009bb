//! `inforce._native`. The Python extension module. A check takes less time than releasing the GIL
//! would, so checks keep the GIL.

use std::path::PathBuf;

use inforce_edge::{Cache, Failure, NON_BLOCKING, Question, catch_panic, check};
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

#[pyclass(frozen, module = "inforce._native")]
struct Handle(Cache);

#[pymethods]
impl Handle {
    #[new]
    fn new(py: Python, path: PathBuf) -> PyResult<Self> {
        raising(py, || Ok(Self(Cache::open(path))))
    }

    fn check(
        &self,
        subject: &Text,
        action: &Text,
        resource: &Text,
        at_least: Option<&Text>,
    ) -> PyResult<Decision> {
        raising(subject.py(), || {
            let (questions, mut allowed) = ([question(subject, action, resource)?], [false]);
            let position =
                check(&self.0, &questions, &mut allowed, token(at_least)?, NON_BLOCKING)?;
            Ok(Decision { allowed: allowed[0], position })
        })
    }

    fn check_many(
        &self,
        py: Python,
        questions: Vec<(Text, Text, Text)>,
        at_least: Option<&Text>,
    ) -> PyResult<Vec<Decision>> {
        raising(py, || {
            let questions = questions.iter().map(|it| question(&it.0, &it.1, &it.2));
            let questions = questions.collect::<Result<Vec<_>, _>>()?;
            let mut allowed = vec![false; questions.len()];
            let position =
                check(&self.0, &questions, &mut allowed, token(at_least)?, NON_BLOCKING)?;
            Ok(allowed.into_iter().map(|allowed| Decision { allowed, position }).collect())
        })
    }
}

fn question<'a>(
    subject: &'a Text,
    action: &'a Text,
    resource: &'a Text,
) -> Result<Question<'a>, Failure> {
    let name = |text: &'a Text| text.to_str().map_err(|_| Failure::bad_name());
    Ok(Question { subject: name(subject)?, action: name(action)?, resource: name(resource)? })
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

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Decision, Handle};
}

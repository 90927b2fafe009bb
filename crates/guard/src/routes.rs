//! The file of routes, which says what to check for each method and path.

mod pattern;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::str::FromStr;

use hyper::Method;
use hyper::header::HeaderName;
use inforce_worker::MAX_NAME_BYTES;
use serde::Deserialize;
use toml::Spanned;

use self::pattern::{Pattern, Template};
use crate::permit::Claim;

/// The routes of one file.
#[derive(Debug)]
pub struct Routes {
    pub(crate) subject_header: HeaderName,
    /// The narrowest first, so that the file's order decides nothing.
    routes: Vec<Route>,
}

/// What is wrong with a file of routes.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {why}")]
pub struct BadRoutes {
    line: usize,
    why: String,
}

#[derive(Debug)]
struct Route {
    pattern: Pattern,
    methods: Option<Vec<Method>>,
    store: Option<String>,
    subject_prefix: String,
    action: String,
    resource: Template,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    subject_header: Spanned<String>,
    route: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    path: Spanned<String>,
    methods: Option<Spanned<Vec<String>>>,
    store: Option<Spanned<String>>,
    subject_prefix: Option<Spanned<String>>,
    action: Spanned<String>,
    resource: Spanned<String>,
}

/// A mistake, and the bytes of the file where it is.
type Mistake = Spanned<String>;

impl FromStr for Routes {
    type Err = BadRoutes;

    fn from_str(text: &str) -> Result<Self, BadRoutes> {
        let line_of = |span: Range<usize>| {
            1 + text.bytes().take(span.start).filter(|&it| it == b'\n').count()
        };
        let file = toml::from_str(text)
            .map_err(|it| Mistake::new(it.span().unwrap_or_default(), it.message().to_owned()));
        let routes = file.and_then(Self::of);
        routes.map_err(|it| BadRoutes { line: line_of(it.span()), why: it.into_inner() })
    }
}

impl Routes {
    fn of(file: File) -> Result<Self, Mistake> {
        let subject_header = read(&file.subject_header, |it| {
            it.parse().map_err(|_| format!("{it:?} is not the name of a header"))
        })?;
        let mut routes = Vec::<Route>::new();
        for entry in &file.route {
            let route = Route::of(entry)?;
            if routes.iter().any(|it| it.competes_with(&route)) {
                let why = "an earlier route has the same path and method";
                return Err(Mistake::new(entry.path.span(), why.into()));
            }
            routes.push(route);
        }
        routes.sort_by_cached_key(|it| (it.pattern.shape(), it.methods.is_none()));
        Ok(Self { subject_header, routes })
    }

    /// What must be allowed for this request, if it has a route.
    pub(crate) fn claim(&self, subject: &str, method: &Method, path: &[String]) -> Option<Claim> {
        let serves = |it: &&Route| it.methods.as_ref().is_none_or(|it| it.contains(method));
        // Many applications ignore capitals, and some trim a segment. Neither must lead past a narrow
        // route to a wide one.
        let is_alike = |ours: &str, theirs: &str| unicase::eq(trimmed(ours), trimmed(theirs));
        let mut routes = self.routes.iter().filter(serves);
        let route = routes.find(|it| it.pattern.matches(path, is_alike))?;
        route.pattern.matches(path, str::eq).then(|| Claim {
            store: route.store.clone(),
            subject: [&route.subject_prefix, subject].concat(),
            action: route.action.clone(),
            resource: route.resource.fill(path),
        })
    }
}

impl Route {
    fn of(entry: &Entry) -> Result<Self, Mistake> {
        let pattern = read(&entry.path, |it| Pattern::parse(it))?;
        let name = |field: &Spanned<String>| read(field, |it| name(it));
        Ok(Self {
            methods: entry.methods.as_ref().map(|it| read(it, |it| methods(it))).transpose()?,
            store: entry.store.as_ref().map(name).transpose()?,
            subject_prefix: entry
                .subject_prefix
                .as_ref()
                .map(name)
                .transpose()?
                .unwrap_or_default(),
            action: name(&entry.action)?,
            resource: read(&entry.resource, |it| pattern.template(it))?,
            pattern,
        })
    }

    fn competes_with(&self, other: &Self) -> bool {
        let share_a_method = match (&self.methods, &other.methods) {
            (Some(ours), Some(theirs)) => ours.iter().any(|it| theirs.contains(it)),
            (ours, theirs) => ours == theirs,
        };
        share_a_method && self.pattern.shape() == other.pattern.shape()
    }
}

fn trimmed(segment: &str) -> &str {
    segment.trim_start().trim_end_matches(|it: char| it == '.' || it.is_whitespace())
}

fn read<T, U>(
    field: &Spanned<T>,
    parse: impl FnOnce(&T) -> Result<U, String>,
) -> Result<U, Mistake> {
    parse(field.get_ref()).map_err(|why| Mistake::new(field.span(), why))
}

fn name(text: &str) -> Result<String, String> {
    if text.contains(['{', '}']) {
        return Err("only `resource` can take a part of the path".into());
    }
    let is_name = (1..=MAX_NAME_BYTES).contains(&text.len()) && !text.contains('\0');
    let why = || format!("a name is 1 to {MAX_NAME_BYTES} bytes with no NUL");
    is_name.then(|| text.to_owned()).ok_or_else(why)
}

fn methods(names: &[String]) -> Result<Vec<Method>, String> {
    let method = |name: &String| {
        let method = name.parse().ok().filter(is_unambiguous);
        method.ok_or_else(|| format!("{name:?} is not a method in capitals, such as \"GET\""))
    };
    let mut methods = names.iter().map(method).collect::<Result<Vec<_>, _>>()?;
    // An application answers both with one handler.
    if methods.contains(&Method::GET) {
        methods.push(Method::HEAD);
    }
    let why = || "list a method, or leave `methods` out for all".to_owned();
    (!methods.is_empty()).then_some(methods).ok_or_else(why)
}

/// Some applications take `delete` for `DELETE`.
pub(crate) fn is_unambiguous(method: &Method) -> bool {
    method.as_str().bytes().all(|it| it.is_ascii_uppercase() || it == b'-')
}

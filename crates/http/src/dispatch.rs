//! Finds what answers a request: the router, or the one route that is taken ahead of it.
//!
//! axum copies a route and its layers for each request, and boxes a future for each layer. For a node's
//! single writes, which come by the ten thousand, that is over a tenth of their work in HTTP.

use axum::Router;
use axum::body::Body;
use axum::http::{Method, Request};
use axum::response::Response;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;

type Answer = BoxFuture<'static, Response>;

/// What a [`Listener`](crate::Listener) serves. A plain [`Router`] converts to it.
pub struct Dispatch {
    router: TowerToHyperService<Router>,
    shortcut: Option<Shortcut>,
}

struct Shortcut {
    path: &'static str,
    answer: Box<dyn Fn(Request<Body>) -> Answer + Send + Sync>,
}

impl From<Router> for Dispatch {
    fn from(router: Router) -> Self {
        Self { router: TowerToHyperService::new(router), shortcut: None }
    }
}

impl Dispatch {
    /// Has `answer` take each POST to `path`. It passes through none of the router's layers.
    #[must_use]
    pub fn with_shortcut<F: Future<Output = Response> + Send + 'static>(
        self,
        path: &'static str,
        answer: impl Fn(Request<Body>) -> F + Send + Sync + 'static,
    ) -> Self {
        let answer = Box::new(move |request| answer(request).boxed());
        Self { shortcut: Some(Shortcut { path, answer }), ..self }
    }

    pub(crate) fn answer(&self, request: Request<Body>) -> Answer {
        match &self.shortcut {
            Some(it) if request.method() == Method::POST && request.uri().path() == it.path => {
                (it.answer)(request)
            }
            _ => self.router.call(request).map(|Ok(reply)| reply).boxed(),
        }
    }
}

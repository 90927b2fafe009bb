//! The three searches of OpenID AuthZEN 1.0. They are here because only nodes index in reverse.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::{Json, middleware};
use inforce_api::authzen::{Action, Context, Found, Page, Results, Search};
use inforce_api::{Name, PageSize, Problem, TypedId};
use inforce_http::Failures;
use inforce_http::authzen::{echo_request_id, expect_json};
use inforce_ledger::Pin;
use inforce_rights::Need;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Caller;
use super::{Api, Shared, request_log};

const DEFAULT_LIMIT: usize = 1_000;

/// A token is this and then the last name listed. So it works on any node, and is never empty.
const TOKEN_PREFIX: &str = "after:";

/// This and a digest of the search follow. No name has it, and it sorts before all else, so a node
/// of release 0.3, which takes all that for the name, goes on at the same place.
const TOKEN_SEAL: char = '\0';

pub(super) fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(search_subject))
        .routes(routes!(search_resource))
        .routes(routes!(search_action))
        .layer(middleware::from_fn(echo_request_id))
}

/// AuthZEN: list the subjects of one type that may do an action to a resource
#[utoipa::path(
    post,
    path = "/access/v1/search/subject",
    request_body = Search,
    responses((status = OK, description = "One page.", body = Results), Failures)
)]
async fn search_subject(State(api): Shared, asked: Asked) -> Result<Json<Results>, Problem> {
    let Asked { caller, search: Search { subject, action, resource, .. }, window } = asked;
    let kind = subject.sought()?.to_owned();
    let action = action.action()?;
    let resource = resource.resource()?;
    api.decide(&caller, &api.questions, move |pin| {
        let show =
            |name: &str| TypedId::of_subject(name).filter(|it| it.kind == kind).map(Found::from);
        window.page(pin, show, |count, wanted| {
            pin.subjects_allowed([&action, &resource], count, wanted)
        })
    })
    .await
    .map(Json)
}

/// AuthZEN: list the resources of one type that a subject may do an action to
#[utoipa::path(
    post,
    path = "/access/v1/search/resource",
    request_body = Search,
    responses((status = OK, description = "One page.", body = Results), Failures)
)]
async fn search_resource(State(api): Shared, asked: Asked) -> Result<Json<Results>, Problem> {
    let Asked { caller, search: Search { subject, action, resource, .. }, window } = asked;
    let subject = subject.subject()?;
    let action = action.action()?;
    let kind = resource.sought()?.to_owned();
    api.decide(&caller, &api.questions, move |pin| {
        let show =
            |name: &str| TypedId::of_resource(name).filter(|it| it.kind == kind).map(Found::from);
        window.page(pin, show, |count, wanted| {
            pin.resources_allowed([&subject, &action], count, wanted)
        })
    })
    .await
    .map(Json)
}

/// AuthZEN: list the actions that a subject may do to a resource
#[utoipa::path(
    post,
    path = "/access/v1/search/action",
    request_body = Search,
    responses((status = OK, description = "One page.", body = Results), Failures)
)]
async fn search_action(State(api): Shared, asked: Asked) -> Result<Json<Results>, Problem> {
    let Asked { caller, search, window } = asked;
    let subject = search.subject.subject()?;
    let resource = search.resource.resource()?;
    api.decide(&caller, &api.questions, move |pin| {
        let show =
            |name: &str| Some(Found::Action(Action { name: name.to_owned(), properties: None }));
        window.page(pin, show, |count, wanted| {
            pin.actions_allowed([&subject, &resource], count, wanted)
        })
    })
    .await
    .map(Json)
}

/// A search by someone who seems to have the right. That is judged again with the answer.
struct Asked {
    caller: Caller,
    search: Search,
    window: Window,
}

impl FromRequest<Arc<Api>> for Asked {
    type Rejection = Problem;

    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Self, Problem> {
        let (mut head, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut head, api).await?;
        api.admit(&caller, Need::Read).await?;
        expect_json(&head.headers)?;
        let search = api.documents.json::<Search>(body).await?;
        request_log::note_question(&(&search.subject, &search.action, &search.resource));
        Ok(Self { caller, window: Window::of(head.uri.path(), &search)?, search })
    }
}

/// Which part of the results a page shows.
#[derive(Clone)]
struct Window {
    /// Tells this search from others.
    digest: String,
    after: String,
    limit: usize,
}

impl Window {
    fn of(
        path: &str,
        Search { subject, action, resource, page }: &Search,
    ) -> Result<Self, Problem> {
        let names = [path, &subject.kind, &subject.id, &action.name, &resource.kind, &resource.id];
        let digest = blake3::hash(names.join("\0").as_bytes()).to_hex()[..16].to_owned();
        let token = page.token.as_deref().filter(|token| !token.is_empty());
        let after = token
            .unwrap_or(TOKEN_PREFIX)
            .strip_prefix(TOKEN_PREFIX)
            .ok_or_else(|| Problem::bad_request("pass the `next_token` of the page before"))?;
        let (after, sealed) = after.split_once(TOKEN_SEAL).unwrap_or((after, &digest));
        if sealed != digest {
            let detail = "this token is another search's: change nothing else between pages";
            return Err(Problem::bad_request(detail));
        }
        let limit = page.limit.unwrap_or(DEFAULT_LIMIT).min(PageSize::MAX.get());
        Ok(Self { after: after.to_owned(), digest, limit })
    }

    /// The page of the names that `search` finds and that there is a way to `show`.
    fn page(
        &self,
        pin: &Pin,
        show: impl Fn(&str) -> Option<Found>,
        search: impl FnOnce(usize, &dyn Fn(&str) -> bool) -> Vec<Name>,
    ) -> Results {
        let mut names = search(self.limit + 1, &|name| *name > *self.after && show(name).is_some());
        let is_last = names.len() <= self.limit;
        names.truncate(self.limit);
        let last = names.last().map_or(self.after.as_str(), Name::as_str);
        let token = format!("{TOKEN_PREFIX}{last}{TOKEN_SEAL}{}", self.digest);
        let next_token = if is_last { String::new() } else { token };
        let results = names.iter().filter_map(|name| show(name)).collect();
        Results { page: Page { next_token }, context: Context::Position(pin.position()), results }
    }
}

//! `/v1/certificates` and `/v1/servers`: enrolment tokens, and revoking members' certificates.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use inforce_api::{
    Administration, EnrolledServers, EnrolmentRequest, EnrolmentTokens, Problem,
    RevokeCertificateRequest, RevokeServerRequest, WriteReply, unix_ms,
};
use inforce_enrol::Token;
use inforce_http::Failures;
use inforce_link::{Certificate, Generation, Issuer};
use inforce_rights::{Act, Actor, Refusal};

use super::auth::Operator;
use super::problems::unavailable;
use super::{Api, Shared};
use crate::shared_state::with_state;

/// Revoke the certificate of a server, a node or an operator
///
/// Needs the right `operate`. Each node and each cache closes the certificate's links as it applies
/// the entry, and makes no more. One that is down or cut off accepts it until then: see whether the
/// status shows each at this position. This cannot be undone: issue a new certificate instead.
#[utoipa::path(
    post,
    path = "/v1/certificates/revocations",
    request_body = RevokeCertificateRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn revoke_certificate(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let RevokeCertificateRequest { certificate, reason } = api.bodies.json(body).await?;
    let Certificate { id, holder, .. } = Certificate::from_pem(&certificate)
        .ok_or_else(|| Refusal::Invalid("`certificate` is not a member's, in PEM".into()))?;
    let action =
        Administration::RevokeCertificate { holder: holder.to_string(), id: id.to_string() };
    api.act(Act::new(actor, action, reason)).await.map(Json)
}

/// Revoke a server
///
/// Needs the right `operate`. Ends every certificate and enrolment token that the server has, and
/// closes its links. The name can enrol again, with a token that is issued after this.
#[utoipa::path(
    post,
    path = "/v1/servers/revocations",
    request_body = RevokeServerRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn revoke_server(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let RevokeServerRequest { server, reason } = api.bodies.json(body).await?;
    let action = Administration::RevokeServer { server };
    api.act(Act::new(actor, action, reason)).await.map(Json)
}

/// List the servers that have enrolled
///
/// Needs the right `operate`. Like the status, this is one node's own view.
#[utoipa::path(
    get,
    path = "/v1/servers",
    responses((status = OK, description = "Their names.", body = EnrolledServers), Failures)
)]
pub(super) async fn enrolled_servers(State(api): Shared, _: Operator) -> Json<EnrolledServers> {
    let enrolments = with_state(api.node.reader.state.clone(), |it| it.enrolments.clone()).await;
    Json(EnrolledServers { servers: enrolments.servers().collect() })
}

/// Issue enrolment tokens
///
/// Needs the right `operate`. Each token lets one server get a certificate under that name, once.
/// No node keeps the tokens.
#[utoipa::path(
    post,
    path = "/v1/servers/tokens",
    operation_id = "issue_enrolment_tokens",
    request_body = EnrolmentRequest,
    responses((status = OK, description = "The tokens.", body = EnrolmentTokens), Failures)
)]
pub(super) async fn issue_tokens(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let request = api.bodies.json(body).await?;
    Ok(([(CACHE_CONTROL, "no-store")], Json(api.enrolment_tokens(actor, request).await?)))
}

impl Api {
    pub(super) async fn enrolment_tokens(
        &self,
        actor: Actor,
        request: EnrolmentRequest,
    ) -> Result<EnrolmentTokens, Problem> {
        let EnrolmentRequest { servers, expires_at, holds, reason } = request;
        let left_ms = || unix_ms(expires_at).saturating_sub(self.peers.wall_clock.unix_ms());
        if left_ms() == 0 || Duration::from_millis(left_ms()) > Token::MAX_LIFETIME {
            return Err(
                Refusal::Invalid("a token must expire within 7 days from now".into()).into()
            );
        }
        // First, or the log would count tokens that nobody holds.
        Issuer::of(&self.node.credentials).map_err(unavailable)?;
        if self.peers.wall_clock.is_behind() {
            return Err(unavailable("this node's clock is behind, so its tokens would end early"));
        }
        let action = Administration::IssueEnrolmentTokens { servers: servers.clone(), expires_at };
        let issued_at = self.act(Act::new(actor, action, reason)).await?.position;

        // Read after the entry, and so after every revocation that had been acknowledged.
        let membership = self.leases.membership();
        let credentials = self.node.credentials.clone();
        let lifetime = Duration::from_millis(left_ms());
        let mint = move || {
            let each =
                servers.iter().map(|&name| (name, Generation::of(name, &membership.revoked)));
            let tokens =
                Token::mint(&credentials, each, issued_at, holds, lifetime).map_err(unavailable)?;
            Ok::<_, Problem>(servers.into_iter().zip(tokens.iter().map(Token::encode)).collect())
        };
        let tokens = self.questions.run(mint).await??;
        Ok(EnrolmentTokens { tokens })
    }
}

//! `POST /v1/certificates/revocations`: revokes a member's certificate.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Administration, Problem, RevokeCertificateRequest, WriteReply};
use inforce_http::Failures;
use inforce_link::Certificate;
use inforce_rights::{Act, Refusal};

use super::Shared;
use super::auth::Operator;

/// Revoke the certificate of a server, a node or an operator
///
/// Needs the right `operate`. Each node and each cache closes the certificate's links as it applies
/// the entry, and makes no more. This cannot be undone: issue a new certificate instead.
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
    let (RevokeCertificateRequest { certificate, reason }, _memory) = api.bodies.json(body).await?;
    let Certificate { id, holder } = Certificate::from_pem(&certificate)
        .ok_or_else(|| Refusal::Invalid("`certificate` is not a member's, in PEM".into()))?;
    let action =
        Administration::RevokeCertificate { holder: holder.to_string(), id: id.to_string() };
    api.act(Act { actor, id: None, reason, action, secret_hash: None }).await.map(Json)
}

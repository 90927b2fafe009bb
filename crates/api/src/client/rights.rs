//! The client's calls that manage administrators, tokens and certificates.

use super::{Client, Error};
use crate::{
    Administrator, Administrators, CeilingRequest, EnrolmentRequest, EnrolmentTokens,
    RevokeCertificateRequest, RevokeServerRequest, RightsRequest, TokenReply, TokenRequest,
    WriteReply,
};

impl Client {
    /// The administrator whom this client's token stands for.
    pub async fn whoami(&self) -> Result<Administrator, Error> {
        self.get("/v1/whoami", &()).await
    }

    /// Every administrator but root.
    pub async fn administrators(&self) -> Result<Administrators, Error> {
        self.get("/v1/administrators", &()).await
    }

    /// Appoints or dismisses an administrator, or revokes a token.
    pub async fn change_rights(&self, request: &RightsRequest) -> Result<WriteReply, Error> {
        self.post("/v1/administrators", request).await
    }

    /// Revokes the certificate of a server, a node or an operator.
    pub async fn revoke_certificate(
        &self,
        request: &RevokeCertificateRequest,
    ) -> Result<WriteReply, Error> {
        self.post("/v1/certificates/revocations", request).await
    }

    /// Makes an enrolment token for each of some servers.
    pub async fn enrolment_tokens(
        &self,
        request: &EnrolmentRequest,
    ) -> Result<EnrolmentTokens, Error> {
        self.post("/v1/servers/tokens", request).await
    }

    /// Revokes every certificate and enrolment token of a server.
    pub async fn revoke_server(&self, request: &RevokeServerRequest) -> Result<WriteReply, Error> {
        self.post("/v1/servers/revocations", request).await
    }

    /// Sets the ceiling on the size of the state.
    pub async fn set_ceiling(&self, request: &CeilingRequest) -> Result<WriteReply, Error> {
        self.post("/v1/ceiling", request).await
    }

    /// Makes an API token.
    pub async fn issue_token(&self, request: &TokenRequest) -> Result<TokenReply, Error> {
        self.post("/v1/tokens", request).await
    }
}

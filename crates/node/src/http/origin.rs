//! Keeps a write out of any history but the one that its sender names.
//!
//! A restore, a skip or a forced excuse may lose a block. A grant that was to follow that block
//! must then not apply without it.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use inforce_api::{ORIGIN_HEADER, Problem, ProblemKind};

use super::Api;
use super::problems::unavailable;

/// The request names no history, or this node's. A node that has caught up keeps that for as long as
/// it runs, and passes writes only to a leader of the same (D8).
pub(super) struct SameHistory;

impl FromRequestParts<Arc<Api>> for SameHistory {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        let Some(named) = request.headers.get(ORIGIN_HEADER) else { return Ok(Self) };
        let is_same = || *named == api.leases.origin().to_string();
        // Until it grants leases, it may be replaying the old history in order to found a new one.
        if api.leases.is_granting() && is_same() {
            return Ok(Self);
        }
        // This node may not have loaded its state yet, or be the one whose history has ended.
        Box::pin(api.node.reader.refresh_rights()).await.map_err(unavailable)?;
        let detail = "the cluster has begun a new history, by a restore, a skip or an \
                      excuse. That may lack any of the earlier writes, so start again";
        is_same().then_some(Self).ok_or_else(|| Problem::new(ProblemKind::Gone, detail))
    }
}

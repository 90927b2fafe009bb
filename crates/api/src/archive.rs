//! `GET /v1/log`: what an archiver asks of a node.

use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Where an archive ends. The node's metrics repeat what it says about the archive.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LogQuery {
    /// The last position that the archive holds on disk.
    #[param(value_type = u64)]
    pub after: Position,
    /// When the leader appended that entry, in Unix milliseconds.
    pub unix_ms: u64,
    /// Whether the archive has just gone on from a new backup, having missed some entries.
    pub after_gap: bool,
    /// When the newest backup beside the archive was written, in Unix milliseconds, or else 0.
    #[serde(default)]
    pub backup_unix_ms: u64,
}

/// The query of `POST /v1/release`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReleaseQuery {
    /// Root has seen to the doubts that a refusal has listed.
    pub accept_doubts: bool,
}

/// The body of `POST /v1/amend`. A history is named by 16 hexadecimal digits, as in the status.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AmendRequest {
    /// The right history. A node of any other refuses the request.
    pub keep: String,
    /// The histories whose nodes are stopped for good.
    #[serde(deserialize_with = "crate::bounded::list::<128, _, _>")]
    #[schema(max_items = 128)]
    pub replace: Vec<String>,
}

/// The body of `POST /v1/seal`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealRequest {
    /// The words `never accept a change again`. The schema does not list them as a value, so that a
    /// scanner or a generated client cannot seal a cluster by trying every endpoint.
    pub confirm: String,
}

impl SealRequest {
    /// What `confirm` must say.
    pub const CONFIRMATION: &str = "never accept a change again";
}

//! The lines that end the requests of a left-out file, and what they show of edits to it.
//!
//! An administrator's request is in the file as she sent it, and is judged again when root repeats it.
//! The identity provider's is there as the changes that it came to: a rename lists the facts that it
//! moved, and a removal the blocks that had to follow. Those are right only after all that came before.
//! So each request has a *seal*, which holds a digest of its lines, and names the seal before it. A
//! request is *intact* if its lines are as written, and the one before it is intact too: either in the
//! same file, or in the audit trail, since an intact request is sent under a key that ends with its
//! seal. Nothing else may come between them, but for the lock-outs of an earlier hold that `restore` has put
//! there. A provider's request that is not intact is refused.

use std::collections::HashSet;

use anyhow::Result;
use inforce_api::client::Client;
use inforce_api::{AuditEntry, AuditOutcome, AuditQuery, PageSize, RequestId};
use inforce_node::{id_of_repeat, is_providers, is_repeat};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

/// Starts the seal of a provider's request.
const PROVIDERS: &str = "scim";

/// The line that parts one request's changes from the next one's.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(in crate::commands) struct End {
    request: Word,
    #[serde(skip_serializing_if = "Option::is_none")]
    seal: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    follows: Option<String>,
    /// Whether a restore has left the request out. Otherwise it is its sender's own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    left_out: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Word {
    #[default]
    End,
}

/// Seals the requests of a file in turn.
pub(in crate::commands) struct Sealer {
    restored: Position,
    last: Option<String>,
}

/// Follows the requests of a file in turn.
#[derive(Default)]
pub(super) struct Chain {
    /// The seals that the next one may follow.
    intact: HashSet<String>,
    /// Whether any request has come yet that is no part of the file as it was written.
    is_broken: bool,
}

impl End {
    /// There is none unless `line` is one.
    pub(super) fn of(line: &str) -> Option<Self> {
        line.starts_with(r#"{"request":"end""#).then(|| serde_json::from_str(line).ok())?
    }

    /// The end of a request that a held cluster had taken, which is sent as root's own again.
    pub(in crate::commands) fn of_own(lines: &[String]) -> Self {
        let seal = format!("own.{}", digest(lines.iter().map(String::as_str)));
        Self { seal: Some(seal), ..Self::default() }
    }

    pub(super) fn is_repeat(&self) -> bool {
        self.left_out
    }

    pub(super) fn is_providers(&self) -> bool {
        self.seal.as_ref().is_some_and(|it| it.starts_with(PROVIDERS))
    }
}

impl Sealer {
    /// For the requests after the position that is `restored`.
    pub(in crate::commands) fn after(restored: Position) -> Self {
        Self { restored, last: None }
    }

    /// The end of a request that repeats `entry`, or a part of it, with these `lines`.
    pub(in crate::commands) fn end(&mut self, entry: &AuditEntry, lines: &[String]) -> End {
        let was_providers = seal_of(entry).is_some_and(|it| it.starts_with(PROVIDERS));
        let sender = if is_providers(entry) || was_providers { PROVIDERS } else { "admin" };
        let digest = digest(lines.iter().map(String::as_str));
        let seal = format!("{sender}.{}.{}.{digest}", self.restored, entry.position);
        let follows = self.last.replace(seal.clone());
        End { request: Word::End, seal: Some(seal), follows, left_out: true }
    }
}

impl Chain {
    /// Before a file whose first repeat has this `end`. Earlier parts may have been applied already.
    pub(super) async fn before(end: &End, client: &Client) -> Result<Self> {
        let mut chain = Self::default();
        let restored = end.follows.as_ref().and_then(|it| it.split('.').nth(1)?.parse().ok());
        let mut query = AuditQuery {
            after: restored.map(Position),
            oldest_first: true,
            limit: PageSize::MAX,
            changes_each: Some(0),
            ..AuditQuery::default()
        };
        while query.after.is_some() {
            let page = client.audit(&query).await?;
            let applied = page.entries.iter().filter(|it| it.outcome == AuditOutcome::Applied);
            chain.intact.extend(applied.filter_map(seal_of).map(str::to_owned));
            query.after = page.next;
        }
        Ok(chain)
    }

    /// Takes note of the next request, and gives its key if it is an intact repeat.
    pub(super) fn key_for<'a>(
        &mut self,
        end: &End,
        lines: impl Iterator<Item = &'a str>,
    ) -> Option<RequestId> {
        let seal = end.seal.as_ref().filter(|it| it.ends_with(&digest(lines)));
        let follows = match &end.follows {
            Some(before) => self.intact.contains(before),
            None => !end.is_repeat() || self.intact.is_empty(),
        };
        self.is_broken |= seal.is_none() || !follows;
        let seal = seal.filter(|_| end.is_repeat() && !self.is_broken)?;
        self.intact = HashSet::from([seal.clone()]);
        RequestId::new(format!("{}/{seal}", id_of_repeat())).ok()
    }
}

fn seal_of(entry: &AuditEntry) -> Option<&str> {
    Some(entry.id.as_ref().filter(|_| is_repeat(entry))?.split_once('/')?.1)
}

fn digest<'a>(lines: impl Iterator<Item = &'a str>) -> String {
    let mut hasher = blake3::Hasher::new();
    lines.for_each(|it| _ = hasher.update(it.as_bytes()));
    hasher.finalize().to_hex()[..16].to_owned()
}

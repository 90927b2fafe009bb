//! `GET /v1/watch`: streams changes from the audit trail, so old and new ones come the same way
//! and none is lost between them. A slow reader only falls behind: nothing is queued for it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use inforce_api::{AuditEntry, POSITION_HEADER, Problem, WatchQuery};
use inforce_audit::Reader;
use inforce_http::{Charge, Failures, Query};
use inforce_protocol::Position;
use inforce_rights::Need;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::auth::Caller;
use super::problems::unavailable;
use super::{Api, Shared};

const HEARTBEAT: Duration = Duration::from_secs(1);

/// Changes are gathered for this long, so that a watcher does not cost a wake-up for each.
const GATHER: Duration = Duration::from_millis(20);

/// What a watcher is charged for the page of the trail that it reads. One caller has room for 64.
const WATCHER_BYTES: usize = 5_900 << 10;

/// Follow the changes, with none left out
///
/// Needs the right `read`. A change appears once it is committed, which is just before it is in
/// force. When the stream ends, ask any node again, `after` the last position seen.
#[utoipa::path(
    get,
    path = "/v1/watch",
    params(WatchQuery),
    responses(
        (
            status = OK,
            description = "One entry to a line, and empty lines while nothing happens.",
            content_type = "application/x-ndjson",
            body = AuditEntry,
            headers(("Inforce-Position" = u64, description = "The position that it starts after."))
        ),
        Failures
    )
)]
pub(super) async fn watch(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<WatchQuery>,
) -> Result<impl IntoResponse, Problem> {
    let now = api.read(&caller).await?.position();
    let after = query.after.unwrap_or(now);
    if after > now {
        let detail = format!("the log ends at {now}: is {after} a position of another cluster?");
        return Err(Problem::bad_request(detail));
    }
    Charge::hold(WATCHER_BYTES)?;
    let mut watcher = Watcher { api, caller, after };
    // A trail that is trimmed or lacks a segment is found out while a problem can still be sent.
    let first = watcher.lines(watcher.api.trail(now).await?).await?;
    let rest = stream::unfold(watcher, async |mut watcher| Some((watcher.next().await?, watcher)));
    let body = Body::from_stream(stream::iter([first]).chain(rest).map(Ok::<_, Problem>));
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], [(POSITION_HEADER, after.0)], body))
}

struct Watcher {
    api: Arc<Api>,
    caller: Caller,
    after: Position,
}

impl Watcher {
    /// The next lines, or none if the watcher should ask another node, or may no longer read.
    async fn next(&mut self) -> Option<Vec<u8>> {
        sleep(GATHER).await;
        let news = timeout(HEARTBEAT, self.api.trail(self.after.next())).await;
        self.api.judge(&self.caller, Need::Read).ok()?;
        match news {
            Ok(trail) => self.lines(trail.ok()?).await.ok(),
            Err(_) => self.api.node.log().status().leader.map(|_| b"\n".to_vec()),
        }
    }

    async fn lines(&mut self, trail: Reader) -> Result<Vec<u8>, Problem> {
        let after = self.after;
        let read = move || trail.follow(after).map(|(entries, next)| (json_lines(&entries), next));
        let (lines, next) = spawn_blocking(read).await.map_err(unavailable)??;
        self.after = next;
        Ok(lines)
    }
}

fn json_lines(entries: &[AuditEntry]) -> Vec<u8> {
    let line = |entry| serde_json::to_vec(entry).expect("an entry holds only what JSON can say");
    let mut lines = entries.iter().map(line).collect::<Vec<_>>().join(&b'\n');
    lines.push(b'\n');
    lines
}

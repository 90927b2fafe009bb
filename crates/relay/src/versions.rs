//! V1: tells the nodes whether any of a relay's servers is older, since they see only their own links.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::Relay;

const VERSION_POLL: Duration = Duration::from_millis(200);

pub(crate) async fn watch_versions(relay: Arc<Relay>) -> Infallible {
    loop {
        let links = relay.dialer.credentials().open_links();
        let oldest = links.iter().filter(|(peer, _)| peer.server().is_some()).map(|it| it.1).min();
        relay.with_upstream(|upstream, _| upstream.set_oldest_version(oldest));
        sleep(VERSION_POLL).await;
    }
}

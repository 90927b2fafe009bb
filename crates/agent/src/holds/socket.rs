//! The socket beside the region, so that a worker needs to know only its cache's path to take holds.
//!
//! It serves nothing but holds, and admits whoever its mode lets connect: those who may read the region.

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use inforce_http::{Endpoint, Listener};
use tokio::time::sleep;

use crate::api::Api;
use crate::routes;

/// How often to look whether the region has appeared, and later whether the socket is still there.
const START_POLL: Duration = Duration::from_millis(10);
const POLL: Duration = Duration::from_secs(1);

/// Serves holds beside the `region`, and again if a cleaner has removed the socket.
pub(crate) async fn serve(region: &Path, api: Arc<Api>) -> Infallible {
    let path = inforce_api::holds_socket(region);
    let inode = || path.symlink_metadata().map(|file| file.ino()).ok();
    let mut has_warned = false;
    // The cache makes the directory, with the mode that it must have, and first sees that it is safe.
    while api.progress.borrow().record.is_none() {
        sleep(START_POLL).await;
    }
    loop {
        match Listener::bind(&Endpoint::Unix(path.clone()), None) {
            Ok(listener) => {
                let bound = inode();
                let removed = async {
                    while inode() == bound {
                        sleep(POLL).await;
                    }
                };
                tokio::select! {
                    () = removed => {}
                    never = routes::serve_holds(listener, Arc::clone(&api)) => return never,
                }
            }
            Err(error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    let error = &error as &dyn std::error::Error;
                    tracing::warn!(error, "workers cannot take holds");
                }
                sleep(POLL).await;
            }
        }
    }
}

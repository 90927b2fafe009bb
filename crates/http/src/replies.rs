//! Waits for the replies to a check's proof without blocking the runtime's thread.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

/// Resolves when a check with this readiness should be attempted again.
pub async fn until_readable(socket: Option<Arc<std::net::UdpSocket>>, within: Duration) {
    // Several checks may wait for one socket, and a runtime watches each descriptor only once.
    match socket.and_then(|it| UdpSocket::from_std(it.try_clone().ok()?).ok()) {
        _ if within.is_zero() => tokio::task::yield_now().await,
        Some(socket) => drop(timeout(within, socket.readable()).await),
        None => sleep(within).await,
    }
}

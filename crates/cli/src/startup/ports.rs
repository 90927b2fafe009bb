//! Waits for a port that a killed process still holds.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use inforce_http::Endpoint;

const PORT_TIMEOUT: Duration = Duration::from_secs(3);
const PORT_POLL: Duration = Duration::from_millis(5);

/// A killed process keeps its ports until the kernel has freed its memory, and whoever killed it
/// may not wait for that. If a port stays taken, the real attempt to listen says so.
pub(crate) async fn wait_for_port(endpoint: &Endpoint) {
    let Endpoint::Tcp(address) = endpoint else { return };
    let is_taken = || TcpListener::bind(address).is_err_and(|e| e.kind() == ErrorKind::AddrInUse);
    let started = Instant::now();
    while is_taken() && started.elapsed() < PORT_TIMEOUT {
        tokio::time::sleep(PORT_POLL).await;
    }
}

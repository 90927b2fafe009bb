//! What commands that do I/O, or run for long, have in common.

use std::io::{self, ErrorKind, IsTerminal};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use anyhow::Result;
use inforce_http::Endpoint;
use inforce_protocol::LeaseLength;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::output::Output;

const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(3);
const PREDECESSOR_POLL: Duration = Duration::from_millis(5);

/// openraft warns at every retry to a node that is down. The log says that once, in its own words.
const USUAL_LOGS: &str = "warn,inforce=info,openraft=error";

/// Runs `work` on this thread alone.
pub(crate) fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}

/// Resolves at the first SIGINT or SIGTERM after this call.
pub(crate) fn interrupted() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Prepares this process to be a node or an agent.
pub(crate) fn become_member(output: Output) -> Result<()> {
    // A member that has lost a thread may go on making promises that nothing keeps any more. A
    // dead one is a fault that the protocol is built for.
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print(panic);
        std::process::abort();
    }));
    let filter = std::env::var("INFORCE_LOG").unwrap_or_else(|_| USUAL_LOGS.to_owned());
    let logs = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(filter)?)
        .log_internal_errors(false)
        .with_writer(io::stderr);
    match output {
        Output::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
        Output::Json => logs.json().flatten_event(true).init(),
    }
    Ok(inforce_fleet::raise_open_file_limit()?)
}

/// A killed process keeps its ports until the kernel has freed its memory, and whoever killed it
/// may not wait for that. If a port stays taken, the real attempt to listen says so.
pub(crate) async fn wait_for_port(endpoint: &Endpoint) {
    let Endpoint::Tcp(address) = endpoint else { return };
    let is_taken = || TcpListener::bind(address).is_err_and(|e| e.kind() == ErrorKind::AddrInUse);
    let started = Instant::now();
    while is_taken() && started.elapsed() < PREDECESSOR_PATIENCE {
        tokio::time::sleep(PREDECESSOR_POLL).await;
    }
}

/// Parses `--lease`.
pub(crate) fn lease_length(text: &str) -> Result<LeaseLength> {
    let length: Duration = humantime::parse_duration(text)?;
    Ok(length.try_into()?)
}

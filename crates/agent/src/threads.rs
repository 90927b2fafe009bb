//! The threads that answer over HTTP. An agent without a port starts none, unless it may have holds.

use std::future::poll_fn;
use std::num::NonZero;
use std::pin::pin;
use std::sync::LazyLock;
use std::thread::available_parallelism;

use tokio::runtime::{Builder, EnterGuard, Runtime};

/// The machine belongs to the application, so the agent takes a quarter of its cores, within these
/// bounds. Each thread answers about 50,000 requests a second.
const LEAST: usize = 2;
const MOST: usize = 4;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = available_parallelism().map_or(1, NonZero::get);
    let mut runtime = Builder::new_multi_thread();
    runtime.worker_threads((cores / 4).clamp(LEAST, MOST)).thread_name("http").enable_all();
    runtime.build().expect("the agent cannot start its threads for HTTP")
});

/// Until the result is dropped, new sockets and tasks belong to those threads.
pub(crate) fn enter() -> EnterGuard<'static> {
    RUNTIME.enter()
}

/// Runs `server` where it is awaited, so that it answers probes at once, and its connections on
/// those threads.
pub(crate) async fn hosting<T>(server: impl Future<Output = T>) -> T {
    let mut server = pin!(server);
    poll_fn(|context| {
        let _threads = enter();
        server.as_mut().poll(context)
    })
    .await
}

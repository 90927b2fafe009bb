//! `inforce guard`: a reverse proxy that checks and holds each request.

use std::path::PathBuf;

use anyhow::{Context, Result};
use inforce_guard::{Config, Error, Routes, Upstream};
use inforce_http::Endpoint;

use crate::failure::BadInput;
use crate::output::Output;
use crate::startup::{become_member, told_to_stop, wait_for_port};

/// Put an unchanged application behind checks, and cut its connections when access ends
///
/// It is a reverse proxy, for between the proxy that signs people in and the application.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce guard --listen 127.0.0.1:7490 --upstream http://127.0.0.1:8000 \\
    --routes routes.toml --cache /dev/shm/inforce/cache")]
pub(crate) struct Args {
    /// Where the front proxy connects: IP:PORT on loopback, or unix:PATH.
    #[arg(long, value_name = "ADDR")]
    listen: Endpoint,
    /// The application: http://IP:PORT on loopback, or unix:PATH.
    #[arg(long, value_name = "URL")]
    upstream: Upstream,
    /// The TOML file that says what to check for each method and path.
    #[arg(long, value_name = "FILE")]
    routes: PathBuf,
    /// The region that this server's agent keeps.
    #[arg(long, value_name = "PATH")]
    cache: PathBuf,
    /// Record each request's check in this directory, as JSON lines.
    #[arg(long, value_name = "DIR")]
    decision_log: Option<PathBuf>,
    /// Give any further connection a 503.
    #[arg(long, value_name = "N", default_value = "16384")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_connections: u32,
}

pub(crate) fn run(args: Args, output: Output) -> Result<()> {
    let Args { listen, upstream, routes: file, cache, decision_log, max_connections } = args;
    let read = || anyhow::Ok(inforce_files::read_text(&file)?.parse::<Routes>()?);
    let routes = read().with_context(|| file.display().to_string()).context(BadInput)?;
    become_member(output)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let ended = runtime.block_on(async {
        let stop = told_to_stop()?;
        if listen.is_local() {
            wait_for_port(&listen).await;
        }
        let config = Config { listen, upstream, routes, cache, decision_log, max_connections };
        inforce_guard::run(config, stop).await.map_err(|error| match error {
            Error::Exposed(_) => anyhow::Error::new(error).context(BadInput),
            Error::Listen(_) => error.into(),
        })
    });
    runtime.shutdown_background();
    ended
}

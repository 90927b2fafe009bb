//! `inforce guard`: a reverse proxy that checks and holds each request.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use inforce_guard::{ClientCertificate, Config, Door, Error, Routes, ServerName, Upstream};
use inforce_http::{Endpoint, Secret, TlsFiles};

use crate::failure::BadInput;
use crate::output::Output;
use crate::startup::{become_member, reserve_open_files, told_to_stop, wait_for_port};

/// Put an unchanged application behind checks, and cut its connections when access ends
///
/// It is a reverse proxy, for between the proxy that signs people in and the application.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce guard --listen 127.0.0.1:7490 --upstream http://127.0.0.1:8000 \\
    --routes routes.toml --cache /dev/shm/inforce/cache")]
pub(crate) struct Args {
    /// Where the front proxy connects: IP:PORT or unix:PATH. Beyond loopback, it needs --listen-cert,
    /// and --secret-file or --client-ca.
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
    /// Protect nothing: let every request through, and log those that would have been denied.
    #[arg(long)]
    shadow: bool,
    /// How long requests may go on after SIGTERM.
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration)]
    drain: Duration,
    #[command(flatten)]
    front: Front,
    #[command(flatten)]
    metrics: Metrics,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Knowing the front proxy")]
struct Front {
    /// Serve https with this PEM certificate chain. It is read again whenever it changes.
    #[arg(long, value_name = "FILE", requires = "listen_key")]
    listen_cert: Option<PathBuf>,
    /// The private key of --listen-cert.
    #[arg(long, value_name = "FILE", requires = "listen_cert")]
    listen_key: Option<PathBuf>,
    /// Demand this file's text of each request, in the header Inforce-Secret.
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Demand a certificate from an authority in this PEM file, for the host in --client-name.
    #[arg(long, value_name = "FILE", requires_all = ["listen_cert", "client_name"])]
    client_ca: Option<PathBuf>,
    /// The host that the front proxy's certificate is for.
    #[arg(long, value_name = "HOST", requires = "client_ca", value_parser = host)]
    client_name: Option<ServerName<'static>>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Metrics")]
struct Metrics {
    /// Serve /metrics, /healthz and /readyz here. Beyond loopback, it needs --metrics-cert.
    #[arg(long, value_name = "ADDR")]
    metrics: Option<Endpoint>,
    /// Serve them by https, with this PEM certificate chain.
    #[arg(long, value_name = "FILE", requires_all = ["metrics", "metrics_key"])]
    metrics_cert: Option<PathBuf>,
    /// The private key of --metrics-cert.
    #[arg(long, value_name = "FILE", requires = "metrics_cert")]
    metrics_key: Option<PathBuf>,
}

fn host(text: &str) -> Result<ServerName<'static>> {
    Ok(text.to_owned().try_into()?)
}

fn tls(cert: Option<PathBuf>, key: Option<PathBuf>) -> Option<TlsFiles> {
    Some(TlsFiles { cert: cert?, key: key? })
}

impl Args {
    fn config(self) -> Result<Config> {
        let Self { listen, upstream, routes: file, cache, decision_log, front, metrics, .. } = self;
        let read = || anyhow::Ok(inforce_files::read_text(&file)?.parse::<Routes>()?);
        let client = front.client_ca.zip(front.client_name);
        let Metrics { metrics, metrics_cert, metrics_key } = metrics;
        Ok(Config {
            routes: read().with_context(|| file.display().to_string())?,
            door: Door {
                endpoint: listen,
                tls: tls(front.listen_cert, front.listen_key),
                secret: front.secret_file.as_deref().map(Secret::load).transpose()?,
                client: client.map(|(authorities, name)| ClientCertificate { authorities, name }),
            },
            upstream,
            cache,
            decision_log,
            metrics: metrics.map(|it| (it, tls(metrics_cert, metrics_key))),
            max_connections: self.max_connections,
            drain: self.drain,
            is_shadow: self.shadow,
        })
    }
}

pub(crate) fn run(args: Args, output: Output) -> Result<()> {
    let config = args.config().context(BadInput)?;
    become_member(output)?;
    reserve_open_files();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let ended = runtime.block_on(async {
        let stop = told_to_stop()?;
        // A socket that was handed down keeps its port taken.
        if std::env::var_os("LISTEN_FDS").is_none() {
            wait_for_port(&config.door.endpoint).await;
        }
        inforce_guard::run(config, stop).await.map_err(|error| match error {
            Error::Exposed(_) | Error::PlainMetrics(_) => {
                anyhow::Error::new(error).context(BadInput)
            }
            Error::Listen(_) => error.into(),
        })
    });
    runtime.shutdown_background();
    ended
}

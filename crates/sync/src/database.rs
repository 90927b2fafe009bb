//! Connections to a source's database, and reading its tables.

use std::collections::HashSet;
use std::net::IpAddr;
use std::ops::Deref;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use postgres_protocol::escape::escape_identifier;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::{Client, Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::catalog::Layout;
use crate::source::Source;
use crate::wire::Wire;

/// For what a healthy database does at once.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(10);

/// With `row_security` off, a policy that would hide rows is an error. Times print in one form. The
/// feed's own commits must not wait for the feed. And a feed that freezes holds no lock for long.
const SETTINGS: &str = "SET row_security = off; SET DateStyle = ISO; SET TimeZone = UTC;
    SET synchronous_commit = local; SET statement_timeout = 0;
    SET idle_in_transaction_session_timeout = '60s';";

const SERVER: &str = "SELECT extract(epoch FROM pg_postmaster_start_time())::text";

/// Begins a transaction that sees every table as it was at its first query.
pub(crate) const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

/// Where a database is. Whoever can alter its rows on the way can grant access, so one on another
/// machine is reached only over TLS, with its certificate verified.
pub(crate) struct Address(Config);

impl Address {
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let mut config: Config = text.parse()?;
        let hosts = config.get_hosts().len();
        ensure!(hosts > 0, "it names no host");
        ensure!(
            [0, 1, hosts].contains(&config.get_ports().len()),
            "it needs one port, or one for each host"
        );
        ensure!(
            [0, hosts].contains(&config.get_hostaddrs().len()),
            "it needs a hostaddr for each host"
        );
        let is_here = |host: &Host| match host {
            Host::Tcp(name) => {
                name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
            }
            Host::Unix(_) => true,
        };
        let is_local = config.get_hosts().iter().all(is_here)
            && config.get_hostaddrs().iter().all(IpAddr::is_loopback);
        ensure!(
            is_local || config.get_ssl_mode() != SslMode::Disable,
            "only a database on this machine may have sslmode=disable"
        );
        if config.get_ssl_mode() == SslMode::Prefer {
            config.ssl_mode(if is_local { SslMode::Disable } else { SslMode::Require });
        }
        Ok(Self(config))
    }
}

pub(crate) async fn promptly<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(TIMEOUT, work).await.context("PostgreSQL does not answer")?
}

/// The way to a database on one host.
#[derive(Clone)]
pub(crate) struct Database {
    config: Config,
    tls: MakeRustlsConnect,
}

impl Database {
    /// One for each host that the source names, in their order.
    pub(crate) fn hosts_of(source: &Source) -> Result<Vec<Self>> {
        let Address(mut config) = Address::parse(source.postgres.get_ref())?;
        config.application_name(source.name_in_database());
        config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(TIMEOUT));
        if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
            config.password(password);
        }
        let tls = tls(source.postgres_ca.as_deref())?;
        let host = |nth| Self { config: with_one_host(&config, nth), tls: tls.clone() };
        Ok((0..config.get_hosts().len()).map(host).collect())
    }

    /// Refuses to connect to a standby.
    pub(crate) fn primary(mut self) -> Self {
        self.config.target_session_attrs(TargetSessionAttrs::ReadWrite);
        self
    }

    pub(crate) async fn connect(&self) -> Result<Connection> {
        let connect = async {
            let (client, connection) = self.config.connect(self.tls.clone()).await?;
            // If the connection fails, so does the client's next call.
            let mut task = JoinSet::new();
            task.spawn(connection);
            client.batch_execute(SETTINGS).await?;
            let server = client.query_one(SERVER, &[]).await?.get(0);
            anyhow::Ok(Connection { client, server, _task: task })
        };
        // A name may have a further address to try, after one that has used up its time.
        let patience = self.config.get_connect_timeout().map_or(TIMEOUT, |it| *it + *it / 2);
        let connected = timeout(patience, connect).await.map_err(anyhow::Error::from);
        connected.flatten().context("cannot connect to PostgreSQL")
    }

    /// A replication connection to the same server as `beside`.
    pub(crate) async fn replicate(&self, beside: &Connection) -> Result<Wire> {
        let connect = async {
            let mut wire = Wire::connect(&self.config, self.tls.clone()).await?;
            let server = wire.query(&format!("{SETTINGS} {SERVER}")).await?;
            ensure!(server == beside.server, io::Error::other("another server has answered"));
            Ok(wire)
        };
        promptly(connect).await.context("cannot connect to PostgreSQL for replication")
    }
}

/// A `Config` can gain hosts, but lose none.
fn with_one_host(all: &Config, nth: usize) -> Config {
    let mut one = Config::new();
    match &all.get_hosts()[nth] {
        Host::Tcp(name) => one.host(name),
        Host::Unix(dir) => one.host_path(dir),
    };
    all.get_hostaddrs().get(nth).map(|&it| one.hostaddr(it));
    all.get_ports().get(nth).or(all.get_ports().first()).map(|&it| one.port(it));
    all.get_user().map(|it| one.user(it));
    all.get_password().map(|it| one.password(it));
    all.get_dbname().map(|it| one.dbname(it));
    all.get_options().map(|it| one.options(it));
    all.get_application_name().map(|it| one.application_name(it));
    all.get_connect_timeout().map(|&it| one.connect_timeout(it));
    all.get_tcp_user_timeout().map(|&it| one.tcp_user_timeout(it));
    all.get_keepalives_interval().map(|it| one.keepalives_interval(it));
    all.get_keepalives_retries().map(|it| one.keepalives_retries(it));
    one.keepalives(all.get_keepalives())
        .keepalives_idle(all.get_keepalives_idle())
        .ssl_mode(all.get_ssl_mode())
        .ssl_negotiation(all.get_ssl_negotiation())
        .channel_binding(all.get_channel_binding())
        .target_session_attrs(all.get_target_session_attrs());
    one
}

/// Dropping it closes it, even in the middle of a query.
pub(crate) struct Connection {
    client: Client,
    /// Tells one run of one server from any other.
    pub(crate) server: String,
    _task: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl Deref for Connection {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Connection {
    /// Gives `take` the values of each row of a table, as PostgreSQL prints them. It returns their number.
    pub(crate) async fn read(
        &self,
        layout: &Layout,
        mut take: impl FnMut(&[Option<&str>]),
    ) -> Result<u64> {
        let columns = Vec::from_iter(layout.columns.iter().map(|it| escape_identifier(&it.name)));
        let query = format!("SELECT {} FROM {}", columns.join(", "), layout.name);
        let mut messages = pin!(self.simple_query_raw(&query).await?);
        let mut rows = 0;
        while let Some(message) = messages.try_next().await? {
            if let SimpleQueryMessage::Row(row) = message {
                take(&(0..row.len()).map(|it| row.try_get(it)).collect::<Result<Vec<_>, _>>()?);
                rows += 1;
            }
        }
        Ok(rows)
    }
}

/// Which transactions a snapshot shows, as `pg_current_snapshot()` prints it.
pub(crate) struct Visible {
    /// It shows none from this one on.
    pub(crate) next: u64,
    /// The oldest that was running, or else `next`.
    pub(crate) oldest: u64,
    /// The stream has only the lower half of an id.
    running: HashSet<u32>,
}

impl Visible {
    pub(crate) async fn to(connection: &Connection) -> Result<Self> {
        Self::parse(connection.query_one("SELECT pg_current_snapshot()::text", &[]).await?.get(0))
    }

    fn parse(text: &str) -> Result<Self> {
        let ids = text.split([':', ',']).filter(|it| !it.is_empty()).map(str::parse);
        let [oldest, next, running @ ..] = &ids.collect::<Result<Vec<u64>, _>>()?[..] else {
            bail!("{text} is no snapshot");
        };
        Ok(Self {
            next: *next,
            oldest: *oldest,
            running: running.iter().map(|&it| it as u32).collect(),
        })
    }

    /// Whether it shows a transaction that has committed.
    pub(crate) fn shows(&self, xid: u32) -> bool {
        xid.wrapping_sub(self.next as u32).cast_signed() < 0 && !self.running.contains(&xid)
    }
}

fn tls(authorities: Option<&Path>) -> Result<MakeRustlsConnect> {
    let certificates = match authorities {
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read {}", path.display()))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(MakeRustlsConnect::new(config.with_root_certificates(roots).with_no_client_auth()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_shows_what_had_ended_also_across_a_wraparound() {
        let visible = Visible::parse("4294967290:4294967299:4294967290,4294967297").unwrap();
        let shown = [u32::MAX - 6, u32::MAX - 5, u32::MAX, 1, 2, 3, 4].map(|it| visible.shows(it));
        assert_eq!(shown, [true, false, true, false, true, false, false]);
    }

    #[test]
    fn only_a_database_on_this_machine_goes_without_tls() {
        let mode = |text| Address::parse(text).unwrap().0.get_ssl_mode();
        for local in ["host=127.0.0.1", "host=/run/postgresql", "postgres://localhost/hr"] {
            assert_eq!(mode(local), SslMode::Disable, "{local}");
        }
        for other in [
            "host=db.example",
            "host=localhost,db.example",
            "host=localhost hostaddr=192.0.2.1",
            "host=localhost sslmode=require",
        ] {
            assert_eq!(mode(other), SslMode::Require, "{other}");
        }
    }
}

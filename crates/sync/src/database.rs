//! Reading a source's tables from PostgreSQL, all in one snapshot.

use std::env;
use std::net::IpAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use postgres_protocol::escape::escape_identifier;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::source::{Source, Table};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// With `row_security` off, a policy that would hide rows is an error. Times print in one form.
const BEGIN: &str = "SET row_security = off; SET DateStyle = ISO; SET TimeZone = UTC;
    BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

const PRIMARY_KEY: &str = "SELECT attname::text FROM pg_index
    JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
    WHERE indrelid = $1::text::regclass AND indisprimary ORDER BY attnum";

/// Where a database is. Whoever can alter its rows on the way can grant access, so one on another
/// machine is reached only over TLS, with its certificate verified.
pub(crate) struct Address(Config);

impl Address {
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let mut config: Config = text.parse()?;
        ensure!(!config.get_hosts().is_empty(), "it names no host");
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

/// An open transaction, which sees every table as it was at one moment.
pub(crate) struct Snapshot(Client);

/// One row, as PostgreSQL prints its values.
pub(crate) struct Row<'a> {
    /// One for each of [the table's columns](Table::columns).
    pub(crate) values: &'a [Option<&'a str>],
    key_names: &'a [String],
    key: &'a [Option<&'a str>],
}

impl Row<'_> {
    /// Its primary key, or its mapped columns if the table has none.
    pub(crate) fn key(&self) -> String {
        let parts = self.key_names.iter().zip(self.key);
        Vec::from_iter(parts.map(|(name, value)| format!("{name}={}", value.unwrap_or("NULL"))))
            .join(", ")
    }
}

impl Snapshot {
    pub(crate) async fn of(source: &Source) -> Result<Self> {
        let Address(mut config) = Address::parse(source.postgres.get_ref())?;
        config.application_name(format!("inforce_{}", source.name));
        config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT));
        if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
            config.password(password);
        }
        let tls = tls(source.postgres_ca.as_deref())?;
        let (client, connection) =
            config.connect(tls).await.context("cannot connect to PostgreSQL")?;
        // If the connection fails, so does the client's next call.
        tokio::spawn(connection);
        client.batch_execute(BEGIN).await?;
        Ok(Self(client))
    }

    pub(crate) async fn read(&self, table: &Table, mut take: impl FnMut(Row<'_>)) -> Result<()> {
        let name: String =
            self.0.query_one("SELECT $1::text::regclass::text", &[&table.name]).await?.get(0);
        let mut key_names =
            Vec::from_iter(self.0.query(PRIMARY_KEY, &[&name]).await?.iter().map(|it| it.get(0)));
        if key_names.is_empty() {
            key_names.extend(table.columns().map(str::to_owned));
        }
        let mapped = table.columns().count();
        let columns = Vec::from_iter(
            table.columns().chain(key_names.iter().map(String::as_str)).map(escape_identifier),
        );
        let query = format!("SELECT {} FROM {name}", columns.join(", "));
        let statement = self.0.prepare(&query).await?;
        if let Some(column) = &table.expires_at {
            let is_instant = *statement.columns()[mapped - 1].type_() == Type::TIMESTAMPTZ;
            ensure!(
                is_instant,
                "{column} must be a timestamptz, since any other time lacks its zone"
            );
        }
        let mut messages = pin!(self.0.simple_query_raw(&query).await?);
        while let Some(message) = messages.try_next().await? {
            if let SimpleQueryMessage::Row(row) = message {
                let all =
                    (0..row.len()).map(|it| row.try_get(it)).collect::<Result<Vec<_>, _>>()?;
                let (values, key) = all.split_at(mapped);
                take(Row { values, key_names: &key_names, key });
            }
        }
        Ok(())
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

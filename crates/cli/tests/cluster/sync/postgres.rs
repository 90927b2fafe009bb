//! A PostgreSQL of the test's own, on loopback, with TLS and SCRAM.

use std::cell::RefCell;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use inforce_local::Port;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;
use tokio_postgres::{Client, Error, NoTls};

use crate::harness::eventually;

pub(super) const PASSWORD: &str = "the-tests-own";

/// What an application may ask after its commit.
pub(super) const END_OF_LOG: &str =
    "SELECT pg_current_wal_insert_lsn() || '@' || extract(epoch FROM pg_postmaster_start_time())";

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65_534;

pub(super) struct Postgres {
    server: RefCell<Option<Child>>,
    port: Port,
    home: TempDir,
    /// The folder of its programs, unless they are on the path.
    programs: PathBuf,
}

impl Postgres {
    pub(super) async fn start() -> Self {
        Self::start_from(PathBuf::new()).await
    }

    pub(super) async fn start_from(programs: PathBuf) -> Self {
        let home = TempDir::with_prefix("inforce-pg-").unwrap();
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let own = |path: &Path| chown(path, user(), None).unwrap();
        own(home.path());
        let files = [
            ("password", PASSWORD.into()),
            ("cert.pem", made.cert.pem()),
            ("key.pem", made.signing_key.serialize_pem()),
        ];
        for (name, text) in files {
            let path = home.path().join(name);
            fs::write(&path, text).unwrap();
            fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
            own(&path);
        }
        let mut postgres = Self { server: None.into(), port: Port::any().unwrap(), home, programs };
        postgres.start_afresh().await;
        postgres
    }

    /// Puts an empty database in its place.
    pub(super) async fn start_afresh(&mut self) {
        self.stop();
        _ = fs::remove_dir_all(self.home.path().join("data"));
        let initdb = "initdb data --username=postgres --pwfile=password --auth=scram-sha-256 --no-sync --encoding=UTF8 --locale=C";
        let ran = self.command(initdb).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
        self.serve().await;
    }

    /// Shuts it down for a moment, and copies its disk to a server that is not started.
    pub(super) async fn copy(&self) -> Self {
        let mut server = self.server.take().unwrap();
        kill_process(Pid::from_child(&server), Signal::INT).unwrap();
        server.wait().unwrap();
        let home = TempDir::with_prefix("inforce-pg-").unwrap();
        let mut copy = Command::new("cp");
        assert!(copy.arg("-aT").arg(self.home.path()).arg(home.path()).status().unwrap().success());
        self.serve().await;
        Self {
            server: None.into(),
            port: Port::any().unwrap(),
            home,
            programs: self.programs.clone(),
        }
    }

    /// A running copy that follows it.
    pub(super) async fn standby(&self) -> Self {
        let standby = self.copy().await;
        let data = standby.home.path().join("data");
        let setting = format!("primary_conninfo = '{} password={PASSWORD}'", self.address());
        fs::write(data.join("postgresql.auto.conf"), setting).unwrap();
        fs::write(data.join("standby.signal"), "").unwrap();
        standby.serve().await;
        standby
    }

    /// Returns once it has all that `primary` has so far.
    pub(super) async fn catch_up_with(&self, primary: &Self) {
        let end = primary.run("SELECT pg_current_wal_flush_lsn()");
        let has_it = format!("SELECT pg_last_wal_replay_lsn() >= '{end}'");
        eventually("the standby has caught up", async || self.run(&has_it) == "t").await;
    }

    pub(super) fn port(&self) -> u16 {
        self.port.address().port()
    }

    pub(super) async fn serve(&self) {
        let number = self.port.address().port();
        let line = format!(
            "postgres -D data -h 127.0.0.1 -p {number} --unix_socket_directories= --fsync=off \
             --ssl=on --ssl_cert_file=../cert.pem --ssl_key_file=../key.pem --log_min_messages=panic \
             --wal_level=logical --synchronous_commit=local"
        );
        self.server.replace(Some(self.command(&line).spawn().unwrap()));
        eventually("PostgreSQL answers", async || self.try_run("SELECT").is_ok()).await;
    }

    /// Ends every process with no checkpoint, and starts it again.
    pub(super) async fn crash(&self) {
        self.stop();
        self.serve().await;
    }

    pub(super) fn stop(&self) {
        self.signal_all(Signal::CONT);
        if let Some(mut server) = self.server.take() {
            _ = kill_process(Pid::from_child(&server), Signal::QUIT);
            _ = server.wait();
        }
    }

    /// Signals the server, and then the children that it has.
    pub(super) fn signal_all(&self, signal: Signal) {
        let Some(id) = self.server.borrow().as_ref().map(Child::id) else { return };
        let send = |id: &str| Pid::from_raw(id.parse().unwrap()).map(|it| kill_process(it, signal));
        send(&id.to_string());
        let children = fs::read_to_string(format!("/proc/{id}/task/{id}/children"));
        children.unwrap_or_default().split_whitespace().for_each(|it| _ = send(it));
    }

    pub(super) async fn connect(&self) -> Result<Client, Error> {
        let address = format!("{} password={PASSWORD}", self.address());
        let (client, connection) = tokio_postgres::connect(&address, NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// Its connection string, without the password.
    pub(super) fn address(&self) -> String {
        format!("host=127.0.0.1 port={} user=postgres dbname=postgres", self.port.address().port())
    }

    pub(super) fn certificate(&self) -> PathBuf {
        self.home.path().join("cert.pem")
    }

    /// Returns what they print.
    pub(super) fn run(&self, statements: &str) -> String {
        self.try_run(statements).unwrap()
    }

    pub(super) fn try_run(&self, statements: &str) -> Result<String, String> {
        let mut psql = Command::new("psql");
        psql.args(["--no-psqlrc", "-At", "--command", statements, &self.address()]);
        let ran = psql.env("PGPASSWORD", PASSWORD).output().unwrap();
        let printed = String::from_utf8_lossy(&ran.stdout).trim().to_owned();
        ran.status.success().then_some(printed).ok_or_else(|| format!("{ran:?}"))
    }

    fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let mut command = Command::new(self.programs.join(words.next().unwrap()));
        command.args(words).current_dir(self.home.path());
        if let Some(user) = user() {
            command.uid(user);
        }
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.stop();
    }
}

fn user() -> Option<u32> {
    geteuid().is_root().then_some(NOBODY)
}

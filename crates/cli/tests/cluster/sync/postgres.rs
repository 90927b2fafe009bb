//! A PostgreSQL of the test's own, on loopback, with TLS and SCRAM.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use inforce_local::Port;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::harness::eventually;

pub(super) const PASSWORD: &str = "the-tests-own";

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65_534;

pub(super) struct Postgres {
    server: Child,
    port: Port,
    home: TempDir,
}

impl Postgres {
    pub(super) async fn start() -> Self {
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
        let initdb = "initdb data --username=postgres --pwfile=password --auth=scram-sha-256 --no-sync --encoding=UTF8 --locale=C";
        let ran = command(initdb, home.path()).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
        let port = Port::any().unwrap();
        let number = port.address().port();
        let line = format!(
            "postgres -D data -h 127.0.0.1 -p {number} --unix_socket_directories= --fsync=off \
             --ssl=on --ssl_cert_file=../cert.pem --ssl_key_file=../key.pem --log_min_messages=fatal"
        );
        let postgres = Self { server: command(&line, home.path()).spawn().unwrap(), port, home };
        eventually("PostgreSQL answers", async || postgres.try_run("SELECT").is_ok()).await;
        postgres
    }

    /// Its connection string, without the password.
    pub(super) fn address(&self) -> String {
        format!("host=127.0.0.1 port={} user=postgres dbname=postgres", self.port.address().port())
    }

    pub(super) fn certificate(&self) -> PathBuf {
        self.home.path().join("cert.pem")
    }

    pub(super) fn run(&self, statements: &str) {
        self.try_run(statements).unwrap();
    }

    fn try_run(&self, statements: &str) -> Result<(), String> {
        let mut psql = Command::new("psql");
        psql.args(["--no-psqlrc", "--command", statements, &self.address()]);
        let ran = psql.env("PGPASSWORD", PASSWORD).output().unwrap();
        ran.status.success().then_some(()).ok_or_else(|| format!("{ran:?}"))
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.server), Signal::INT);
        _ = self.server.wait();
    }
}

fn user() -> Option<u32> {
    geteuid().is_root().then_some(NOBODY)
}

fn command(line: &str, home: &Path) -> Command {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(home);
    if let Some(user) = user() {
        command.uid(user);
    }
    command
}

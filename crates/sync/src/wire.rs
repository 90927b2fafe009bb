//! A replication connection, which `tokio-postgres` cannot make. Its messages are `postgres-protocol`'s.

use std::io;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use inforce_api::Lsn;
use postgres_protocol::authentication::{md5_hash, sasl};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::{TcpStream, UnixStream};
use tokio_postgres::Config;
use tokio_postgres::config::{ChannelBinding, Host, SslMode};
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_postgres_rustls::MakeRustlsConnect;

const DEFAULT_PORT: u16 = 5432;

/// PostgreSQL's own limit.
const MAX_MESSAGE_BYTES: usize = 1 << 30;

const READ_BYTES: usize = 64 << 10;

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// An error that PostgreSQL has sent.
#[derive(Debug, thiserror::Error)]
#[error("PostgreSQL says: {message}")]
pub(crate) struct ServerError {
    /// Its SQLSTATE.
    pub(crate) code: String,
    message: String,
}

impl ServerError {
    pub(crate) fn is_missing_file(&self) -> bool {
        self.code == "58P01"
    }
}

pub(crate) struct Wire {
    pub(crate) inbox: Inbox,
    pub(crate) outbox: Outbox,
}

pub(crate) struct Inbox {
    socket: ReadHalf<Box<dyn Socket>>,
    buffer: BytesMut,
}

pub(crate) struct Outbox(WriteHalf<Box<dyn Socket>>);

impl Wire {
    /// Connects to the one host of `config`, and signs in.
    pub(crate) async fn connect(config: &Config, tls: MakeRustlsConnect) -> Result<Self> {
        ensure!(
            config.get_channel_binding() != ChannelBinding::Require,
            "the feed cannot honour channel_binding=require; it verifies the certificate instead"
        );
        let (socket, outbox) = tokio::io::split(open(config, tls).await?);
        let mut wire =
            Self { inbox: Inbox { socket, buffer: BytesMut::new() }, outbox: Outbox(outbox) };
        let user = config.get_user().context("the connection string names no user")?;
        let parameters = [
            ("user", Some(user)),
            ("database", config.get_dbname()),
            ("application_name", config.get_application_name()),
            ("options", config.get_options()),
            ("replication", Some("database")),
            ("client_encoding", Some("UTF8")),
        ];
        let given = parameters.into_iter().filter_map(|(name, value)| Some((name, value?)));
        wire.outbox.send(|it| frontend::startup_message(given, it)).await?;
        wire.sign_in(user, config.get_password()).await?;
        wire.until_ready().await?;
        Ok(wire)
    }

    async fn sign_in(&mut self, user: &str, password: Option<&[u8]>) -> Result<()> {
        let password = || password.context("PostgreSQL asks for a password: set PGPASSWORD");
        let mut scram = None;
        loop {
            let (tag, mut body) = self.inbox.next().await?;
            ensure!(tag == b'R', "PostgreSQL has not asked who this is");
            match (body.try_get_u32()?, &mut scram) {
                (0, None) => return Ok(()),
                (3, None) => {
                    let password = password()?;
                    self.outbox.send(|it| frontend::password_message(password, it)).await?;
                }
                (5, None) => {
                    let hash =
                        md5_hash(user.as_bytes(), password()?, body.try_get_u32()?.to_be_bytes());
                    self.outbox.send(|it| frontend::password_message(hash.as_bytes(), it)).await?;
                }
                (10, None) => {
                    let begun =
                        sasl::ScramSha256::new(password()?, sasl::ChannelBinding::unsupported());
                    let first = scram.insert(begun).message();
                    let write = |it: &mut _| {
                        frontend::sasl_initial_response(sasl::SCRAM_SHA_256, first, it)
                    };
                    self.outbox.send(write).await?;
                }
                (11, Some(scram)) => {
                    scram.update(&body)?;
                    self.outbox.send(|it| frontend::sasl_response(scram.message(), it)).await?;
                }
                (12, Some(begun)) => {
                    begun.finish(&body)?;
                    scram = None;
                }
                _ => bail!("PostgreSQL asks for a way of signing in other than a password"),
            }
        }
    }

    /// Runs `statements`, and gives the first value of the last row, or else an empty text.
    pub(crate) async fn query(&mut self, statements: &str) -> Result<String> {
        Ok(self.row(statements).await?.into_iter().next().unwrap_or_default())
    }

    /// The same with all its values.
    pub(crate) async fn row(&mut self, statements: &str) -> Result<Vec<String>> {
        self.outbox.send(|it| frontend::query(statements, it)).await?;
        let mut values = Vec::new();
        loop {
            match self.inbox.next().await? {
                (b'D', mut row) => {
                    values.clear();
                    for _ in 0..row.try_get_u16()? {
                        let length = (row.try_get_i32()?.max(0) as usize).min(row.len());
                        values.push(String::from_utf8_lossy(&row.split_to(length)).into());
                    }
                }
                (b'Z', _) => return Ok(values),
                _ => {}
            }
        }
    }

    /// Returns once PostgreSQL takes the next command.
    pub(crate) async fn until_ready(&mut self) -> Result<()> {
        while self.inbox.next().await?.0 != b'Z' {}
        Ok(())
    }

    /// Sends a `command` that starts a stream.
    pub(crate) async fn start(&mut self, command: &str) -> Result<()> {
        self.outbox.send(|it| frontend::query(command, it)).await?;
        ensure!(self.inbox.next().await?.0 == b'W', "PostgreSQL has started no stream");
        Ok(())
    }
}

async fn open(config: &Config, mut tls: MakeRustlsConnect) -> Result<Box<dyn Socket>> {
    let port = config.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
    let name = match &config.get_hosts()[0] {
        Host::Tcp(name) => name,
        Host::Unix(dir) => {
            return Ok(Box::new(UnixStream::connect(dir.join(format!(".s.PGSQL.{port}"))).await?));
        }
    };
    let mut socket = match config.get_hostaddrs().first() {
        Some(&address) => TcpStream::connect((address, port)).await?,
        None => TcpStream::connect((name.as_str(), port)).await?,
    };
    socket.set_nodelay(true)?;
    if config.get_ssl_mode() == SslMode::Disable {
        return Ok(Box::new(socket));
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    ensure!(socket.read_u8().await? == b'S', "PostgreSQL does not offer TLS");
    let connector = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls, name)?;
    Ok(Box::new(connector.connect(socket).await?))
}

impl Inbox {
    /// The tag and the body of the next message that is no notice.
    pub(crate) async fn next(&mut self) -> Result<(u8, Bytes)> {
        loop {
            self.fill(5).await?;
            let length = (&self.buffer[1..5]).get_u32() as usize;
            ensure!((4..=MAX_MESSAGE_BYTES).contains(&length), "that is no PostgreSQL");
            self.fill(1 + length).await?;
            let message = self.buffer.split_to(1 + length).freeze();
            match (message[0], message.slice(5..)) {
                (b'N' | b'S', _) => {}
                (b'E', fields) => {
                    let field = |kind: u8| {
                        let mut all = fields.split(|&it| it == 0);
                        let text = all.find_map(|it| it.strip_prefix(&[kind])).unwrap_or_default();
                        String::from_utf8_lossy(text).into_owned()
                    };
                    bail!(ServerError { code: field(b'C'), message: field(b'M') });
                }
                other => return Ok(other),
            }
        }
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 16 {
                self.buffer.reserve(READ_BYTES);
            }
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                let words = "PostgreSQL has closed the connection";
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, words));
            }
        }
        Ok(())
    }
}

impl Outbox {
    async fn send(
        &mut self,
        write: impl FnOnce(&mut BytesMut) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut message = BytesMut::new();
        write(&mut message)?;
        self.0.write_all(&message).await?;
        self.0.flush().await
    }

    /// Says what is written, and what is flushed and applied. Commits that wait for it then return,
    /// unless `flushed` is zero: PostgreSQL takes such a stream for no standby.
    pub(crate) async fn confirm(
        &mut self,
        written: Lsn,
        flushed: Lsn,
        wants_reply: bool,
    ) -> io::Result<()> {
        let mut update = vec![b'r'];
        // The last is this machine's time, which PostgreSQL only shows.
        [written.0, flushed.0, flushed.0, 0].into_iter().for_each(|it| update.put_u64(it));
        update.put_u8(wants_reply.into());
        self.send(|it| frontend::CopyData::new(&update[..]).map(|data| data.write(it))).await
    }
}

//! A command's idempotency key, and what the command may say of a write that failed under it.

use anyhow::{Context, Result};
use inforce_api::client::{self, Client};
use inforce_api::{Outcome, ProblemKind, RequestId, Timestamp};

use crate::connection::Connection;
use crate::times::{system_time, undisputed};

/// A key of our own making is this, random digits, `@`, and the time at which it was made. If
/// its request has a relative expiry, another `@` follows, and that time by the nodes' clocks.
const PREFIX: &str = "cli-";

/// The key that a write is sent under.
#[derive(Clone)]
pub(crate) struct Key {
    pub(crate) id: RequestId,
    /// A key that the user gave may have been sent before.
    is_given: bool,
}

impl Key {
    pub(crate) fn new(given: Option<RequestId>) -> Self {
        let fresh = || format!("{PREFIX}{}@{:.3}", RequestId::random(), Timestamp::now());
        let is_given = given.is_some();
        Self { id: given.unwrap_or_else(|| fresh().parse().expect("it is short")), is_given }
    }

    /// When the command was first run, if the key says so, or else now.
    fn first_used(&self) -> Timestamp {
        self.times().next().unwrap_or_else(Timestamp::now)
    }

    fn times(&self) -> impl Iterator<Item = Timestamp> {
        let parts = self.id.strip_prefix(PREFIX).unwrap_or_default().split('@');
        parts.skip(1).map_while(|it| it.parse().ok())
    }

    /// The nodes' time from which `--expires 12h` counts. A key of our own making keeps it, since a
    /// repeat that counted from another would be another request.
    pub(crate) async fn start(&mut self, connection: &Connection) -> Result<Timestamp> {
        if let Some(kept) = self.times().last().filter(|_| self.is_given) {
            return Ok(kept);
        }
        let told = connection.client()?.time().await;
        if self.is_given {
            return undisputed(self.advise(told)?);
        }
        let now = told.map_err(Into::into).and_then(undisputed).context("nothing was changed")?;
        self.id = format!("{}@{now}", self.id).parse().expect("it is short");
        Ok(now)
    }

    /// A client that tells the nodes how old the request is.
    pub(crate) fn client(&self, connection: &Connection) -> Result<Client> {
        Ok(connection.client()?.first_sent_at(system_time(self.first_used())))
    }

    /// Adds to a failure whether anything may have changed under this key.
    pub(crate) fn advise<T>(&self, sent: Result<T, client::Error>) -> Result<T> {
        match sent.map_err(|error| if self.is_given { error.after_doubt() } else { error }) {
            Err(error) if error.kind() == Some(ProblemKind::IdReused) => {
                Err(error).context("an earlier request with this id may be in force")
            }
            Err(error) if error.kind() == Some(ProblemKind::Gone) => Err(error).context(
                "it is too late to repeat the change; `inforce audit` shows if it was made",
            ),
            Err(error) if error.outcome() == Outcome::NotApplied => {
                Err(error).context("nothing was changed")
            }
            sent => sent.with_context(|| {
                let id = &self.id;
                format!(
                    "the change may or may not have been made; repeat it with --id {id} to be sure"
                )
            }),
        }
    }
}

//! Reads the flags that are times.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use inforce_api::{Timestamp, parse_time, unix_ms};
use inforce_protocol::LeaseLength;

use crate::failure::BadInput;

/// Beyond this, it may be the nodes whose clocks are wrong, and a span would be off once they are set.
const MAX_DISAGREEMENT: Duration = Duration::from_secs(5 * 60);

pub(crate) fn lease_length(text: &str) -> Result<LeaseLength> {
    Ok(humantime::parse_duration(text)?.try_into()?)
}

/// A time in RFC 3339, or so long ago by this machine's clock, for a command that has no nodes to ask.
pub(crate) fn past(text: &str) -> Result<Timestamp> {
    match text.parse()? {
        When::At(time) => Ok(time),
        When::Span(span) => Ok(Timestamp::now().checked_sub(span)?),
    }
}

/// The time that the nodes have just `told`, unless this machine's clock is far from it.
pub(crate) fn undisputed(told: Timestamp) -> Result<Timestamp> {
    let own = Timestamp::now();
    ensure!(
        own.duration_since(told).unsigned_abs() <= MAX_DISAGREEMENT,
        "it is {own:.0} by this machine's clock, but {told:.0} by the nodes'. Set the wrong clock, \
         or give the time in RFC 3339"
    );
    Ok(told)
}

pub(crate) fn system_time(time: Timestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms(time))
}

/// A time, or how far it is from another.
#[derive(Clone, Copy)]
pub(crate) enum When {
    At(Timestamp),
    Span(Duration),
}

impl When {
    /// The time, if a span counts from `start`.
    pub(crate) fn after(self, start: Timestamp) -> Result<Timestamp> {
        match self {
            Self::At(time) => Ok(time),
            Self::Span(span) => start.checked_add(span).context(BadInput),
        }
    }

    /// The time, if a span counts on from now by the nodes' clocks.
    pub(crate) async fn ahead(self, client: &Client) -> Result<Timestamp> {
        match self {
            Self::At(time) => Ok(time),
            Self::Span(_) => self.after(undisputed(client.time().await?)?),
        }
    }

    /// The time, if a span counts back from then.
    pub(crate) async fn ago(self, client: &Client) -> Result<Timestamp> {
        match self {
            Self::At(time) => Ok(time),
            Self::Span(span) => {
                undisputed(client.time().await?)?.checked_sub(span).context(BadInput)
            }
        }
    }
}

impl FromStr for When {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let time = humantime::parse_duration(text).map(Self::Span);
        let time = time.or_else(|_| parse_time(text).map(Self::At));
        time.context("give a time such as 12h or 7d, or 2030-01-31T17:00:00Z")
    }
}

//! Reads the flags that are times.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use inforce_api::{Timestamp, unix_ms};
use inforce_protocol::LeaseLength;

pub(crate) fn lease_length(text: &str) -> Result<LeaseLength> {
    Ok(humantime::parse_duration(text)?.try_into()?)
}

/// A time in RFC 3339, or so long ago.
pub(crate) fn past(text: &str) -> Result<Timestamp> {
    match text.parse()? {
        When::At(time) => Ok(time),
        When::Span(span) => Ok(Timestamp::now().checked_sub(span)?),
    }
}

/// A time in RFC 3339, or so long from now.
pub(crate) fn future(text: &str) -> Result<Timestamp> {
    text.parse::<When>()?.after(Timestamp::now())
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
            Self::Span(span) => Ok(start.checked_add(span)?),
        }
    }
}

impl FromStr for When {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let time = humantime::parse_duration(text).map(Self::Span);
        let time = time.or_else(|_| text.parse().map(Self::At));
        time.context("give a time such as 12h or 7d, or 2030-01-31T17:00:00Z")
    }
}

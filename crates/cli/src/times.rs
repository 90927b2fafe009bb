//! Reads the flags that are times.

use std::time::Duration;

use anyhow::{Context, Result};
use inforce_api::Timestamp;
use inforce_protocol::LeaseLength;

pub(crate) fn lease_length(text: &str) -> Result<LeaseLength> {
    Ok(humantime::parse_duration(text)?.try_into()?)
}

/// A time in RFC 3339, or so long ago.
pub(crate) fn past(text: &str) -> Result<Timestamp> {
    moment(text, Timestamp::checked_sub)
}

/// A time in RFC 3339, or so long from now.
pub(crate) fn future(text: &str) -> Result<Timestamp> {
    moment(text, Timestamp::checked_add)
}

fn moment(
    text: &str,
    step: fn(Timestamp, Duration) -> Result<Timestamp, jiff::Error>,
) -> Result<Timestamp> {
    match humantime::parse_duration(text) {
        Ok(span) => Ok(step(Timestamp::now(), span)?),
        Err(_) => text.parse().context("give a time such as 12h or 7d, or 2030-01-31T17:00:00Z"),
    }
}

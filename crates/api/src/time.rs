//! Converts between the API's timestamps and the log's Unix milliseconds.

use jiff::Timestamp;
use jiff::fmt::temporal::Pieces;
use serde::de::{Deserialize, Deserializer, Error};

/// Milliseconds since 1970. Any time before that is as much in the past as 1970 is.
pub fn unix_ms(time: Timestamp) -> u64 {
    time.as_millisecond().try_into().unwrap_or(0)
}

/// The time that is this many milliseconds after 1970, or else the last that there is.
pub fn time(unix_ms: u64) -> Timestamp {
    let time = unix_ms.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(Timestamp::MAX)
}

/// Reads a time in RFC 3339. The end of the year 9999 often means "never", and lies a day beyond
/// the last time that there is, so it counts as that.
pub fn parse_time(text: &str) -> Result<Timestamp, jiff::Error> {
    text.parse().or_else(|error| {
        let is_late = |it: Pieces<'_>| it.date().year() == 9999 && it.offset().is_some();
        let last = Timestamp::from_second(Timestamp::MAX.as_second())?;
        Pieces::parse(text).is_ok_and(is_late).then_some(last).ok_or(error)
    })
}

/// The same for an expiry in JSON.
pub(crate) fn expiry<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Timestamp>, D::Error> {
    let text = Option::<String>::deserialize(from)?;
    text.map(|it| parse_time(&it).map_err(Error::custom)).transpose()
}

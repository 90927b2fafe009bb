//! Converts between the API's timestamps and the log's Unix milliseconds.

use jiff::Timestamp;

/// Milliseconds since 1970. Any time before that is as much in the past as 1970 is.
pub fn unix_ms(time: Timestamp) -> u64 {
    time.as_millisecond().try_into().unwrap_or(0)
}

/// The time that is this many milliseconds after 1970, or else the last that there is.
pub fn time(unix_ms: u64) -> Timestamp {
    let time = unix_ms.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(Timestamp::MAX)
}

//! How far a member trusts its own clock, which stops while a virtual machine is paused.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The most by which the clocks of two hosts may differ, if a guest is moved between them (C11).
pub const HOST_SKEW: Duration = Duration::from_millis(50);

/// What the operator says of a machine's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClockSetting {
    /// The member finds out whether it has a hypervisor, and whether that offers its clock.
    #[default]
    Auto,
    /// The machine is never paused.
    Steady,
    /// No clock of the machine is to be trusted.
    None,
}

impl ClockSetting {
    /// The environment variable that holds it.
    pub const VARIABLE: &str = "INFORCE_CLOCK";
}

/// Text that is no [`ClockSetting`].
#[derive(Debug, thiserror::Error)]
#[error("the clock must be auto, steady or none, not {0:?}")]
pub struct BadClockSetting(String);

impl FromStr for ClockSetting {
    type Err = BadClockSetting;

    fn from_str(text: &str) -> Result<Self, BadClockSetting> {
        let all = [Self::Auto, Self::Steady, Self::None];
        all.into_iter().find(|it| it.to_string() == text).ok_or(BadClockSetting(text.into()))
    }
}

impl fmt::Display for ClockSetting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Auto => "auto",
            Self::Steady => "steady",
            Self::None => "none",
        })
    }
}

/// Which clock tells a member that a lease has not run out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClockTrust {
    /// Its own.
    #[default]
    Steady,
    /// Its own and its host's, together.
    Host,
    /// No clock does, so each check waits for a round trip to a relay.
    None,
}

impl ClockTrust {
    /// Every kind, from the quickest to the slowest.
    pub const ALL: [Self; 3] = [Self::Steady, Self::Host, Self::None];

    /// How much longer than its length a grantor waits out a lease. A guest that is moved to a host
    /// whose clock is behind overlooks that much of its pause. Like the lease itself, the skew is
    /// measured on a clock that may run at only 88% of the grantor's (C2).
    pub fn allowance(self) -> Duration {
        if self == Self::Host { HOST_SKEW * 6 / 5 } else { Duration::ZERO }
    }

    /// Its name in `status`, in the log and in metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Steady => "steady",
            Self::Host => "host",
            Self::None => "none",
        }
    }
}

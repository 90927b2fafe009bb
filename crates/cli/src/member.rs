//! The flags that say who a member is to the others, and what a relay grants.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use inforce_link::Credentials;
use inforce_protocol::{ClockSetting, DEFAULT_LONGEST_LEASE, LeaseLength, Version};

use crate::times::lease_length;

/// A member's name, versions and clock.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct Member {
    /// Its credentials, which name it.
    #[arg(long, value_name = "DIR")]
    pub(crate) tls: PathBuf,
    /// Speak no newer version than this. On any node, it keeps the way back from an upgrade open.
    #[arg(long, value_name = "N", default_value_t = Version::NEWEST)]
    max_version: Version,
    /// Whether to trust this machine's clock, which stops if a hypervisor pauses it: `auto` finds
    /// out, `steady` is your word that it is never paused, and `none` trusts no clock.
    #[arg(long, value_name = "auto|steady|none", default_value_t)]
    pub(crate) clock: ClockSetting,
}

impl Member {
    pub(crate) fn credentials(&self) -> Result<Credentials> {
        Ok(Credentials::load_speaking(&self.tls, self.max_version)?)
    }
}

/// What a relay allows its servers, in a node or apart.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct Granting {
    /// The most caches that may run under one certificate's name: private ones, or agents.
    #[arg(long, value_name = "N", default_value = "64")]
    pub(crate) caches_per_server: NonZeroU32,
    /// The longest lease that a server may have if the others need less, and so the most that its
    /// silence costs a write. Raise it for a few distant servers that have no relay near them
    /// [default: 100ms]
    #[arg(long, value_name = "TIME", value_parser = lease_length)]
    longest_lease: Option<LeaseLength>,
    /// The earlier name of --longest-lease, which could only raise it.
    #[arg(long, hide = true, value_name = "TIME", value_parser = lease_length)]
    trusted_lease: Option<LeaseLength>,
}

impl Granting {
    pub(crate) fn longest_lease(&self) -> Duration {
        let trusted = self.trusted_lease.map(LeaseLength::get).unwrap_or_default();
        self.longest_lease.map_or(DEFAULT_LONGEST_LEASE.max(trusted), LeaseLength::get)
    }
}

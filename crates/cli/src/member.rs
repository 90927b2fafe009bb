//! The flags that say who a node or an agent is to the other members.

use std::path::PathBuf;

use anyhow::Result;
use inforce_link::Credentials;
use inforce_protocol::{ClockSetting, Version};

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

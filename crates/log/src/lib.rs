//! The replicated log: Raft on real disks that may come back empty or old.
//!
//! Consensus is openraft's and the write-ahead log is raft-log's. This crate adds what they leave
//! open: links, snapshots, forwarding proposals to the leader, and the repair that every start goes
//! through before Raft runs (rules D1 to D12 and S1 of docs/rules.md). It knows nothing of
//! permissions or leases: commands are bytes, and a [`Machine`] gives them meaning.
//!
//! A [`Log`] has 3 threads, so that none of its callers and none of its slow work can delay a
//! heartbeat. One runs Raft and the links, one writes to the disk, and one runs the machine.

mod backup;
mod clock;
mod config;
mod disk;
mod engine;
mod error;
#[cfg(test)]
mod golden;
mod health;
mod history;
mod leader;
mod lifecycle;
mod log;
mod machine;
mod net;
mod operate;
mod poison;
mod recovery;
mod repair;
mod run;
mod status;
mod types;
mod watchdog;

pub use backup::Backup;
pub use clock::{ClockReport, WallClock};
pub use config::{Config, MAX_COMMAND_BYTES};
pub use disk::{Attachment, check_version};
pub use error::{BackupError, ChangeError, OperateError, ProposeError, Stopped};
pub use leader::{Change, Proposed, Route, Submission, Submitted};
pub use lifecycle::forget_boot;
pub use log::Log;
pub use machine::{
    Body, Committed, Extras, Founding, Machine, Occasion, Saving, Stamp, WriteAttachments,
    WriteSnapshot,
};
pub use operate::REDIAL_TIME;
pub use poison::{Skip, Skipped, skip};
pub use recovery::excuse::{Excusal, Excused, excuse};
pub use recovery::init::{FirstEntry, await_founding_wait, init, listen_for_caches};
pub use recovery::restore::{Restoration, restore, rule_out_old_nodes};
pub use status::{CachesSeen, Members, Phase, Standing, Status};

//! The commands, one to a file, in the order that `--help` lists them.

mod admin;
mod agent;
mod amend;
mod apply;
mod archive;
mod audit;
mod backup;
mod break_glass;
mod cert;
mod change;
mod check;
mod completions;
mod doctor;
mod excuse;
mod export;
mod guard;
pub(crate) mod hold;
mod import;
mod init;
mod node;
mod plan;
mod probe;
mod query;
mod relay;
mod release;
mod restore;
mod roster;
mod seal;
mod setup;
mod skip;
mod source;
mod status;
mod store;
mod strike_off;
mod sync;
mod up;
mod watch;

use std::process::ExitCode;

use anyhow::Result;

use crate::output::Output;
use crate::runtime::block_on;

/// What to do.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Up(up::Args),
    #[command(flatten)]
    Change(change::Command),
    Apply(apply::Args),
    Import(import::Args),
    Export(export::Args),
    Sync(sync::Args),
    #[command(subcommand)]
    Source(source::Command),
    Check(check::Args),
    Plan(plan::Args),
    Hold(hold::Args),
    Guard(guard::Args),
    #[command(flatten)]
    Ask(query::Command),
    #[command(subcommand)]
    Store(store::StoreCommand),
    #[command(subcommand)]
    Model(store::ModelCommand),
    Audit(audit::Args),
    Watch(watch::Args),
    #[command(subcommand)]
    Admin(admin::Command),
    #[command(subcommand)]
    BreakGlass(break_glass::Command),
    Status(status::Args),
    Doctor(doctor::Args),
    Probe(probe::Args),
    Setup(setup::Args),
    Init(init::Args),
    Node(node::Args),
    Relay(relay::Args),
    Agent(agent::Args),
    #[command(subcommand)]
    Roster(roster::Command),
    Drain(roster::DrainArgs),
    Excuse(excuse::Args),
    Skip(skip::Args),
    Backup(backup::Args),
    Archive(archive::Args),
    Seal(seal::Args),
    Restore(restore::Args),
    Release(release::Args),
    Amend(amend::Args),
    StrikeOff(strike_off::Args),
    #[command(subcommand)]
    Cert(cert::Command),
    Completions(completions::Args),
}

impl Command {
    /// Runs the command. Those with more to say than "done" choose their own exit code.
    pub(crate) fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Up(args) => block_on(up::run(args, output))?,
            Self::Change(command) => return block_on(change::run(command, output)),
            Self::Apply(args) => return block_on(apply::run(args, output)),
            Self::Import(args) => return block_on(import::run(args, output)),
            Self::Export(args) => block_on(export::run(args, output))?,
            Self::Sync(args) => return sync::run(args, output),
            Self::Source(command) => return block_on(source::run(command, output)),
            Self::Ask(command) => block_on(query::run(command, output))?,
            Self::Store(command) => return block_on(store::store(command, output)),
            Self::Model(command) => return block_on(store::model(command, output)),
            Self::Audit(args) => block_on(audit::run(args, output))?,
            Self::Watch(args) => block_on(watch::run(args, output))?,
            Self::Admin(command) => block_on(admin::run(command, output))?,
            Self::BreakGlass(command) => block_on(break_glass::run(command, output))?,
            Self::Status(args) => return block_on(status::run(args, output)),
            Self::Check(args) => return check::run(args, output),
            Self::Plan(args) => return plan::run(args, output),
            Self::Hold(args) => return block_on(hold::run(args)),
            Self::Guard(args) => guard::run(args, output)?,
            Self::Doctor(args) => block_on(doctor::run(args, output))?,
            Self::Probe(args) => block_on(probe::run(args, output))?,
            Self::Setup(args) => setup::run(args, output)?,
            Self::Init(args) => block_on(init::run(args, output))?,
            Self::Roster(command) => block_on(roster::run(command, output))?,
            Self::Drain(args) => block_on(roster::drain(args, output))?,
            Self::Excuse(args) => block_on(excuse::run(args, output))?,
            Self::Skip(args) => block_on(skip::run(args, output))?,
            Self::Backup(args) => block_on(backup::run(args, output))?,
            Self::Restore(args) => block_on(restore::run(args, output))?,
            Self::Archive(args) => block_on(archive::run(args, output))?,
            Self::Seal(args) => block_on(seal::run(args, output))?,
            Self::Amend(args) => block_on(amend::run(args, output))?,
            Self::Release(args) => block_on(release::run(args, output))?,
            Self::StrikeOff(args) => block_on(strike_off::run(args, output))?,
            Self::Cert(command) => return cert::run(command, output),
            Self::Node(args) => node::run(args, output)?,
            Self::Relay(args) => relay::run(args, output)?,
            Self::Agent(args) => block_on(agent::run(args, output))?,
            Self::Completions(args) => completions::run(&args)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

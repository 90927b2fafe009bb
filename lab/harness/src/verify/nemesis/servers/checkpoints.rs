//! DiskFault to an agent's checkpoint, which the agent may discard at any moment to load afresh.
//!
//! If it does so just as it is stopped, there is nothing to damage. That stop is then a fault of
//! its own, and the damage is tried again once the server has recovered. Only the agent's word that
//! it was reloading earns another try: a checkpoint that is gone for no reason fails the run.

use std::{fs, path::Path, slice, time::Duration};

use anyhow::{Context, Result, bail};
use inforce_checker::history::Reach;
use inforce_faults::{Wipe, disk};
use inforce_local::Process;
use tokio::time::{sleep, timeout};

use super::{ActiveFault, DiskFault, Lane, OUTAGE, ProcessFault};
use crate::verify::nemesis::POLL;

const CHECKPOINT: &str = "checkpoint";
/// What an agent logs just before it discards its checkpoint.
const RELOADING: &str = "loading the state again";
/// What it logs when a load of either kind has ended.
const LOADED: [&str; 2] = ["downloaded a snapshot", "loaded the checkpoint"];
/// How long an agent may be without a checkpoint when one is to be damaged.
const TIMEOUT: Duration = Duration::from_secs(5);
const TRIES: usize = 3;
/// How often an agent is sent for a snapshot, in the hope of a newer one.
const FETCHES: usize = 10;

impl<'a> Lane<'a> {
    pub(super) async fn damage_checkpoint(
        &mut self,
        kind: &str,
        host: usize,
        damage: DiskFault,
    ) -> Result<()> {
        let testbed = self.testbed;
        let server = &self.testbed.hosts[host].server;
        let _scopes_stay = self.lock_scopes().await;
        for tries_left in (0..TRIES).rev() {
            let mut observation = Observation::awaited(server, &server.data).await?;
            let mut fault =
                ActiveFault::begin(testbed, kind, Reach::Silenced(vec![host]), &server.name);
            if damage == DiskFault::RollBack {
                disk::back_up_file(&server.data, CHECKPOINT, observation.checkpoint.clone())?;
                observation = self.renew_checkpoint(host, &observation.checkpoint).await?;
            }
            let stopped = ProcessFault::Stop.inject(&[server]).await;
            let fate = observation.fate()?;
            let try_again = fate == Fate::Discarded && tries_left > 0;
            if try_again {
                fault.rename("stop a cache as it reloads");
                fault.hold(stopped, async {}).await;
            } else {
                let fired = stopped
                    && fate == Fate::Kept
                    && damage.inject(&server.data, &mut self.random)?;
                fault.hold(fired, self.pause(OUTAGE)).await;
            }
            server.start()?;
            fault.over();
            if !try_again {
                break;
            }
            testbed.fleet.wait_for_servers(slice::from_ref(server)).await?;
        }
        Ok(())
    }

    /// An agent seldom writes a checkpoint unless it has none, and then it may be handed the very
    /// snapshot that it had before.
    async fn renew_checkpoint(&mut self, host: usize, old: &[u8]) -> Result<Observation<'a>> {
        let fleet = &self.testbed.fleet;
        let server = &self.testbed.hosts[host].server;
        for _ in 0..FETCHES {
            server.kill();
            server.wipe()?;
            server.start()?;
            fleet.wait_for_servers(slice::from_ref(server)).await?;
            self.pause(500..1_000).await;
            // No waiting here: the fault is open, so the server's refusals are excused.
            if let Some(observation) = Observation::now(server, &server.data)?
                && observation.checkpoint != old
            {
                return Ok(observation);
            }
        }
        bail!("{} had no newer checkpoint after {FETCHES} loads", server.name)
    }
}

/// A look at a running agent's checkpoint.
struct Observation<'a> {
    agent: &'a Process,
    data: &'a Path,
    checkpoint: Vec<u8>,
    /// How often the agent had reloaded before the look.
    reloads: usize,
}

/// What has become of a checkpoint.
#[derive(Debug, PartialEq, Eq)]
enum Fate {
    /// It is there, or a newer one is.
    Kept,
    /// The agent has begun to reload since.
    Discarded,
    Lost,
}

impl<'a> Observation<'a> {
    /// None while the agent loads: it then has no checkpoint, a draft, or one that is about to go.
    fn now(agent: &'a Process, data: &'a Path) -> Result<Option<Self>> {
        let log = log(agent)?;
        let loaded = LOADED.iter().any(|words| log.rfind(words) > log.rfind(RELOADING));
        let checkpoint = fs::read(data.join(CHECKPOINT)).ok().filter(|_| loaded);
        let reloads = log.matches(RELOADING).count();
        Ok(checkpoint.map(|checkpoint| Self { agent, data, checkpoint, reloads }))
    }

    async fn awaited(agent: &'a Process, data: &'a Path) -> Result<Self> {
        let look = async {
            loop {
                match Self::now(agent, data)? {
                    Some(observation) => return Ok(observation),
                    None => sleep(POLL).await,
                }
            }
        };
        timeout(TIMEOUT, look).await.with_context(|| format!("no checkpoint came to {data:?}"))?
    }

    /// To be asked once the agent has stopped.
    fn fate(&self) -> Result<Fate> {
        Ok(if self.data.join(CHECKPOINT).is_file() {
            Fate::Kept
        } else if log(self.agent)?.matches(RELOADING).count() > self.reloads {
            Fate::Discarded
        } else {
            Fate::Lost
        })
    }
}

fn log(agent: &Process) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(agent.log())?).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks at a stand-in for an agent and stops it. It runs a script at each end of its run.
    async fn fate(at_start: &str, at_stop: &str) -> Fate {
        let directory = tempfile::tempdir().unwrap();
        let script = format!(
            "cd {:?}
            discard() {{ echo {RELOADING}; sleep 0.1; rm checkpoint; }}
            download() {{ touch draft; echo {}; sleep 0.1; mv draft checkpoint; }}
            trap '{at_stop}; exit' TERM
            {at_start}
            while :; do sleep 0.01; done",
            directory.path(),
            LOADED[0]
        );
        let agent =
            Process::new(vec!["sh".into(), "-c".into(), script], directory.path().join("log"));
        agent.start().unwrap();
        let observation = Observation::awaited(&agent, directory.path()).await.unwrap();
        assert!(ProcessFault::Stop.inject(&[&agent]).await);
        observation.fate().unwrap()
    }

    #[tokio::test]
    async fn a_reload_between_the_look_and_the_stop_earns_another_try() {
        assert_eq!(fate("download", "discard").await, Fate::Discarded);
        assert_eq!(fate("download", "discard; touch draft").await, Fate::Discarded);
    }

    #[tokio::test]
    async fn a_checkpoint_that_goes_without_a_reload_is_lost() {
        assert_eq!(fate("download", "rm checkpoint").await, Fate::Lost);
    }

    #[tokio::test]
    async fn a_reload_before_the_look_is_waited_out_and_excuses_nothing() {
        let reload = format!(
            "echo {}; echo {RELOADING}; touch doomed checkpoint; sleep 0.1
            rm checkpoint doomed; download",
            LOADED[1]
        );
        assert_eq!(fate(&reload, "[ -e doomed ] && rm checkpoint").await, Fate::Kept);
        assert_eq!(fate(&reload, "rm checkpoint").await, Fate::Lost);
    }

    #[tokio::test]
    async fn a_checkpoint_that_is_there_can_be_damaged() {
        assert_eq!(fate("download", ":").await, Fate::Kept);
        assert_eq!(fate("download", "discard; download").await, Fate::Kept);
    }
}

//! The lifecycle of one run: open the disk, repair it, then run Raft until something stops it.

use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use tokio::runtime::Runtime;

use crate::disk::{DataDir, Disk, Integrity, off_thread};
use crate::poison::{Marker, marker};
use crate::recovery::refound::Cause;
use crate::repair::Outcome;
use crate::run::Run;
use crate::types::position;
use crate::{Machine, Phase, Stopped, engine, repair, watchdog};

/// D11: removes the files that count only until a reboot, since a machine that is put back to a
/// snapshot takes them back too. The next start then repairs the disk as after a reboot.
pub fn forget_boot(data: &Path, watermark: Option<&Path>) -> io::Result<()> {
    for file in watermark.into_iter().chain([&*data.join(marker::FILE)]) {
        match fs::remove_file(file) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

impl Run {
    /// Blocks until the log has stopped and let go of its directory.
    pub(crate) fn run_until_stopped(self: Arc<Self>, runtime: Runtime, machine: Box<dyn Machine>) {
        let mut dir = None;
        let reason = catch_unwind(AssertUnwindSafe(|| {
            runtime.block_on(async {
                tokio::select! {
                    reason = self.halt.stopped() => reason,
                    never = watchdog::respond_to_stalls(&self) => match never {},
                    Err(reason) = self.run(&mut dir, machine) => reason,
                }
            })
        }));
        if let (Ok(Stopped::Asked), Some(marker)) = (&reason, self.marker.get()) {
            marker.note_clean_stop();
        }
        self.halt.stop(reason.unwrap_or_else(|_| Stopped::Failed("its thread panicked".into())));
        self.router.follow(None);
        drop(runtime);
        if let Some(disk) = self.disk() {
            disk.close();
        }
    }

    async fn run(
        self: &Arc<Self>,
        dir: &mut Option<DataDir>,
        mut machine: Box<dyn Machine>,
    ) -> Result<Infallible, Stopped> {
        let data = self.config.data.clone();
        let halt = self.halt.clone();
        let (opened, disk) = off_thread(move || DataDir::open(data, halt)).await?;
        let failed = |cause| Stopped::disk(&self.config.data, cause);
        let run = self.clone();
        let read = disk.clone();
        off_thread(move || run.memory.load(&read.contents())).await.map_err(failed)?;
        *self.disk.lock() = Some(disk.clone());
        let dir = dir.insert(opened);
        let data = self.config.data.clone();
        let last = position(disk.contents().last());
        let integrity = Integrity::of(&disk.contents(), self.memory.expected());
        let marker =
            off_thread(move || Marker::open(&data, last).inspect(|it| it.note_disk(integrity)));
        let marker = marker.await.map_err(failed)?;
        let marker = self.marker.get_or_init(|| Arc::new(marker));
        if marker.is_parked() {
            let run = self.clone();
            let log = disk.contents().clone();
            off_thread(move || run.memory.note_parked(&log)).await.map_err(failed)?;
            machine = self.stay_parked(dir, disk.clone(), marker, machine).await?;
        }
        let repaired = self.repair(dir, self.disk().unwrap_or(disk), marker, machine).await;
        let (disk, machine) = repaired.map_err(failed)?;
        let noting = marker.clone();
        let last = position(disk.contents().last());
        off_thread(move || noting.note_repair(last)).await;
        self.config.clock.note_logged(disk.contents().last_witnessed_ms());
        self.enter(Phase::Loading);
        let raft = engine::start(self, disk.clone(), machine, marker.clone()).await?;
        self.enter(Phase::Running);
        Err(engine::supervise(self, raft, &disk).await)
    }

    /// Repairs the disk, and founds a new history on the way if an operator says so (D4).
    async fn repair(
        self: &Arc<Self>,
        dir: &DataDir,
        mut disk: Disk,
        marker: &Arc<Marker>,
        mut machine: Box<dyn Machine>,
    ) -> io::Result<(Disk, Box<dyn Machine>)> {
        loop {
            match repair::run(self, dir, disk).await? {
                (Outcome::Repaired, repaired) => return Ok((repaired, machine)),
                (Outcome::Refound(history), old) => {
                    let excusal = self.repairing.excusal.lock().clone();
                    let cause = Cause::Excuse(excusal.expect("an operator has ordered this"));
                    machine = self.refound(dir, &old, marker, machine, history, cause).await?;
                    disk = self.disk().unwrap_or(old);
                }
            }
        }
    }
}

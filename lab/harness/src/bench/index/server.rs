//! A region under /dev/shm, filled as an agent would fill it: by the feed, and from a checkpoint.

use std::io::Seek;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use inforce_index::{Delta, Writer};
use inforce_protocol::{Incarnation, Moment, Origin};
use inforce_worker::Cache;
use tempfile::TempDir;

use crate::bench::data::hospital::Hospital;
use crate::bench::rows::{Figure, Report};

/// The largest request.
const IMPORT_BATCH: usize = 250_000;

pub(crate) struct Server {
    pub(crate) hospital: Hospital,
    pub(crate) writer: Writer,
    pub(crate) place: PathBuf,
    /// A worker's handle, with a mapping of its own.
    pub(crate) cache: Cache,
    directory: TempDir,
}

impl Server {
    pub(crate) fn import(hospital: Hospital, report: &mut Report) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("inforce-index-").tempdir_in("/dev/shm")?;
        let place = directory.path().join("cache");
        let (writer, cache) = (new_writer(&place)?, Cache::open(&place));
        let mut server = Self { hospital, writer, place, cache, directory };
        let time = server.feed(0..hospital.resources, Hospital::add_resource)?
            + server.feed(0..1, |hospital, delta, _| hospital.add_organization(delta))?
            + server.feed(0..hospital.subjects, Hospital::add_subject)?;
        let grants = (0..hospital.subjects).map(|it| u64::from(hospital.grant_count(it))).sum();
        let sizes = [
            ("seed", hospital.seed),
            ("grants", grants),
            ("subjects", hospital.subjects.into()),
            ("resources", hospital.resources.into()),
        ];
        report.add("data", sizes.map(|(name, count)| Figure::count(name, count)));
        report.add("following an import", [Figure::time("applying", time), server.size("region")]);
        Ok(server)
    }

    /// Writes a checkpoint, and replaces the region with one loaded from it.
    pub(crate) fn restart(&mut self, scratch: &Path, report: &mut Report) -> Result<()> {
        let mut file = tempfile::tempfile_in(scratch)?;
        let (written, writing) = timed(|| self.writer.pin().write_snapshot(&mut file));
        written?;
        let size = Figure::bytes("size", file.stream_position()? as f64);
        report.add("writing a snapshot", [Figure::time("time", writing), size]);

        let position = self.writer.position();
        self.writer = new_writer(&self.place)?;
        file.rewind()?;
        let (loaded, loading) = timed(|| self.writer.load(&mut file, position));
        loaded?;
        report.add("loading it", [Figure::time("time", loading), self.size("region")]);

        let mut copy = tempfile::tempfile_in(self.directory.path())?;
        file.rewind()?;
        let (copied, copying) = timed(|| std::io::copy(&mut file, &mut copy));
        copied?;
        report.add("  floor: copying the file to shared memory", [Figure::time("time", copying)]);
        Ok(())
    }

    /// Applies a delta at the next position, and says how long that took.
    pub(crate) fn apply(writer: &mut Writer, encoded: &[u8]) -> Result<Duration> {
        let (applied, time) = timed(|| writer.apply(encoded, writer.position().next()));
        Ok(applied.map(|()| time)?)
    }

    /// Fails unless a worker gives this answer to the question with these numbers.
    pub(crate) fn expect(&self, numbers: [u32; 3], allowed: bool) -> Result<()> {
        let names = self.hospital.names(numbers);
        let decision = self.cache.check(&names[0], &names[1], &names[2])?;
        ensure!(decision.allowed == allowed, "wrong answer: {decision:?} for {names:?}");
        Ok(())
    }

    pub(crate) fn size(&self, name: &'static str) -> Figure {
        Figure::bytes(name, self.writer.bytes() as f64)
    }

    fn feed(
        &mut self,
        numbers: std::ops::Range<u32>,
        add: impl Fn(Hospital, &mut Delta, u32),
    ) -> Result<Duration> {
        let (mut delta, mut time) = (Delta::default(), Duration::ZERO);
        for number in numbers.clone() {
            add(self.hospital, &mut delta, number);
            if delta.len() >= IMPORT_BATCH || number + 1 == numbers.end {
                time += Self::apply(&mut self.writer, &std::mem::take(&mut delta).encode())?;
            }
        }
        Ok(time)
    }
}

fn new_writer(place: &Path) -> Result<Writer> {
    let writer = Writer::create(Some(place), Origin(1), Incarnation(rand::random()))?;
    writer.gate().set_deadline(Moment(u64::MAX));
    writer.install()?;
    Ok(writer)
}

pub(crate) fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

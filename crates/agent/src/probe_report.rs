//! The file through which a probe's findings reach its agent's metrics.
//!
//! A probe exits at a stale answer, so a port of its own could not tell that from a crash.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use inforce_http::Scrape;

/// What a probe last found. The file's own time says when.
#[derive(Clone, Copy)]
pub enum ProbeReport {
    /// It has started, or has passed a round in which every cache answered.
    Well,
    /// A cache answered from before an acknowledged change.
    Stale,
}

impl ProbeReport {
    /// Replaces the report in `file`.
    pub fn write(self, file: &Path) -> io::Result<()> {
        fs::write(file, self.text())
    }

    fn text(self) -> &'static str {
        match self {
            Self::Well => "well\n",
            Self::Stale => "stale\n",
        }
    }

    /// Adds the report in `file`, unless no probe has run on this server.
    pub(crate) fn add_to(scrape: &mut Scrape, file: &Path) {
        let Ok(written) = fs::metadata(file).and_then(|it| it.modified()) else { return };
        let age = written.elapsed().unwrap_or(Duration::ZERO);
        scrape.seconds("probe_age_seconds", "Since the probe started or last passed a round", age);
        let is_stale = fs::read_to_string(file).is_ok_and(|text| text == Self::Stale.text());
        scrape.gauge("probe_stale", "1 if the probe has seen a stale answer", is_stale.into());
    }
}

//! Appends batches to the archive, durably.
//!
//! No byte is ever rewritten. After a crash the writer begins a new file, chained to the last good
//! record, and so a torn record stays behind harmlessly.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::file::{self, Hash, Name, Records};
use crate::{Batch, Point};

/// A start reads the last file, and a replay holds a damaged one in memory.
const FILE_BYTES: usize = 64 << 20;

/// Old files are deleted by their age, so even a quiet one must end.
const FILE_AGE: Duration = Duration::from_secs(60 * 60);

/// The only writer of a directory.
pub struct Writer {
    dir: PathBuf,
    _lock: File,
    last_number: u64,
    hash: Hash,
    end: Option<Point>,
    open: Option<Open>,
}

struct Open {
    file: File,
    bytes: usize,
    since: Instant,
    /// The certificates of the last record's signature.
    chain: Vec<Vec<u8>>,
    /// How many records in a row have been signed under those.
    signed_alike: usize,
}

impl Open {
    /// Certificates are repeated ever more rarely, or damage to one record would leave the rest unproved.
    fn repeats_chain(&self) -> bool {
        self.signed_alike > 1 && self.signed_alike.is_power_of_two()
    }
}

impl Writer {
    /// Opens the archive in `dir`, or makes it, and finds its last good record.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let _lock = inforce_files::lock_dir(dir)?;
        let mut last_number = 0;
        let mut hash = Hash::default();
        let mut end = None;
        if let Some(last) = Name::list(dir)?.pop() {
            let mut records = Records::open(&last.path(dir))?;
            while let Some(batch) = records.next()? {
                end = Some(batch.upto);
            }
            // A killed writer may have left records that only the page cache holds.
            File::open(last.path(dir))?.sync_data()?;
            last_number = last.number;
            hash = records.hash;
        }
        // Only now, so that another version's archive is left as it was.
        inforce_files::remove_drafts(dir)?;
        Ok(Self { dir: dir.to_owned(), _lock, last_number, hash, end, open: None })
    }

    /// Where the archive ends, unless it is empty or its last file holds no good record.
    pub fn end(&self) -> Option<Point> {
        self.end
    }

    /// Whether nothing was ever archived here.
    pub fn is_new(&self) -> bool {
        self.last_number == 0
    }

    /// Makes the next batch begin a new file, so that a later backup needs none of the present ones.
    pub fn end_file(&mut self) {
        self.open = None;
    }

    /// Appends `batch` and syncs it. One that does not continue the archive begins a new file.
    pub fn append(&mut self, batch: &Batch) -> io::Result<()> {
        let has_room = |open: &Open| open.bytes < FILE_BYTES && open.since.elapsed() < FILE_AGE;
        // Taken, so that nothing follows a write that failed half way.
        let open = self.open.take().filter(|it| has_room(it) && self.end == Some(batch.after));
        let mut stored = batch.clone();
        let alike = open.as_ref().filter(|open| open.chain == batch.signature.chain);
        let signed_alike = alike.map_or(0, |it| it.signed_alike) + 1;
        if alike.is_some_and(|it| !it.repeats_chain()) {
            stored.signature.chain.clear();
        }
        let (record, hash) = file::record(self.hash, &stored)?;
        let mut open = match open {
            Some(mut open) => {
                open.file.write_all(&record)?;
                open.file.sync_data().map(|()| open)?
            }
            None => self.begin_file(batch.after, &record)?,
        };
        open.bytes += record.len();
        open.signed_alike = signed_alike;
        open.chain.clone_from(&batch.signature.chain);
        self.hash = hash;
        self.end = Some(batch.upto);
        self.open = Some(open);
        Ok(())
    }

    /// A file appears with its first record, so a crash leaves none that is empty.
    fn begin_file(&mut self, after: Point, record: &[u8]) -> io::Result<Open> {
        self.last_number += 1;
        let path = Name::new(self.last_number, after).path(&self.dir);
        inforce_files::write(&path, [&file::header(self.hash), record].concat())?;
        Ok(Open {
            file: File::options().append(true).open(path)?,
            bytes: 0,
            since: Instant::now(),
            chain: Vec::new(),
            signed_alike: 0,
        })
    }
}

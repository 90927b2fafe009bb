//! A file mapped as an array of atomic words.

use std::fs::File;
use std::ops::Index;
use std::path::Path;
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result};
use vm_memory::{FileOffset, MmapRegion, VolatileMemory};

const WORD: usize = size_of::<u64>();

pub(super) struct Words(MmapRegion);

impl Words {
    /// The file is sparse: a word costs memory only once its page is touched.
    pub(super) fn create(path: &Path, words: usize) -> Result<()> {
        File::create_new(path)
            .and_then(|file| file.set_len((words * WORD) as u64))
            .with_context(|| format!("cannot create {}", path.display()))
    }

    pub(super) fn open(path: &Path) -> Result<Self> {
        let file = File::options().read(true).write(true).open(path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let bytes = file.metadata()?.len() as usize;
        Ok(Self(MmapRegion::from_file(FileOffset::new(file, 0), bytes)?))
    }

    pub(super) fn len(&self) -> usize {
        self.0.size() / WORD
    }
}

impl Index<usize> for Words {
    type Output = AtomicU64;

    fn index(&self, word: usize) -> &AtomicU64 {
        self.0.get_atomic_ref(word * WORD).expect("the word lies within the file")
    }
}

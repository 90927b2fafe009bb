//! The folder of sealed volumes. A file never changes, so a plain copy of the folder is a backup.
//!
//! A file is [`MAGIC`], the number of words in its filter, those words, and then its records,
//! compressed with zstd. Numbers are 64 bits wide and little-endian.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use inforce_files::AtomicFile;
use inforce_protocol::Position;

use crate::filter::{self, Probe};
use crate::volume::{Spine, Volume};

/// The last byte is the format's version.
const MAGIC: [u8; 8] = *b"infaudt\x01";
const WORD: u64 = 8;
const FILTER_START: u64 = 2 * WORD;
const COMPRESSION_LEVEL: i32 = 1;

/// One node's sealed volumes.
#[derive(Clone, Debug)]
pub struct Shelf {
    dir: PathBuf,
    _lock: Option<Arc<File>>,
}

impl Shelf {
    /// Opens the folder, or makes it, and locks it for as long as any clone lives.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let lock = inforce_files::lock_dir(dir)?;
        inforce_files::restrict_dir(dir)?;
        inforce_files::remove_drafts(dir)?;
        Ok(Self { dir: dir.to_owned(), _lock: Some(Arc::new(lock)) })
    }

    /// A backup's folder, left as it is. To [`lend`](Self::lend), it need not exist or be writable.
    pub fn at(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), _lock: None }
    }

    /// A volume's file, unchecked, to send to a node that lacks it.
    pub fn lend(&self, spine: &Spine) -> io::Result<Vec<u8>> {
        fs::read(self.path(spine))
    }

    /// Keeps a file that another node lent, if it is the volume that `spine` names.
    pub fn accept(&self, spine: &Spine, file: &[u8]) -> io::Result<()> {
        self.put(&parse(spine, file)?.1)
    }

    /// Reads a volume only to check it. One that is damaged is set aside, and so counts as missing.
    pub fn inspect(&self, spine: &Spine) -> io::Result<()> {
        self.get_verified(spine).map(drop)
    }

    pub(crate) fn put(&self, volume: &Volume) -> io::Result<()> {
        let mut file = AtomicFile::create(&self.path(&volume.spine))?;
        file.write_all(&preamble(volume))?;
        let mut records = BufWriter::new(zstd::Encoder::new(&mut file, COMPRESSION_LEVEL)?);
        volume.write(&mut records)?;
        records.into_inner()?.finish()?;
        file.commit()
    }

    /// Reads a volume and checks its chain, so that nothing altered is ever shown.
    pub(crate) fn get(&self, spine: &Spine) -> io::Result<Volume> {
        let volume = parse(spine, &self.lend(spine)?).map(|(_, volume)| volume);
        volume.inspect_err(|_| self.set_aside(spine))
    }

    /// The same, and checks the filter too, which could otherwise hide a record from a search.
    pub(crate) fn get_verified(&self, spine: &Spine) -> io::Result<Volume> {
        self.verify(spine, &self.lend(spine)?)
    }

    /// A volume's file, checked in that way, for a backup.
    pub(crate) fn copy(&self, spine: &Spine) -> io::Result<Vec<u8>> {
        let file = self.lend(spine)?;
        self.verify(spine, &file).map(|_| file)
    }

    fn verify(&self, spine: &Spine, file: &[u8]) -> io::Result<Volume> {
        let volume = parse(spine, file).and_then(|(found, volume)| {
            if found == preamble(&volume) { Ok(volume) } else { Err(altered()) }
        });
        volume.inspect_err(|_| self.set_aside(spine))
    }

    /// Tells, for a name, whether the volume may mention it. In any doubt, it may.
    pub(crate) fn filter(&self, spine: &Spine) -> impl Fn(Probe) -> bool + use<> {
        let file = File::open(self.path(spine)).ok();
        let word_at = move |offset| {
            let mut word = [0; WORD as usize];
            file.as_ref()?.read_exact_at(&mut word, offset).ok()?;
            Some(u64::from_le_bytes(word))
        };
        let words = word_at(WORD).filter(|&words| words > 0);
        move |probe| {
            let word = words.and_then(|words| word_at(FILTER_START + WORD * probe.word(words)));
            word.is_none_or(|word| probe.is_in(word))
        }
    }

    pub(crate) fn missing<'a>(
        &self,
        listed: impl IntoIterator<Item = &'a Spine>,
    ) -> io::Result<Vec<Spine>> {
        let present = self.names()?;
        Ok(listed.into_iter().filter(|it| !present.contains(&it.file_name())).copied().collect())
    }

    pub(crate) fn discard_through(&self, position: Position) -> io::Result<()> {
        let last = |name: &str| name.split_once('-')?.0.parse().ok().map(Position);
        let unwanted = |name: &String| last(name).is_some_and(|last| last <= position);
        let mut names = self.names()?.into_iter().filter(unwanted);
        names.try_for_each(|name| fs::remove_file(self.dir.join(name)))
    }

    /// Keeps a bad file as evidence. Its volume now counts as missing, and so gets fetched.
    pub fn set_aside(&self, spine: &Spine) {
        let path = self.path(spine);
        let moved = fs::rename(&path, path.with_extension("altered"));
        tracing::error!(?path, ?moved, "an audit volume is damaged or altered: setting it aside");
    }

    fn names(&self) -> io::Result<HashSet<String>> {
        let name = |file: fs::DirEntry| file.file_name().to_string_lossy().into_owned();
        fs::read_dir(&self.dir)?.map(|file| file.map(name)).collect()
    }

    fn path(&self, spine: &Spine) -> PathBuf {
        self.dir.join(spine.file_name())
    }
}

impl Spine {
    /// The volume's last position and the start of its hash, which keeps histories apart.
    pub fn file_name(&self) -> String {
        format!("{:020}-{:.16}.volume", self.last.position, self.last.hex())
    }
}

/// All of a file that comes before its records.
fn preamble(volume: &Volume) -> Vec<u8> {
    let filter = filter::build(volume);
    let words = [u64::from_le_bytes(MAGIC), filter.len() as u64].into_iter().chain(filter);
    words.flat_map(u64::to_le_bytes).collect()
}

fn parse<'a>(spine: &Spine, file: &'a [u8]) -> io::Result<(&'a [u8], Volume)> {
    let parts = || {
        let words = u64::from_le_bytes(*file.strip_prefix(&MAGIC)?.first_chunk()?);
        file.split_at_checked(words.checked_mul(WORD)?.checked_add(FILTER_START)?.try_into().ok()?)
    };
    let (preamble, compressed) = parts().ok_or_else(altered)?;
    let mut records = Vec::new();
    let mut decoder = zstd::Decoder::with_buffer(compressed)?.take(spine.bytes + 1);
    decoder.read_to_end(&mut records).map_err(|_| altered())?;
    Ok((preamble, Volume::read(spine, records.into()).ok_or_else(altered)?))
}

fn altered() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged or has been altered")
}

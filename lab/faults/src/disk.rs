//! Faults on a member's disk, injected while its process is down.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use inforce_local::{Node, Process, Server};
use rand::{RngExt, rngs::StdRng};

/// What happens to a data directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiskFault {
    /// Leaves the files alone.
    None,
    /// Deletes every file.
    Wipe,
    /// Puts back the last backup.
    RollBack,
    /// Flips bits in, truncates or deletes some files.
    Corrupt,
}

/// A member whose data directory can be emptied.
pub trait Wipe {
    /// Empties the data directory. The member must not be running.
    fn wipe(&self) -> Result<()>;
}

impl Wipe for Node {
    fn wipe(&self) -> Result<()> {
        wipe([&**self], &self.data)
    }
}

impl Wipe for Server {
    fn wipe(&self) -> Result<()> {
        wipe([&**self], &self.data)
    }
}

/// Empties the data directory of `owners`, none of which may be running.
pub fn wipe<'a>(owners: impl IntoIterator<Item = &'a Process>, data: &Path) -> Result<()> {
    ensure!(!owners.into_iter().any(Process::is_running), "a process still uses {data:?}");
    write(data, &Vec::new()).with_context(|| format!("cannot empty {}", data.display()))
}

/// Clears what a reboot would: the watermark of a node, which must not be running (D5).
pub fn reboot(node: &Node) -> Result<()> {
    ensure!(!node.is_running(), "{} is still running", node.name);
    let user = rustix::process::geteuid().as_raw();
    let files = fs::read_dir(format!("/dev/shm/inforce-watermarks-{user}"))?;
    let mut files = files.flatten().map(|file| file.path());
    let link = files.find(|file| fs::read_link(file).is_ok_and(|owner| owner == node.tls));
    let link = link.with_context(|| format!("{} has no watermark", node.name))?;
    Ok(fs::write(link.with_extension(""), "")?)
}

impl DiskFault {
    /// Returns whether there was something to damage.
    pub fn inject(self, data: &Path, random: &mut StdRng) -> Result<bool> {
        if self == Self::None {
            return Ok(true);
        }
        let before = read(data)?;
        let after = match self {
            Self::None | Self::Wipe => Vec::new(),
            Self::RollBack => read(&backup(data))?,
            Self::Corrupt => corrupt(before.clone(), random),
        };
        write(data, &after)?;
        Ok(before != after)
    }
}

/// Keeps a running member's disk as a kill would leave it.
pub fn back_up(process: &Process, data: &Path) -> io::Result<()> {
    process.freeze();
    let files = read(data);
    process.thaw();
    write(&backup(data), &files?)
}

/// Keeps a disk that holds just this file.
pub fn back_up_file(data: &Path, name: &str, bytes: Vec<u8>) -> io::Result<()> {
    write(&backup(data), &vec![(name.into(), bytes)])
}

fn backup(data: &Path) -> PathBuf {
    data.with_extension("backup")
}

/// Every file below a directory, by its path from there.
type Files = Vec<(PathBuf, Vec<u8>)>;

/// Garbles, cuts short or loses the largest file, and some of the others.
fn corrupt(mut files: Files, random: &mut StdRng) -> Files {
    let largest = files.iter().map(|(_, bytes)| bytes.len()).max();
    files.retain_mut(|(_, bytes)| {
        if bytes.is_empty() || Some(bytes.len()) != largest && random.random() {
            return true;
        }
        let place = random.random_range(0..bytes.len());
        match random.random_range(0..5) {
            0 => return false,
            1 => bytes.truncate(place),
            2 => bytes[place..].iter_mut().take(4096).for_each(|byte| *byte = !*byte),
            _ => bytes[place] ^= 1 << random.random_range(0..8),
        }
        true
    });
    files
}

fn read(directory: &Path) -> io::Result<Files> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = PathBuf::from(entry.file_name());
        if entry.file_type()?.is_dir() {
            files.extend(read(&entry.path())?.into_iter().map(|(path, it)| (name.join(path), it)));
        } else {
            files.push((name, fs::read(entry.path())?));
        }
    }
    files.sort();
    Ok(files)
}

fn write(directory: &Path, files: &Files) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir(directory)?;
    files.iter().try_for_each(|(path, bytes)| {
        let path = directory.join(path);
        fs::create_dir_all(path.parent().unwrap_or(directory))?;
        fs::write(path, bytes)
    })
}

//! Records on disk: one file for each recorder, so that merging them is copying them.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    marker::PhantomData,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use crate::history::{Event, Handle, Round};

const EVENTS: &str = "events";
const ROUNDS: &str = "rounds";

/// The folder for the records of workers from before neighbours, whose [`Handle`] ends at its name.
pub const BEFORE_NEIGHBOURS: &str = "before-neighbours";

/// Appends records to a new file. A recorder that is killed loses what it had not flushed.
pub struct Recorder<T> {
    file: BufWriter<File>,
    records: PhantomData<fn(T)>,
}

impl Recorder<Event> {
    /// Starts a file of events.
    pub fn of_events(directory: &Path, name: &str) -> io::Result<Self> {
        Self::create(&directory.join(format!("{name}.{EVENTS}")))
    }
}

impl Recorder<Round> {
    /// Starts the file of one handle.
    pub fn of_rounds(directory: &Path, handle: &Handle) -> io::Result<Self> {
        let mut recorder = Self::create(&directory.join(format!("{}.{ROUNDS}", handle.name)))?;
        recorder.append(handle)?;
        Ok(recorder)
    }
}

impl<T: Serialize> Recorder<T> {
    fn create(path: &Path) -> io::Result<Self> {
        Ok(Self { file: BufWriter::new(File::create_new(path)?), records: PhantomData })
    }

    fn append(&mut self, value: &impl Serialize) -> io::Result<()> {
        postcard::to_io(value, &mut self.file).map(drop).map_err(io::Error::other)
    }

    /// Adds a record.
    pub fn record(&mut self, record: &T) -> io::Result<()> {
        self.append(record)
    }

    /// Hands what is buffered to the operating system.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// The events of every recorder below a directory.
pub fn read_events(directory: &Path) -> io::Result<Vec<Event>> {
    let mut events = Vec::new();
    for path in files(directory, EVENTS)? {
        let bytes = fs::read(&path)?;
        let mut decoder = Decoder { rest: &bytes, damage: None };
        events.extend(std::iter::from_fn(|| decoder.next::<Event>()));
        decoder.finish(&path)?;
    }
    Ok(events)
}

pub(crate) fn round_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    files(directory, ROUNDS)
}

pub(crate) fn read_rounds(
    path: &Path,
    visit: impl FnOnce(&Handle, &mut dyn Iterator<Item = Round>),
) -> io::Result<()> {
    let bytes = fs::read(path)?;
    let mut decoder = Decoder { rest: &bytes, damage: None };
    let handle = if path.parent().is_some_and(|folder| folder.ends_with(BEFORE_NEIGHBOURS)) {
        decoder.next().map(|(server, name)| Handle { server, name, neighbours: 0 })
    } else {
        decoder.next()
    };
    if let Some(handle) = handle {
        visit(&handle, &mut std::iter::from_fn(|| decoder.next()));
    }
    decoder.finish(path)
}

fn files(directory: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            found.extend(files(&path, extension)?);
        } else if path.extension().is_some_and(|it| it == extension) {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}

/// Reads records until the bytes end. A last record cut short is the trace of a kill, not damage.
struct Decoder<'a> {
    rest: &'a [u8],
    damage: Option<postcard::Error>,
}

impl Decoder<'_> {
    fn next<T: DeserializeOwned>(&mut self) -> Option<T> {
        match postcard::take_from_bytes(self.rest) {
            Ok((record, rest)) => {
                self.rest = rest;
                return Some(record);
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => {}
            Err(damage) => self.damage = Some(damage),
        }
        None
    }

    fn finish(self, path: &Path) -> io::Result<()> {
        let Some(damage) = self.damage else { return Ok(()) };
        Err(io::Error::new(io::ErrorKind::InvalidData, format!("{}: {damage}", path.display())))
    }
}

//! The sessions that may be open on this server, in a file that outlasts the agent (L9).
//!
//! A session is entered before its application is told that it may begin, and is erased only on evidence of
//! its end. The file is beside the region, and so in memory: it needs no sync, and lasts as long as the
//! sessions' processes can. An agent that is named in it has all its sessions there. So whatever goes wrong
//! with the file, the next agent finds no name, and leaves the last one on record.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use inforce_index::machine::boot_id;
use inforce_protocol::{AgentId, SubjectHash};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::MAX_HOLDS;
use super::owner::Process;

/// No slot straddles a page, so a killed agent has written all of it or none.
const SLOT_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = 8;

/// What one slot says. An empty one is all zeros.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Slot {
    Agent(AgentId),
    Session(Session),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Session {
    /// The one that is on record for it.
    agent: AgentId,
    hold: u64,
    subject: SubjectHash,
    process: Option<Sighting>,
}

/// A [`Process`], and where it was seen.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sighting {
    id: i32,
    started: u64,
    namespaces: u64,
}

/// A session of an earlier agent, whose process this one can see.
pub(super) struct Inherited {
    pub(super) hold: u64,
    pub(super) subject: SubjectHash,
    pub(super) process: Process,
}

/// One agent's copy of the file.
#[derive(Default)]
pub(super) struct Register {
    path: PathBuf,
    /// It is locked for as long as it is open.
    file: Option<File>,
    boot: u64,
    namespaces: Option<u64>,
    /// Each with the number of its slot.
    sessions: HashMap<u64, (usize, Session)>,
    agents: BTreeMap<AgentId, usize>,
    /// The earlier agents' sessions whose processes are hidden, so that only a confirmation ends them.
    unseen: HashMap<u64, AgentId>,
    free: Vec<usize>,
    slots: usize,
}

impl Register {
    /// Reads what earlier agents have left beside the `region`. It fails as `WouldBlock` if one still runs.
    pub(super) fn open(region: &Path) -> io::Result<Self> {
        let mut path = std::path::absolute(region)?.into_os_string();
        path.push(".sessions");
        let namespaces = Process::namespaces();
        let mut register =
            Self { path: path.into(), boot: boot_id()?, namespaces, ..Self::default() };
        let mut file = match File::options().read(true).write(true).open(&register.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(register),
            opened => opened?,
        };
        file.try_lock().map_err(|error: TryLockError| io::Error::from(error))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        register.file = Some(file);
        register.load(&bytes);
        Ok(register)
    }

    fn load(&mut self, bytes: &[u8]) {
        let mut is_whole = true;
        let mut spoilt = Vec::new();
        for (number, bytes) in bytes.chunks(SLOT_BYTES).enumerate() {
            self.slots += 1;
            match self.decode(bytes) {
                Some(Slot::Agent(agent)) => _ = self.agents.insert(agent, number),
                Some(Slot::Session(session)) => {
                    self.sessions.insert(session.hold, (number, session));
                    if self.process_of(&session).is_none() {
                        self.unseen.insert(session.hold, session.agent);
                    }
                }
                None if bytes == [0; SLOT_BYTES] => self.free.push(number),
                None => {
                    is_whole = false;
                    spoilt.push(number);
                }
            }
        }
        // Sessions that were struck off are never confirmed, and must not pile up.
        if !is_whole || self.unseen.len() > MAX_HOLDS {
            self.agents().into_iter().for_each(|agent| self.remove_agent(agent));
            Vec::from_iter(self.unseen.keys().copied())
                .into_iter()
                .for_each(|it| _ = self.remove(it));
            spoilt.into_iter().for_each(|number| self.erase(number));
        }
    }

    /// The sessions that this agent can answer for. Call it before it has any of its own.
    pub(super) fn inherited(&self) -> Vec<Inherited> {
        let inherited = |(_, it): &(usize, Session)| {
            Some(Inherited { hold: it.hold, subject: it.subject, process: self.process_of(it)? })
        };
        self.sessions.values().filter_map(inherited).collect()
    }

    /// The agents whose sessions are all here.
    pub(super) fn agents(&self) -> Vec<AgentId> {
        self.agents.keys().copied().collect()
    }

    /// Whether an earlier `agent` has a session for which no other can answer.
    pub(super) fn has_unseen(&self, agent: AgentId) -> bool {
        self.unseen.values().any(|&it| it == agent)
    }

    /// Whether `agent` has any session.
    pub(super) fn has_sessions(&self, agent: AgentId) -> bool {
        self.sessions.values().any(|(_, it)| it.agent == agent)
    }

    /// How many sessions this agent answers for.
    pub(super) fn len(&self) -> usize {
        self.sessions.len() - self.unseen.len()
    }

    /// Call it before `agent` goes on record, and now and then in case a cleaner has deleted the file.
    pub(super) fn add_agent(&mut self, agent: AgentId) {
        if !self.agents.contains_key(&agent) {
            let number = self.enter(Slot::Agent(agent));
            self.agents.insert(agent, number);
        }
        if !self.file.as_ref().is_some_and(is_linked)
            && let Err(error) = self.create()
        {
            self.give_up(&error);
        }
    }

    /// It is off the record.
    pub(super) fn remove_agent(&mut self, agent: AgentId) {
        self.agents.remove(&agent).inspect(|&number| self.erase(number));
    }

    /// `heir` is on record, and answers from now on for the sessions of `agent`.
    pub(super) fn hand_over(&mut self, agent: AgentId, heir: AgentId) {
        let theirs = self.sessions.values().filter(|(_, it)| it.agent == agent);
        for (number, session) in Vec::from_iter(theirs.copied()) {
            let session = Session { agent: heir, ..session };
            self.sessions.insert(session.hold, (number, session));
            self.write(number, self.encode(Slot::Session(session)));
        }
    }

    pub(super) fn add(
        &mut self,
        agent: AgentId,
        hold: u64,
        subject: SubjectHash,
        process: Option<Process>,
    ) {
        let process = process.zip(self.namespaces).map(|(Process { id, started }, namespaces)| {
            Sighting { id: id.as_raw_pid(), started, namespaces }
        });
        let session = Session { agent, hold, subject, process };
        let number = self.enter(Slot::Session(session));
        self.sessions.insert(hold, (number, session));
    }

    /// There is evidence that the session of `hold` has ended. Returns whether it was known.
    pub(super) fn remove(&mut self, hold: u64) -> bool {
        self.unseen.remove(&hold);
        self.sessions.remove(&hold).inspect(|&(number, _)| self.erase(number)).is_some()
    }

    fn process_of(&self, session: &Session) -> Option<Process> {
        let seen = session.process.filter(|it| Some(it.namespaces) == self.namespaces)?;
        Some(Process { id: Pid::from_raw(seen.id.max(0))?, started: seen.started })
    }

    fn enter(&mut self, slot: Slot) -> usize {
        let number = self.free.pop().unwrap_or(self.slots);
        self.slots = self.slots.max(number + 1);
        self.write(number, self.encode(slot));
        number
    }

    fn erase(&mut self, number: usize) {
        self.write(number, [0; SLOT_BYTES]);
        self.free.push(number);
    }

    fn write(&mut self, number: usize, bytes: [u8; SLOT_BYTES]) {
        let written = self.file.as_ref().map(|it| it.write_all_at(&bytes, offset(number)));
        if let Some(Err(error)) = written {
            self.give_up(&error);
        }
    }

    /// The agents come last, since each says that its sessions are all there.
    fn create(&mut self) -> io::Result<()> {
        self.file = None;
        let file = File::options().write(true).create_new(true).mode(0o600).open(&self.path)?;
        file.try_lock()?;
        let mut bytes = vec![[0; SLOT_BYTES]; self.slots];
        self.sessions.values().for_each(|&(at, it)| bytes[at] = self.encode(Slot::Session(it)));
        let agents = self.agents.iter().map(|(&it, &at)| (at, self.encode(Slot::Agent(it))));
        let agents = Vec::from_iter(agents);
        let file = self.file.insert(file);
        file.write_all_at(bytes.as_flattened(), 0)?;
        agents.iter().try_for_each(|(number, slot)| file.write_all_at(slot, offset(*number)))
    }

    fn give_up(&mut self, error: &io::Error) {
        tracing::warn!(%error, path = ?self.path, "cannot note the sessions: a crash would leave this server missing");
        if let Some(file) = self.file.take().filter(is_linked) {
            _ = file.set_len(0);
            _ = fs::remove_file(&self.path);
        }
    }

    /// The checksum covers the boot's id, so a slot of another boot or machine says nothing.
    fn encode(&self, slot: Slot) -> [u8; SLOT_BYTES] {
        let mut bytes = [0; SLOT_BYTES];
        let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
        postcard::to_slice(&slot, body).expect("a session fits its slot");
        checksum.copy_from_slice(&xxh3_64_with_seed(body, self.boot).to_le_bytes());
        bytes
    }

    fn decode(&self, bytes: &[u8]) -> Option<Slot> {
        let (checksum, body) = bytes.split_first_chunk::<CHECKSUM_BYTES>()?;
        let is_sound = *checksum == xxh3_64_with_seed(body, self.boot).to_le_bytes();
        is_sound.then(|| postcard::from_bytes(body).ok())?
    }
}

fn offset(number: usize) -> u64 {
    (number * SLOT_BYTES) as u64
}

fn is_linked(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: AgentId = AgentId(u64::MAX - 1);

    /// Hold 1 has a process, 2 has none, and 3 has ended.
    fn left_by_first(region: &Path) -> Register {
        let mut register = Register::open(region).unwrap();
        register.add_agent(FIRST);
        let own = Process::with_id(std::process::id().try_into().unwrap());
        for (hold, process) in [(1, own), (2, None), (3, own)] {
            register.add(FIRST, hold, SubjectHash::of("ana"), process);
        }
        assert!(register.remove(3));
        register
    }

    /// A process that another test is starting has a copy of the lock for a moment.
    fn reopened(region: &Path) -> Register {
        loop {
            match Register::open(region) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => std::thread::yield_now(),
                opened => return opened.unwrap(),
            }
        }
    }

    #[test]
    fn the_next_agent_finds_the_open_sessions_even_after_a_cleaner_has_been() {
        let directory = tempfile::tempdir().unwrap();
        let region = directory.path().join("cache");
        let mut first = left_by_first(&region);
        fs::remove_file(&first.path).unwrap();
        first.add_agent(FIRST);
        assert!(Register::open(&region).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock));
        drop(first);

        let mut next = reopened(&region);
        assert_eq!(next.agents(), [FIRST]);
        assert_eq!(Vec::from_iter(next.inherited().iter().map(|it| it.hold)), [1]);
        assert!(next.has_unseen(FIRST) && next.remove(2) && !next.has_unseen(FIRST));
        next.hand_over(FIRST, AgentId(2));
        drop(next);
        let last = reopened(&region);
        assert!(!last.has_sessions(FIRST) && last.has_sessions(AgentId(2)));
    }

    #[test]
    fn a_damaged_file_speaks_for_no_agent() {
        let directory = tempfile::tempdir().unwrap();
        let region = directory.path().join("cache");
        let file = left_by_first(&region).file.unwrap();
        file.write_all_at(b"damage", offset(1)).unwrap();
        drop(file);
        for _ in 0..2 {
            assert_eq!(reopened(&region).agents(), []);
        }
    }

    #[test]
    fn the_longest_session_fits_a_slot() {
        let process =
            Some(Sighting { id: i32::MAX, started: u64::MAX >> 16, namespaces: u64::MAX });
        let subject =
            (0..).map(|it: u8| SubjectHash::of(&it.to_string())).find(|it| it.short() >> 31 == 1);
        let session = Session { agent: FIRST, hold: u64::MAX, subject: subject.unwrap(), process };
        let register = Register::default();
        assert!(register.decode(&register.encode(Slot::Session(session))).is_some());
    }
}

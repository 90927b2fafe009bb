//! Reads the entries that follow a backup, for as long as the archive is unbroken.

mod salvage;

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use inforce_link::{BadSignature, Signature};
use inforce_log::Committed;
use inforce_protocol::{LogPrefix, Origin, Position};

use crate::file::{Name, Records};
use crate::{Batch, Point};

/// Why the archive gives no further entry. None of these says that the cluster committed no more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum End {
    /// Every record has been read.
    #[error("the archive ends there")]
    Reached,
    /// A record fails its checksum, and no later file goes on from before it.
    #[error("{} is torn or altered after that", .0.display())]
    Damaged(PathBuf),
    /// Damage has cost the entries up to this position, and later ones can be read.
    #[error("{path} is torn or altered from there to position {1}", path = .0.display())]
    Hole(PathBuf, Position),
    /// Entries are missing, and the archive resumes after this position.
    #[error("the archive has a gap from there to position {0}, and only a later backup bridges it")]
    Gap(Position),
    /// The cluster was restored or rolled back, or the archive is another cluster's.
    #[error("{} is of another history, so this backup may not be the latest", .0.display())]
    OtherHistory(PathBuf),
    /// A record has good checksums, but no signature that is believed.
    #[error("the next record in {path} may be forged: {1}", path = .0.display())]
    Forged(PathBuf, BadSignature),
}

/// Judges a signature on a hash.
type Verify = Box<dyn FnMut(&[u8; 32], &Signature) -> Result<(), BadSignature>>;

/// The entries after one position of one history.
pub struct Reader {
    dir: PathBuf,
    files: VecDeque<Name>,
    open: Option<(PathBuf, Records)>,
    backup: LogPrefix,
    /// The end of the last batch that went beyond the backup.
    reached: Option<Point>,
    entries: VecDeque<Committed>,
    end: Option<End>,
    /// The batch that follows a gap or a hole.
    beyond: Option<Batch>,
    verify: Verify,
}

impl Reader {
    /// Opens the archive in `dir`, to continue a backup's history. It gives only entries whose
    /// signature passes `verify`.
    pub fn open(
        dir: &Path,
        backup: LogPrefix,
        verify: impl FnMut(&[u8; 32], &Signature) -> Result<(), BadSignature> + 'static,
    ) -> io::Result<Self> {
        let files = files_from(dir, backup.origin(), backup.position())?;
        Ok(Self {
            dir: dir.to_owned(),
            files,
            open: None,
            backup,
            reached: None,
            entries: VecDeque::new(),
            end: None,
            beyond: None,
            verify: Box::new(verify),
        })
    }

    /// Fails if a replay from the position `from` would meet damage or a gap before `upto`. It
    /// checks no signature.
    pub fn check(dir: &Path, mut from: Position, upto: Point) -> io::Result<()> {
        let mut reader = Self::open(dir, LogPrefix::default(), |_, _| Ok(()))?;
        reader.files = files_from(dir, upto.origin, from)?;
        while from < upto.mark.position {
            let next = reader.next_batch()?.and_then(|batch| match batch.after.mark.position {
                _ if batch.after.origin != upto.origin => Err(End::OtherHistory(reader.path())),
                after if after > from => Err(End::Gap(after)),
                _ => Ok(batch.upto),
            });
            let stops = |end| io::Error::other(format!("a replay stops at position {from}: {end}"));
            from = from.max(reader.reached.insert(next.map_err(stops)?).mark.position);
        }
        Ok(())
    }

    /// Whether the entries of `origin` show that a backup, which ends at `position` in `term`, is of
    /// another history. A restored one begins in a term of its own (D2).
    pub fn contradicts(
        dir: &Path,
        origin: Origin,
        position: Position,
        term: u64,
    ) -> io::Result<bool> {
        let first = files_from(dir, origin, position)?.pop_front();
        let Some(name) = first.filter(|it| it.origin == origin) else { return Ok(false) };
        let is_at_odds = |it: &Committed| {
            (it.position <= position && it.term > term)
                || (it.position >= position && it.term < term)
        };
        let mut records = Records::open(&name.path(dir))?;
        while let Some(batch) = records.next()? {
            if batch.entries.iter().any(is_at_odds) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The next entry, or why there is none. It fails if records were rewritten, checksums and
    /// all, and then no entry that it gave is to be trusted.
    pub fn peek(&mut self) -> io::Result<Result<&Committed, End>> {
        while self.entries.is_empty() && self.end.is_none() {
            self.end = self.next_batch()?.and_then(|batch| self.take_in(batch)).err();
        }
        Ok(self.entries.front().ok_or_else(|| self.end.clone().unwrap_or(End::Reached)))
    }

    /// Moves past the entry that [`peek`](Self::peek) gave.
    pub fn advance(&mut self) {
        self.entries.pop_front();
    }

    fn take_in(&mut self, batch: Batch) -> Result<(), End> {
        let Batch { after, upto, .. } = batch;
        let position = self.reached.map_or(self.backup.position(), |it| it.mark.position);
        let continues = match self.reached {
            Some(reached) => after == reached,
            None if after.origin != self.backup.origin() => false,
            None if upto.mark.position <= position => return Ok(()),
            None if after.mark.position == position => self.backup.contains(after.mark),
            // The backup was taken within this batch, whose entries all have one running hash.
            None => after.mark.position < position && upto.mark.hash == self.backup.mark().hash,
        };
        if continues {
            let verified = (self.verify)(&batch.hash(), &batch.signature);
            verified.map_err(|why| End::Forged(self.path(), why))?;
            self.reached = Some(upto);
            self.entries
                .extend(batch.entries.into_iter().filter(|entry| entry.position > position));
            Ok(())
        } else if after.origin == self.backup.origin() && after.mark.position > position {
            self.beyond = Some(batch);
            Err(End::Gap(after.mark.position))
        } else {
            Err(End::OtherHistory(self.path()))
        }
    }

    fn path(&self) -> PathBuf {
        self.open.as_ref().map(|(path, _)| path.clone()).unwrap_or_default()
    }

    fn next_batch(&mut self) -> io::Result<Result<Batch, End>> {
        loop {
            if let Some((_, records)) = &mut self.open
                && let Some(batch) = records.next()?
            {
                return Ok(Ok(batch));
            }
            let Some(name) = self.files.pop_front() else {
                return Ok(Err(self.damage().unwrap_or(End::Reached)));
            };
            let path = name.path(&self.dir);
            let next = Records::open(&path)?;
            if let Some((previous, records)) = &self.open
                && (next.damaged || next.hash != records.hash)
            {
                if let Some(damage) = self.damage() {
                    self.files.push_front(name);
                    return Ok(Err(damage));
                }
                let follows =
                    |it: Point| (it.origin, it.mark.position) == (name.origin, name.after);
                // If its first record is bad, it may be only the header that is wrong.
                if self.reached.is_some_and(follows)
                    && !records.is_salvaged
                    && Records::open(&path)?.next()?.is_some()
                {
                    let previous = previous.display();
                    let path = path.display();
                    let what = format!("the hash chain breaks between {previous} and {path}");
                    return Err(io::Error::new(io::ErrorKind::InvalidData, what));
                }
            }
            self.open = Some((path, next));
        }
    }

    fn damage(&self) -> Option<End> {
        let (path, _) = self.open.as_ref().filter(|(_, records)| records.damaged)?;
        Some(End::Damaged(path.clone()))
    }
}

/// The files that a replay needs, to go on from `position` in the history `origin`.
fn files_from(dir: &Path, origin: Origin, position: Position) -> io::Result<VecDeque<Name>> {
    let mut files = Name::list(dir)?;
    let first = files.iter().rposition(|it| it.origin == origin && it.after <= position);
    let first = first.or(files.iter().position(|it| it.origin == origin));
    Ok(files.split_off(first.unwrap_or(files.len().saturating_sub(1))).into())
}

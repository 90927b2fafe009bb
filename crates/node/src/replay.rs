//! Runs the nodes' state machine outside any node, to bring a backup up to date before a restore.
//!
//! The result is another backup. So the new cluster never holds the older state, and no cache can
//! answer from it.

mod forks;
#[cfg(test)]
mod tests;
mod undoing;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use inforce_api::{Administration, AuditEntry, AuditOutcome, Change, Name};
use inforce_audit::{Event, EventKind, InForceStamp, SharedTrail, TrailWriter};
use inforce_log::{Backup, Body, Committed, Occasion, Saving, Stamp, WallClock};
use inforce_protocol::{CertificateId, FoundingRecord, LogPrefix, NodeAddress, Origin, Position};
use inforce_rights::{Act, Actor};
use inforce_state::command::Command;
use inforce_state::layers::Layers;
use inforce_state::{Consequences, FoundingKind, Mishap, Source, State, Undo};

pub use self::undoing::{Affected, Original};
use crate::release::{Latest, Owed, Renames};
use crate::{Plan, is_providers};

/// About 50 MB. More than this are moved to temporary files.
const MAX_UNSEALED_KEYS: usize = 1 << 20;

/// The changes of so many bytes of entries take about as much memory, until they are saved.
const MAX_LAYERED_BYTES: usize = 128 << 20;

/// A backup's state and audit trail, and the entries applied to them since. Every call blocks.
pub struct Replay {
    state: State,
    /// The backup's. The result has the same and one more, so that a large state is not written again.
    layers: Layers,
    applied_bytes: usize,
    trail_writer: TrailWriter,
    trail: SharedTrail,
    segments: PathBuf,
    /// The last entry's. A restored cluster must begin in a higher one (D2).
    term: u64,
    omitting: Option<Omitting>,
    course: Course,
    /// Those since it began to follow them, if it has.
    renames: Option<Renames>,
    /// What the release must find made good.
    owed: Owed,
}

/// How entries are applied.
enum Course {
    Plain,
    /// The same, for the sake of an undo.
    Noting(Undo),
    Undoing(Arc<Original>, Vec<(Position, Mishap)>),
}

/// What a held cluster must know of the entries that its restore has left out.
pub struct Omission {
    directory: inforce_scim::Omission,
    /// The names that people have had and given up there.
    former_names: Vec<Name>,
    owed: Owed,
    /// The certificates that were revoked by the last of them.
    pub revoked: Vec<CertificateId>,
}

/// What has been noted of the entries that a restore leaves out.
struct Omitting {
    after: Position,
    directory: inforce_scim::Omission,
    /// What the request at each position needs besides its own changes, if it is a provider's.
    additions: HashMap<Position, Vec<Change>>,
}

impl Replay {
    /// Loads `backup`. Audit segments that later entries fill are written to `segments`.
    pub fn load(backup: &Backup, segments: &Path) -> io::Result<Self> {
        let (body, extras) = backup.state();
        let mut layers = Layers::default();
        let (state, restored) = layers.restore(body, extras)?;
        let replay = Self { layers, term: backup.term(), ..Self::of(state, segments)? };
        replay.trail_writer.replace(restored);
        Ok(replay)
    }

    fn of(state: State, segments: &Path) -> io::Result<Self> {
        let (trail_writer, trail) = TrailWriter::start(segments)?;
        Ok(Self {
            state,
            layers: Layers::default(),
            applied_bytes: 0,
            trail_writer,
            trail,
            segments: segments.to_owned(),
            term: 0,
            omitting: None,
            course: Course::Plain,
            renames: None,
            owed: Owed::default(),
        })
    }

    /// Notes from now on what it takes to undo the requests at these positions.
    pub fn prepare_undo(&mut self, mistakes: impl IntoIterator<Item = Position>) {
        self.course = Course::Noting(Undo::of(mistakes));
        self.follow_renames();
    }

    /// What has been [noted](Self::prepare_undo). It needs this replay's audit segments.
    pub fn into_original(self) -> io::Result<Original> {
        let Course::Noting(undo) = &self.course else { panic!("no undo was prepared") };
        let mistakes = undo.mistakes();
        let after = mistakes.first().map_or(self.history().position(), |it| it.previous());
        let owed = self.compare_after(after, |latest, entry| {
            if mistakes.contains(&entry.position) {
                latest.excuse(&entry);
            // The provider goes by ids, so the second replay cannot miss whom it means.
            } else if !is_providers(&entry) {
                latest.follow(&entry);
            }
            Ok(())
        })?;
        let Course::Noting(undo) = self.course else { unreachable!() };
        let trail = self.trail.latest().unhurried();
        let revoked = self.state.revoked_certificates;
        Ok(Original { undo, trail, directory: self.state.directory, owed, revoked })
    }

    /// Notes the provider's renames from now on, so that a bar follows its subject.
    pub fn follow_renames(&mut self) {
        self.renames = Some(Renames::after(&self.state.directory));
    }

    /// What a state from this `position` owes to the requests since.
    pub fn owed_after(&self, position: Position) -> io::Result<Owed> {
        self.compare_after(position, |latest, entry| {
            latest.follow(&entry);
            Ok(())
        })
    }

    /// Has the release wait for this too.
    pub fn owe(&mut self, owed: Owed) {
        self.owed.add(owed);
    }

    /// Has `read` take in each request that has applied after `position`.
    fn compare_after(
        &self,
        mut position: Position,
        mut read: impl FnMut(&mut Latest<'_>, AuditEntry) -> io::Result<()>,
    ) -> io::Result<Owed> {
        self.flush()?;
        let mut latest =
            Latest::of(&self.state, self.renames.as_ref().expect("it follows renames"));
        let trail = self.trail.latest().unhurried();
        while position < trail.position() {
            let (entries, next) = trail.follow(position).map_err(io::Error::other)?;
            entries.into_iter().try_for_each(|it| read(&mut latest, it))?;
            position = next;
        }
        Ok(latest.finish())
    }

    /// Those that are revoked by this position.
    pub fn revoked_certificates(&self) -> &[CertificateId] {
        &self.state.revoked_certificates
    }

    /// Leaves out the mistakes of `original`, which must be shown the same entries as this.
    pub fn undo(&mut self, original: Arc<Original>) {
        self.course = Course::Undoing(original, Vec::new());
    }

    /// The requests so far that [the undo](Self::undo) may have changed beyond what was meant.
    pub fn affected(&self) -> io::Result<Vec<Affected>> {
        let Course::Undoing(original, mishaps) = &self.course else { return Ok(Vec::new()) };
        original.affected(mishaps, &self.state.directory)
    }

    /// How far it has got, and in which log.
    pub fn history(&self) -> &LogPrefix {
        &self.state.head.history
    }

    /// See [`State::last_stamp_ms`].
    pub fn last_stamp_ms(&self) -> u64 {
        self.state.last_stamp_ms()
    }

    /// See [`State::unsettled_source`].
    pub fn unsettled_source(&self) -> Option<Source> {
        self.state.unsettled_source()
    }

    /// The nodes that a restore from here replaces: those of any unsettled source, and the members at
    /// this position, unless they only rehearse.
    pub fn old_nodes(&self) -> Vec<NodeAddress> {
        let mut nodes = self.unsettled_source().map_or_else(Vec::new, |it| it.nodes);
        let members = self.state.head.membership.nodes.iter();
        for member in members.filter(|_| self.source().is_some()) {
            if !nodes.contains(member) {
                nodes.push(member.clone());
            }
        }
        nodes
    }

    /// The history that it is in, unless that is a rehearsal.
    pub fn source(&self) -> Option<Origin> {
        self.state.founding_record().map(|it| it.history)
    }

    /// Waits until the audit segments that are full have been written.
    pub fn flush(&self) -> io::Result<()> {
        self.trail_writer.flush()
    }

    /// Whether the cluster could acknowledge no change after this position (H3).
    pub fn is_sealed(&self) -> bool {
        self.state.mode.sealed
    }

    /// Whether the cluster was waiting for a release at this position (H2).
    pub fn is_held(&self) -> bool {
        self.state.mode.held
    }

    /// Whether an identity provider has users or groups by this position.
    pub fn has_provider(&self) -> bool {
        self.state.directory.has_provider()
    }

    /// Applies the entry at the next position, as the nodes did unless it is [undoing](Self::undo).
    /// It returns false if [lost entries](Self::pass_lost) have kept it from repeating its request.
    pub fn apply(&mut self, entry: &Committed) -> io::Result<bool> {
        let mut consequences = Consequences::default();
        let mut is_repeated = true;
        if let Body::Proposed { command: Some(command), .. } = &entry.body {
            self.applied_bytes += command.len();
        }
        if self.applied_bytes > MAX_LAYERED_BYTES || !matches!(self.course, Course::Plain) {
            self.state.ledger.drop_journal();
        }
        match &mut self.course {
            Course::Plain => {
                let reply = self.state.apply(entry, &mut consequences)?;
                is_repeated = !self.state.has_dropped(entry, &reply, &consequences.news);
            }
            Course::Noting(undo) => self.state.apply_noting(entry, &mut consequences, undo)?,
            Course::Undoing(original, mishaps) => {
                if self.state.is_refused_for_mistakes(entry, &original.undo) {
                    mishaps.push((entry.position, Mishap::Refused));
                }
                let mishap = self.state.apply_undoing(entry, &mut consequences, &original.undo)?;
                mishaps.extend(mishap.map(|it| (entry.position, it)));
            }
        }
        self.trail_writer.record(consequences.news, entry.position);
        self.term = entry.term;
        self.renames.iter_mut().for_each(|it| it.follow(entry.position, &self.state.directory));
        if let Some(Omitting { directory, additions, .. }) = &mut self.omitting {
            let changes = directory.follow(&self.state.directory);
            additions.extend((!changes.is_empty()).then_some((entry.position, changes)));
        }
        if self.state.ledger.unsealed_keys() > MAX_UNSEALED_KEYS {
            self.state.attachments()(&self.segments)?;
        }
        Ok(is_repeated)
    }

    /// See [`State::pass_lost`]. Only what is [left out](Self::begin_omitting) may lack entries.
    pub fn pass_lost(&mut self, last: Position) -> io::Result<()> {
        assert!(self.omitting.is_some(), "a state that lacks entries must not be restored");
        self.course = Course::Plain;
        self.state.pass_lost(last, self.term)
    }

    /// See [`State::carry_revocations`].
    pub fn carry_revocations(&mut self, later: &[CertificateId]) -> usize {
        self.state.carry_revocations(later)
    }

    /// See [`State::look_ahead`].
    pub fn look_ahead(&mut self, later: &[Committed]) {
        self.state.look_ahead(later);
    }

    /// Says that a restore leaves out the entries that are applied from now on.
    pub fn begin_omitting(&mut self) {
        self.follow_renames();
        self.omitting = Some(Omitting {
            after: self.history().position(),
            directory: inforce_scim::Omission::after(&self.state.directory),
            additions: HashMap::new(),
        });
    }

    /// Shows each request that has applied [since then](Self::begin_omitting), as root is to repeat it.
    pub fn show_omitted(
        mut self,
        mut show: impl FnMut(AuditEntry) -> io::Result<()>,
    ) -> io::Result<Omission> {
        let Omitting { after, directory, mut additions } =
            self.omitting.take().expect("it has begun omitting");
        let owed = self.compare_after(after, |latest, mut entry| {
            latest.follow(&entry);
            if let Some(more) = additions.remove(&entry.position) {
                add_to_providers(&mut entry, more);
            }
            show(entry)
        })?;
        let mut former_names = directory.former_names();
        former_names.retain(|it| self.state.ledger.is_person(it));
        Ok(Omission { directory, former_names, owed, revoked: self.state.revoked_certificates })
    }

    /// Appends the entry that records the restore and begins the hold (H2), and makes the backup
    /// to found a cluster from, as a temporary file beside `path`. That cluster is to replace the
    /// backup's history, all that this had replaced, and `replaces`. It lacks no change that was
    /// acknowledged before `complete_until`, in Unix milliseconds. Its release waits for root
    /// to accept any `doubts`.
    pub fn finish(
        mut self,
        path: &Path,
        kind: FoundingKind,
        replaces: Vec<Origin>,
        complete_until: u64,
        omission: Option<Omission>,
        doubts: &[String],
    ) -> io::Result<(Backup, Plan)> {
        self.begin_hold(kind, replaces, complete_until, omission, doubts)?;
        let last = Committed { position: self.history().position(), ..self.next(Body::Blank) };
        let occasion = Occasion { is_anew: false, ..Occasion::anew() };
        let Saving { attachments, state } =
            self.layers.save(&mut self.state, self.trail_writer.copy(), occasion);
        let id = rand::random();
        let record = FoundingRecord::of(&self.state.head.restored(id, 0));
        let nodes = &self.state.head.membership.nodes;
        Ok((Backup::of(path, &last, nodes, attachments, state)?, Plan { id, kind, record }))
    }

    fn begin_hold(
        &mut self,
        kind: FoundingKind,
        replaces: Vec<Origin>,
        complete_until: u64,
        omission: Option<Omission>,
        doubts: &[String],
    ) -> io::Result<()> {
        let position = self.unsettled_source().map_or(self.history().position(), |it| it.position);
        let mut owed = std::mem::take(&mut self.owed);
        if let Course::Undoing(original, _) = std::mem::replace(&mut self.course, Course::Plain) {
            owed.add(original.owed.lacking_in(&self.state));
        }
        let mut former_names = Vec::new();
        if let Some(omission) = omission {
            self.state.directory.leave_out(omission.directory, &self.state.ledger);
            former_names = omission.former_names;
            // Its acts are the earlier ones.
            let later = std::mem::replace(&mut owed, omission.owed);
            owed.add(later);
        }
        // Questions about the past go by the dates of the notes, which change no fact.
        let noted_ms = self.last_stamp_ms().max(complete_until);
        let source = Source { position, unix_ms: complete_until, nodes: self.old_nodes() };
        self.state.source = Some(source.into());
        self.state.found(kind, replaces);
        let action = Administration::Restore {};
        let act = Act::new(Actor::root(), action, None);
        let command = Some(Command::Act(Box::new(act), InForceStamp::default(), None).encode());
        let stamp = Stamp { run_id: 0, unix_ms: WallClock::local_ms(), lead_ms: 0, steady_ms: 0 };
        self.apply(&self.next(Body::Proposed { stamp, command }))?;
        self.state.add_former_names(former_names, self.term)?;
        owed.compare_administrators(&self.state);
        for note in owed.into_notes(doubts) {
            self.record_unapplied(note, noted_ms)?;
        }
        Ok(())
    }

    fn next(&self, body: Body) -> Committed {
        Committed { position: self.history().position().next(), term: self.term, body }
    }

    /// Gives a position to a request that only the audit trail has.
    fn record_unapplied(&mut self, kind: EventKind, unix_ms: u64) -> io::Result<()> {
        let blank @ Committed { position, .. } = self.next(Body::Blank);
        self.state.apply(&blank, &mut Consequences::default())?;
        let event = Event {
            position,
            unix_ms,
            doubt_ms: None,
            in_force: InForceStamp::default(),
            outcome: AuditOutcome::Rejected,
            kind,
            api_token: None,
        };
        self.trail_writer.record(vec![event.into()], position);
        Ok(())
    }
}

/// Gives a provider's request, if the trail lists its changes, each `leave` of `more` that it lacks.
fn add_to_providers(entry: &mut AuditEntry, mut more: Vec<Change>) {
    fn leaving(change: &Change) -> Option<[&str; 2]> {
        let Change::Leave { subject, group } = change else { return None };
        Some([subject, group])
    }
    if is_providers(entry) && entry.changes.len() == entry.change_count {
        let own = HashSet::<_>::from_iter(entry.changes.iter().map(leaving));
        more.retain(|it| !own.contains(&leaving(it)));
        entry.changes.append(&mut more);
        entry.change_count = entry.changes.len();
    }
}

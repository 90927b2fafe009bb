//! The state and the audit trail, as the body of a snapshot or a backup.

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, BufWriter, Read};
use std::sync::Arc;

use inforce_audit::Trail;
use inforce_ledger::{KeyAges, Ledger, Sources, Taken};
use inforce_log::{Extras, Founding, WriteSnapshot};
use inforce_protocol::{
    CertificateId, Head, LogPrefix, NodeAddress, NodeName, Origin, Position, Roster, Rosters,
    Scopes, Version,
};
use inforce_rights::Administrators;
use inforce_scim::{Amendment, Directory, LeftOut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::accounts::Accounts;
use super::capacity::Ceiling;
use super::enrolments::Enrolments;
use super::layers::Layers;
use super::mode::Mode;
use super::old_leavers::OldLeavers;
use super::repeats::{Repeats, SavedRepeats};
use super::shortfalls::Shortfalls;
use super::stage::{Guards, Staging};
use super::{At, FoundingKind, OnRecord, Source, State};

/// It saves a quarter of the bytes, and is quicker than the state is read. Level 1 saves 4% more, at a
/// quarter of the speed.
pub(crate) const COMPRESSION_LEVEL: i32 = -3;

/// Starts a frame of zstd. Releases 0.1 and 0.2 did not compress.
const COMPRESSED: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

/// All of the state but the ledger and the audit trail, which are large, and are streamed before it.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    version: Version,
    history: LogPrefix,
    replaced: Vec<Origin>,
    nodes: Vec<NodeAddress>,
    roster: Roster,
    rosters: Rosters,
    former_members: BTreeSet<NodeName>,
    mode: Mode,
    administrators: Arc<Administrators>,
    directory: Directory,
    revoked_certificates: Vec<CertificateId>,
    enrolments: Enrolments,
    accounts: Accounts,
    ceiling: Ceiling,
}

/// Follows the [`Snapshot`], except in one that release 0.1 wrote.
#[derive(Default, Serialize, Deserialize)]
pub struct Additions {
    founding_kind: FoundingKind,
    old_leavers: OldLeavers,
    repeats: SavedRepeats,
    sealed_keys: Option<KeyAges>,
    staging: Option<Staging>,
    last_change: Position,
}

/// Follows the [`Additions`], except in a snapshot that release 0.1 or 0.2 wrote.
#[derive(Default, Serialize, Deserialize)]
pub struct ThirdAdditions {
    staged_amendments: Vec<Amendment>,
    guards: Guards,
    latest: Option<At>,
    scopes: Arc<Scopes>,
    source: Option<Arc<Source>>,
    left_out: LeftOut,
    dropped_learners: Vec<NodeAddress>,
    shortfalls: Shortfalls,
}

/// Follows the [`ThirdAdditions`], except in a snapshot from before [`Version::FOURTH`].
#[derive(Default, Serialize, Deserialize)]
pub struct FourthAdditions {
    on_record: OnRecord,
    sources: Sources,
}

/// Follows the [`FourthAdditions`] from [`Version::FIFTH`] on. Until then a node must be able to go back
/// to release 0.4, which refuses a snapshot that goes on. So only the fifth edition may change these.
#[derive(Default, Serialize, Deserialize)]
pub struct FifthAdditions {
    source_marks: std::collections::BTreeMap<String, Arc<str>>,
    taken: Taken,
}

impl State {
    /// Pins the state, cheaply. `trail` gives the audit trail at the same position.
    pub fn snapshot(
        &self,
        trail: impl FnOnce() -> io::Result<Trail> + Send + 'static,
    ) -> WriteSnapshot {
        let ledger = self.ledger.snapshot();
        let rest = self.after_ledger(self.directory.clone(), trail);
        Box::new(move |out| {
            let mut out = BufWriter::new(zstd::Encoder::new(out, COMPRESSION_LEVEL)?);
            ledger.write(&mut out)?;
            rest(&mut out)?;
            out.into_inner()?.finish().map(drop)
        })
    }

    /// Pins what follows the ledger in a snapshot, with this `directory` in it.
    pub(crate) fn after_ledger(
        &self,
        directory: Directory,
        trail: impl FnOnce() -> io::Result<Trail> + Send + 'static,
    ) -> WriteSnapshot {
        let snapshot = Snapshot {
            version: self.version,
            history: self.head.history.clone(),
            replaced: self.head.membership.replaced.clone(),
            nodes: self.head.membership.nodes.clone(),
            roster: self.head.membership.roster.clone(),
            rosters: self.rosters.clone(),
            former_members: self.former_members.clone(),
            mode: self.mode,
            administrators: self.administrators.clone(),
            directory,
            revoked_certificates: self.revoked_certificates.clone(),
            enrolments: self.enrolments.clone(),
            accounts: self.accounts.clone(),
            ceiling: self.ceiling,
        };
        let additions = Additions {
            founding_kind: self.founding_kind,
            old_leavers: self.old_leavers,
            repeats: self.repeats.save(),
            sealed_keys: self.ledger.sealed_key_ages(),
            staging: self.staging.clone(),
            last_change: self.last_change,
        };
        let third = ThirdAdditions {
            staged_amendments: Vec::new(),
            guards: self.guards.clone(),
            shortfalls: self.shortfalls.clone(),
            dropped_learners: self.dropped_learners.clone(),
            latest: Some(self.latest),
            scopes: Arc::clone(&self.head.membership.scopes),
            source: self.source.clone(),
            left_out: self.directory.left_out.clone(),
        };
        let fourth = FourthAdditions {
            on_record: self.on_record.clone(),
            sources: self.ledger.sources().clone(),
        };
        let fifth = FifthAdditions {
            source_marks: self.ledger.sources().marks(),
            taken: self.ledger.taken().clone(),
        };
        debug_assert!(
            self.version >= Version::FIFTH
                || postcard::to_stdvec(&fifth) == postcard::to_stdvec(&FifthAdditions::default()),
            "an older edition has changed what only the fifth saves"
        );
        let fifth = (self.version >= Version::FIFTH).then_some(fifth);
        let staged_amendments = self.staged_amendments();
        Box::new(move |mut out| {
            trail()?.write(&mut out)?;
            let third = ThirdAdditions { staged_amendments: staged_amendments(), ..third };
            let parts = (snapshot, additions, third, fourth);
            postcard::to_io(&parts, &mut out).map_err(io::Error::other)?;
            if let Some(fifth) = fifth {
                postcard::to_io(&fifth, &mut out).map_err(io::Error::other)?;
            }
            Ok(())
        })
    }

    /// Reads what [`snapshot`](Self::snapshot) wrote, of a state that has no attachments.
    pub fn restore(from: impl Read, founding: Option<Founding>) -> io::Result<(Self, Trail)> {
        Self::restore_with(from, Extras { founding, ..Extras::default() })
    }

    /// The same for any state.
    pub fn restore_with(from: impl Read, extras: Extras) -> io::Result<(Self, Trail)> {
        let (mut state, trail) = Layers::default().restore(from, extras)?;
        state.ledger.drop_journal();
        Ok((state, trail))
    }

    /// Reads a snapshot that is not in [layers](crate::layers).
    pub(crate) fn read_whole(mut from: impl BufRead, extras: Extras) -> io::Result<(Self, Trail)> {
        if from.fill_buf()?.first() == COMPRESSED.first() {
            Self::read(BufReader::new(zstd::Decoder::with_buffer(from)?), extras)
        } else {
            Self::read(from, extras)
        }
    }

    fn read(mut from: impl BufRead, extras: Extras) -> io::Result<(Self, Trail)> {
        let ledger = Ledger::restore(&mut from).map_err(io::Error::other)?;
        Self::read_after_ledger(ledger, None, from, extras)
    }

    /// A `directory` takes the place of the one that is read.
    pub(crate) fn read_after_ledger(
        ledger: Ledger,
        directory: Option<Directory>,
        mut from: impl BufRead,
        Extras { founding, attachments }: Extras,
    ) -> io::Result<(Self, Trail)> {
        let trail = Trail::read(&mut from)?;
        let mut rest = Vec::new();
        from.read_to_end(&mut rest)?;
        let (snapshot, rest) =
            postcard::take_from_bytes::<Snapshot>(&rest).map_err(io::Error::other)?;
        let (additions, rest) = take_or_default::<Additions>(rest)?;
        let (third, rest) = take_or_default::<ThirdAdditions>(rest)?;
        let (fourth, rest) = take_or_default::<FourthAdditions>(rest)?;
        let (fifth, rest) = take_or_default::<FifthAdditions>(rest)?;
        if !rest.is_empty() {
            return Err(io::Error::other(
                "the snapshot goes on, so a newer release has written it",
            ));
        }

        let mut state = Self {
            head: Head { history: snapshot.history, ..Head::default() },
            rosters: snapshot.rosters,
            administrators: snapshot.administrators,
            directory: directory.unwrap_or(snapshot.directory),
            revoked_certificates: snapshot.revoked_certificates,
            mode: snapshot.mode,
            former_members: snapshot.former_members,
            enrolments: snapshot.enrolments,
            accounts: snapshot.accounts,
            founding_kind: additions.founding_kind,
            ceiling: snapshot.ceiling,
            old_leavers: additions.old_leavers,
            repeats: Repeats::restore(additions.repeats),
            staged_entry: additions.staging.as_ref().map(Staging::joined).unwrap_or_default(),
            staging: additions.staging,
            last_change: additions.last_change,
            guards: third.guards,
            shortfalls: third.shortfalls,
            dropped_learners: third.dropped_learners,
            source: third.source,
            on_record: fourth.on_record,
            ..Self::with(ledger, snapshot.version)
        };
        state.ledger.restore_sources(fourth.sources.with_marks(fifth.source_marks));
        state.ledger.restore_taken(fifth.taken);
        state.latest = third.latest.unwrap_or(state.latest);
        state.directory.left_out = third.left_out;
        state.enrolments.index_issuers();
        state.stage_amendments(&third.staged_amendments);
        state.adopt(additions.sealed_keys, attachments)?;
        state.set_membership(snapshot.nodes, snapshot.roster);
        state.replace(snapshot.replaced);
        state.set_scopes(third.scopes);
        if let Some(founding) = founding {
            state.begin_anew(founding);
        }
        Ok((state, trail))
    }
}

/// Reads a part that an earlier release's snapshot ends before.
fn take_or_default<T: Default + DeserializeOwned>(bytes: &[u8]) -> io::Result<(T, &[u8])> {
    match bytes {
        [] => Ok((T::default(), bytes)),
        _ => postcard::take_from_bytes(bytes).map_err(io::Error::other),
    }
}

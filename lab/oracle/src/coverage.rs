//! Counts what a run has seen, since one that never met a case proves nothing about it.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use strum::{IntoStaticStr, VariantNames};

use crate::step::{Change, Provision, Step};

/// How often each kind of change was accepted, and each kind of statement held.
#[derive(Debug, Default)]
pub struct Coverage(BTreeMap<&'static str, u64>);

/// A statement that was found true, or a situation in which one could have been false.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "seen: ")]
pub(crate) enum Seen {
    CheckAllowed,
    CheckDenied,
    CheckWithoutAnswer,
    PinnedCheck,
    LockedOutInCapitals,
    BlockedInCapitals,
    OverdueCheckRefused,
    FilteredRow,
    FilterDuringDeparture,
    OverdueFilterRefused,
    Refusal,
    SafeguardRefusal,
    ExpiryEndedAccess,
    ExpiryLiftedBlock,
    RemovalTookAccess,
    RemovalLeftWildcard,
    RemovalKeptLockout,
    JudgedBeforeSweep,
    JudgedDuringDeparture,
    WrittenDuringDeparture,
    ModelOverUnsweptTuples,
    TombstoneBlocked,
    TombstoneImported,
    CopyAllowed,
    BoundTuple,
    ResumeUndidSuspend,
    Newcomer,
    Unchanged,
    StillAllowed,
    StillDenied,
    NowAllowed,
    Unchecked,
    PeopleReached,
    ReachedNobody,
    RemovalVerified,
    RemovalUnverified,
    RemovalLetIn,
    ModelLetIn,
    OffboardedNobody,
    Missed,
    ListedGrant,
    ListedTuple,
    ListLeftOut,
    ListedObject,
    ListedUser,
    ExcludedUser,
    Impact,
    Profile,
    BecauseGranted,
    BecauseNotGranted,
    BecauseSuspended,
    BecauseRelated,
    BecauseExcluded,
    BecauseNotRelated,
    AuditEntryFound,
    TupleEffect,
    PastDiffered,
    ScimDocument,
    ScimRefusal,
    GlassBrokenInGrants,
    GlassBrokenInStore,
    GlassRefused,
    GlassRefusedForBlock,
}

/// The same, of what only a history with stages can meet.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "staged: ")]
pub(crate) enum SeenStaged {
    JudgedBetweenPieces,
    JudgedBeforeStageWasSwept,
    WrittenBetweenPieces,
    RestartBetweenPieces,
    ElectionBetweenPieces,
    Committed,
    Refused,
    CommitCameTooLate,
    OutOfFuel,
}

/// The same, for a history with scopes.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "scoped: ")]
pub(crate) enum SeenScoped {
    Changed,
    Allowed,
    OutOfScope,
    HiddenLockout,
    JudgedBehindScopedRelay,
}

impl Coverage {
    pub(crate) fn note(&mut self, what: impl Into<&'static str>) {
        self.count(what, 1);
    }

    pub(crate) fn note_if(&mut self, happened: bool, what: impl Into<&'static str>) {
        self.count(what, happened.into());
    }

    pub(crate) fn count(&mut self, what: impl Into<&'static str>, times: usize) {
        *self.0.entry(what.into()).or_default() += times as u64;
    }

    pub(crate) fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(what, times)| *self.0.entry(what).or_default() += times);
    }

    /// The kinds of change and of statement that never occurred.
    pub fn missing(&self) -> Vec<&'static str> {
        let mut kinds =
            [Step::VARIANTS, Change::VARIANTS, Provision::VARIANTS, Seen::VARIANTS].concat();
        kinds.retain(|kind| !["step: stage", "step: commit"].contains(kind));
        self.missing_of(kinds)
    }

    /// The same for what histories with stages are to meet.
    pub fn missing_of_stages(&self) -> Vec<&'static str> {
        self.missing_of(SeenStaged::VARIANTS.to_vec())
    }

    /// The same for histories with scopes.
    pub fn missing_of_scopes(&self) -> Vec<&'static str> {
        self.missing_of(SeenScoped::VARIANTS.to_vec())
    }

    pub(crate) fn missing_of(&self, kinds: Vec<&'static str>) -> Vec<&'static str> {
        kinds.into_iter().filter(|kind| self.0.get(kind).is_none_or(|&times| times == 0)).collect()
    }
}

impl Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, times)| writeln!(f, "{times:>14}  {what}"))
    }
}

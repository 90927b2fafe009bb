//! What runs have exercised. A batch in which any count is zero has proved too little.

use std::fmt;
use std::ops::AddAssign;

use strum::{EnumCount, IntoStaticStr, VariantArray};

use crate::Scene;

/// Something that happens in a run.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Count {
    Seeds,
    SeedsWithTheRealLedgerAndIndex,
    StormsWithARandomPolicy,
    SimulatedSeconds,
    Steps,
    Writes,
    Leases,
    LeasesFromRelays,
    LeasesFromRelaysThatTrustNoClock,
    EmptyLeases,
    PartialLeases,
    MovesToAnotherRelay,
    Vouches,
    ChecksAnswered,
    ChecksRefused,
    ChecksRacingAChange,
    ChecksRefusedWhileStale,
    StatesCompared,
    MessagesLost,
    MessagesRepeated,
    MessagesHeldBack,
    LinksCut,
    LinksClosed,
    Partitions,
    Pauses,
    PausesBetweenEffects,
    PausesInsideChecks,
    NodeStalls,
    NodeCrashes,
    PowerCuts,
    OldDisks,
    SnapshotsInstalled,
    Elections,
    RosterChanges,
    RosterChangesSettled,
    RelayCrashes,
    RelaysLeft,
    RelaysSuspended,
    PausesOfOneThreadOfARelay,
    HeadsDroppedByRelays,
    SitesCut,
    CacheSlowdowns,
    CacheCrashes,
    CachesLeft,
    PredecessorsClosed,
    CheckpointsLoaded,
    OverlappingRanges,
    RangesQueued,
    ReloadsAfterCompaction,
    Restores,
    HoldsReleased,
    ReloadsAfterRestore,
    SilentCachesWaitedOut,
    ShortLeasesWaitedOut,
    DeafenedCachesWaitedOut,
    SlowCachesPassedBy,
    FlappingCachesWaitedOut,
    CrashingCachesWaitedOut,
    DeafCachesPassedBy,
    DistantCachesThatNeverRefused,
    LaggingNodesPassedBy,
    SlowNodesShunned,
    DeadRelaysLeft,
    RelaysRestartedUnnoticed,
    CutSitesWaitedOut,
    HistoriesRestored,
    RestoresInterrupted,
    ForcedInits,
    Rehearsals,
    FoundingsOnLearners,
    FoundingsOnVoters,
    DisksPutBack,
    ServerDisksLost,
    PartitionsBetweenHistories,
    StaleAnswersThatNobodyCouldPrevent,
    ServersFrozen,
    NodesFrozen,
    RelaysFrozen,
    Migrations,
    Reverts,
    RelaysReverted,
    NodesReverted,
    RoundsConfirmed,
    ProofsByDatagram,
    DatagramsLost,
    DatagramsRepeated,
    DatagramsHeldBack,
    ChecksAnsweredByTheHostsClock,
    ChecksAnsweredByALeaseThatHadEnded,
    HoldsClosed,
    HoldsUnconfirmed,
    HoldsEndedForWantOfALease,
    OpenHoldsOnUnheardServers,
    OpenSessionsOnMissingServers,
    PassesThatARelayCouldNotFinish,
    ChecksProvedByWitnesses,
    NewNamesForLostWitnesses,
    WitnessesOnOneKernel,
    WitnessesStruck,
    ServersStruckBesideWitnesses,
    ServersStruckWithAWitness,
}

impl Count {
    /// The scene that must exercise it. The counts are listed in the order of the scenes.
    fn scene(self) -> Scene {
        if self < Self::HistoriesRestored {
            Scene::Storm
        } else if self < Self::ServersFrozen {
            Scene::Foundings
        } else if self < Self::HoldsClosed {
            Scene::Pauses
        } else if self < Self::PassesThatARelayCouldNotFinish {
            Scene::Holds
        } else if self < Self::ChecksProvedByWitnesses {
            Scene::Overload
        } else {
            Scene::Witnesses
        }
    }
}

/// How often each thing happened.
#[derive(Debug, PartialEq, Eq)]
pub struct Tally([u64; Count::COUNT]);

impl Tally {
    pub(crate) fn count(&mut self, what: Count) {
        self.add(what, 1);
    }

    pub(crate) fn add(&mut self, what: Count, times: u64) {
        self.0[what as usize] += times;
    }

    pub(crate) fn never_seen(&self, scenes: &[Scene]) -> Vec<String> {
        let rows = self.rows().zip(Count::VARIANTS);
        let missing =
            rows.filter(|((_, times), count)| *times == 0 && scenes.contains(&count.scene()));
        missing.map(|((what, _), _)| what).collect()
    }

    /// Reads what was displayed.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let times = text.lines().map(|row| row.split_whitespace().next()?.parse().ok());
        Some(Self(times.collect::<Option<Vec<_>>>()?.try_into().ok()?))
    }

    fn rows(&self) -> impl Iterator<Item = (String, u64)> {
        Count::VARIANTS.iter().map(|what| <&str>::from(what).replace('-', " ")).zip(self.0)
    }
}

impl Default for Tally {
    fn default() -> Self {
        Self([0; Count::COUNT])
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, times)| *sum += times);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rows().try_for_each(|(what, times)| writeln!(f, "{times:>14}  {what}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A short batch leaves the rare counts at zero, so no comparison of batches shows this.
    #[test]
    fn every_count_is_passed_on_by_a_process_and_added_up() {
        let of = |times: u64| Tally(std::array::from_fn(|nth| (nth as u64 + 1) * times));
        let mut sum = Tally::parse(&of(1).to_string()).unwrap();
        sum += Tally::parse(&of(1 << 50).to_string()).unwrap();
        assert_eq!(sum, of(1 + (1 << 50)));
    }
}

//! What a seed decides before its run begins.
//!
//! Each run leaves some faults out altogether and overdoes others. A fixed mixture would keep the
//! cluster too broken to reach the states in which the rare races lie.

use std::time::Duration;

use inforce_protocol::LeaseLength;
use strum::VariantArray;

use crate::clock::ms;
use crate::dice::Dice;
use crate::party::ServerId;

/// No fault outlasts this. It is longer than any lease, and than a node's silence after a start.
pub(crate) const LONGEST_FAULT: Duration = ms(3_000);

const LEASES_MS: [u64; 7] = [100, 250, 500, 500, 1_000, 2_000, 2_000];

/// What a run is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Scene {
    /// Faults of processes and links, in one cluster.
    Storm,
    /// The same, while operators restore and rehearse, and old nodes run on.
    Foundings,
    /// The same as the first, on virtual machines that are paused, moved and put back to snapshots.
    Pauses,
    /// The same as the first, while servers have holds. Only every third seed has it.
    Holds,
    /// The same as the first, with up to 250 caches, whose relays run short of CPU time. Only every
    /// hundredth seed has it.
    Overload,
    /// A site whose relays witness the time, while they and a server are paused and put back to
    /// snapshots. Only every tenth seed has it.
    Witnesses,
}

impl Scene {
    /// Every scene.
    pub const ALL: &[Self] = Self::VARIANTS;
}

/// How leases are decided in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub(crate) enum Regime {
    /// Each server asks for a length of its own, and the grantors have the product's policy.
    Fixed,
    /// Most servers' leases adapt.
    Adaptive,
    /// Fixed leases, but nodes and relays grant any length and any floor, at random. Nothing need make
    /// progress, but every promise must hold: that shows that none of them rests on the policy.
    FixedWithRandomPolicy,
    /// The same with adaptive leases.
    AdaptiveWithRandomPolicy,
}

impl Regime {
    fn has_fixed_leases(self) -> bool {
        matches!(self, Self::Fixed | Self::FixedWithRandomPolicy)
    }

    pub(crate) fn has_random_policy(self) -> bool {
        matches!(self, Self::FixedWithRandomPolicy | Self::AdaptiveWithRandomPolicy)
    }
}

/// One run's cluster and faults.
#[derive(Debug)]
pub(crate) struct Plan {
    pub(crate) scene: Scene,
    pub(crate) regime: Regime,
    pub(crate) nodes: usize,
    /// For each server, its fixed lease if it has one.
    pub(crate) leases: Vec<Option<LeaseLength>>,
    /// The sites that have relays of their own.
    pub(crate) sites: Vec<Site>,
    /// For each server, its site if it is in one of those.
    pub(crate) homes: Vec<Option<usize>>,
    /// Whether the relays inside the nodes trust their clocks.
    pub(crate) nodes_trust_clocks: bool,
    /// How many ranges a node or a relay keeps.
    pub(crate) window: usize,
    /// Whether the log carries the product's ledger and index, which cost more than a word of bits.
    pub(crate) real_index: bool,
    pub(crate) storm: Duration,
    pub(crate) weather: Weather,
    /// What may strike, each as often as it is listed.
    pub(crate) faults: Vec<Fault>,
    pub(crate) fault_gap: Duration,
    /// Whether the cluster is put back to an older state during the storm (H1).
    pub(crate) restored: bool,
    pub(crate) has_holds: bool,
    /// Whether writes stop with the storm, so that recovery cannot lean on them.
    pub(crate) recovers_idle: bool,
    pub(crate) drill: Option<Drill>,
}

/// A place with relays apart from the nodes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Site {
    pub(crate) relays: usize,
    pub(crate) trusts_clocks: bool,
    /// One way, to anywhere else.
    pub(crate) distance: Duration,
}

/// The conditions that hold everywhere. Times are upper limits, and the rest are probabilities.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Weather {
    pub(crate) write_gap: Duration,
    pub(crate) latency: Duration,
    /// For a node to learn of a commit, and for a cache to apply a range.
    pub(crate) lag: Duration,
    pub(crate) loss: f64,
    pub(crate) duplication: f64,
    /// That a message is held back while later ones overtake it.
    pub(crate) straggling: f64,
    /// That a cache is paused between two effects, or a worker inside a check.
    pub(crate) pausing: f64,
}

/// A fault that strikes at one moment.
#[derive(Clone, Copy, Debug, VariantArray)]
pub(crate) enum Fault {
    CutLink,
    Isolate,
    Partition,
    CloseLink,
    PauseNode,
    PauseCache,
    PauseRelay,
    SuspendRelay,
    CrashRelay,
    StopRelay,
    CutSite,
    StallNode,
    SlowCache,
    CrashNode,
    CrashCache,
    StopCache,
    PowerCut,
    Election,
    ChangeRoster,
}

/// One member misbehaves in an otherwise healthy cluster, which must work around it.
#[derive(Clone, Copy, Debug, VariantArray)]
pub(crate) enum Drill {
    SilentCache,
    DeafenedCache,
    SlowCache,
    FlappingCache,
    CrashingCache,
    DeafCache,
    DistantCache,
    LaggingNode,
    SlowNode,
    DeadRelay,
    RestartedRelay,
    CutSite,
}

impl Plan {
    pub(crate) fn draw(scene: Scene, regime: Regime, dice: &mut Dice) -> Self {
        let servers = dice.within(1..ServerId::FEW + 1);
        let usual = dice.pick(&LEASES_MS);
        let mixed = dice.chance(0.3);
        let mut lease = || {
            let length =
                LeaseLength::clamped(ms(if mixed { dice.pick(&LEASES_MS) } else { usual }));
            (regime.has_fixed_leases() || mixed && dice.chance(0.5)).then_some(length)
        };
        let leases = (0..servers).map(|_| lease()).collect();
        let sites = Vec::from_iter((0..dice.pick(&[0, 0, 1, 2])).map(|_| Site::draw(dice)));
        let home = |_| Some(dice.within(0..sites.len() + 1)).filter(|&site| site < sites.len());
        let homes = (0..servers).map(home).collect();
        let mut faults = vec![Fault::Election];
        for &fault in Fault::VARIANTS {
            faults.extend(std::iter::repeat_n(fault, dice.pick(&[0, 0, 1, 4])));
        }
        Self {
            scene,
            regime,
            nodes: dice.pick(&[3, 3, 5]),
            leases,
            sites,
            homes,
            // A node that is paused with its clock cannot trust it.
            nodes_trust_clocks: dice.chance(0.7) && scene != Scene::Pauses,
            window: dice.pick(&[8, 32, 1_000]),
            real_index: dice.chance(0.1),
            storm: ms(4_000) + dice.up_to(ms(6_000)),
            weather: Weather::draw(dice),
            faults,
            fault_gap: ms(dice.pick(&[200, 600, 2_000])),
            restored: dice.chance(0.15),
            has_holds: false,
            recovers_idle: dice.chance(0.5),
            // A cache is judged against its peers, so a drill needs some.
            drill: (servers > 1 && dice.chance(0.2)).then(|| dice.pick(Drill::VARIANTS)),
        }
    }
}

impl Site {
    fn draw(dice: &mut Dice) -> Self {
        Self {
            relays: dice.pick(&[1, 2, 2]),
            trusts_clocks: dice.chance(0.6),
            distance: ms(dice.pick(&[0, 0, 10, 75])),
        }
    }
}

impl Weather {
    pub(crate) const CALM: Self = Self {
        write_gap: ms(200),
        latency: ms(1),
        lag: ms(2),
        loss: 0.0,
        duplication: 0.0,
        straggling: 0.0,
        pausing: 0.0,
    };

    fn draw(dice: &mut Dice) -> Self {
        Self {
            write_gap: ms(dice.pick(&[60, 200, 200, 1_500])),
            latency: ms(dice.pick(&[1, 1, 10, 60])),
            lag: ms(dice.pick(&[2, 2, 30, 300])),
            loss: dice.pick(&[0.0, 0.0, 0.01, 0.1]),
            duplication: dice.pick(&[0.0, 0.0, 0.02, 0.2]),
            straggling: dice.pick(&[0.0, 0.0, 0.01, 0.1]),
            pausing: dice.pick(&[0.0, 0.0, 0.002, 0.02]),
        }
    }
}

//! G2: how every node knows that a plan is current when its last entry comes, although other entries
//! never stop.
//!
//! From its fork on, only the leader holds each entry against what a plan has read. Once the plan is
//! made, the leader logs those reads as a *guard*. From there on every node does the same, and drops
//! the guard if an entry meets it. The last entry has a [`Premise`], which names the guard and the
//! position up to which the leader has looked. If the two stretches meet, nothing was missed.

use std::collections::BTreeMap;
use std::sync::Arc;

use inforce_ledger::{EarlierStores, ReadSet, ReadSetPart, Topic, Watch};
use inforce_protocol::Position;
use inforce_rights::Administrators;
use inforce_scim::Directory;
use serde::{Deserialize, Serialize};

use crate::State;

/// By the log's clock. A guard whose last entry has not come by then has lost its job.
const GUARD_SECONDS: u32 = 30;

/// An entry that makes more amendments to the directory is taken to meet any reads.
const MAX_COMPARED_AMENDMENTS: usize = 5_000;

/// By the ids of their jobs.
pub(crate) type Guards = BTreeMap<u64, Guard>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Guard {
    reads: ReadSet,
    /// Where and when its last part came.
    since: Position,
    log_seconds: u32,
}

/// What must hold for a plan's last entry to apply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Premise {
    pub(super) job: u64,
    /// That of the plan's reads.
    pub(super) digest: u64,
    /// Up to here, no entry has met them.
    pub(super) as_of: Position,
    pub(super) standing: Standing,
}

/// What a verdict depends on that changes too gradually for any one entry to be blamed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Standing {
    sender: String,
    /// The most that their request can add to the state.
    most_growth: u64,
    mode: [bool; 2],
    directory: [bool; 3],
    room: [bool; 7],
}

/// Whose rights a plan has read, or an entry has changed.
pub(super) enum RightsOf<'a> {
    Administrator(&'a str),
    AnyProvisioner,
    Anybody,
}

impl From<RightsOf<'_>> for Topic {
    fn from(rights: RightsOf<'_>) -> Self {
        match rights {
            RightsOf::Administrator(name) => Self::of("rights", name),
            RightsOf::AnyProvisioner => Self::of("provisioners", ""),
            RightsOf::Anybody => Self::of("administrators", ""),
        }
    }
}

/// The state just before an entry, apart from the index, which tells of its own changes.
pub(crate) struct Earlier {
    directory: Directory,
    administrators: Arc<Administrators>,
    stores: EarlierStores,
    for_guards: Option<Watch>,
}

impl State {
    /// Adds a part to the guard of `job`. A first part replaces that of its earlier plan.
    pub(super) fn extend_guard(
        &mut self,
        at: Position,
        job: u64,
        is_first: bool,
        part: ReadSetPart,
    ) {
        let earlier = self.guards.remove(&job).filter(|_| !is_first);
        let mut reads = earlier.map(|it| it.reads).unwrap_or_default();
        reads.push(part);
        self.guards.insert(job, Guard { reads, since: at, log_seconds: self.ledger.log_seconds() });
    }

    /// Whether the plan that has this `premise` would come out the same now. It uses up the guard.
    pub(crate) fn confirm(&mut self, Premise { job, digest, as_of, standing }: &Premise) -> bool {
        self.guards.remove(job).is_some_and(|it| it.reads.digest() == *digest && it.since <= *as_of)
            && self.standing(&standing.sender, standing.most_growth) == *standing
    }

    pub(super) fn standing(&self, sender: &str, most_growth: u64) -> Standing {
        let is_full = self.size().of_directory().is_full();
        Standing {
            sender: sender.to_owned(),
            most_growth,
            mode: [self.mode.held, self.mode.sealed],
            directory: [self.directory.is_in_use(), self.directory.size() > 0, is_full],
            room: self.room_for(sender, most_growth),
        }
    }

    /// There is none unless somebody must hear what the next entry changes.
    pub(crate) fn before_entry(&mut self) -> Option<Earlier> {
        let for_guards = (!self.guards.is_empty()).then(|| self.ledger.watch());
        (self.ledger.is_watched() || self.staged_directory().is_some()).then(|| Earlier {
            directory: self.directory.clone(),
            administrators: self.administrators.clone(),
            stores: self.ledger.remember_stores(),
            for_guards,
        })
    }

    /// Tells the staged directory, the leader's watches and the guards what an entry has changed.
    pub(crate) fn after_entry(&mut self, earlier: &Earlier) {
        let is_mirrored = self.staged_directory().is_some();
        let most = if is_mirrored { usize::MAX } else { MAX_COMPARED_AMENDMENTS + 1 };
        let amendments =
            Vec::from_iter(earlier.directory.amendments_to(&self.directory).take(most));
        if let Some(staged) = self.staged_directory() {
            amendments.iter().for_each(|it| staged.amend(it));
        }
        if amendments.len() > MAX_COMPARED_AMENDMENTS {
            self.ledger.touch([Topic::ANYTHING]);
        } else {
            self.ledger.touch(amendments.iter().flat_map(|it| earlier.directory.topics_of(it)));
        }
        self.ledger.touch_stores(&earlier.stores);
        if !Arc::ptr_eq(&earlier.administrators, &self.administrators) {
            self.ledger.touch(rights_lacking(&earlier.administrators, &self.administrators));
            self.ledger.touch(rights_lacking(&self.administrators, &earlier.administrators));
        }
        if let Some(touched) = earlier.for_guards.as_ref().map(Watch::take) {
            let oldest = self.ledger.log_seconds().saturating_sub(GUARD_SECONDS);
            self.guards.retain(|_, it| it.log_seconds >= oldest && !it.reads.meets(&touched));
        }
    }
}

/// The rights that `one` has, and `other` does not have alike.
fn rights_lacking(one: &Administrators, other: &Administrators) -> impl Iterator<Item = Topic> {
    let differing = one.all().filter(|&(name, rights)| other.rights(name) != Some(rights));
    let topics = differing.flat_map(|(name, rights)| {
        let provisioner = rights.provision.then_some(RightsOf::AnyProvisioner);
        [RightsOf::Administrator(name), RightsOf::Anybody].into_iter().chain(provisioner)
    });
    topics.map(Topic::from)
}

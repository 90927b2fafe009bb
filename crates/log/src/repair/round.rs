//! One round of reports: which history the node follows (D8), and who is a witness of it (D1).

use std::collections::{BTreeMap, BTreeSet};

use inforce_protocol::NodeName;

use super::Report;
use super::report::Electorate;
use crate::Standing;
use crate::disk::Integrity::{self, Intact, KnownBad, Parked, Torn, Unknown};
use crate::history::HistoryId;

/// What a node knows after it has asked its peers once.
pub(super) struct Round<'a> {
    pub(super) name: NodeName,
    pub(super) own: &'a Report,
    pub(super) heard: &'a BTreeMap<NodeName, Report>,
    /// The other nodes that the operator has named.
    pub(super) seeds: &'a BTreeSet<NodeName>,
}

impl Round<'_> {
    /// The history that the node is to take part in, if it has heard of one.
    pub(super) fn history(&self) -> Option<HistoryId> {
        let invited = self.own.joins.filter(|it| match self.own.history {
            None => self.kin(*it).next().is_some(),
            // Or whoever may ask it to join could hand it a history of their own making.
            Some(_) => self.latest_among(&self.own.electorate) == Some(*it),
        });
        match self.own.history {
            _ if invited.is_some() => invited,
            None => self.history_to_copy(),
            Some(own) => self.parked_for(self.own).or_else(|| self.successor_of(own)).or(Some(own)),
        }
    }

    /// The reports of the peers that hold `history`.
    pub(super) fn kin(&self, history: HistoryId) -> impl Iterator<Item = (&NodeName, &Report)> {
        self.heard.iter().filter(move |(_, it)| it.history == Some(history))
    }

    /// The voters by the highest log of `history`, which [`Self::history`] has returned.
    pub(super) fn electorate(&self, history: HistoryId) -> &Electorate {
        let logs = self.all().filter(|it| it.history == Some(history));
        &logs.max_by_key(|it| it.last).unwrap_or(self.own).electorate
    }

    /// The voters that cannot tell what they have promised in `history`.
    pub(super) fn non_witnesses(&self, history: HistoryId) -> BTreeSet<NodeName> {
        let voters = || self.electorate(history).voters.keys();
        let is_any_absent = voters().any(|name| self.report_of(name).is_none());
        let is_none = |name: &&NodeName| match self.integrity_in(history, name) {
            Intact | Unknown | Parked => false,
            Torn => is_any_absent,
            KnownBad => true,
        };
        voters().filter(is_none).copied().collect()
    }

    /// Whether a majority may have done something that no witness shows. Its disks may all be those
    /// of non-witnesses, and the one that is old with no watermark to show it.
    fn may_hide_majority(&self, history: HistoryId) -> bool {
        let electorate = self.electorate(history);
        let lacking = self.non_witnesses(history);
        let may_hide_change = |old: &NodeName| {
            (lacking.contains(old) || matches!(self.integrity_in(history, old), Unknown | Torn))
                && electorate.could_commit(|name| name == old || lacking.contains(name))
        };
        electorate.voters.keys().any(may_hide_change)
    }

    /// A peer whose history a skip or a forced excuse has made of this one, if a majority may have
    /// gone over to it unseen.
    pub(super) fn possible_heir(&self, history: HistoryId) -> Option<NodeName> {
        let is_heir = |it: &Report| it.history.is_some_and(|it| it.descends_from(history));
        let (heir, _) = self.rivals(history).find(|(_, it)| is_heir(it))?;
        self.may_hide_majority(history).then_some(*heir)
    }

    /// The seeds that may be voters without any witness knowing it, and do not show otherwise.
    pub(super) fn possible_voters(&self, history: HistoryId) -> BTreeSet<NodeName> {
        if !self.may_hide_majority(history) {
            return BTreeSet::new();
        }
        let electorate = self.electorate(history);
        let others = self.seeds.iter().filter(|name| !electorate.voters.contains_key(name));
        let is_open =
            |name: &&NodeName| self.heard.get(name).is_none_or(|it| self.is_rival(it, history));
        others.filter(is_open).copied().collect()
    }

    /// The peers that hold another history than `history`, in which this node votes.
    pub(super) fn rivals(&self, history: HistoryId) -> impl Iterator<Item = (&NodeName, &Report)> {
        self.heard.iter().filter(move |(_, it)| self.is_rival(it, history))
    }

    /// The leader of another history that most voters of `history` hold, whether or not it names this node.
    pub(super) fn leader_of_most(&self, history: HistoryId) -> Option<NodeName> {
        let is_held_by_most = |other: HistoryId| {
            let holds = |name: &NodeName| self.kin(other).any(|(it, _)| it == name);
            other != history && self.electorate(history).has_majority(holds)
        };
        let mut leaders = self.heard.iter().filter(|(_, it)| it.leads);
        leaders.find(|(_, it)| it.history.is_some_and(is_held_by_most)).map(|(name, _)| *name)
    }

    /// What has become of the history on the node's own disk.
    pub(super) fn standing(&self) -> Standing {
        let Some(own) = self.own.history else { return Standing::Unknown };
        let most_hold = |history: HistoryId| {
            let holds = |name: &NodeName| self.report_of(name).and_then(|it| it.history);
            self.own.electorate.has_majority(|name| holds(name) == Some(history))
        };
        let mut others = self.rivals(own).filter_map(|(_, it)| it.history);
        if most_hold(own) {
            Standing::Upheld
        } else if others.any(|it| it > own && most_hold(it)) {
            Standing::Outvoted
        } else {
            Standing::Unknown
        }
    }

    fn is_rival(&self, peer: &Report, history: HistoryId) -> bool {
        peer.history != Some(history) && peer.electorate.voters.contains_key(&self.name)
    }

    /// What the disk of `name` is worth as a record of its promises in `history`.
    fn integrity_in(&self, history: HistoryId, name: &NodeName) -> Integrity {
        let Some(report) = self.report_of(name) else { return KnownBad };
        let is_superseded = || self.heir(history).is_some();
        if report.joins == Some(history) {
            // It was asked to join in this very run, and so has promised nothing yet.
            Intact
        } else if (report.joins.is_some() || report.integrity == Parked) && is_superseded() {
            KnownBad
        } else if report.history == Some(history) || self.parked_for(report) == Some(history) {
            report.integrity
        } else {
            KnownBad
        }
    }

    /// An empty node prefers a history that names it. One that is yet to be added takes what most
    /// of its seeds hold, and never a stray node's word alone.
    fn history_to_copy(&self) -> Option<HistoryId> {
        let rank = |history| {
            let electorates = || self.kin(history).map(|(_, it)| &it.electorate);
            let votes = electorates().any(|it| it.voters.contains_key(&self.name));
            let learns = electorates().any(|it| it.members.contains(&self.name));
            let seeds = self.kin(history).filter(|(name, _)| self.seeds.contains(name)).count();
            (votes || learns || seeds > self.seeds.len() / 2)
                .then(|| (votes, learns, self.kin(history).count(), history))
        };
        let ranks = self.heard.values().filter_map(|it| rank(it.history?));
        ranks.max().map(|(.., history)| history)
    }

    /// A later history whose leader names this node as a voter, if `own` has no majority left.
    /// An absent voter counts for as long as the operator names it.
    fn successor_of(&self, own: HistoryId) -> Option<HistoryId> {
        let may_remain = |name: &NodeName| match self.report_of(name) {
            Some(report) => report.history == Some(own),
            None => self.seeds.contains(name),
        };
        let leaders = self.rivals(own).filter(|(_, it)| it.leads);
        let later = leaders.filter_map(|(_, it)| it.history).filter(|it| *it > own).max();
        later.filter(|_| !self.electorate(own).has_majority(may_remain))
    }

    /// D10: the history that a parked node gives up its log for. One that has not run may be left
    /// over from an interrupted command, so the node must have voted for it, and in no later term.
    fn parked_for(&self, node: &Report) -> Option<HistoryId> {
        let old = node.history.filter(|_| node.integrity == Parked)?;
        let Report { history, last, .. } = self.heir(old)?;
        let is_missed = |heir: &HistoryId, log: &Report| {
            log.history.is_some_and(|it| heir.may_have_missed(it, log.last))
        };
        let history = history.filter(|it| it.has_run(*last) || it.generation == node.term);
        history.filter(|it| !self.relatives(old).any(|log| is_missed(it, log)))
    }

    /// The highest log of the lineage among the voters of `old`, if that is of a later history. One
    /// that has gone on since a founding is above it (D10).
    fn heir(&self, old: HistoryId) -> Option<&Report> {
        let highest = self.relatives(old).max_by_key(|it| it.last)?;
        highest.history?.descends_from(old).then_some(highest)
    }

    /// The logs of the lineage among the voters of `history`.
    fn relatives(&self, history: HistoryId) -> impl Iterator<Item = &Report> {
        let voters = self.electorate(history).voters.keys().filter_map(|name| self.report_of(name));
        let is_related =
            move |it: &&Report| it.history.is_some_and(|it| it.shares_lineage(history));
        voters.chain([self.own]).filter(is_related)
    }

    fn latest_among(&self, electorate: &Electorate) -> Option<HistoryId> {
        let voters = electorate.voters.keys().filter_map(|name| self.report_of(name));
        voters.chain([self.own]).filter_map(|it| it.history).max()
    }

    fn report_of(&self, name: &NodeName) -> Option<&Report> {
        if *name == self.name { Some(self.own) } else { self.heard.get(name) }
    }

    fn all(&self) -> impl Iterator<Item = &Report> {
        [self.own].into_iter().chain(self.heard.values())
    }
}

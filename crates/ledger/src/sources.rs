//! Which source owns which relations, and which of its feeds may write them.
//!
//! A feed begins with a *claim*, which names the relations, and is known from then on by that claim's
//! position. Each of its requests starts with an *advance*, which names its claim and says how far the
//! request takes it in the database's log. So the cursor commits with the changes. An advance under an
//! older claim, or to an older place, is refused with its whole request: a feed that was frozen, or a
//! request that was held up, can undo nothing. No other request may change a tuple of those relations.
//! An offboarding still removes them, and its receipt says that the source may bring them back.

use std::collections::BTreeMap;
use std::sync::Arc;

use inforce_api::{Name, SourceRelations};
use inforce_index::Id;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::objection::unless;
use crate::stores::Stores;
use crate::{Edition, Hazard, Ledger, Objection, Op, Pin, Topic, TupleKey};

/// Every write of a tuple is held against them all.
pub const MAX_SOURCES: usize = 64;

/// A change to a source. The order of the variants is part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`Change` explains each one")]
pub enum SourceOp<'a> {
    Claim { store: &'a str, relations: Vec<&'a str>, mapping: Option<&'a str> },
    Advance { claim: Position, lsn: u64 },
    Drop,
    MarkedAdvance { claim: Position, lsn: u64, mark: &'a str },
}

impl SourceOp<'_> {
    /// Whether a request that starts with it is a feed's.
    pub fn is_advance(&self) -> bool {
        matches!(self, Self::Advance { .. } | Self::MarkedAdvance { .. })
    }
}

/// Every source, by name. Clones are cheap.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sources(Arc<BTreeMap<String, Source>>);

/// What the log knows of a source.
#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    /// Its store's id.
    pub store: Arc<str>,
    /// As `type#relation`.
    pub relations: Arc<[String]>,
    /// The digest of its feeds' file. A feed with an older one would leave some rows unfollowed.
    pub mapping: Option<Arc<str>>,
    /// The position of the newest claim.
    pub claim: Position,
    /// The last advance under that.
    pub lsn: Option<u64>,
    /// Where its tuples are in the database's history, as a feed spells that. A snapshot has it apart.
    #[serde(skip)]
    pub mark: Option<Arc<str>>,
}

impl Source {
    /// Whether it owns this relation on this type of object, or on the type of this object.
    pub fn owns(&self, object: &str, relation: &str) -> bool {
        let kind = object.split_once(':').map_or(object, |(kind, _)| kind);
        self.relations.iter().any(|it| it.split_once('#') == Some((kind, relation)))
    }
}

impl Sources {
    /// The source of this name.
    pub fn get(&self, name: &str) -> Option<&Source> {
        self.0.get(name)
    }

    /// All of them, by name.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Source)> {
        self.0.iter().map(|(name, source)| (name.as_str(), source))
    }

    /// The mark of each source that has one.
    pub fn marks(&self) -> BTreeMap<String, Arc<str>> {
        self.iter().filter_map(|(name, it)| Some((name.to_owned(), it.mark.clone()?))).collect()
    }

    /// Gives them back the [marks](Self::marks) that a snapshot has apart.
    #[must_use]
    pub fn with_marks(mut self, mut marks: BTreeMap<String, Arc<str>>) -> Self {
        Arc::make_mut(&mut self.0).iter_mut().for_each(|(name, it)| it.mark = marks.remove(name));
        self
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The name of the source that owns `relation`, spelled `type#relation`, in the store of this id.
    pub(crate) fn owner(&self, store: &str, relation: &str) -> Option<&str> {
        let owns =
            |it: &Source| *it.store == *store && it.relations.iter().any(|it| it == relation);
        self.iter().find(|(_, it)| owns(it)).map(|(name, _)| name)
    }

    pub(crate) fn owner_of(&self, tuple: TupleKey<'_>, stores: &Stores) -> Option<&str> {
        let is_its_store =
            |it: &Source| stores.find(tuple.store).is_some_and(|s| s.id == *it.store);
        let owns = |it: &Source| it.owns(tuple.object, tuple.relation) && is_its_store(it);
        self.iter().find(|(_, it)| owns(it)).map(|(name, _)| name)
    }
}

impl Ledger {
    /// The sources, which a [snapshot](Self::snapshot) leaves out.
    pub fn sources(&self) -> &Sources {
        &self.sources
    }

    /// Gives a ledger that has been restored its sources.
    pub fn restore_sources(&mut self, sources: Sources) {
        self.sources = sources;
    }

    /// The first of `changes` that breaks a rule of sources. If it `overrules` them, a request may
    /// change their tuples.
    pub fn objection_of_sources(&self, changes: &[Op<'_>], overrules: bool) -> Option<Objection> {
        let feed = match changes.first() {
            Some(&Op::Source { source, ref op }) if op.is_advance() => Some(source),
            _ => None,
        };
        let judge = |nth: usize, change: &Op<'_>| match (change, change.tuple()) {
            (Op::Source { source, op }, _) => {
                unless(nth > 0 || (feed.is_none() && changes.len() > 1), Hazard::SourceMisplaced)?;
                self.may_change_source(source, op)
            }
            (_, tuple) => {
                let owner = tuple.and_then(|it| self.sources.owner_of(it, &self.stores));
                unless(feed.is_some() && owner != feed, Hazard::BeyondSource)?;
                unless(owner != feed && !overrules, Hazard::Sourced)
            }
        };
        let objection = |(nth, change)| {
            Some(Objection { hazard: judge(nth, change).err()?, change: nth as u32 })
        };
        changes.iter().enumerate().find_map(objection)
    }

    /// The same for the advance that a request may start with, which no plan can vouch for.
    pub fn objection_to_advance(&self, first: Option<&Op<'_>>) -> Option<Objection> {
        let Some(Op::Source { source, op }) = first else { return None };
        Some(Objection { hazard: self.may_change_source(source, op).err()?, change: 0 })
    }

    fn may_change_source(&self, name: &str, op: &SourceOp<'_>) -> Result<(), Hazard> {
        unless(self.edition < Edition::Fourth, Hazard::NoSource)?;
        let source = self.sources.get(name);
        match *op {
            SourceOp::MarkedAdvance { .. } if self.edition < Edition::Fifth => {
                Err(Hazard::NoSource)
            }
            SourceOp::Advance { claim, lsn } | SourceOp::MarkedAdvance { claim, lsn, .. } => {
                let is_current = |it: &Source| it.claim == claim && it.lsn <= Some(lsn);
                unless(!source.is_some_and(is_current), Hazard::StaleCursor)
            }
            SourceOp::Drop => unless(source.is_none(), Hazard::NoSource),
            SourceOp::Claim { store, ref relations, mapping } => {
                let store = self.stores.find(store).ok_or(Hazard::NoStoreForSource)?;
                let is_full = source.is_none() && self.sources.0.len() >= MAX_SOURCES;
                unless(is_full, Hazard::TooManySources)?;
                let is_same = |it: &Source| {
                    *it.store == *store.id
                        && *it.relations == **relations
                        && it.mapping.as_deref() == mapping
                };
                unless(!source.is_none_or(is_same), Hazard::OtherMapping)?;
                unless(relations.is_empty(), Hazard::CannotSource)?;
                relations.iter().try_for_each(|relation| {
                    let owner = self.sources.owner(&store.id, relation);
                    unless(owner.is_some_and(|it| it != name), Hazard::Sourced)?;
                    let is_kept = |id: u32| {
                        !self.stores.labels[&id].is_supplied
                            && !self.stores.is_bound(Id(store.stored_label(id)))
                    };
                    let mut labels = self.stores.labels_of(store, relation).peekable();
                    unless(labels.peek().is_none() || !labels.all(is_kept), Hazard::CannotSource)
                })
            }
        }
    }

    /// Takes note of the `first` change of a request that has just been applied.
    pub fn follow_sources(&mut self, first: Option<&Op<'_>>) {
        let claim = self.position();
        match first {
            Some(&Op::Source { source, op: SourceOp::Advance { lsn, .. } }) => {
                let source = Arc::make_mut(&mut self.sources.0).get_mut(source);
                source.into_iter().for_each(|it| it.lsn = Some(lsn));
            }
            Some(&Op::Source { source, op: SourceOp::MarkedAdvance { lsn, mark, .. } }) => {
                if let Some(source) = Arc::make_mut(&mut self.sources.0).get_mut(source) {
                    source.lsn = Some(lsn);
                    source.mark = Some(mark.into());
                }
            }
            Some(&Op::Source { source, op: SourceOp::Claim { store, ref relations, mapping } }) => {
                let Some(store) = self.store_id(store).map(Arc::from) else { return };
                let relations = relations.iter().map(|&it| it.to_owned()).collect();
                let mapping = mapping.map(Arc::from);
                let mark = self.sources.get(source).and_then(|it| it.mark.clone());
                let new = Source { store, relations, mapping, claim, lsn: None, mark };
                if Arc::make_mut(&mut self.sources.0).insert(source.into(), new).is_none() {
                    self.touch([Topic::ANYTHING]);
                }
            }
            Some(&Op::Source { source, op: SourceOp::Drop }) => {
                Arc::make_mut(&mut self.sources.0).remove(source);
                self.touch([Topic::ANYTHING]);
            }
            Some(Op::DeleteStore { .. }) if !self.sources.is_empty() => {
                let stores = &self.stores.by_id;
                Arc::make_mut(&mut self.sources.0).retain(|_, it| stores.contains_key(&*it.store));
            }
            _ => {}
        }
        self.forget_compared();
    }

    /// Whether `changes` are a feed's, under rules that let it do more than its scope would.
    pub(crate) fn are_feeds(&self, changes: &[Op<'_>]) -> bool {
        self.edition >= Edition::Fifth && matches!(changes.first(), Some(Op::Source { .. }))
    }

    /// Whether `changes` are a feed's, and a tombstone of `tuple` would mark no label as able to deny.
    pub fn is_feeds_tombstone(&self, changes: &[Op<'_>], tuple: TupleKey<'_>) -> bool {
        let home = || self.stores.home(self.index.view(), tuple);
        self.are_feeds(changes) && home().is_some_and(|it| self.stores.labels[&it.label.0].can_deny)
    }
}

impl Pin {
    /// The id of the store that answers to this id or name.
    pub fn store_id(&self, store: &str) -> Option<&str> {
        self.stores.find(store).map(|it| it.id.as_str())
    }

    /// What the tuples of the relations of `source` can do.
    pub fn relations_of(&self, source: &Source) -> SourceRelations {
        let mut relations = SourceRelations::default();
        let Some(store) = self.stores.find(&source.store) else { return relations };
        for name in source.relations.iter().flat_map(|it| Name::new(it.as_str())) {
            let labels = || self.stores.labels_of(store, &name).map(|id| &self.stores.labels[&id]);
            relations.can_grant.extend(labels().any(|it| it.can_grant).then(|| name.clone()));
            relations.can_deny.extend(labels().any(|it| it.can_deny).then(|| name.clone()));
        }
        relations
    }
}

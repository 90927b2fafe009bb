//! Remembers the tuples that offboardings have taken from a source, whose rows still give them.
//!
//! Nothing else in the state shows such a row, and the feed writes its tuple again when it next compares.
//! So a repeated offboarding must still name the source, a lock-out must still know the name, and nobody
//! else may be given it. A note ends when the feed writes or deletes its tuple, or when a later feed has
//! compared the store with the tables. It holds hashes, and no name.

use imbl::OrdMap;
use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::reads::{name_of, spend};
use crate::receipt::may_be_given_up;
use crate::stores::Stores;
use crate::stores::supply::relation_of;
use crate::suspensions::covered;
use crate::{Edition, Ledger, Op, Sources};

/// The tuples that one request notes singly. Any others get one note for their subject, which only a
/// comparison ends.
const NOTED: usize = 2_000;

/// Stands for the hash of any tuple.
const ANY_TUPLE: u64 = 0;

/// By the name of their source. A clone shares everything.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Taken(OrdMap<String, Notes>);

#[derive(Clone, Serialize, Deserialize)]
struct Notes {
    /// None is older.
    since: Position,
    /// By the hashes of the offboarded name, and of the tuple.
    all: OrdMap<(u64, u64), TakenTuple>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct TakenTuple {
    position: Position,
    expires_unix_ms: u64,
    reaches_others: bool,
}

/// What one request takes, if it applies.
#[derive(Default)]
pub struct Taking(Vec<(String, (u64, u64), TakenTuple)>);

/// A source has rows that give access to a subject, or through it.
pub(crate) struct Rows<'a> {
    pub(crate) source: &'a str,
    /// Whether checks of others may pass through the subject, which its lock-out does not deny.
    pub(crate) reach_others: bool,
}

impl Taken {
    /// The rows whose tuples have been taken from `name`, and would still count at `unix_ms`.
    pub(crate) fn rows_of(&self, name: &str, unix_ms: u64) -> impl Iterator<Item = Rows<'_>> {
        let name = hash(name);
        self.0.iter().filter_map(move |(source, notes)| {
            let hers = notes.all.range((name, 0)..=(name, u64::MAX)).map(|it| it.1);
            let live = hers.filter(|it| it.expires_unix_ms > unix_ms);
            Some(Rows { source, reach_others: live.map(|it| it.reaches_others).max()? })
        })
    }
}

/// The first edge of each label in one set of `subject` that can grant and is a source's, and its rows.
pub(crate) fn sourced_labels<'a>(
    view: View<'_>,
    (stores, sources): (&Stores, &'a Sources),
    relation: Relation,
    subject: Id,
) -> Vec<(Edge, Rows<'a>)> {
    let first_from = |label| view.edges_from(Edge::link(relation, subject, Id(label))).next();
    let firsts = std::iter::successors(first_from(0), |it| first_from(it.to.0 + 1));
    let of_source = |first: Edge| {
        let label = stores.labels.get(&first.to.0).filter(|it| it.can_grant)?;
        let source = sources.owner(&label.store, relation_of(&label.name))?;
        Some((
            first,
            Rows { source, reach_others: relation != Relation::Objects || label.visits > 0 },
        ))
    };
    firsts.filter_map(of_source).collect()
}

impl Ledger {
    /// The notes, which a [snapshot](Self::snapshot) leaves out.
    pub fn taken(&self) -> &Taken {
        &self.taken
    }

    /// Gives a ledger that has been restored its notes.
    pub fn restore_taken(&mut self, taken: Taken) {
        self.taken = taken;
    }

    /// Whether there is any.
    pub fn has_taken_from_sources(&self) -> bool {
        !self.taken.0.is_empty()
    }

    /// What `changes` would take at `position`, judged by the state before them. It spends no fuel.
    pub fn taking<'a>(&self, changes: impl Iterator<Item = Op<'a>>, position: Position) -> Taking {
        let mut changes = changes.peekable();
        let is_feeds = matches!(changes.peek(), Some(Op::Source { .. }));
        if self.edition < Edition::Fifth || self.sources.is_empty() || is_feeds {
            return Taking::default();
        }
        let view = self.index.bare_view();
        let reverse = std::cell::LazyCell::new(|| self.reverse.pin());
        let mut noter = Noter { ledger: self, position, left: NOTED, taking: Taking::default() };
        for change in changes {
            match change {
                Op::RevokeAll { subject } => {
                    for name in covered(subject) {
                        noter.set(view, Relation::Objects, &name);
                        noter.set(reverse.view().through(None), Relation::Shares, &name);
                    }
                }
                // A provider's deletion also takes the tuples on its user or group.
                Op::DeleteTuple { .. } => _ = noter.on_object(&change),
                _ => {}
            }
        }
        noter.taking
    }

    /// Remembers what a request that has applied has taken.
    pub fn note_taken(&mut self, Taking(all): Taking) {
        for (source, key, tuple) in all {
            let new = || Notes { since: tuple.position, all: OrdMap::new() };
            self.taken.0.entry(source).or_insert_with(new).all.insert(key, tuple);
        }
    }

    /// Forgets the tuples that a feed has written or deleted, by these `changes` at `position`.
    pub fn forget_taken(&mut self, changes: &[Op<'_>], position: Position) {
        for change in changes {
            if self.taken.0.is_empty() {
                return;
            }
            let Some(key) = change.tuple() else { continue };
            let Some(source) = self.sources.owner_of(key, &self.stores) else { continue };
            let Some(notes) = self.taken.0.get_mut(source) else { continue };
            let Ok(tuple) = key.parse_stored() else { continue };
            let ends = [tuple.user.object, tuple.object].map(|it| it.subject());
            let tuple = tuple_hash(&tuple.label(), [&ends[0], &ends[1]]);
            for key in ends.iter().map(|it| (hash(it), tuple)) {
                if notes.all.get(&key).is_some_and(|it| it.position < position) {
                    notes.all.remove(&key);
                }
            }
            if notes.all.is_empty() {
                self.taken.0.remove(source);
            }
        }
    }

    /// Forgets what was taken before a claim whose feed has compared, or from a source that is gone.
    pub(crate) fn forget_compared(&mut self) {
        for (name, notes) in &self.taken.0.clone() {
            let source = self.sources.get(name);
            // The parts of a large comparison have the LSN 0.
            if source.is_some_and(|it| it.claim <= notes.since || it.lsn <= Some(0)) {
                continue;
            }
            self.taken.0.remove(name);
            let Some(since) = source.map(|it| it.claim) else { continue };
            let later = notes.all.iter().filter(|it| it.1.position > since);
            let all: OrdMap<(u64, u64), TakenTuple> = later.map(|(&key, &it)| (key, it)).collect();
            if !all.is_empty() {
                self.taken.0.insert(name.clone(), Notes { since, all });
            }
        }
    }

    /// If the provider has given up `name`, a source whose rows would give access to its next holder.
    pub fn source_left_with(&self, name: &str, unix_ms: u64) -> Option<&str> {
        let view = self.index.view();
        let is_judged = self.edition >= Edition::Fifth && !self.sources.is_empty();
        (is_judged && may_be_given_up(view, &self.former, name)).then_some(())?;
        let stored = || {
            let subject = view.id(Space::Subject, name)?;
            let pin = self.reverse.pin();
            let sets = [Relation::Objects, Relation::Usersets].map(|it| (view, it));
            let reversed = [Relation::Shares, Relation::Users].map(|it| (pin.view(), it));
            sets.into_iter().chain(reversed).find_map(|(view, relation)| {
                sourced_labels(view, (&self.stores, &self.sources), relation, subject).pop()
            })
        };
        let rows = self.taken.rows_of(name, unix_ms).next().or_else(|| Some(stored()?.1));
        rows.map(|it| it.source)
    }
}

/// Collects what one request takes.
struct Noter<'a> {
    ledger: &'a Ledger,
    position: Position,
    /// Of [`NOTED`].
    left: usize,
    taking: Taking,
}

impl Noter<'_> {
    /// Notes the sources' tuples in one set of `name`, which `view` has.
    fn set(&mut self, view: View<'_>, relation: Relation, name: &str) {
        let Ledger { index, stores, sources, .. } = self.ledger;
        let Some(subject) = index.bare_view().id(Space::Subject, name) else { return };
        for (first, rows) in sourced_labels(view, (stores, sources), relation, subject) {
            let tuples = view.edges_from(first).take_while(|it| it.to == first.to);
            for tuple in tuples.take(self.left + 1) {
                self.note(name, tuple.at_home(), &rows);
            }
        }
    }

    /// Notes the tuple that `deletion` takes, if it is a source's, and on a user or a group.
    fn on_object(&mut self, deletion: &Op<'_>) -> Option<()> {
        let Ledger { index, stores, sources, .. } = self.ledger;
        let view = index.bare_view();
        let key = deletion.tuple()?;
        (key.object.starts_with("user:") || key.object.starts_with("group:")).then_some(())?;
        let source = sources.owner_of(key, stores)?;
        let tuple = stores.home(view, key)?.edge(|end| view.id(Space::Subject, end))?;
        let [_, object] = deletion.ends()?;
        (view.contains(tuple) && stores.labels[&tuple.to.0].can_grant)
            .then(|| self.note(&object, tuple, &Rows { source, reach_others: true }))
    }

    fn note(&mut self, name: &str, tuple: Edge, &Rows { source, reach_others }: &Rows<'_>) {
        let view = self.ledger.index.bare_view();
        let mut taken = TakenTuple {
            position: self.position,
            expires_unix_ms: u64::MAX,
            reaches_others: reach_others,
        };
        // No note of a whole subject may replace one that says more.
        let mut key = ANY_TUPLE + u64::from(reach_others);
        if spend(&mut self.left, 1) {
            let Edge { from, to: label, action, .. } = crate::reads::from_user(tuple);
            let [user, object] = [from, action].map(|it| name_of(view, Space::Subject, it));
            key = tuple_hash(&self.ledger.stores.labels[&label.0].name, [&user, &object]);
            taken.expires_unix_ms = view.expiry(tuple).unwrap_or(u64::MAX);
        }
        self.taking.0.push((source.to_owned(), (hash(name), key), taken));
    }
}

fn hash(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// That of a tuple of `label`, by the subjects of its user and its object.
fn tuple_hash(label: &str, [user, object]: [&str; 2]) -> u64 {
    hash(&[label, user, object].join("\0"))
}

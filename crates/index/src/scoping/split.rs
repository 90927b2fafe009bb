//! Cuts each entry's delta into one part for each audience.
//!
//! The parts together are the delta, so a server without a scope is sent no more than otherwise. A
//! scoped server lacks the names that other stores have brought. So each part has a *supplement* for
//! those alone, which repeats the names of its new edges. The common part frees ids without naming them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashSet;
use inforce_protocol::{Audience, Head, Part, Position, Range, Section, ServerScope};

use super::{Audiences, named_by, told_of};
use crate::relate::plan::Belonging;
use crate::{Delta, Edge, Expiry, Id, Lifetime, Relation, Space, View};

/// The deltas of some entries, in the order in which they apply.
#[derive(Default)]
pub struct Parts {
    cut: Vec<(Position, Option<Audience>, Piece)>,
    /// It comes after those, and is for no scope.
    uncut: Delta,
}

#[derive(Default)]
struct Piece {
    delta: Delta,
    supplement: Delta,
}

/// One entry, and the states around it.
pub struct Transition<'a> {
    /// The entry's position.
    pub position: Position,
    /// What it changed.
    pub delta: &'a Delta,
    /// The state before it.
    pub before: View<'a>,
    /// The state after it.
    pub after: View<'a>,
    /// The edges that a stage has steps on.
    pub staged: &'a mut dyn Iterator<Item = Edge>,
}

impl Parts {
    /// Adds the delta of entries up to `position`, at which nobody had a scope.
    pub fn push_whole(&mut self, position: Position, delta: Delta) {
        if !delta.is_empty() {
            self.cut.push((position, None, Piece { delta, ..Piece::default() }));
        }
    }

    /// Adds an entry, with a part for each audience that `wanted` is in.
    pub fn push_split(&mut self, transition: Transition<'_>, wanted: &ServerScope) {
        let Transition { position, delta, before, after, staged } = transition;
        let [before, after] = [before, after].map(|view| Audiences::new(view.through(None)));
        let mut splitter =
            Splitter { wanted, before, after, pieces: BTreeMap::new(), named: HashSet::default() };
        splitter.deal_names(delta);
        splitter.deal_edges(delta);
        if delta.names().any(|(space, id, _)| space == Space::Action && splitter.is_label(id)) {
            staged.for_each(|edge| splitter.follow_label(edge));
        }
        // Only this part has its sets to itself. Emptying any other could undo an earlier part's edges.
        if let Some(piece) = splitter.pieces.get_mut(&Some(Audience::Grants)) {
            piece.delta.find_emptied_sets(splitter.before.view);
        }
        // The common part comes first, since any other may renew a tuple of somebody who departs.
        let common = splitter.pieces.remove_entry(&Some(Audience::Common));
        self.cut.extend(
            common.into_iter().chain(splitter.pieces).map(|(to, piece)| (position, to, piece)),
        );
    }

    /// The same, followed by the `delta` of entries at which nobody had a scope.
    #[must_use]
    pub fn ending_with(mut self, delta: Delta) -> Self {
        self.uncut.merge(delta);
        self
    }

    /// The number of assignments.
    pub fn assignments(&self) -> usize {
        let cut = self.cut.iter().map(|(.., piece)| piece.delta.len() + piece.supplement.len());
        cut.sum::<usize>() + self.uncut.len()
    }

    /// The range of these entries, which lead from `earlier` to `head`.
    pub fn encode(&self, earlier: &Head, head: &Head) -> Range {
        if self.cut.is_empty() {
            return head.range_since(earlier, self.uncut.encode().into());
        }
        let mut all = Vec::new();
        let mut sections = Vec::new();
        let mut push = |upto, delta: &Delta, part: Option<Part>| {
            let encoded = delta.encode();
            sections.push(Section { upto, bytes: encoded.len() as u32, part: part.map(Arc::new) });
            all.extend(encoded);
        };
        for (upto, audience, Piece { delta, supplement }) in &self.cut {
            let supplement = supplement.encode().into();
            push(*upto, delta, audience.map(|audience| Part { audience, supplement }));
        }
        if !self.uncut.is_empty() {
            push(head.history.position(), &self.uncut, None);
        }
        head.range_in_sections(earlier, all.into(), sections)
    }
}

struct Splitter<'a> {
    wanted: &'a ServerScope,
    before: Audiences<'a>,
    after: Audiences<'a>,
    pieces: BTreeMap<Option<Audience>, Piece>,
    /// The names that have been seen to, for an edge of this audience and relation.
    named: HashSet<(Audience, Relation, Space, Id)>,
}

impl Splitter<'_> {
    fn deal_names(&mut self, delta: &Delta) {
        for (to, is_freed) in [(None, false), (Some(Audience::Common), true)] {
            let mut names = delta.names().filter(|it| it.2.is_none() == is_freed).peekable();
            if names.peek().is_some() {
                let names = names.map(|(space, id, name)| (space, id, name.map(Box::from)));
                self.pieces.entry(to).or_default().delta.set_names(names);
            }
        }
    }

    fn deal_edges(&mut self, delta: &Delta) {
        for (relation, from) in delta.ended_sets() {
            let to = self.audience_before(Edge::link(relation, from, Id(0)));
            self.pieces.entry(to).or_default().delta.end_set(relation, from);
        }
        let plans = delta.edges().filter(|it| it.0.relation == Relation::Plan);
        let mut records = BTreeSet::from_iter(plans.map(|it| it.0.from));
        records.iter().for_each(|&record| self.after.note_model(record));
        records.retain(|&record| self.belonging(record) == Some(Belonging::Store));
        records.iter().for_each(|&store| self.replace_record(store));

        let mut dealt = BTreeMap::<_, Vec<_>>::new();
        let mut lifetime_before = self.before.view.lifetimes();
        for (edge, lifetime) in delta.assignments() {
            let to = if edge.relation == Relation::Plan && records.contains(&edge.from) {
                None
            } else if lifetime == Lifetime::ABSENT {
                self.is_leftover(edge).then_some(Audience::Common).or(self.audience_before(edge))
            } else {
                let to = self.audience_after(edge);
                if let Some(to) = to.filter(|_| lifetime_before(edge) == Lifetime::ABSENT) {
                    self.introduce(to, edge);
                }
                to
            };
            dealt.entry(to).or_default().push((edge, lifetime));
        }
        for (to, edges) in dealt {
            self.pieces.entry(to).or_default().delta.merge(Delta::from_iter(edges));
        }
    }

    /// A store's name can come to stand for no store, or for several, and then leaves every scope.
    fn replace_record(&mut self, record: Id) {
        let first = Edge::link(Relation::Plan, record, Id(0));
        if let Some(to) = self.audience_before(first) {
            let edges = self.before.view.edges_from(first);
            let supplement = self.supplement(to);
            edges.for_each(|edge| supplement.set_edge(edge, false));
            supplement.set_name(Space::Action, record, None);
        }
        if let Some(to) = self.audience_after(first) {
            for edge in self.after.view.edges_from(first) {
                self.supplement(to).set_edge(edge, true);
                self.introduce(to, edge);
            }
        }
    }

    /// A staged edge does not keep its label in being, and so changes audience if that comes or goes.
    fn follow_label(&mut self, edge: Edge) {
        let old = self.audience_before(edge);
        let new = self.audience_after(edge);
        if old == new {
            return;
        }
        old.inspect(|&old| self.supplement(old).set_edge(edge, false));
        let lifetime = self.after.view.lifetimes()(edge);
        if let Some(new) = new.filter(|_| lifetime != Lifetime::ABSENT) {
            self.supplement(new).set_lifetime(edge, lifetime);
            self.introduce(new, edge);
        }
    }

    /// Supplies what `audience` needs in order to read an edge that is new to it.
    fn introduce(&mut self, audience: Audience, edge: Edge) {
        let view = self.after.view;
        for (space, id) in named_by(edge) {
            let is_new = self.named.insert((audience, edge.relation, space, id));
            let Some(name) = is_new.then(|| view.name(space, id)).flatten() else { continue };
            if audience != Audience::Common {
                self.supplement(audience).set_name(space, id, Some(&name));
                continue;
            }
            for to in told_of(&name, edge.relation, self.wanted) {
                self.supplement(to).set_name(space, id, Some(&name));
            }
        }
        // It may have been written for an earlier label that had the same id.
        let renewal = edge.renewal().filter(|_| view.has_departures);
        if let Some(renewal) = renewal {
            self.supplement(audience).set_lifetime(renewal, view.lifetimes()(renewal));
        }
    }

    fn audience_before(&mut self, edge: Edge) -> Option<Audience> {
        self.before.of(edge).filter(|&it| self.wanted.is_in(it))
    }

    /// Whether no check can reach `edge` any more, and the record that said whose it was may have gone.
    /// All are told of its removal, which shows them only numbers.
    fn is_leftover(&mut self, edge: Edge) -> bool {
        let belonging = || self.before.belonging(edge.from);
        match edge.relation {
            Relation::Plan | Relation::Text
                if matches!(belonging(), Some(Belonging::InModel(_))) =>
            {
                true
            }
            Relation::Text => self.before.view.lifetimes()(edge).latest() == Expiry::ENDED,
            Relation::Departures => self.before.of(edge).is_none(),
            _ => false,
        }
    }

    fn audience_after(&mut self, edge: Edge) -> Option<Audience> {
        self.after.of(edge).filter(|&it| self.wanted.is_in(it))
    }

    fn belonging(&self, record: Id) -> Option<Belonging> {
        self.after.belonging(record).or_else(|| self.before.belonging(record))
    }

    fn is_label(&self, record: Id) -> bool {
        matches!(self.belonging(record), Some(Belonging::Label(_)))
    }

    fn supplement(&mut self, audience: Audience) -> &mut Delta {
        &mut self.pieces.entry(Some(audience)).or_default().supplement
    }
}

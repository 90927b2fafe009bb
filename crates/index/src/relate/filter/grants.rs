//! Plans a filter of plain grants: the rows that are at or under a granted resource.

use foldhash::HashSet;
use inforce_model::ColumnFault;
use inforce_model::filter::{Filter, ID, MAX_IDS};

use super::{Budget, FilterQuestion, after, each_name, invalid};
use crate::relate::{Source, Stop, Unanswerable, suspension};
use crate::{Edge, Id, Relation, Space, people};

pub(super) fn plan<S: Source>(source: &S, question: &FilterQuestion<'_>) -> Result<Filter, Stop> {
    let mut lists = vec![(ID, question.kind, Vec::new())];
    for (name, column) in question.columns {
        let prefix = column.kind.as_deref().ok_or_else(|| invalid(name, ColumnFault::Kind))?;
        lists.push((name, prefix, Vec::new()));
    }
    let mut count = 0;
    each_name(source, Space::Resource, &reachable(source, question)?, |resource| {
        for (_, prefix, ids) in &mut lists {
            let id = resource.strip_prefix(*prefix).inspect(|_| count += 1);
            ids.extend(id.filter(|_| count <= MAX_IDS).map(str::to_owned));
        }
    })?;
    lists.retain(|(.., ids)| !ids.is_empty());
    if count > MAX_IDS {
        return Err(Unanswerable::FilterTooLarge.into());
    }
    let mut parts = Vec::from_iter(lists.into_iter().map(|(column, _, mut ids)| {
        ids.sort_unstable();
        Filter::In { column: column.to_owned(), ids }
    }));
    Ok(if parts.len() > 1 { Filter::Or(parts) } else { parts.pop().unwrap_or_default() })
}

/// Every resource on which a check would allow the subject the action.
fn reachable<S: Source>(source: &S, question: &FilterQuestion<'_>) -> Result<Vec<Id>, Stop> {
    let subject = source.find(Space::Subject, question.subject)?;
    let action = source.find(Space::Action, question.action)?;
    let (Some(subject), Some((action, _))) = (subject, action) else { return Ok(Vec::new()) };
    if suspension(source, Some(subject), &people::others_of(source, subject)?)?.is_some() {
        return Ok(Vec::new());
    }
    let mut walker = Walker { source, budget: Budget::new() };
    let roles = HashSet::from_iter(walker.closure(Relation::Roles, vec![action])?);
    let mut granted = Vec::new();
    for holder in walker.closure(Relation::Groups, vec![subject.0])? {
        walker.each_edge(Relation::Grants, holder, |grant| {
            granted.extend(roles.contains(&grant.action).then_some(grant.to));
        })?;
    }
    walker.closure(Relation::Children, granted)
}

struct Walker<'a, S> {
    source: &'a S,
    budget: Budget,
}

impl<S: Source> Walker<'_, S> {
    /// `ids`, and all that they lead to along `relation`, once each.
    fn closure(&mut self, relation: Relation, mut ids: Vec<Id>) -> Result<Vec<Id>, Stop> {
        let mut seen = HashSet::default();
        ids.retain(|&id| seen.insert(id));
        let mut visited = 0;
        while let Some(&id) = ids.get(visited) {
            self.each_edge(relation, id, |edge| {
                ids.extend(seen.insert(edge.to).then_some(edge.to))
            })?;
            visited += 1;
        }
        Ok(ids)
    }

    fn each_edge(
        &mut self,
        relation: Relation,
        from: Id,
        mut visit: impl FnMut(Edge),
    ) -> Result<(), Stop> {
        self.budget.spend(1)?;
        let record = self.source.record(relation.space(), from)?;
        let mut first = Edge::link(relation, from, Id(0));
        while let Some(edge) = self.source.seek(record, first)? {
            self.budget.spend(1)?;
            visit(edge);
            first = after(edge);
        }
        Ok(())
    }
}

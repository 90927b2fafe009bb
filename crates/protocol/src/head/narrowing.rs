//! Cuts heads and ranges down to what one member may be sent (O1, O2).

use std::sync::Arc;

use bytes::{Bytes, BytesMut};

use super::{Head, Membership, Range, Section, Sections};
use crate::{Allotment, Audience, Position};

impl Head {
    /// The head of a snapshot for `allotment`.
    #[must_use]
    pub fn narrowed(&self, allotment: &Allotment) -> Self {
        Self { history: self.history.clone(), membership: narrowed(&self.membership, allotment) }
    }
}

impl Range {
    /// What a member at `position` is sent of it. There is nothing if that member must load afresh.
    ///
    /// `allotment` must be as of the range's start or later.
    pub fn narrowed(mut self, position: Position, allotment: &Allotment) -> Option<Self> {
        let has_changed = self.membership.as_ref().is_some_and(|it| !it.scopes.confirm(allotment));
        if position < allotment.since || has_changed {
            return None;
        }
        self.membership = self.membership.map(|it| narrowed(&it, allotment));
        self.scope = allotment.digest();
        let Some(scope) = &allotment.scope else {
            if self.parts_bytes > 0 && !allotment.member.is_relay() {
                self.forget_parts();
            }
            return Some(self);
        };
        // Earlier entries may have been cut for other scopes.
        if position > self.span.after {
            self.trim(position);
        }
        self.select(|audience| scope.is_in(audience), allotment.member.is_relay());
        Some(self)
    }

    /// What a relay applies to its own copy of the state. A scoped one needs the supplements too.
    pub fn into_own_delta(mut self) -> Bytes {
        if self.scope.is_some() && self.parts_bytes > 0 {
            self.select(|_| true, false);
        }
        self.delta
    }

    /// A relay needs the parts as they are. For a server, their supplements become part of the delta.
    fn select(&mut self, is_wanted: impl Fn(Audience) -> bool, is_for_relay: bool) {
        let mut selected = BytesMut::new();
        let mut rest = &self.delta[..];
        for section in &mut self.sections {
            let bytes = rest.split_off(..section.bytes as usize).unwrap_or_default();
            let Some(part) = section.part.as_ref().filter(|it| is_wanted(it.audience)) else {
                *section = Section { upto: section.upto, bytes: 0, part: None };
                continue;
            };
            selected.extend_from_slice(bytes);
            if !is_for_relay {
                selected.extend_from_slice(&part.supplement);
                section.bytes += part.supplement.len() as u32;
            }
        }
        // L3: the last of each run of entries that are left out stays, to say where the next one begins.
        let all = std::mem::take(&mut self.sections);
        for entry in all.chunk_by(|a, b| a.upto == b.upto) {
            if entry.iter().any(|it| it.part.is_some()) {
                self.sections.extend(entry.iter().filter(|it| it.part.is_some()).cloned());
            } else if let Some(last) = self.sections.last_mut().filter(|it| it.part.is_none()) {
                last.upto = entry[0].upto;
            } else {
                self.sections.push(entry[0].clone());
            }
        }
        self.delta = selected.freeze();
        match is_for_relay {
            true => self.parts_bytes = self.sections.iter().map(Section::part_bytes).sum(),
            false => self.forget_parts(),
        }
    }

    /// Leaves one section for each entry.
    fn forget_parts(&mut self) {
        let entries = self.sections.chunk_by(|a, b| a.upto == b.upto).map(|entry| Section {
            upto: entry[0].upto,
            bytes: entry.iter().map(|it| it.bytes).sum(),
            part: None,
        });
        self.sections = Sections::from_iter(entries);
        self.parts_bytes = 0;
    }
}

fn narrowed(membership: &Arc<Membership>, allotment: &Allotment) -> Arc<Membership> {
    if membership.scopes.is_empty() {
        return Arc::clone(membership);
    }
    let scopes = Arc::new(membership.scopes.narrowed(allotment));
    Arc::new(Membership { scopes, ..Membership::clone(membership) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Author, Member, Part, ServerScope};

    #[test]
    fn an_entry_whose_first_part_is_left_out_stays_apart_from_the_one_before() {
        let earlier = Head::default();
        let mut head = earlier.clone();
        (0..3).for_each(|_| head.history.append(Author::Leader { term: 1, run_id: 1 }));
        let section = |(upto, audience)| {
            let part = Part { audience, supplement: Bytes::new() };
            Section { upto: Position(upto), bytes: 1, part: Some(part.into()) }
        };
        let parts = (1..=3).map(|upto| (upto, Audience::Grants)).chain([(3, Audience::Common)]);
        let range = head.range_in_sections(&earlier, "abcd".into(), parts.map(section));
        let allotment = Allotment {
            member: Member::Server("server".parse().unwrap()),
            scope: Some(ServerScope::new(Default::default(), false).into()),
            since: Position::ZERO,
        };
        let sections = range.narrowed(Position::ZERO, &allotment).unwrap().sections;
        assert_eq!(
            Vec::from_iter(sections.iter().map(|it| (it.upto.0, it.bytes))),
            [(2, 0), (3, 1)]
        );
    }
}

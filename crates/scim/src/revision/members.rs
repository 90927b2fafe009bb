//! Reduces each way to edit a group's members to lists of ids, which need no filter in the log.

use serde_json::Value;

use super::Revision;
use super::read::{MAX_EDITS, Op};
use crate::filter::Filter;
use crate::path::{Operator, Path};
use crate::schema::{MEMBERS, field, items, member, member_part};
use crate::{Error, Id};

/// In one alternative of a filter. Any number of alternatives may be joined with `or`.
pub(super) const MAX_TESTS: usize = 32;

impl Revision {
    /// Obeys all of one operation that it can read. `passes` counts filters that select "all but".
    pub(super) fn edit_members(
        &mut self,
        op: Op,
        path: &Path<'_>,
        value: &Value,
        passes: &mut usize,
    ) -> Result<(), Error> {
        if path.part.is_some_and(|part| !part.eq_ignore_ascii_case("value")) {
            return Err(Error::Path);
        }
        let mut read = Ok(());
        match (&path.selector, op) {
            (Some(_), Op::Add) => return Err(Error::Path),
            (Some(selector), Op::Remove | Op::Replace) => {
                let filter = Filter::of(selector, &member_part).ok_or(Error::Filter)?;
                for alternative in filter.alternatives() {
                    read = read.and(self.remove_matching(alternative, passes));
                }
            }
            (None, Op::Add) => {}
            (None, Op::Remove) if value.as_array().is_some_and(Vec::is_empty) => {
                return Err(Error::Syntax(
                    "an empty list to remove may mean everybody or nobody: to empty the group, \
                     leave `value` out"
                        .into(),
                ));
            }
            // Entra lists the members to remove as the value. Only with no list at all do all go.
            (None, Op::Remove) if !value.is_null() => {}
            (None, Op::Remove | Op::Replace) => self.remove_all_but(Vec::new()),
        }
        items(value).iter().map(|item| self.edit_member(op, item)).fold(read, Result::and)
    }

    fn edit_member(&mut self, op: Op, item: &Value) -> Result<(), Error> {
        let id = member_id(item)?;
        // SCIM 1.1 marks a removal in the item itself.
        let is_in = match part(item, "operation").map(Value::as_str) {
            None => op != Op::Remove,
            Some(Some(word)) if word.eq_ignore_ascii_case("delete") => false,
            Some(_) => return Err(Error::Value("operation".into())),
        };
        self.members.push((id, is_in));
        Ok(())
    }

    /// A filter with only `eq`, `ne` and `pr` treats alike all members of one kind whom it does not
    /// name. So trying it on those whom it names, and on one other of each kind, tells all that it does.
    fn remove_matching(&mut self, filter: &Filter, passes: &mut usize) -> Result<(), Error> {
        let tests = Some(filter.tests()).filter(|it| it.len() <= MAX_TESTS).ok_or(Error::Filter)?;
        let mut named = Vec::new();
        for test in tests {
            let Filter::Compare(part, operator, Value::String(text)) = test else { continue };
            let is_a_kind =
                || crate::Kind::ALL.iter().any(|it| it.name().eq_ignore_ascii_case(text));
            match (operator, part.name) {
                (Operator::Equal | Operator::NotEqual, "value") => {
                    named.push(
                        Id::parse(text)
                            .filter(|id| id.to_string().eq_ignore_ascii_case(text))
                            .ok_or(Error::NoId)?,
                    );
                }
                (Operator::Equal | Operator::NotEqual, "type") if is_a_kind() => {}
                _ => return Err(Error::Filter),
            }
        }
        let matches = |id: &Id| filter.matches(&member(*id));
        let (matching, others): (Vec<_>, Vec<_>) = named.into_iter().partition(matches);
        match [Id::ALL.start(), Id::ALL.end()].map(matches) {
            [false, false] => self.members.extend(matching.into_iter().map(|id| (id, false))),
            [true, true] if *passes < MAX_EDITS => {
                *passes += 1;
                self.remove_all_but(others);
            }
            _ => return Err(Error::Filter),
        }
        Ok(())
    }

    fn remove_all_but(&mut self, mut spared: Vec<Id>) {
        self.members.retain(|(id, _)| spared.contains(id));
        spared.retain(|id| !self.clears_members || self.spared.contains(id));
        self.clears_members = true;
        self.spared = spared;
    }
}

/// Whom an item of `members` names.
pub(super) fn member_id(item: &Value) -> Result<Id, Error> {
    let text = part(item, "value").unwrap_or(item).as_str();
    Id::parse(text.ok_or_else(|| Error::Value(MEMBERS.into()))?).ok_or(Error::NoId)
}

fn part<'a>(item: &'a Value, name: &str) -> Option<&'a Value> {
    field(item.as_object()?, name).filter(|it| !it.is_null())
}

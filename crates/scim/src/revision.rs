//! Reads the body of a POST, a PUT or a PATCH, in the standard's forms and in Okta's and Entra's.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::edit::{Edit, MAX_ITEMS, Selector};
use crate::path::{Path, is_extension};
use crate::schema::{ACTIVE, Attribute, ID, MEMBERS, Shape, field, is_dropped, items};
use crate::{Error, Id, Kind, Object};

/// Every node applies these while the log waits. Members do not count.
const MAX_EDITS: usize = 100;

/// What a request does to one resource. It does not depend on what the resource is like now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revision {
    /// Whether it is a whole document, which replaces the attributes that it does not mention.
    pub(crate) is_whole: bool,
    edits: Vec<(String, Edit)>,
    /// Whether a group loses every member that is not added again.
    pub(crate) clears_members: bool,
    /// Members added (true) and removed. The last word on each one counts.
    pub(crate) members: Vec<(Id, bool)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Op {
    Add,
    Replace,
    Remove,
}

impl Revision {
    /// The body of a POST.
    pub fn of_document(kind: Kind, document: &Object) -> Result<Self, Error> {
        let mut revision = Self::whole();
        revision.push_each(kind, Op::Replace, document).map(|()| revision)
    }

    /// The body of a PUT.
    pub fn of_replacement(kind: Kind, document: &Object) -> Result<Self, Error> {
        let mut revision = Self::whole();
        let read = revision.push_each(kind, Op::Replace, document);
        revision.or_deactivation(read)
    }

    /// The body of a PATCH.
    pub fn of_patch(kind: Kind, patch: &Object) -> Result<Self, Error> {
        let operations = field(patch, "Operations").and_then(Value::as_array);
        let operations = operations.filter(|operations| !operations.is_empty());
        let operations = operations.ok_or_else(|| syntax("a patch needs `Operations`"))?;
        let mut revision = Self::default();
        let read = first_error(operations.iter().map(|operation| {
            let operation = operation.as_object().ok_or_else(|| syntax("not an operation"))?;
            revision.push_operation(kind, operation)
        }));
        revision.or_deactivation(read)
    }

    fn whole() -> Self {
        Self { is_whole: true, clears_members: true, ..Self::default() }
    }

    /// A deactivation is never refused, so it applies alone if the rest of its body is malformed.
    fn or_deactivation(self, read: Result<(), Error>) -> Result<Self, Error> {
        match read {
            Err(_) if self.active() == Some(false) => Ok(Self::deactivation()),
            read => read.map(|()| self),
        }
    }

    /// Whether a group loses every member that is not added again.
    pub fn clears_members(&self) -> bool {
        self.clears_members
    }

    pub(crate) fn apply(&self, mut attributes: Object) -> Result<Object, Error> {
        if self.is_whole {
            // A document that says nothing of `active` lets nobody back in.
            attributes.retain(|name, _| name == ACTIVE);
        }
        self.edits.iter().try_for_each(|(name, edit)| edit.apply(name, &mut attributes))?;
        Ok(attributes)
    }

    /// What the request itself says of `active`, whatever is stored.
    pub(crate) fn active(&self) -> Option<bool> {
        self.sets(ACTIVE)?.as_bool()
    }

    /// The value that it leaves in `attribute`, if that does not depend on what is stored.
    pub(crate) fn sets(&self, attribute: &str) -> Option<&Value> {
        match self.edits.iter().rfind(|(name, _)| name == attribute)? {
            (_, Edit::Set(value)) => Some(value),
            _ => None,
        }
    }

    pub(crate) fn is_protective(&self) -> bool {
        let only_removes = self.edits.is_empty() && self.members.iter().all(|&(_, added)| !added);
        only_removes || self.active() == Some(false)
    }

    pub(crate) fn mentions(&self, attribute: &str) -> bool {
        self.edits.iter().any(|(name, _)| name == attribute)
    }

    /// A patch that only sets `active` to false.
    pub(crate) fn deactivation() -> Self {
        Self { edits: vec![(ACTIVE.to_owned(), Edit::Set(false.into()))], ..Self::default() }
    }

    fn push_operation(&mut self, kind: Kind, operation: &Object) -> Result<(), Error> {
        let word = field(operation, "op").and_then(Value::as_str).unwrap_or_default();
        let op = match word.to_ascii_lowercase().as_str() {
            "add" => Op::Add,
            "replace" => Op::Replace,
            "remove" => Op::Remove,
            _ => return Err(syntax("`op` must be add, replace or remove")),
        };
        let value = field(operation, "value").or((op == Op::Remove).then_some(&Value::Null));
        let value = value.ok_or_else(|| Error::Value("value".into()))?;
        let path = match field(operation, "path").filter(|path| !path.is_null() && *path != "") {
            Some(path) => path.as_str().ok_or(Error::Path)?,
            None if op == Op::Remove => return Err(Error::NoTarget),
            None => kind.urn(),
        };
        if self.push(kind, op, path, value)? { Ok(()) } else { Err(Error::Path) }
    }

    /// Entra's keys can be whole paths, such as `name.givenName`.
    fn push_each(&mut self, kind: Kind, op: Op, values: &Object) -> Result<(), Error> {
        first_error(values.iter().map(|(path, value)| self.push(kind, op, path, value).map(drop)))
    }

    /// Says whether the path means anything, even if it is to something that is not kept.
    fn push(&mut self, kind: Kind, op: Op, path: &str, value: &Value) -> Result<bool, Error> {
        if path.eq_ignore_ascii_case(kind.urn()) {
            let values = value.as_object().ok_or_else(|| Error::Value("value".into()))?;
            return self.push_each(kind, op, values).map(|()| true);
        }
        let Some(parsed) = Path::parse(kind, path) else { return Ok(is_extension(kind, path)) };
        let Some(attribute) = kind.attribute(parsed.attribute) else {
            return Ok(is_dropped(parsed.attribute));
        };
        match attribute.name {
            // Okta repeats a group's id when it renames it.
            ID => {}
            MEMBERS => self.push_members(op, parsed, value)?,
            name if name == kind.named_by() && op == Op::Remove => {
                return Err(Error::Required(name.to_owned()));
            }
            name => {
                let edit = edit(op, attribute, parsed, value)?;
                self.edits.extend(edit.map(|edit| (name.to_owned(), edit)));
            }
        }
        if self.edits.len() > MAX_EDITS {
            return Err(syntax(format!("a request may edit {MAX_EDITS} attributes at most")));
        }
        Ok(true)
    }

    /// An id that is none of ours is nobody's, so adding or removing it does nothing.
    fn push_members(&mut self, op: Op, path: Path<'_>, value: &Value) -> Result<(), Error> {
        let ids: Option<Vec<&str>> = match (&path.selector, path.part) {
            (None, None) => items(value).iter().map(member_id).collect(),
            (Some((part, id)), None) if op == Op::Remove && part.eq_ignore_ascii_case("value") => {
                id.as_str().map(|id| vec![id])
            }
            _ => return Err(Error::Path),
        };
        let ids = ids.ok_or_else(|| Error::Value(MEMBERS.into()))?;
        // Entra lists the members to remove as the value. Only with no list at all do all go.
        if op == Op::Replace || (op == Op::Remove && path.selector.is_none() && value.is_null()) {
            self.clears_members = true;
            self.members.clear();
        }
        self.members.extend(ids.into_iter().filter_map(Id::parse).map(|id| (id, op != Op::Remove)));
        Ok(())
    }
}

/// Takes every step, even after an error, since a later one may deactivate.
fn first_error(steps: impl Iterator<Item = Result<(), Error>>) -> Result<(), Error> {
    steps.reduce(Result::and).unwrap_or(Ok(()))
}

fn member_id(member: &Value) -> Option<&str> {
    member.as_object().map_or(Some(member), |member| field(member, "value"))?.as_str()
}

/// There is none for a part that is not kept.
fn edit(op: Op, to: &Attribute, path: Path<'_>, value: &Value) -> Result<Option<Edit>, Error> {
    let value = if op == Op::Remove { &Value::Null } else { value };
    if items(value).len() > MAX_ITEMS {
        return Err(to.bad_value());
    }
    let only =
        |part: &str, value: &Value| to.read_parts(&Value::from_iter([(part, value.clone())]));
    let selector = path.selector.map(|(part, value)| only(part, &value)).transpose()?;
    let part = path.part.map(|part| only(part, value)).transpose()?;
    Ok(Some(match (to.shape, selector, part) {
        (Shape::List(_), Some(selector), _) if selector.is_empty() => return Ok(None),
        (Shape::List(_), selector, Some(part)) => Edit::Amend(selector.unwrap_or_default(), part),
        (Shape::List(_), Some(selector), None) => whole_items(to, selector, value)?,
        (Shape::List(_), None, None) if op == Op::Add => Edit::Append(to.read(value)?),
        (Shape::Object(_), None, Some(part)) => Edit::Merge(part),
        (Shape::Object(_), None, None) if !value.is_null() => Edit::Merge(to.read_parts(value)?),
        (_, None, None) => Edit::Set(to.read(value)?),
        _ => return Err(Error::Path),
    }))
}

fn whole_items(list: &Attribute, selector: Selector, value: &Value) -> Result<Edit, Error> {
    match items(value) {
        [] => Ok(Edit::Drop(selector)),
        [item] => Ok(Edit::Amend(selector, list.read_parts(item)?)),
        _ => Err(list.bad_value()),
    }
}

fn syntax(why: impl Into<String>) -> Error {
    Error::Syntax(why.into())
}

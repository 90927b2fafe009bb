//! Reads the body of a POST, a PUT or a PATCH, in the standard's forms and in providers' dialects.
//!
//! A provider takes a 2xx to mean that somebody is out. So each part of a body is either obeyed, or
//! known to decide no access, or an error. Reading goes on after an error, because whoever the rest
//! of the body removes must be removed all the same.

use serde_json::Value;

use super::Revision;
use super::members::{MAX_TESTS, member_id};
use crate::edit::{Edit, MAX_ITEMS, Selector};
use crate::filter::Filter;
use crate::path::{Expression, Operator, Path, is_extension};
use crate::schema::{ACTIVE, Attribute, GROUPS, ID, MEMBERS, Shape, field, is_dropped, items};
use crate::{Error, Kind, Object};

/// Every node applies these while the log waits. Members do not count.
pub(super) const MAX_EDITS: usize = 100;

/// A body that could not be read as a whole.
#[derive(Debug)]
pub struct Unreadable {
    /// The first thing that is wrong with it.
    pub error: Error,
    /// The [removals](Revision::removals) that are clear all the same.
    pub removals: Option<Box<Revision>>,
}

impl From<Unreadable> for Error {
    fn from(unreadable: Unreadable) -> Self {
        unreadable.error
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Op {
    Add,
    Replace,
    Remove,
}

impl Revision {
    /// The body of a POST.
    pub fn of_document(kind: Kind, document: &Object) -> Result<Self, Unreadable> {
        let Reader { revision, error, .. } = Reader::of_document(kind, document, true);
        error.map_or(Ok(revision), |error| Err(Unreadable { error, removals: None }))
    }

    /// The body of a PUT.
    pub fn of_replacement(kind: Kind, document: &Object) -> Result<Self, Unreadable> {
        Reader::of_document(kind, document, false).finish()
    }

    /// The body of a PATCH.
    pub fn of_patch(kind: Kind, patch: &Object) -> Result<Self, Unreadable> {
        let mut reader = Reader::new(kind, Self::default());
        let operations = field(patch, "Operations").and_then(Value::as_array);
        if operations.is_none_or(Vec::is_empty) {
            reader.fail(syntax("a patch needs `Operations`"));
        }
        for (name, value) in patch {
            if name.eq_ignore_ascii_case("Operations") {
                items(value).iter().for_each(|operation| reader.operation(operation));
            } else if may_decide_access(name, value) {
                // SCIM 1.1 has a patch's attributes here.
                reader.fail(syntax("a patch's attributes belong in its `Operations`"));
                reader.keyed_attribute(Op::Add, name, value);
            } else {
                reader.refuse_removal_in(name, value);
            }
        }
        reader.refuse_unknown();
        reader.finish()
    }
}

struct Reader {
    kind: Kind,
    revision: Revision,
    error: Option<Error>,
    /// Whether some name or path meant nothing.
    has_unknown: bool,
    /// Whether something that could not be read may have listed members who are to stay.
    may_lack_members: bool,
    /// The filters that have had to look at each member so far.
    passes: usize,
}

impl Reader {
    fn new(kind: Kind, revision: Revision) -> Self {
        Self { kind, revision, error: None, has_unknown: false, may_lack_members: false, passes: 0 }
    }

    /// Providers put attributes of their own in a document. One can be a misspelling of what decides
    /// access only if the document lacks that. A new group has nobody to lose.
    fn of_document(kind: Kind, document: &Object, is_new: bool) -> Self {
        let whole = Revision {
            is_whole: true,
            clears_members: true,
            omits_members: true,
            ..Revision::default()
        };
        let mut reader = Self::new(kind, whole);
        reader.attributes(Op::Replace, document);
        // RFC 7644 §3.5.1: a replacement clears an attribute by giving it as null.
        reader.revision.removes_active =
            !is_new && reader.revision.sets(ACTIVE) == Some(&Value::Null);
        let is_new_group = is_new && kind == Kind::Group;
        if reader.revision.active().is_none() && reader.revision.omits_members && !is_new_group {
            reader.refuse_unknown();
        }
        reader
    }

    /// A deactivation is never refused, so it stands alone if the rest of its body is malformed.
    fn finish(self) -> Result<Revision, Unreadable> {
        let Self { mut revision, error, may_lack_members, kind, .. } = self;
        let Some(error) = error else { return Ok(revision) };
        revision.clears_members &= !may_lack_members;
        match (kind, revision.removals(kind)) {
            (Kind::User, Some(deactivation)) => Ok(deactivation),
            (_, removals) => Err(Unreadable { error, removals: removals.map(Box::new) }),
        }
    }

    fn fail(&mut self, error: Error) {
        self.error.get_or_insert(error);
    }

    fn refuse_unknown(&mut self) {
        if self.has_unknown {
            self.may_lack_members |= self.revision.members.is_empty();
            self.fail(Error::Path);
        }
    }

    /// For a part of the body in which no removal is obeyed.
    fn refuse_removal_in(&mut self, path: &str, value: &Value) {
        if states_removal(path, value) {
            self.fail(syntax(
                "only a user's own `active` can be false, and `meta.attributes` removes nothing",
            ));
        }
    }

    /// Refuses the fields of an operation that are not read, if they may decide access.
    fn refuse_strays(&mut self, operation: &Object) {
        for (name, value) in operation {
            if ["op", "path", "value"].iter().any(|it| it.eq_ignore_ascii_case(name)) {
                if field(operation, name) != Some(value) {
                    self.may_lack_members = true;
                    self.fail(syntax(format!("an operation has `{name}` twice")));
                }
            } else if !value.is_null() && may_decide_access(name, value) {
                self.may_lack_members |= name.eq_ignore_ascii_case(MEMBERS);
                self.fail(syntax("an operation's attributes belong in its `value`"));
            } else {
                self.refuse_removal_in(name, value);
            }
        }
    }

    fn operation(&mut self, operation: &Value) {
        if let Some(operation) = operation.as_object() {
            self.refuse_strays(operation);
        }
        match parts_of(operation) {
            Ok((op, path, value)) => {
                let edits = self.revision.edits.len();
                self.attribute(op, path.unwrap_or(self.kind.urn()), value);
                let is_of_active = self.revision.edits[edits..].iter().any(|it| it.0 == ACTIVE);
                self.revision.removes_active |=
                    is_of_active && (op == Op::Remove || value.is_null());
            }
            Err(error) => {
                self.may_lack_members = true;
                self.fail(error);
            }
        }
    }

    /// Entra's keys can be whole paths, such as `name.givenName`.
    fn attributes(&mut self, op: Op, values: &Object) {
        let edits = self.revision.edits.len();
        values.iter().for_each(|(path, value)| self.keyed_attribute(op, path, value));
        // An object has no order, so of 2 spellings of `active` the one that deactivates counts.
        let strictness = |(name, edit): &(String, Edit)| match edit {
            Edit::Set(Value::Null) if name == ACTIVE => 1,
            Edit::Set(Value::Bool(false)) if name == ACTIVE => 2,
            _ => 0,
        };
        self.revision.edits[edits..].sort_by_key(strictness);
    }

    /// Among a patch's values, a null `active` may remove it, or be a field that a client left unset.
    fn keyed_attribute(&mut self, op: Op, key: &str, value: &Value) {
        let is_unclear = value.is_null() && op != Op::Remove && !self.revision.is_whole;
        if is_unclear && self.kept_name(Path::parse(self.kind, key).as_ref()) == Some(ACTIVE) {
            self.fail(Error::Value(ACTIVE.into()));
        } else {
            self.attribute(op, key, value);
        }
    }

    fn kept_name(&self, path: Option<&Path<'_>>) -> Option<&'static str> {
        Some(self.kind.attribute(path?.attribute)?.name)
    }

    fn attribute(&mut self, op: Op, path: &str, value: &Value) {
        if let Err(error) = self.try_attribute(op, path, value) {
            self.fail(error);
        }
    }

    fn try_attribute(&mut self, op: Op, text: &str, value: &Value) -> Result<(), Error> {
        if text.eq_ignore_ascii_case(self.kind.urn()) {
            self.may_lack_members |= !value.is_object();
            self.attributes(op, value.as_object().ok_or_else(|| Error::Value("value".into()))?);
            return Ok(());
        }
        let path = Path::parse(self.kind, text);
        match (self.kept_name(path.as_ref()), op) {
            (Some(ACTIVE), _) | (Some(MEMBERS), Op::Remove) => {}
            _ => self.refuse_removal_in(text, value),
        }
        let Some(path) = path else {
            let may_decide_access = may_decide_access(text, value);
            self.may_lack_members |= may_decide_access;
            self.has_unknown |= may_decide_access || !is_extension(self.kind, text);
            return Ok(());
        };
        // RFC 7644 §3.5.1 and §3.5.2: what is read-only is ignored in a document, but not in a patch.
        if path.attribute.eq_ignore_ascii_case(GROUPS) && !self.revision.is_whole {
            return Err(Error::Groups);
        }
        let Some(attribute) = self.kind.attribute(path.attribute) else {
            self.has_unknown |= !is_dropped(path.attribute);
            return Ok(());
        };
        match attribute.name {
            // Okta repeats a group's id when it renames it.
            ID => {}
            MEMBERS => {
                self.revision.omits_members = false;
                let read = self.revision.edit_members(op, &path, value, &mut self.passes);
                // A list that has ids says who stays, even if it has some other name too.
                let has_ids = || items(value).iter().any(|it| member_id(it).is_ok());
                let is_clear = |error: &Error| *error == Error::NoId && has_ids();
                read.inspect_err(|it| self.may_lack_members |= op != Op::Remove && !is_clear(it))?;
            }
            name if name == self.kind.named_by() && op == Op::Remove => {
                return Err(Error::Required(name.to_owned()));
            }
            name => {
                let edits = edits(op, attribute, &path, value)?;
                if name == Kind::User.named_by() {
                    self.revision.pads_name =
                        matches!(&edits[..], [Edit::Set(Value::String(it))] if it.trim() != it);
                }
                self.revision.edits.extend(edits.into_iter().map(|edit| (name.to_owned(), edit)));
            }
        }
        if self.revision.edits.len() > MAX_EDITS {
            return Err(syntax(format!("a request may edit {MAX_EDITS} attributes at most")));
        }
        Ok(())
    }
}

/// An operation's `op`, `path` and `value`. With a misspelt `value`, a `remove` would empty a group.
fn parts_of(operation: &Value) -> Result<(Op, Option<&str>, &Value), Error> {
    let operation = operation.as_object().ok_or_else(|| syntax("not an operation"))?;
    // Some clients label each operation with a `name`.
    let fields @ [op, path, value, _] =
        ["op", "path", "value", "name"].map(|it| field(operation, it));
    let op = match op.and_then(Value::as_str).unwrap_or_default().to_ascii_lowercase().as_str() {
        "add" => Op::Add,
        "replace" => Op::Replace,
        "remove" => Op::Remove,
        _ => return Err(syntax("`op` must be add, replace or remove")),
    };
    let has_strays = fields.iter().flatten().count() < operation.len();
    let value = value.or((op == Op::Remove && !has_strays).then_some(&Value::Null));
    let value = value.ok_or_else(|| Error::Value("value".into()))?;
    match path.filter(|path| !path.is_null() && *path != "") {
        Some(path) => Ok((op, Some(path.as_str().ok_or(Error::Path)?), value)),
        None if op == Op::Remove => Err(Error::NoTarget),
        None => Ok((op, None, value)),
    }
}

/// Whether a path, or a key under it, has the name of an attribute that decides access.
fn may_decide_access(path: &str, value: &Value) -> bool {
    let decides =
        |word: &str| [ACTIVE, MEMBERS, GROUPS].iter().any(|it| it.eq_ignore_ascii_case(word));
    let mut keys = value.as_object().into_iter().flatten();
    path.split([':', '.', '[', '/']).any(decides)
        || keys.any(|(key, it)| may_decide_access(key, it))
}

/// Whether, at any depth, an `active` is false, or SCIM 1.1's list of `attributes` to clear has one
/// that decides access.
fn states_removal(path: &str, value: &Value) -> bool {
    let name = path.rsplit([':', '.', '/']).next().unwrap_or(path).trim();
    // Any other name is dropped, so that a long one is not searched again for each item.
    let name = [ACTIVE, "attributes"].into_iter().find(|it| it.eq_ignore_ascii_case(name));
    let name = name.unwrap_or_default();
    let is_active = name == ACTIVE;
    match value {
        Value::Array(items) => items.iter().any(|it| states_removal(name, it)),
        Value::Object(parts) => parts.iter().any(|(key, it)| {
            states_removal(if is_active && key == "value" { ACTIVE } else { key }, it)
        }),
        Value::String(word) if name == "attributes" => may_decide_access(word, &Value::Null),
        Value::String(word) => is_active && word.trim().eq_ignore_ascii_case("false"),
        _ => is_active && (value.as_bool() == Some(false) || value.as_u64() == Some(0)),
    }
}

/// There are none for a part that is not kept.
fn edits(op: Op, to: &Attribute, path: &Path<'_>, value: &Value) -> Result<Vec<Edit>, Error> {
    let value = if op == Op::Remove { &Value::Null } else { value };
    if items(value).len() > MAX_ITEMS {
        return Err(to.bad_value());
    }
    let part = path.part.map(|part| only_part(to, part, value)).transpose()?;
    Ok(vec![match (to.shape, &path.selector, part) {
        (Shape::List(_), Some(filter), part) => {
            let parts = match (part, items(value)) {
                (Some(part), _) => Some(part),
                (None, []) => None,
                (None, [item]) => Some(to.read_parts(item)?),
                (None, _) => return Err(to.bad_value()),
            };
            return edits_of_items(to, filter, parts);
        }
        (Shape::List(_), None, Some(part)) => Edit::Amend(Selector::new(), part),
        (Shape::List(_), None, None) if op == Op::Add => Edit::Append(to.read(value)?),
        (Shape::Object(_), None, Some(part)) => Edit::Merge(part),
        (Shape::Object(_), None, None) if !value.is_null() => Edit::Merge(to.read_parts(value)?),
        (_, None, None) => Edit::Set(to.read(value)?),
        _ => return Err(Error::Path),
    }])
}

/// Gives `parts` to the items of `list` that a filter picks. With none, it takes those items out.
fn edits_of_items(
    list: &Attribute,
    filter: &Expression<'_>,
    parts: Option<Object>,
) -> Result<Vec<Edit>, Error> {
    let edit = |selector| match &parts {
        Some(parts) => Edit::Amend(selector, parts.clone()),
        None => Edit::Drop(selector),
    };
    match selectors(list, filter) {
        Ok(all) => Ok(all.into_iter().filter(|it| !it.is_empty()).map(edit).collect()),
        Err(Error::Filter) => {
            let filter = Filter::of(filter, &|it| list.part(it));
            let filter = filter.filter(|it| it.tests().len() <= MAX_TESTS).ok_or(Error::Filter)?;
            Ok(vec![Edit::Matching(filter, parts)])
        }
        Err(other) => Err(other),
    }
}

/// One for each alternative of a filter on the items of `list`.
fn selectors(list: &Attribute, filter: &Expression<'_>) -> Result<Vec<Selector>, Error> {
    match filter {
        Expression::Or(alternatives) if alternatives.len() <= MAX_EDITS => {
            alternatives.iter().map(|it| selector(list, it)).collect()
        }
        _ => Ok(vec![selector(list, filter)?]),
    }
}

fn selector(list: &Attribute, filter: &Expression<'_>) -> Result<Selector, Error> {
    match filter {
        Expression::And(operands) => {
            let each = operands.iter().map(|it| selector(list, it));
            Ok(each.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
        }
        Expression::Compare(
            Path { attribute, selector: None, part: None },
            Operator::Equal,
            value,
        ) => only_part(list, attribute, value),
        _ => Err(Error::Filter),
    }
}

fn only_part(of: &Attribute, part: &str, value: &Value) -> Result<Object, Error> {
    of.read_parts(&Value::from_iter([(part, value.clone())]))
}

fn syntax(why: impl Into<String>) -> Error {
    Error::Syntax(why.into())
}

//! Renders a user or a group as SCIM JSON, with only the attributes that were asked for.

use inforce_api::{Problem, time};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value, json};
use utoipa::IntoParams;

use crate::path::Path;
use crate::schema::{ID, MEMBERS};
use crate::{Directory, Error, Id, Kind, Object, Resource};

/// A list of attributes is read again for each value shown, so no more of it than this counts.
const MAX_LIST_BYTES: usize = 2_048;

/// What a JSON object takes as a tree and then as text, with a few short fields.
const OBJECT_BYTES: usize = 1 << 10;

/// What a member takes as an id and then as text, besides the base of its URL.
const MEMBER_TEXT_BYTES: usize = 160;

/// Which attributes a reply shows.
#[derive(Debug, Default, Deserialize, IntoParams)]
#[serde(rename_all = "camelCase")]
#[into_params(parameter_in = Query)]
pub struct Projection {
    /// Only these, separated by commas.
    pub(crate) attributes: Option<String>,
    /// All but these, separated by commas.
    pub(crate) excluded_attributes: Option<String>,
}

/// How to show resources to one client.
pub struct View {
    /// The URL that `/Users` and `/Groups` are under.
    pub base: String,
    /// What it asked to see.
    pub projection: Projection,
    /// Sets this much memory aside for a document that is about to be built, or refuses.
    pub reserve: fn(usize) -> Result<(), Problem>,
}

impl View {
    /// The document of the resource that has this id.
    pub fn get(&self, directory: &Directory, id: Id) -> Result<Value, Error> {
        let resource = self.find(directory, id)?;
        (self.reserve)(self.bytes_to_show(&resource))?;
        Ok(self.show(&resource))
    }

    /// The same as text. Members are written one by one, so that a million of them fit in a budget.
    pub fn get_text(&self, directory: &Directory, id: Id) -> Result<Vec<u8>, Error> {
        let mut resource = self.find(directory, id)?;
        let ids = std::mem::take(&mut resource.members);
        let member_bytes = ids.len() * (MEMBER_TEXT_BYTES + self.base.len());
        (self.reserve)(self.bytes_to_show(&resource) + member_bytes)?;
        let mut rest = self.show(&resource);
        let members = (!ids.is_empty()).then(|| {
            rest.as_object_mut().map(|it| it.remove(MEMBERS));
            Members { view: self, ids }
        });
        let mut text = Vec::with_capacity(member_bytes);
        serde_json::to_writer(&mut text, &Document { rest, members }).expect("it is JSON");
        text.shrink_to_fit();
        Ok(text)
    }

    fn find(&self, directory: &Directory, id: Id) -> Result<Resource, Error> {
        let with_members = self.projection.shows(id.kind, MEMBERS, Some("value"));
        directory.resource(id, with_members).ok_or(Error::NotFound)
    }

    fn member(&self, id: Id) -> Value {
        json!({"value": id.to_string(), "$ref": self.location(id)})
    }

    fn bytes_to_show(&self, Resource { record, members, .. }: &Resource) -> usize {
        // `meta` has a URL, as each member has.
        let links = 1 + members.len();
        let objects = links + record.text().matches('{').count();
        objects * OBJECT_BYTES + 2 * (record.text().len() + links * self.base.len())
    }

    /// The document of a resource.
    pub fn show(&self, Resource { id, record, members }: &Resource) -> Value {
        let mut document = record.attributes();
        if id.kind == Kind::Group {
            document.insert(MEMBERS.into(), members.iter().map(|&id| self.member(id)).collect());
        }
        let meta = json!({
            "resourceType": id.kind.name(),
            "created": time(record.created_unix_ms),
            "lastModified": time(record.modified_unix_ms),
            "location": self.location(*id),
        });
        document.insert("meta".into(), meta);
        document.retain(|name, value| self.projection.cut(id.kind, name, value));
        document.insert(ID.into(), id.to_string().into());
        document.insert("schemas".into(), json!([id.kind.urn()]));
        document.into()
    }

    /// The URL of a resource.
    pub fn location(&self, id: Id) -> String {
        format!("{}/{}/{id}", self.base, id.kind.endpoint())
    }
}

#[derive(Serialize)]
struct Document<'a> {
    #[serde(flatten)]
    rest: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    members: Option<Members<'a>>,
}

struct Members<'a> {
    view: &'a View,
    ids: Vec<Id>,
}

impl Serialize for Members<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.ids.iter().filter_map(|&id| {
            let mut member = self.view.member(id);
            self.view.projection.cut(Kind::Group, MEMBERS, &mut member).then_some(member)
        }))
    }
}

impl Projection {
    /// Takes the parts that are not shown out of an attribute, and says whether any of it is shown.
    fn cut(&self, kind: Kind, name: &str, value: &mut Value) -> bool {
        let shown = |parts: &mut Object| {
            parts.retain(|part, _| self.shows(kind, name, Some(part)));
            !parts.is_empty()
        };
        match value {
            Value::Object(parts) => shown(parts),
            Value::Array(items) if !items.is_empty() => {
                items.retain_mut(|item| item.as_object_mut().is_some_and(shown));
                !items.is_empty()
            }
            _ => self.shows(kind, name, None),
        }
    }

    fn shows(&self, kind: Kind, name: &str, part: Option<&str>) -> bool {
        let covers = |path: Path<'_>| {
            let is_part = |named: &str| part.is_some_and(|part| part.eq_ignore_ascii_case(named));
            path.attribute.eq_ignore_ascii_case(name) && path.part.is_none_or(is_part)
        };
        let lists = |paths: &str| {
            let paths = &paths[..paths.floor_char_boundary(MAX_LIST_BYTES)];
            paths.split(',').filter_map(|path| Path::parse(kind, path.trim())).any(covers)
        };
        self.attributes.as_deref().filter(|paths| !paths.is_empty()).is_none_or(lists)
            && !self.excluded_attributes.as_deref().is_some_and(lists)
    }
}

//! Lists of users and groups: filtered, and a page at a time.

mod parameters;

use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;

use crate::filter::Filter;
use crate::path::Expression;
use crate::schema::{Attribute, EMAILS, EXTERNAL_ID, ID, MEMBERS, field, items, member};
use crate::{Directory, Error, Id, Kind, Object, Projection, View};

/// A filter without an index makes each of its tests on every resource.
const MAX_TESTS: usize = 32;
const MAX_FILTER_BYTES: usize = 64 << 10;

const DEFAULT_COUNT: i64 = 100;
pub(crate) const MAX_COUNT: i64 = 1_000;

/// Which resources to list.
#[derive(Debug, Default, IntoParams)]
#[into_params(parameter_in = Query, rename_all = "camelCase")]
pub struct Query {
    /// A filter, as in RFC 7644.
    #[param(example = "userName eq \"ana\"")]
    filter: Option<String>,
    /// The place of the page's first resource, counted from 1.
    start_index: Option<i64>,
    /// The most resources on the page: 100 unless told, and 1,000 at most.
    count: Option<i64>,
}

/// One page of a list.
#[derive(Debug, Default)]
pub struct Page {
    /// How many resources all the pages have.
    pub total: usize,
    /// Those of this one.
    pub ids: Vec<Id>,
    /// How many resources, or runs of them, were passed to find it.
    pub steps: usize,
}

impl Query {
    /// The body of a POST to `.search`.
    pub fn of_search(search: Object) -> Result<(Self, Projection), Error> {
        let paths = |name| {
            let paths = items(field(&search, name)?).iter().filter_map(Value::as_str);
            Some(paths.collect::<Vec<_>>().join(","))
        };
        let [attributes, excluded_attributes] = ["attributes", "excludedAttributes"].map(paths);
        let query = Self::deserialize(Value::from(search));
        let query = query.map_err(|error| Error::Problem(error.into()))?;
        Ok((query, Projection { attributes, excluded_attributes }))
    }

    /// Whether it asks only for resources whose id, name or email the asker knows.
    pub fn is_lookup(&self, kind: Kind) -> bool {
        let filter = self.filter.as_ref().and_then(|it| parse(kind, it));
        filter.is_some_and(|it| candidates(&Directory::default(), kind, &it).is_some())
    }

    /// One page of the resources of these `kinds`, oldest first.
    pub fn run(&self, directory: &Directory, kinds: &[Kind], view: &View) -> Result<Value, Error> {
        let Page { total, ids, .. } = self.page(directory, kinds)?;
        let documents = ids.into_iter().map(|id| view.get(directory, id));
        Ok(list(total, self.start(), documents.collect::<Result<_, _>>()?))
    }

    /// Who is on that page.
    pub fn page(&self, directory: &Directory, kinds: &[Kind]) -> Result<Page, Error> {
        let before = self.start() - 1;
        let count = self.count.unwrap_or(DEFAULT_COUNT).clamp(0, MAX_COUNT) as usize;
        if let Some(filter) = &self.filter {
            let found = matching(directory, kinds, filter)?;
            let ids = found.iter().copied().skip(before).take(count).collect();
            return Ok(Page { total: found.len(), ids, steps: found.len() });
        }
        let mut page = Page::default();
        for &kind in kinds {
            let (ids, steps) = directory.ids_after(kind, before.saturating_sub(page.total));
            page.ids.extend(ids.take(count - page.ids.len()));
            page.total += directory.all(kind).len();
            page.steps += steps;
        }
        Ok(page)
    }

    fn start(&self) -> usize {
        self.start_index.unwrap_or(1).max(1) as usize
    }
}

pub(crate) fn list(total: usize, start: usize, resources: Vec<Value>) -> Value {
    let mut list = json!({
        "schemas": ["urn:ietf:params:scim:api:messages:2.0:ListResponse"],
        "totalResults": total,
        "startIndex": start,
        "itemsPerPage": resources.len(),
    });
    list["Resources"] = resources.into();
    list
}

/// A filter need make sense for only one of the kinds.
fn matching(directory: &Directory, kinds: &[Kind], filter: &str) -> Result<Vec<Id>, Error> {
    let of_kind = |&kind: &Kind| {
        let filter = parse(kind, filter)?;
        let everybody = || directory.all(kind).keys().copied().collect();
        let mut ids = candidates(directory, kind, &filter).unwrap_or_else(everybody);
        ids.sort_unstable();
        ids.dedup();
        ids.retain(|&id| matches(directory, id, &filter));
        Some(ids)
    };
    let found: Vec<_> = kinds.iter().filter_map(of_kind).collect();
    if found.is_empty() { Err(Error::Filter) } else { Ok(found.concat()) }
}

fn parse(kind: Kind, filter: &str) -> Option<Filter> {
    let expression =
        (filter.len() <= MAX_FILTER_BYTES).then(|| Expression::parse(kind, filter))??;
    let filter = Filter::of(&expression, &|name| kind.attribute(name))?;
    (filter.tests().len() <= MAX_TESTS).then_some(filter)
}

/// A provider looks each person up before it touches them, so those lookups must not scan.
fn candidates(directory: &Directory, kind: Kind, filter: &Filter) -> Option<Vec<Id>> {
    filter.candidates(None, &|within, name, text| match (within, name) {
        (None, ID) => Some(Id::parse(text).into_iter().filter(|id| id.kind == kind).collect()),
        (None, _) if name == kind.named_by() => Some(directory.with_name(kind, text)),
        (None, EXTERNAL_ID) => Some(directory.called(kind, text).collect()),
        (Some(EMAILS), "value") => Some(directory.with_email(kind, text)),
        _ => None,
    })
}

fn matches(directory: &Directory, id: Id, filter: &Filter) -> bool {
    let Some(record) = directory.record(id) else { return false };
    let mut document = record.attributes();
    document.insert(ID.to_owned(), id.to_string().into());
    let has_member = |of_item: &Filter| {
        let matches = |it| of_item.matches(&member(it));
        match of_item.candidates(None, &|_, _, text| Some(Vec::from_iter(Id::parse(text)))) {
            Some(named) => named.into_iter().any(|it| directory.has_member(id, it) && matches(it)),
            None => directory.members(id).any(matches),
        }
    };
    let has_item =
        |list: &Attribute, of_item: &Filter| (list.name == MEMBERS).then(|| has_member(of_item));
    filter.matches_with(&document.into(), &has_item)
}

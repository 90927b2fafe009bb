//! Lists of users and groups: filtered, and a page at a time.

use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;

use crate::path::Term;
use crate::schema::{EMAILS, EXTERNAL_ID, ID, MEMBERS, field, items};
use crate::{Directory, Error, Id, Kind, Object, Projection, View};

const DEFAULT_COUNT: i64 = 100;
pub(crate) const MAX_COUNT: i64 = 1_000;

/// Which resources to list.
#[derive(Debug, Default, Deserialize, IntoParams)]
#[serde(rename_all = "camelCase")]
#[into_params(parameter_in = Query)]
pub struct Query {
    /// Comparisons with `eq`, joined by `and`.
    #[param(example = "userName eq \"ana\"")]
    filter: Option<String>,
    /// The place of the page's first resource, counted from 1.
    start_index: Option<i64>,
    /// The most resources on the page: 100 unless told, and 1,000 at most.
    count: Option<i64>,
}

impl Query {
    /// The body of a POST to `.search`.
    pub fn of_search(search: Object) -> Result<(Self, Projection), Error> {
        let paths = |name| {
            let paths = items(field(&search, name)?).iter().filter_map(Value::as_str);
            Some(paths.collect::<Vec<_>>().join(","))
        };
        let [attributes, excluded_attributes] = ["attributes", "excludedAttributes"].map(paths);
        let query = serde_json::from_value(search.into());
        let query = query.map_err(|error| Error::Problem(error.into()))?;
        Ok((query, Projection { attributes, excluded_attributes }))
    }

    /// One page of the resources of these `kinds`, oldest first.
    pub fn run(&self, directory: &Directory, kinds: &[Kind], view: &View) -> Result<Value, Error> {
        let start = self.start_index.unwrap_or(1).max(1) as usize;
        let count = self.count.unwrap_or(DEFAULT_COUNT).clamp(0, MAX_COUNT) as usize;
        let (total, page): (usize, Vec<Id>) = if let Some(filter) = &self.filter {
            let found = matching(directory, kinds, filter)?;
            (found.len(), found.into_iter().skip(start - 1).take(count).collect())
        } else {
            let all = kinds.iter().map(|&kind| directory.all(kind));
            let ids = all.clone().flat_map(|records| records.keys().copied());
            (all.map(|records| records.len()).sum(), ids.skip(start - 1).take(count).collect())
        };
        let page = page.into_iter().map(|id| view.get(directory, id));
        Ok(list(total, start, page.collect::<Result<_, _>>()?))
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
        let terms = Term::parse_all(kind, filter).ok()?;
        let mut ids = candidates(directory, kind, &terms);
        ids.retain(|&id| terms.iter().all(|term| holds(directory, id, term)));
        Some(ids)
    };
    let found: Vec<_> = kinds.iter().filter_map(of_kind).collect();
    if found.is_empty() { Err(Error::Filter) } else { Ok(found.concat()) }
}

/// A provider looks each person up before it touches them, so those lookups must not scan.
fn candidates(directory: &Directory, kind: Kind, terms: &[Term]) -> Vec<Id> {
    let keyed = [(kind.named_by(), kind.named_by()), (EXTERNAL_ID, EXTERNAL_ID), (EMAILS, "value")];
    let indexed = |term: &Term| match (term.attribute.name, term.wanted.last()?.0.name) {
        (ID, _) => Some(Id::parse(term.text()).into_iter().filter(|id| id.kind == kind).collect()),
        compared if keyed.contains(&compared) => {
            Some(directory.called(kind, term.text()).collect())
        }
        _ => None,
    };
    terms.iter().find_map(indexed).unwrap_or_else(|| directory.all(kind).keys().copied().collect())
}

fn holds(directory: &Directory, id: Id, term: &Term) -> bool {
    directory.record(id).is_some_and(|record| match term.attribute.name {
        ID => Id::parse(term.text()) == Some(id),
        MEMBERS => Id::parse(term.text()).is_some_and(|member| directory.has_member(id, member)),
        _ => term.holds_for(&record.attributes()),
    })
}

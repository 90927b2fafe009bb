//! The paginated queries: what can this subject do, and who can reach this resource.
//!
//! A list has the rows that grants allow, and then those of each store. It names whatever it could
//! not decide, so a list with no rows and nothing left out does mean "no access".

use inforce_api::{
    Access, AccessPage, Cursor, Grant, HoldersQuery, LeftOut, Name, PageSize, PermissionsQuery,
    RowKey, StoreName, TOO_LONG,
};
use inforce_index::relate::{Scope, Unanswerable};
use inforce_index::{Space, View};
use inforce_model::{User, counterparts};

use super::long_lists::{ListId, Paging};
use super::smallest::cut;
use super::sorted::Sorter;
use crate::reads::STRIDE;
use crate::{Pin, Store};

/// The most candidates that one page takes from a store. Those that are denied fill no row, so this
/// is what bounds the page's work. It is over the largest page.
const MAX_CANDIDATES: usize = 20_000;

/// Whoever asks for a page of this size is likely to ask for the next.
const LARGE_PAGE: usize = 1_000;

/// The end of a check that a list is about. Its rows are sorted by the other end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    Subject,
    Resource,
}

/// Which part of which list a page shows.
#[derive(Clone, Copy)]
pub(super) struct Window<'a> {
    pub(super) about: End,
    pub(super) name: &'a Name,
    pub(super) action: Option<&'a Name>,
    pub(super) after: Option<&'a Cursor>,
    pub(super) limit: PageSize,
    only_stores: bool,
}

/// A page that is being filled.
struct Pager<'a> {
    pin: &'a Pin,
    window: Window<'a>,
    is_late: &'a dyn Fn() -> bool,
    paging: Paging<'a>,
    page: AccessPage,
    /// How many more checks it may list, as allowed or as left out.
    room: usize,
}

impl Pin {
    /// What a subject may do, and to what. The page ends early once `is_late`.
    pub fn permissions(&self, query: &PermissionsQuery, is_late: &dyn Fn() -> bool) -> AccessPage {
        let &PermissionsQuery { ref subject, ref action, only_stores, ref after, limit } = query;
        let window = Window {
            about: End::Subject,
            name: subject,
            action: action.as_ref(),
            after: after.as_ref(),
            limit,
            only_stores,
        };
        let page = self.access(window, is_late);
        let suspended =
            page.covers.iter().find_map(|it| Some(self.suspension_of_name(it)?.suspended));
        let name = |id| if self.is_confined() { subject.clone() } else { self.suspended_as(id) };
        AccessPage { suspended: suspended.map(name), ..page }
    }

    /// Who may do what to a resource. Groups are listed beside their members.
    pub fn holders(&self, query: &HoldersQuery, is_late: &dyn Fn() -> bool) -> AccessPage {
        let &HoldersQuery { ref resource, ref action, only_stores, ref after, limit } = query;
        let window = Window {
            about: End::Resource,
            name: resource,
            action: action.as_ref(),
            after: after.as_ref(),
            limit,
            only_stores,
        };
        self.access(window, is_late)
    }

    /// The spellings of `name` whose grants a list has. With a `#` or a `:` in its id, a name's text
    /// does not tell its other spelling, so that counts if some fact mentions it.
    fn covered(&self, name: &Name, about: End) -> Vec<Name> {
        let space = if about == End::Subject { Space::Subject } else { Space::Resource };
        let mut covered = name.spellings();
        for other in counterparts(name).into_iter().flat_map(Name::new) {
            let is_mentioned = !self.is_confined() && self.view().id(space, &other).is_some();
            if is_mentioned && !covered.contains(&other) {
                covered.push(other);
            }
        }
        covered
    }

    fn access(&self, window: Window<'_>, is_late: &dyn Fn() -> bool) -> AccessPage {
        let page = AccessPage {
            position: self.position,
            covers: self.covered(window.name, window.about),
            access: Vec::new(),
            left_out: Vec::new(),
            older_models_not_asked: Vec::new(),
            next: None,
            suspended: None,
        };
        let room = window.limit.get();
        let goes_on = window.after.is_some() || room >= LARGE_PAGE;
        let since = window.after.and_then(|after| after.since);
        let paging = self.long_lists.paging(self.position, since, goes_on);
        let mut pager = Pager { pin: self, window, is_late, paging, page, room };
        let next = pager.add_grants().or_else(|| pager.add_stores());
        let since = pager.paging.end(next.is_some());
        AccessPage { next: next.map(|next| Cursor { since, ..next }), ..pager.page }
    }
}

impl Pager<'_> {
    /// Returns the next page's cursor if this page ends among the grants. The next 2 do likewise.
    fn add_grants(&mut self) -> Option<Cursor> {
        let Window { about, after, limit, only_stores, .. } = self.window;
        if only_stores || self.pin.is_confined() || after.is_some_and(|after| after.store.is_some())
        {
            return None;
        }
        let order = |one: &Access, other: &Access| about.names_of(one).cmp(&about.names_of(other));
        let mut rows = Vec::new();
        let mut cuts = Vec::new();
        for name in &self.page.covers {
            let window = Window { name, ..self.window };
            let found = self.pin.granted_rows(window, &mut self.paging, self.is_late);
            cuts.extend(found.rows.last().filter(|_| found.is_cut).cloned());
            rows.extend(found.rows);
        }
        rows.sort_by(order);
        // Beyond the first cut, one spelling's rows are missing.
        let first_cut = cuts.into_iter().min_by(order);
        rows.retain(|row| first_cut.as_ref().is_none_or(|last| order(row, last).is_le()));
        let last = cut(&mut rows, limit).or(first_cut.as_ref()).map(|row| about.key_of(row));
        self.room -= rows.len();
        self.page.access = rows;
        last.map(|row| Cursor { store: None, row: Some(row), since: None })
    }

    fn add_stores(&mut self) -> Option<Cursor> {
        let pin = self.pin;
        let first = self.window.after.and_then(|after| after.store.as_deref());
        let resumed = first.and_then(|id| pin.stores.by_id.get(id));
        resumed.into_iter().chain(pin.stores_after(first)).find_map(|store| self.add_store(store))
    }

    fn add_store(&mut self, store: &Store) -> Option<Cursor> {
        let Window { about, name, action, after, .. } = self.window;
        let scope = Scope::new(&store.id);
        let id = store.id.parse().ok();
        let resumed = after.filter(|after| after.store == id);
        let start = resumed.and_then(|after| after.row.as_ref()).map(pack).unwrap_or_default();
        let cursor = |key: &[u8]| Some(Cursor { store: id.clone(), row: unpack(key), since: None });
        if resumed.is_none() && (self.is_late)() {
            return cursor(&[]);
        }
        // A store with no model allows nothing.
        let mut lister = self.pin.lister(scope, self.is_late).ok()?;
        if store.models.len() > 1 {
            self.page.older_models_not_asked.push(self.pin.key_of(store));
        }
        let list = ListId::of(self.window, Some([&store.id, &lister.model().id]));
        let store = self.pin.key_of(store);
        let find = |to: &mut Sorter| lister.candidates(about, name, action.map(Name::as_str), to);
        let Ok(found) = self.paging.candidates(list, &start, MAX_CANDIDATES + 1, find) else {
            // A store is given up on only after it has had a page's whole time to itself.
            if resumed.is_none() {
                return cursor(&[]);
            }
            self.leave_out(&store, None, TOO_LONG);
            return None;
        };
        found.too_long.iter().for_each(|relation| self.leave_out(&store, Some(relation), TOO_LONG));
        for (relation, why) in lister.lacking_links(about, name, action.map(Name::as_str)) {
            self.leave_out(&store, Some(relation), &why);
        }
        let mut keys = found.from(&start).map(|(key, _)| key).filter(|&key| key != start);
        let mut last = &start[..];
        for (key, row) in unpacked(self.pin.view(), keys.by_ref().take(MAX_CANDIDATES)) {
            let check = about.check(row);
            let decision = self.decide(scope, &check);
            if decision != Ok(false) && self.room == 0 {
                return cursor(last);
            }
            self.add_check(&store, check, decision);
            last = key;
            if (self.is_late)() {
                return cursor(last);
            }
        }
        let goes_on = keys.next().is_some() || found.is_cut();
        cursor(last).filter(|_| goes_on)
    }

    fn decide(&self, scope: Scope<'_>, check: &Grant) -> Result<bool, Unanswerable> {
        let question = self.pin.question([&check.subject, &check.action, &check.resource])?;
        self.pin.relates(scope, question, &mut ())
    }

    fn add_check(&mut self, store: &StoreName, check: Grant, decision: Result<bool, Unanswerable>) {
        let Grant { subject, action, resource } = check;
        match decision {
            Ok(false) => return,
            Ok(true) => {
                let store = Some(store.clone());
                self.page.access.push(Access { subject, action, resource, grant: None, store });
            }
            Err(why) => self.page.left_out.push(LeftOut {
                store: store.clone(),
                subject: Some(subject),
                action: Some(action),
                resource: Some(resource),
                why: why.spelled(),
            }),
        }
        self.room -= 1;
    }

    /// Says that one relation of a store, or else all of it, could not be listed whole.
    fn leave_out(&mut self, store: &StoreName, relation: Option<&str>, why: &str) {
        self.page.left_out.push(LeftOut {
            store: store.clone(),
            subject: None,
            action: relation.and_then(|relation| relation.parse().ok()),
            resource: None,
            why: why.to_owned(),
        });
    }
}

/// Names hold no NUL, so these bytes sort as the keys do.
fn pack(RowKey { other, action, own }: &RowKey) -> Vec<u8> {
    [other, action, own].map(|name| name.as_bytes()).join(&0)
}

fn unpack(key: &[u8]) -> Option<RowKey> {
    let mut names = str::from_utf8(key).ok()?.split('\0').map(|name| Name::new(name).ok());
    Some(RowKey { other: names.next()??, action: names.next()??, own: names.next()?? })
}

/// `keys` and their rows, with the records of their other ends fetched a stride at a time.
fn unpacked<'k>(
    view: View<'_>,
    mut keys: impl Iterator<Item = &'k [u8]>,
) -> impl Iterator<Item = (&'k [u8], RowKey)> {
    let strides = std::iter::from_fn(move || {
        let row = |key| (key, unpack(key).expect("only names are offered"));
        let stride = Vec::from_iter(keys.by_ref().take(STRIDE).map(row));
        let others = stride.iter().flat_map(|(_, row)| User::parse(&row.other));
        let others = Vec::from_iter(others.map(|it| it.object.subject()));
        view.prefetch_names(others.iter().map(|it| (Space::Subject, &**it)));
        (!stride.is_empty()).then_some(stride)
    });
    strides.flatten()
}

impl End {
    /// The names of a check, in the order that a list is sorted by.
    pub(crate) fn order<T>(self, [subject, action, resource]: [T; 3]) -> [T; 3] {
        match self {
            Self::Subject => [resource, action, subject],
            Self::Resource => [subject, action, resource],
        }
    }

    pub(super) fn names_of(self, row: &Access) -> [&Name; 3] {
        self.order([&row.subject, &row.action, &row.resource])
    }

    fn key_of(self, row: &Access) -> RowKey {
        let [other, action, own] = self.names_of(row).map(Name::clone);
        RowKey { other, action, own }
    }

    fn check(self, RowKey { other, action, own }: RowKey) -> Grant {
        match self {
            Self::Subject => Grant { subject: own, action, resource: other },
            Self::Resource => Grant { subject: other, action, resource: own },
        }
    }
}

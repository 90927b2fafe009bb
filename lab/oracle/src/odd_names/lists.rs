//! Every list has just what checks allow.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use inforce_api::{AccessPage, Name};
use inforce_index::relate::Scope;
use inforce_index::{Began, FilterQuestion, Reader};
use inforce_ledger::{Pin, UserKind};
use inforce_model::filter::{Column, Columns, Filter, ID};
use inforce_model::{Given, Object, Tuple, User, fold_case};
use serde_json::json;

use super::Tally;
use super::answers::{Answers, Check, ask, store_users, subjects, targets};
use super::steps::{CHARTS, GROUPS, STORE, UNNAMEABLE, users};
use crate::product::{Product, read};

struct Lists<'a> {
    product: &'a Product,
    pin: &'a Pin,
    reader: Reader,
    answers: &'a Answers,
    tally: &'a mut Tally,
}

pub(super) fn judge(product: &Product, answers: &Answers, tally: &mut Tally) -> Result<()> {
    let reader = product.reader_at(0);
    let mut lists = Lists { product, pin: &product.pin, reader, answers, tally };
    for user in store_users() {
        lists.objects(&user).with_context(|| format!("in ListObjects of {user}"))?;
        lists.filter(&user).with_context(|| format!("in the filter of {user}"))?;
    }
    for (relation, object) in targets().filter(|it| ["reader", "member"].contains(&it.0)) {
        lists.users(relation, &object).with_context(|| format!("in ListUsers of {object}"))?;
        for name in [object.replace(':', "/"), object] {
            lists.holders(&name).with_context(|| format!("in the holders of {name}"))?;
        }
    }
    for name in subjects().chain(GROUPS.map(|it| format!("group:{it}"))) {
        lists.permissions(&name).with_context(|| format!("in the permissions of {name}"))?;
    }
    lists.searches().context("in AuthZEN's searches")
}

impl Lists<'_> {
    fn ask(&self, check: [&str; 3]) -> Option<bool> {
        ask(&self.reader, &check.map(String::from), Scope::new(STORE))
    }

    /// Whether the evaluator allows a user, even if no check can name her.
    fn relates(&self, id: &str, relation: &str, object: &str) -> bool {
        let (kind, of_object) = object.split_once(':').expect("it has a type");
        let user = User { object: Object { kind: "user", id }, relation: None };
        let question = Tuple { user, relation, object: Object { kind, id: of_object } };
        self.pin.relates(Scope::new(STORE), question, &mut ()) == Ok(true)
    }

    fn objects(&self, user: &str) -> Result<()> {
        let mut lister = self.pin.lister(Scope::new(STORE), &|| false)?;
        for (relation, kind, ids) in
            [("reader", "chart", &CHARTS[..]), ("member", "group", &GROUPS)]
        {
            let Ok(listed) = lister.objects(user, relation, kind) else {
                ensure!(self.ask([user, "reader", "chart:1"]).is_none(), "only it is refused");
                continue;
            };
            let objects = ids.iter().map(|id| format!("{kind}:{id}"));
            same(listed, objects.filter(|it| self.answers.allow([user, relation, it])))?;
        }
        Ok(())
    }

    fn users(&mut self, relation: &str, object: &str) -> Result<()> {
        let mut lister = self.pin.lister(Scope::new(STORE), &|| false)?;
        let Ok(ids) = lister.users(UserKind { kind: "user", relation: None }, relation, object)
        else {
            ensure!(self.ask(["user:ana", relation, object]).is_none(), "only it is refused");
            return Ok(());
        };
        let has = |ids: &[String], id: &str| ids.iter().any(|it| it == id);
        for id in users().iter().chain(&ids.allowed) {
            let is_covered = has(&ids.allowed, "*")
                && !has(&ids.excluded, id)
                && !has(&ids.excluded_in_any_case, &fold_case(id))
                && !self.product.node.machine.ledger().locks_out(id);
            let is_named = has(&ids.allowed, id);
            let answer = self.ask([&format!("user:{id}"), relation, object]);
            let answer = answer.unwrap_or_else(|| self.relates(id, relation, object));
            ensure!(answer == (is_named || is_covered), "{ids:?} is untrue of {id}");
        }
        self.tally.excluded_spellings += ids.excluded_in_any_case.len();
        let members = UserKind { kind: "group", relation: Some("member") };
        let is_allowed =
            |id: &&str| self.answers.allow([&format!("group:{id}#member"), relation, object]);
        let listed = lister.users(members, relation, object)?.allowed;
        same(listed, GROUPS.into_iter().filter(is_allowed).map(String::from))
    }

    /// Each row has a chart's id, and blocks one user by a link.
    fn filter(&self, user: &str) -> Result<()> {
        let column = |kind: &str| Column { kind: Some(kind.into()), ..Column::link("blocked") };
        let links =
            [("who".to_owned(), column("user")), ("team".to_owned(), column("group#member"))];
        for columns in [Columns::new(), Columns::from(links)] {
            let scope = Some(Scope::new(STORE));
            let question = FilterQuestion {
                subject: user,
                action: "reader",
                kind: "chart",
                columns: &columns,
                scope,
            };
            let mut filter = Filter::Nothing;
            if self.reader.plan(&question, &mut filter, &mut Began::default()).is_err() {
                ensure!(self.ask([user, "reader", "chart:1"]).is_none(), "only it is refused");
                continue;
            }
            let is_alike =
                |it: &String| fold_case(it) == fold_case(user) || it.ends_with("#member");
            for (id, blocked) in
                store_users().filter(is_alike).flat_map(|it| CHARTS.map(|id| (id, it.clone())))
            {
                let object = format!("chart:{id}");
                let mut given = Given::default();
                given.links.add(&format!("{object}#blocked"), [&blocked]);
                let scope =
                    Scope { given: (!columns.is_empty()).then_some(&given), ..Scope::new(STORE) };
                let answer = ask(&self.reader, &[user.into(), "reader".into(), object], scope);
                let is_selected = filter.holds(&|column| match column {
                    ID => Some(id),
                    "who" => blocked.strip_prefix("user:"),
                    _ => blocked.strip_prefix("group:")?.strip_suffix("#member"),
                });
                let is_true = answer.is_none_or(|it| it == is_selected);
                ensure!(is_true, "{filter:?} is untrue of chart {id}, if its row blocks {blocked}");
            }
        }
        Ok(())
    }

    fn holders(&mut self, resource: &str) -> Result<()> {
        let page = self.pin.holders(&read(&json!({"resource": resource, "limit": 999})), &|| false);
        self.page(page, |check| plain(&check[2]) == plain(resource))
    }

    fn permissions(&mut self, subject: &str) -> Result<()> {
        let query = read(&json!({"subject": subject, "limit": 999}));
        let page = self.pin.permissions(&query, &|| false);
        self.page(page, |check| plain(&check[0]) == plain(subject))
    }

    /// Each row is allowed, and each allowed check that `is_asked` has a row, if only the wildcard's.
    fn page(&mut self, page: AccessPage, is_asked: impl Fn(&Check) -> bool) -> Result<()> {
        ensure!(page.next.is_none(), "{page:?} is not whole");
        let mut left_out = BTreeSet::new();
        for it in &page.left_out {
            let check =
                [&it.subject, &it.action, &it.resource].map(|it| it.as_deref().unwrap_or(""));
            ensure!(self.ask(check).is_none(), "{it:?} is left out in vain");
            left_out.insert(check);
        }
        let rows = page.access.iter().map(|it| [&*it.subject, &it.action, &it.resource]);
        let rows = BTreeSet::from_iter(rows);
        for &row @ [user, relation, object] in &rows {
            ensure!(self.ask(row) == Some(true), "{row:?} is listed, and not allowed");
            let is_odd = object.contains(':') && Tuple::parse(user, relation, object).is_err();
            self.tally.odd_rows += usize::from(is_odd);
        }
        for check @ [user, relation, object] in self.answers.0.iter().filter(|it| is_asked(it)) {
            let is_trivial = user.strip_suffix("#member") == Some(object);
            let has_row =
                [user, "user:*"].into_iter().any(|it| rows.contains(&[it, relation, object]));
            ensure!(is_trivial || has_row, "{check:?} is allowed, and not listed");
        }
        for (relation, object) in targets() {
            let check = [&format!("user:{UNNAMEABLE}"), relation, &object];
            let is_told =
                left_out.contains(&check) || self.ask(["user:*", relation, &object]) == Some(true);
            let is_in =
                is_asked(&check.map(String::from)) && self.relates(UNNAMEABLE, relation, &object);
            ensure!(is_told || !is_in, "{check:?} is taken for nobody's");
        }
        Ok(())
    }

    fn searches(&self) -> Result<()> {
        let reader: Name = "reader".parse()?;
        let resources = CHARTS.map(|it| format!("chart/{it}"));
        let texts = |names: Vec<Name>| names.into_iter().map(|it| it.to_string());
        for resource in &resources {
            let found = self.pin.subjects_allowed([&reader, &resource.parse()?], 999, |_| true);
            same(
                texts(found),
                subjects().filter(|it| self.answers.allow([it, "reader", resource])),
            )?;
        }
        for subject in subjects() {
            let name = subject.parse()?;
            let is_allowed = |it: &String| self.answers.allow([&subject, "reader", it]);
            let found = self.pin.resources_allowed([&name, &reader], 999, |_| true);
            same(texts(found), resources.clone().into_iter().filter(is_allowed))?;
            let found = self.pin.actions_allowed([&name, &resources[0].parse()?], 999, |_| true);
            same(texts(found), is_allowed(&resources[0]).then(|| reader.to_string()))?;
        }
        Ok(())
    }
}

/// The name that a user, a userset or an object has among grants.
fn plain(name: &str) -> String {
    let name = name.strip_suffix("#member").unwrap_or(name);
    match name.split_once(':') {
        Some(("user", id)) => id.to_owned(),
        Some((kind @ ("group" | "chart"), id)) => format!("{kind}/{id}"),
        _ => name.to_owned(),
    }
}

fn same(
    listed: impl IntoIterator<Item = String>,
    allowed: impl IntoIterator<Item = String>,
) -> Result<()> {
    let listed = BTreeSet::from_iter(listed);
    let allowed = BTreeSet::from_iter(allowed);
    ensure!(listed == allowed, "{listed:?} are listed, and {allowed:?} allowed");
    Ok(())
}

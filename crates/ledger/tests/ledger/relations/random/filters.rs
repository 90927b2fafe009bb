//! Filters on random models. Each must select the rows that a check and the naive evaluator allow.

use inforce_api::Given;
use inforce_index::FilterQuestion;
use inforce_model::filter::{Column, Columns, Filter};

use super::*;
use crate::replica::Replica;

const ROW_IDS: [&str; 4] = ["1", "2", "3", "new"];

/// The values in each column of a row of the type `a`.
type Row = BTreeMap<String, Vec<&'static str>>;

#[derive(Debug, Default)]
struct Counts {
    selected: usize,
    unselected: usize,
    missing_links: usize,
    forgotten_links_noticed: usize,
    exclusions: usize,
}

impl History {
    fn tangled(seed: u64) -> Self {
        let mut history = Self::new(seed, false);
        history.write_model();
        (0..[15, 40, 100][seed as usize % 3]).for_each(|_| history.tangle());
        (0..40).for_each(|_| history.write_or_delete());
        if seed % 2 == 1 {
            history.bury();
        }
        history
    }

    /// A column for each kind of user of some relations of the row, and of one parent's.
    fn columns(&mut self) -> Columns {
        let model = self.models[0].1.clone();
        let mut columns = Columns::new();
        for (owner, via) in [("a", None), ("b", Some("a_p_b"))] {
            let is_single = via.is_none_or(|via| columns.get(via).is_some_and(|it| !it.many));
            for relation in RELATIONS.into_iter().filter(|_| is_single) {
                let kinds = &model.0[&format!("{owner}#{relation}")].1;
                if kinds.contains(&"user:*".into()) || self.random.random_ratio(1, 3) {
                    continue;
                }
                for kind in kinds {
                    let column = Column {
                        kind: Some(kind.clone()),
                        many: self.random.random_ratio(1, 3),
                        via: via.map(String::from),
                        ..Column::link(relation)
                    };
                    columns.insert(format!("{owner}_{relation}_{}", kind.replace('#', "")), column);
                }
            }
        }
        columns
    }

    /// Takes the relations of `columns` out of the store.
    fn supply(&mut self, columns: &Columns) {
        for (name, column) in columns {
            let owner = &name[..1];
            let relation = column.link.as_deref().unwrap();
            let is_its = |it: &&String| parts(it)[1] == relation && parts(it)[2].starts_with(owner);
            for tuple in Vec::from_iter(self.tuples.iter().filter(is_its).cloned()) {
                self.node.send(json!([change("delete_tuple", &tuple)])).unwrap();
                self.tuples.remove(&tuple);
                self.tombstones.remove(&tuple);
            }
            let relation = format!("{owner}#{relation}");
            self.node.send(json!([{"op": "supply", "store": "s", "relation": relation}])).unwrap();
        }
    }

    /// Any values, if the links are supplied. Otherwise those of the store, if they fit in the row.
    fn row(&mut self, id: &'static str, columns: &Columns, is_supplied: bool) -> Option<Row> {
        let mut row = Row::from([("id".into(), vec![id])]);
        for (name, column) in columns {
            let mut values = Vec::new();
            for value in ROW_IDS {
                let Some(tuple) = link(&row, name, column, value) else { continue };
                let is_there = match is_supplied {
                    true => self.random.random_ratio(2, 5) && (column.many || values.is_empty()),
                    false if self.tombstones.contains(&tuple) => return None,
                    false => self.tuples.contains(&tuple),
                };
                values.extend(is_there.then_some(value));
            }
            (column.many || values.len() < 2).then_some(())?;
            row.insert(name.clone(), values);
        }
        Some(row)
    }

    fn compare_filters(&mut self, columns: &Columns, is_supplied: bool, counts: &mut Counts) {
        let replica = Replica::of(&self.node.ledger.pin());
        let users =
            [self.user(), self.user(), "user:1".into(), "user:new".into(), "a:new#q".into()];
        for (user, action) in users.iter().flat_map(|user| RELATIONS.map(|it| (user, it))) {
            let scope = Some(Scope::new("s"));
            match replica.plan(&FilterQuestion { subject: user, action, kind: "a", columns, scope })
            {
                Err(Unanswerable::MissingLink(_)) if is_supplied => counts.missing_links += 1,
                planned => {
                    let filter = planned.unwrap();
                    let json = json!(filter);
                    assert_eq!(serde_json::from_value::<Filter>(json.clone()).unwrap(), filter);
                    counts.exclusions += usize::from(json.to_string().contains("not_in"));
                    for id in ROW_IDS {
                        let Some(row) = self.row(id, columns, is_supplied) else { continue };
                        self.compare_row([user, action], &filter, (columns, &row), counts);
                    }
                }
            }
        }
    }

    fn compare_row(
        &self,
        [user, relation]: [&str; 2],
        filter: &Filter,
        (columns, row): (&Columns, &Row),
        counts: &mut Counts,
    ) {
        let mut given = Given::default();
        let mut tuples = self.tuples.clone();
        for (name, column) in columns {
            let Some(any) = link(row, name, column, "") else { continue };
            let links =
                Vec::from_iter(row[name].iter().filter_map(|it| link(row, name, column, it)));
            let [_, linked, object] = parts(&any);
            given.links.add(&format!("{object}#{linked}"), links.iter().map(|it| parts(it)[0]));
            tuples.extend(links);
        }
        let object = format!("a:{}", row["id"][0]);
        let question = format!("{user} {relation} {object}");
        let model = &self.models[0].1;
        let objects = TYPES.map(|kind| ROW_IDS.map(|id| format!("{kind}:{id}"))).concat();
        let allowed = model.allowed(&tuples, &self.tombstones, &objects, user);
        let expected = allowed.contains(&format!("{object}#{relation}"));
        let scene = || format!("{question}\n{filter:?}\n{row:?}\n{model:?}\n{:?}", self.tuples);

        assert_eq!(filter.holds(&|column| row[column].clone()), expected, "{}", scene());
        assert_eq!(self.node.check_given(None, &question, &given), Ok(expected), "{}", scene());
        match self.node.check(&question) {
            Err(Unanswerable::MissingLink(_)) => counts.forgotten_links_noticed += 1,
            without_links => assert_eq!(without_links, Ok(expected), "{}", scene()),
        }
        *if expected { &mut counts.selected } else { &mut counts.unselected } += 1;
    }
}

/// The tuple that `value` stands for in a column, unless the row lacks the object that it starts from.
fn link(row: &Row, name: &str, column: &Column, value: &str) -> Option<String> {
    let object = row[column.via.as_deref().unwrap_or("id")].first()?;
    let kind = column.kind.as_deref()?;
    let user = match kind.split_once('#') {
        Some((kind, relation)) => format!("{kind}:{value}#{relation}"),
        None => format!("{kind}:{value}"),
    };
    Some(format!("{user} {} {}:{object}", column.link.as_deref()?, &name[..1]))
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("HISTORIES").map_or(120, |it| it.parse().unwrap())
}

#[test]
fn filters_agree_whether_links_are_in_the_store_alone_or_in_the_rows_too() {
    let mut counts = Counts::default();
    for seed in seeds() {
        let mut history = History::tangled(seed);
        for columns in [Columns::new(), history.columns()] {
            history.compare_filters(&columns, false, &mut counts);
        }
    }
    println!("{counts:?}");
    assert!(
        counts.selected > counts.unselected / 30 && counts.exclusions > 10,
        "too narrow a test"
    );
}

#[test]
fn filters_agree_when_links_are_only_in_the_rows_and_a_forgotten_one_changes_no_answer() {
    let mut counts = Counts::default();
    for seed in seeds() {
        let mut history = History::tangled(seed);
        let columns = history.columns();
        history.supply(&columns);
        if seed % 4 == 0 {
            history.node.restart();
        }
        history.compare_filters(&columns, true, &mut counts);
    }
    println!("{counts:?}");
    let Counts { selected, missing_links, forgotten_links_noticed, exclusions, .. } = counts;
    assert!(
        [selected, missing_links, forgotten_links_noticed, exclusions].iter().all(|&it| it > 10)
    );
}

#[test]
fn filters_agree_with_checks_under_conditions_and_contextual_tuples() {
    let [mut selected, mut failed] = [0; 2];
    for seed in seeds() {
        let mut history = History::new(seed, true);
        history.write_model();
        (0..60).for_each(|_| history.change_conditional());
        history.bury();
        let replica = Replica::of(&history.node.ledger.pin());
        for action in [RELATIONS; 4].concat() {
            let extra = (0..10).map(|_| history.conditional_tuple().replace("a:3", "a:new"));
            let extra = BTreeMap::from_iter(extra.map(|it| (key(&it).to_owned(), it)));
            let context = history.context(&["x", "y"], 0.8);
            let given = given(&context, extra.values().filter(|it| history.models[0].1.admits(it)));
            let scope = Some(Scope { given: Some(&given), ..Scope::new("s") });
            let subject = &history.busy_user();
            let columns = &Columns::new();
            let filter = match replica.plan(&FilterQuestion {
                subject,
                action,
                kind: "a",
                columns,
                scope,
            }) {
                Err(Unanswerable::MissingParameter(_) | Unanswerable::ConditionFailed) => {
                    failed += 1;
                    continue;
                }
                planned => planned.unwrap(),
            };
            for id in ROW_IDS {
                let holds = filter.holds(&|_| [id]);
                selected += usize::from(holds);
                let answer =
                    history.node.check_given(None, &format!("{subject} {action} a:{id}"), &given);
                // A check can fail on a tuple that leads nowhere for this user, which no plan reads.
                assert_eq!(
                    answer.unwrap_or(false),
                    holds,
                    "{seed}: {subject} {action} {id}: {answer:?}"
                );
            }
        }
    }
    assert!(selected > 100 && failed > 10, "{selected} and {failed} are too few");
}

//! Plans through a worker's handle: of grants, while refused, and while a writer goes on.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use inforce_fake::{ChangesReply, Fake, Reason};
use inforce_worker::filter::{Column, Columns};
use inforce_worker::{
    Cache, CheckError, Demand, FilterQuestion, Given, Plan, Question, Refusal, Scope,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

fn write(fake: &Fake, changes: impl IntoIterator<Item = Value>) -> ChangesReply {
    let request =
        json!({"id": rand::random::<u64>().to_string(), "changes": Value::from_iter(changes)});
    fake.write(&serde_json::from_str(&request.to_string()).unwrap()).unwrap()
}

fn plan(cache: &Cache, subject: &str) -> Result<Plan, CheckError> {
    let columns = &Columns::from([("ward".into(), Column::parent("ward/"))]);
    let question = FilterQuestion { subject, action: "read", kind: "chart/", columns, scope: None };
    cache.plan(&question, Demand::default())
}

#[test]
fn a_filter_of_grants_agrees_with_checks_that_bring_a_parent() {
    let [mut selected, mut unselected] = [0; 2];
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut name = |kinds: &[&str]| {
            format!("{}/{}", kinds[random.random_range(0..kinds.len())], random.random_range(0..5))
        };
        let fake = Fake::new().unwrap();
        let role = json!({"op": "define_role", "role": "action/0", "actions": ["read"]});
        let outer = json!({"op": "define_role", "role": "action/1", "actions": ["action/0"]});
        write(&fake, [role, outer, json!({"op": "suspend", "subject": "group/0"})]);
        for _ in 0..6 {
            let places = ["chart", "ward", "site"];
            write(
                &fake,
                [
                    json!({"op": "grant", "subject": name(&["user", "group"]), "action": name(&["action"]), "resource": name(&places)}),
                    json!({"op": "join", "subject": name(&["user", "group"]), "group": name(&["group"])}),
                    json!({"op": "set_parent", "resource": name(&places), "parent": name(&places[1..])}),
                    json!({"op": "set_parent", "resource": name(&places), "parent": name(&places[1..])}),
                ],
            );
        }
        let cache = fake.cache();
        for subject in (0..5).map(|it| format!("user/{it}")) {
            let filter = plan(&cache, &subject).unwrap().filter;
            for (id, ward) in (0..36).map(|it| ((it / 6).to_string(), (it % 6).to_string())) {
                let given = Given { parents: vec![format!("ward/{ward}")], ..Given::default() };
                let resource = format!("chart/{id}");
                let scope = Some(Scope::of_grants(&given));
                let question = Question { scope, ..Question::new(&subject, "read", &resource) };
                let allowed = cache.ask(question, Demand::default()).unwrap().allowed;
                let holds = filter.holds(&|column| [if column == "id" { &*id } else { &*ward }]);
                assert_eq!(holds, allowed, "{seed}: {subject}, {resource} in {ward}: {filter:?}");
                *if allowed { &mut selected } else { &mut unselected } += 1;
            }
        }
    }
    assert!(selected > unselected / 20, "{selected} of {unselected} are too few");
}

#[test]
fn a_plan_is_refused_as_a_check_is() {
    let fake = Fake::new().unwrap();
    fake.grant("ana", "read", "ward/4").unwrap();
    fake.refuse(Reason::NoMajority);
    assert_eq!(plan(&fake.cache(), "ana"), Err(Refusal::Lapsed(Reason::NoMajority).into()));
    fake.recover();
    assert_eq!(
        json!(plan(&fake.cache(), "ana").unwrap().filter),
        json!({"column": "ward", "in": ["4"]})
    );
    assert!(matches!(plan(&fake.cache(), ""), Err(CheckError::BadName(_))));
}

/// Each write moves ana to 300 other wards, whose names take the ids of those before the last.
#[test]
fn a_plan_is_of_one_position_while_a_writer_reuses_its_memory() {
    let fake = Fake::new().unwrap();
    let wards = |turn: u64| (0..300).map(move |ward| format!("{turn:05}-{ward:03}"));
    let is_over = AtomicBool::new(false);
    let read = || {
        let cache = fake.cache();
        let mut plans = 0;
        while plans < 100 || !is_over.load(Relaxed) {
            let Plan { filter, token, .. } = match plan(&cache, "ana") {
                Err(CheckError::NotCurrent(Refusal::Overtaken)) => continue,
                planned => planned.unwrap(),
            };
            let expected = json!({"column": "ward", "in": Vec::from_iter(wards(token.position.0))});
            assert_eq!(json!(filter), if token.position.0 == 0 { json!(false) } else { expected });
            plans += 1;
        }
    };
    thread::scope(|scope| {
        scope.spawn(read);
        scope.spawn(read);
        let change = |op| move |ward| json!({"op": op, "subject": "ana", "action": "read", "resource": format!("ward/{ward}")});
        let positions = Vec::from_iter((1..=300).map(|turn| {
            let changes =
                wards(turn - 1).map(change("revoke")).chain(wards(turn).map(change("grant")));
            write(&fake, changes).write.position.0
        }));
        is_over.store(true, Relaxed);
        assert!(positions.into_iter().eq(1..=300));
    });
}

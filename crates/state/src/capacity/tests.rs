//! Tests of what each entry is charged, and of the ceiling on the state.

use inforce_api::{Rights, WriteRequest};
use inforce_audit::{InForceStamp, Trail};
use inforce_ledger::Outcome;
use inforce_rights::{Act, Actor, Credential};
use inforce_scim::{Id, Kind, Operation, Revision};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::*;
use crate::command::{self, Command, Edition};
use crate::provision::Answer;
use crate::{At, Consequences};

const HOUR_MS: u64 = 3_600_000;

type Reply = Result<Outcome, Refusal>;

struct Node {
    state: State,
    now_ms: u64,
}

impl Node {
    fn with_ceiling(bytes: u64) -> Self {
        let mut node = Self { state: State::empty().unwrap(), now_ms: 1_800_000_000_000 };
        node.act(&Actor::root(), Administration::SetCeiling { bytes }).unwrap();
        node
    }

    fn run<T: DeserializeOwned>(&mut self, entry: &[u8]) -> T {
        let position = self.state.ledger.position().next();
        let entry = entry.to_vec().into();
        let at = At { position, unix_ms: self.now_ms, lead_ms: 0, edition: Edition::CURRENT };
        let reply = self.state.execute(at, &entry, None, &mut Consequences::default());
        if self.state.ledger.position() < position {
            self.state.ledger.pass(position);
        }
        postcard::from_bytes(&reply.unwrap()).unwrap()
    }

    fn act(&mut self, actor: &Actor, action: Administration) -> Reply {
        self.send(Act::new(actor.clone(), action, None))
    }

    fn send(&mut self, act: Act) -> Reply {
        self.run(&Command::Act(act.into(), InForceStamp::default(), None).encode())
    }

    fn appoint(&mut self, name: &str, rights: Value) -> Actor {
        let name = Name::new(name).unwrap();
        let rights: Rights = serde_json::from_value(rights).unwrap();
        let change = RightsChange::Appoint { name: name.clone(), rights, directory: None };
        self.act(&Actor::root(), Administration::Rights(change)).unwrap();
        Actor { name, credential: Credential::Provider { expires_unix_ms: u64::MAX } }
    }

    fn write(&mut self, actor: &Actor, changes: impl IntoIterator<Item = Value>) -> Reply {
        let changes = changes.into_iter().map(|it| serde_json::from_value(it).unwrap());
        let request = WriteRequest::new(changes.collect());
        self.run(&command::write(actor, &request, InForceStamp::default()))
    }

    fn given(&mut self, change: Value) {
        assert_eq!(self.write(&Actor::root(), [change]), Ok(Outcome::Applied));
    }

    fn provision(&mut self, operation: &Operation) -> Answer {
        let arrived = self.state.ledger.position();
        self.run(&command::provision(&Actor::root(), operation, arrived, InForceStamp::default()))
    }

    fn break_glass(&mut self, actor: &Actor, reason: &str) -> Reply {
        let action = json!({"break_glass": {"action": "read", "resource": "ward", "seconds": 60}});
        let action = serde_json::from_value(action).unwrap();
        let act = Act::new(actor.clone(), action, Some(reason.parse().unwrap()));
        self.send(Act { id: Some(inforce_api::RequestId::random()), ..act })
    }

    fn may_log(&self, actor: &Actor, is_protective: bool) -> bool {
        self.state.applied_rights().may_log(&actor.name, is_protective, self.now_ms)
    }

    fn restart(&mut self) {
        let mut snapshot = Vec::new();
        self.state.snapshot(|| Ok(Trail::default()))(&mut snapshot).unwrap();
        self.state = State::restore(&snapshot[..], None).unwrap().0;
    }

    fn fill(&mut self) {
        let bytes = self.state.ledger.size();
        self.act(&Actor::root(), Administration::SetCeiling { bytes }).unwrap();
    }

    /// Makes the store `s`, in which a `reader` of a chart may be `banned` from it.
    fn add_store(&mut self) {
        let users = json!({"directly_related_user_types": [{"type": "user"}]});
        let computed = |relation| json!({"computedUserset": {"relation": relation}});
        let can_read =
            json!({"difference": {"base": computed("reader"), "subtract": computed("banned")}});
        let chart = json!({
            "type": "chart",
            "relations": {"reader": {"this": {}}, "banned": {"this": {}}, "can_read": can_read},
            "metadata": {"relations": {"reader": users, "banned": users}},
        });
        let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, chart]});
        self.given(json!({"op": "create_store", "name": "s"}));
        self.given(json!({"op": "write_model", "store": "s", "definition": model}));
    }
}

fn change(op: &str, subject: impl ToString) -> Value {
    json!({"op": op, "subject": subject.to_string(), "action": "read", "resource": "ward"})
}

fn tuple(user: impl std::fmt::Display, relation: &str) -> Value {
    let user = format!("user:{user}");
    json!({"op": "write_tuple", "store": "s", "user": user, "relation": relation, "object": "chart:1"})
}

fn long(number: usize) -> String {
    format!("{number:0>900}")
}

fn has_no_room<T>(reply: &Result<T, Refusal>) -> bool {
    matches!(reply, Err(Refusal::NoRoom(_)))
}

#[test]
fn the_size_follows_the_facts_and_not_their_history() {
    let mut node = Node::with_ceiling(u64::MAX);
    node.given(change("grant", "ana"));
    let before = node.state.ledger.size();
    node.write(&Actor::root(), (0..100).map(|it| change("grant", long(it)))).unwrap();
    let grown = node.state.ledger.size();
    assert!(grown > before + 90_000);
    node.restart();
    assert_eq!(node.state.ledger.size(), grown);
    node.write(&Actor::root(), (0..100).map(|it| change("revoke", long(it)))).unwrap();
    assert_eq!(node.state.ledger.size(), before);
}

#[test]
fn a_full_state_takes_only_what_removes_or_protects() {
    let mut node = Node::with_ceiling(u64::MAX);
    node.add_store();
    let nurse = node.appoint("nurse", json!({}));
    let scoped = node.appoint("maria", json!({"change_under": ["ward", "tuples:s:*"]}));
    node.given(json!({"op": "grant", "subject": "nurse", "action": "break-glass:read", "resource": "ward"}));
    node.given(json!({"op": "define_role", "role": "carer", "actions": ["read", "write"]}));
    node.write(&scoped, (0..10).map(|it| change("grant", long(it)))).unwrap();
    node.fill();
    node.restart();

    let root = Actor::root();
    for actor in [&root, &scoped] {
        assert!(has_no_room(&node.write(actor, [change("grant", "bo")])));
        assert!(has_no_room(&node.write(actor, [tuple("bo", "banned"), tuple("bo", "reader")])));
        assert_eq!(node.write(actor, [tuple(&actor.name, "banned")]), Ok(Outcome::Applied));
    }
    assert!(has_no_room(
        &node.write(&root, [json!({"op": "join", "subject": "bo", "group": "out"})])
    ));
    node.given(json!({"op": "suspend", "subject": "out"}));
    node.given(json!({"op": "join", "subject": "bo", "group": "out"}));
    node.given(json!({"op": "define_role", "role": "carer", "actions": ["read"]}));
    assert_eq!(node.break_glass(&nurse, "unconscious"), Ok(Outcome::Applied));

    node.write(&scoped, (0..10).map(|it| change("revoke", long(it)))).unwrap();
    node.given(change("grant", "bo"));
}

#[test]
fn a_full_state_takes_a_deactivation_without_the_rest_of_its_request() {
    let mut node = Node::with_ceiling(u64::MAX);
    let id = Id::random(Kind::User);
    let user =
        |document: Value| Revision::of_replacement(Kind::User, document.as_object().unwrap());
    node.provision(&Operation::Create(id, user(json!({"userName": "ana"})).unwrap()))
        .unwrap()
        .unwrap();
    node.given(change("grant", "ana"));
    node.fill();

    let rename = user(json!({"userName": long(0)})).unwrap();
    assert!(has_no_room(&node.provision(&Operation::Revise(id, rename))));
    let both = user(json!({"userName": long(0), "active": false})).unwrap();
    node.provision(&Operation::Revise(id, both)).unwrap().unwrap();
    assert!(node.state.ledger.locks_out("ana") && node.state.directory.has_user("ana"));
    node.provision(&Operation::Delete(id)).unwrap().unwrap();
}

#[test]
fn a_scope_has_a_share_of_the_room_and_never_fills_the_state() {
    let mut node = Node::with_ceiling(2_000_000);
    let probe = node.appoint("probe", json!({"change_under": ["ward"]}));
    let maria = node.appoint("maria", json!({"change_under": ["ward"]}));
    let mut names = (0..).map(long);
    let mut flood = |node: &mut Node| {
        let applies = |name: &String| !has_no_room(&node.write(&probe, [change("grant", name)]));
        names.by_ref().take(5_000).take_while(applies).count()
    };
    let first_day = flood(&mut node);
    assert!((40..60).contains(&first_day), "{first_day}");
    node.restart();
    assert_eq!(flood(&mut node), 0);
    node.write(&maria, [change("grant", "ana")]).unwrap();

    node.write(&probe, (0..10).map(|it| change("revoke", long(it)))).unwrap();
    assert_eq!(flood(&mut node), 10, "what it removes is given back");
    for _ in 0..365 {
        node.now_ms += 24 * HOUR_MS;
        flood(&mut node);
    }
    let size = node.state.size();
    assert!(size.is_filling_up() && size.bytes <= 1_750_000, "{size:?}");
}

#[test]
fn blocks_beyond_a_share_have_a_small_reserve() {
    let mut node = Node::with_ceiling(u64::MAX);
    node.add_store();
    let maria = node.appoint("maria", json!({"change_under": ["tuples:s:*"]}));
    node.fill();
    let applies = |it: &usize| !has_no_room(&node.write(&maria, [tuple(long(*it), "banned")]));
    let blocks = (0..5_000).take_while(applies).count();
    assert!((900..1_100).contains(&blocks), "{blocks}");
}

fn user(document: &Value) -> Revision {
    Revision::of_replacement(Kind::User, document.as_object().unwrap()).unwrap()
}

#[test]
fn a_full_state_takes_lock_outs_of_invented_names_only_from_a_reserve_or_from_root() {
    let mut node = Node::with_ceiling(u64::MAX);
    let mallory = node.appoint("mallory", json!({"change": true}));
    let hired = Operation::Create(Id::random(Kind::User), user(&json!({"userName": "hired"})));
    node.provision(&hired).unwrap().unwrap();
    node.given(change("grant", "ana"));
    node.given(change("grant", "bo"));
    node.given(json!({"op": "suspend", "subject": "out"}));
    node.fill();
    let suspend = |name: &str| json!({"op": "suspend", "subject": name});
    let join = |name: &str| json!({"op": "join", "subject": name, "group": "out"});
    let applies = |it: &usize| !has_no_room(&node.write(&mallory, [suspend(&long(*it))]));
    let invented = (0..5_000).take_while(applies).count();
    assert!((900..1_100).contains(&invented), "{invented}");
    node.restart();
    assert!(has_no_room(&node.write(&mallory, (9_000..9_010).map(|it| join(&long(it))))));

    let applies = |it: &usize| !has_no_room(&node.write(&mallory, [join(&it.to_string())]));
    assert!((0..100).take_while(applies).count() < 100, "the reserve is used up");
    for known in ["ana", "user:bo", "hired"] {
        assert_eq!(node.write(&mallory, [suspend(known)]), Ok(Outcome::Applied));
    }
    node.given(suspend(&long(9_000)));
}

#[test]
fn a_provider_brings_no_unknown_name_to_a_full_state() {
    let mut node = Node::with_ceiling(u64::MAX);
    let id = Id::random(Kind::User);
    node.provision(&Operation::Create(id, user(&json!({"userName": "hired"})))).unwrap().unwrap();
    node.write(&Actor::root(), (0..100).map(|it| change("grant", long(it)))).unwrap();
    node.given(json!({"op": "suspend", "subject": inforce_api::DEACTIVATED}));
    node.fill();
    let create = |name: &str| {
        Operation::Create(Id::random(Kind::User), user(&json!({"userName": name, "active": false})))
    };
    assert!(has_no_room(&node.provision(&create("invented"))));
    let rename = Operation::Revise(id, user(&json!({"userName": "invented"})));
    assert!(has_no_room(&node.provision(&rename)));

    node.provision(&create(&long(0))).unwrap().unwrap();
    node.provision(&Operation::Delete(id)).unwrap().unwrap();
    assert!(node.state.ledger.locks_out(&long(0)) && node.state.ledger.locks_out("hired"));
}

#[test]
fn the_directory_stops_at_the_ceiling_and_still_takes_what_removes_or_protects() {
    let mut node = Node::with_ceiling(1_000_000);
    let emails = Vec::from_iter((0..10).map(|it| json!({"value": long(it)})));
    let bulky = |name: usize| json!({"userName": name.to_string(), "emails": emails});
    let ids = Vec::from_iter((0..500).map(|_| Id::random(Kind::User)));
    let create = |name: usize| Operation::Create(ids[name], user(&bulky(name)));
    let users = (0..500).take_while(|&it| !has_no_room(&node.provision(&create(it)))).count();
    assert!((90..110).contains(&users), "{users}");

    let leaver = json!({"userName": "0", "emails": emails, "displayName": "x", "active": false});
    node.provision(&Operation::Revise(ids[0], user(&leaver))).unwrap().unwrap();
    assert!(node.state.ledger.locks_out("0"));
    node.provision(&Operation::Revise(ids[1], user(&bulky(1)))).unwrap().unwrap();
    node.given(change("grant", "ana"));
    let size = node.state.size();
    node.restart();
    assert_eq!(node.state.size(), size);
    assert!(has_no_room(&node.provision(&create(users))));

    for &id in &ids[..users] {
        node.provision(&Operation::Delete(id)).unwrap().unwrap();
    }
    assert_eq!(node.state.size().directory_bytes, 0);
    node.provision(&create(users)).unwrap().unwrap();
}

#[test]
fn a_scope_pays_for_an_expiry_what_it_takes_on_a_node() {
    const CEILING: usize = 500_000;
    const EXPIRY_BYTES: usize = 192;
    let mut node = Node::with_ceiling(CEILING as u64);
    let maria = node.appoint("maria", json!({"change_under": ["ward"]}));
    // Few names, so that the expiries are nearly all that she adds.
    let mut grants = (0..).map(|it| {
        let [subject, action] = [it / 50, it % 50].map(|it| it.to_string());
        let expires_at = "2100-01-01T00:00:00Z";
        json!({"op": "grant", "subject": subject, "action": action, "resource": "ward", "expires_at": expires_at})
    });
    let mut flood = |node: &mut Node| {
        node.now_ms += 24 * HOUR_MS;
        let applies = |grant: &Value| !has_no_room(&node.write(&maria, [grant.clone()]));
        grants.by_ref().take(5_000).take_while(applies).count()
    };
    let days = Vec::from_iter((0..100).map(|_| flood(&mut node) * EXPIRY_BYTES));
    assert!(days.iter().all(|&bytes| bytes < CEILING / 32), "{days:?}");
    assert!((CEILING / 2..CEILING).contains(&days.iter().sum()), "{days:?}");
    assert_eq!(node.write(&maria, [change("grant", "ana")]), Ok(Outcome::Applied));
}

#[test]
fn refused_requests_use_up_an_allowance_of_the_log_that_refills() {
    let mut node = Node::with_ceiling(u64::MAX);
    let ana = node.appoint("ana", json!({}));
    let bo = node.appoint("bo", json!({}));
    let reason = "x".repeat(4_000);
    for is_protective in [false, true] {
        assert!(node.may_log(&ana, is_protective));
        (0..250).for_each(|_| _ = node.break_glass(&ana, &reason).unwrap_err());
        assert!(!node.may_log(&ana, is_protective));
    }
    node.restart();
    assert!(!node.may_log(&ana, true) && node.may_log(&bo, false));
    node.now_ms += 2 * HOUR_MS;
    assert!(node.may_log(&ana, false));
}

#[test]
fn an_operator_and_those_whom_he_gave_tokens_cannot_use_up_the_revocations() {
    let mut node = Node::with_ceiling(u64::MAX);
    let fred = node.appoint("fred", json!({"operate": true}));
    let olga = node.appoint("olga", json!({"operate": true}));
    let name = node.appoint("puppet", json!({"operate": true})).name;
    let expires_at = inforce_api::time(node.now_ms + HOUR_MS);
    let issue = Administration::IssueToken { name: name.clone(), expires_at };
    node.send(Act { secret_hash: Some([0; 32]), ..Act::new(fred.clone(), issue, None) }).unwrap();
    let puppet = Actor { name, credential: Credential::Token(node.state.ledger.position()) };

    let mut names = (0..).map(|it| format!("nobody-{it}").parse().unwrap());
    let mut revoke = |actor: &Actor| {
        node.act(actor, Administration::RevokeServer { server: names.next().unwrap() })
    };
    assert_eq!((0..5_000).take_while(|_| revoke(&puppet).is_ok()).count(), 2_223);
    assert!(has_no_room(&revoke(&fred)));
    revoke(&olga).unwrap();
    revoke(&Actor::root()).unwrap();
}

/// Imports a thousandth of the hospital, with long names, and multiplies.
#[test]
fn the_defaults_admit_an_import_of_60_million_grants_by_root_and_by_an_administrator() {
    const SCALE: u64 = 1_000;
    let mut node = Node::with_ceiling(Ceiling::default().0);
    let importer = node.appoint("importer", json!({"change": true}));
    // 3 million accounts with 20 grants each, on 20 million charts.
    let grant = |row: u64| {
        let subject = format!("employee.{:07}@larkspur.example", row / 20);
        let resource = format!("chart/{:08x}-0000-4000-8000-000000000000", row % 20_000);
        json!({"op": "grant", "subject": subject, "action": "read", "resource": resource})
    };
    for first in (0..60_000_000 / SCALE).step_by(20_000) {
        assert_eq!(node.write(&importer, (first..first + 20_000).map(grant)), Ok(Outcome::Applied));
    }
    let allowance = Allowance::for_log(node.state.administrators.rights("importer").unwrap());
    let logged = node.state.accounts.of("importer").logged.at(node.now_ms, allowance) * SCALE;
    let size = node.state.ledger.size() * SCALE;
    assert!((60_000_000..allowance.bytes).contains(&logged), "{logged}");
    assert!((60_000_000..Ceiling::default().0).contains(&size), "{size}");
    assert!(node.state.administrators.rights(&Actor::root().name).is_none(), "root is charged");
}

#[test]
fn a_full_state_has_kept_room_for_every_deactivation() {
    const CEILING: u64 = 200_000;
    let mut node = Node::with_ceiling(CEILING);
    let ids = Vec::from_iter((0..50).map(|_| Id::random(Kind::User)));
    for (name, &id) in ids.iter().enumerate() {
        let create = Operation::Create(id, user(&json!({"userName": long(name)})));
        node.provision(&create).unwrap().unwrap();
    }
    let reserved = node.state.size().reserved_bytes;
    node.restart();
    assert_eq!(node.state.size().reserved_bytes, reserved);
    (1_000..).find(|&it| has_no_room(&node.write(&Actor::root(), [change("grant", long(it))])));
    for (name, &id) in ids.iter().enumerate() {
        let leaver = user(&json!({"userName": long(name), "active": false}));
        node.provision(&Operation::Revise(id, leaver)).unwrap().unwrap();
    }
    assert!(node.state.size().bytes < CEILING * 11 / 10, "the state is far beyond its ceiling");
    ids.iter().for_each(|&id| _ = node.provision(&Operation::Delete(id)).unwrap().unwrap());
    assert_eq!(node.state.size().reserved_bytes, 0);
}

#[test]
fn expiries_without_a_scope_stop_at_a_ceiling_of_their_own() {
    const CEILING: u64 = 100_000;
    let mut node = Node::with_ceiling(CEILING);
    let mallory = node.appoint("mallory", json!({"change": true}));
    for subject in 0..40 {
        let grant = |action: usize| {
            let mut grant = change("grant", subject);
            grant["action"] = action.to_string().into();
            grant["expires_at"] = "2100-01-01T00:00:00Z".into();
            grant
        };
        _ = node.write(&mallory, (0..50).map(grant));
    }
    assert!(
        node.state.ledger.expiry_bytes() < 2 * CEILING,
        "the expiries take more than the ceiling"
    );
}

fn expiring(mut grant: Value) -> Value {
    grant["expires_at"] = "2100-01-01T00:00:00Z".into();
    grant
}

#[test]
fn full_expiries_let_a_grant_be_given_an_end_from_a_reserve_or_by_root() {
    let mut node = Node::with_ceiling(1_000_000);
    let root = Actor::root();
    let hr = node.appoint("hr", json!({"change": true}));
    let maria = node.appoint("maria", json!({"change_under": ["ward"]}));
    let grant = |it: usize| {
        let [subject, action] = [it / 100, it % 100].map(|it| it.to_string());
        json!({"op": "grant", "subject": subject, "action": action, "resource": "ward"})
    };
    node.write(&root, (0..30_000).map(grant)).unwrap();
    node.write(&root, (0..8_000).map(grant).map(expiring)).unwrap();
    assert!(node.state.size().of_expiries().is_full() && !node.state.size().is_full());

    // A scope pays for the 8 bytes on a server too, and never out of its share.
    for (actor, first, most) in [(&hr, 10_000, 5_208), (&maria, 20_000, 5_000)] {
        assert!(has_no_room(&node.write(actor, [expiring(change("grant", "new"))])));
        assert_eq!(node.write(actor, [change("grant", first)]), Ok(Outcome::Applied));
        let applies =
            |&it: &usize| !has_no_room(&node.write(actor, (it..it + 20).map(grant).map(expiring)));
        let ended = 20 * (first..first + 10_000).step_by(20).take_while(applies).count();
        assert!((4_900..=most).contains(&ended), "{ended}");
    }
    assert!(has_no_room(&node.write(&root, [expiring(change("grant", "new"))])));
    assert_eq!(node.write(&root, (0..30_000).map(grant).map(expiring)), Ok(Outcome::Applied));
}

/// A thousandth of the hospital, under a thousandth of the default ceiling.
#[test]
fn the_defaults_fit_3_million_users_and_60_million_grants_of_which_half_expire() {
    const SCALE: u64 = 1_000;
    let mut node = Node::with_ceiling(Ceiling::default().0 / SCALE);
    let importer = node.appoint("importer", json!({"change": true}));
    let subject = |number: u64| format!("employee.{number:07}@larkspur.example");
    for number in 0..3_000_000 / SCALE {
        let hired = user(&json!({"userName": subject(number)}));
        node.provision(&Operation::Create(Id::random(Kind::User), hired)).unwrap().unwrap();
    }
    let grant = |row: u64| {
        let resource = format!("chart/{:08x}-0000-4000-8000-000000000000", row % 20_000);
        let grant = json!({"op": "grant", "subject": subject(row / 20), "action": "read", "resource": resource});
        if row.is_multiple_of(2) { expiring(grant) } else { grant }
    };
    for first in (0..60_000_000 / SCALE).step_by(1_000) {
        assert_eq!(node.write(&importer, (first..first + 1_000).map(grant)), Ok(Outcome::Applied));
    }
    let size = node.state.size();
    assert!(!size.is_full() && !size.of_expiries().is_full(), "{size:?}");
}

/// The servers of any other were sized for the ceiling that it has.
#[test]
fn only_a_new_cluster_gets_a_ceiling_that_holds_300_million_grants() {
    let ceiling = |from, set: Option<u64>, to: &[Version]| {
        let mut state = State::empty_at(from).unwrap();
        state.ceiling = set.map_or(state.ceiling, Ceiling);
        for &version in to {
            let position = state.ledger.position().next();
            let at = At { position, unix_ms: 0, lead_ms: 0, edition: state.edition() };
            let entry = Command::Upgrade(version).encode();
            state.execute(at, &entry, None, &mut Consequences::default()).unwrap();
            state.ledger.pass(position.next());
        }
        state.size().ceiling_bytes / 1_000_000
    };
    let new = Version::default();
    let third = Version::THIRD;
    let fourth = Version::FOURTH;
    assert_eq!(ceiling(new, None, &[fourth]), 8_000);
    assert_eq!(ceiling(new, Some(1_500_000_000), &[fourth]), 1_500);
    assert_eq!(ceiling(new, None, &[third, fourth]), 4_000);
    assert_eq!(ceiling(third, None, &[fourth]), 4_000);
}

//! Tests that no sender's request, however late or cunning, undoes or swallows another's.

mod costs;
mod departures;
mod invitations;
mod retries;
mod spellings;
mod undoing;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use inforce_api::{Administration, Name, RightsChange, WriteRequest};
use inforce_audit::InForceStamp;
use inforce_ledger::{Baseline, KEPT_SECONDS, Op, Outcome, Triple};
use inforce_link::Identity;
use inforce_log::{Body, Committed, Stamp};

use super::command::Cost;
use inforce_protocol::Position;
use inforce_rights::{Act, Actor, Credential, Refusal};
use inforce_scim::{Id, Kind, Operation, Revision};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::command::{self, Command, FirstSent};
use super::provision::Answer;
use super::{Consequences, ReceiptSink, State};

type Reply = Result<Outcome, Refusal>;

const APPLIED: Reply = Ok(Outcome::Applied);

struct Node {
    state: State,
    now_ms: u64,
    /// What the next entries say of their first attempts.
    first_sent: Option<FirstSent>,
    receipts: Option<Arc<dyn ReceiptSink>>,
}

impl Node {
    fn new() -> Self {
        Self {
            state: State::empty().unwrap(),
            now_ms: 1_800_000_000_000,
            first_sent: None,
            receipts: None,
        }
    }

    fn run<T: DeserializeOwned>(&mut self, entry: &[u8]) -> T {
        let position = self.state.ledger.position().next();
        let stamp = Stamp { run_id: 1, unix_ms: self.now_ms, lead_ms: 0, steady_ms: self.now_ms };
        let body = Body::Proposed { stamp, command: Some(entry.to_vec().into()) };
        let mut consequences =
            Consequences { receipts: self.receipts.clone(), ..Default::default() };
        let reply = self.state.apply(&Committed { position, term: 1, body }, &mut consequences);
        postcard::from_bytes(&reply.unwrap()).unwrap()
    }

    fn applies_within(&mut self, cost: Cost, entry: &[u8]) -> bool {
        let (reply, consequences) = self.reply_within(cost, entry);
        assert_eq!(reply.is_empty(), consequences.news.is_empty());
        !reply.is_empty()
    }

    fn reply_within(&mut self, cost: Cost, entry: &[u8]) -> (bytes::Bytes, Consequences) {
        let stamp = Stamp { run_id: 1, unix_ms: self.now_ms, lead_ms: 0, steady_ms: self.now_ms };
        let body = Body::Proposed { stamp, command: Some(command::within(cost, entry)) };
        let entry = Committed { position: self.state.ledger.position().next(), term: 1, body };
        let mut consequences = Consequences::default();
        (self.state.apply(&entry, &mut consequences).unwrap(), consequences)
    }

    fn act(&mut self, actor: &Actor, id: &str, action: Administration) -> Reply {
        let act = Act::new(actor.clone(), action, "a test".parse().ok());
        let act = Act { id: id.parse().ok(), secret_hash: Some([0; 32]), ..act };
        self.run(&Command::Act(act.into(), InForceStamp::default(), self.first_sent).encode())
    }

    fn write(&mut self, actor: &Actor, id: &str, changes: Value) -> Reply {
        let request: WriteRequest =
            serde_json::from_value(json!({"id": id, "changes": changes})).unwrap();
        self.run(&command::write_sent(actor, &request, InForceStamp::default(), self.first_sent))
    }

    fn appoint(&mut self, who: &str, rights: Value) -> Actor {
        assert_eq!(self.act(&Actor::root(), "", appointment(who, rights)), APPLIED);
        Actor { name: name(who), credential: Credential::Provider { expires_unix_ms: u64::MAX } }
    }

    /// Whether the identity provider's request succeeds.
    fn provision(&mut self, operation: &Operation) -> bool {
        self.provision_as(&Actor::root(), operation)
    }

    fn provision_as(&mut self, actor: &Actor, operation: &Operation) -> bool {
        let arrived = self.state.ledger.position();
        let entry = command::provision(actor, operation, arrived, InForceStamp::default());
        matches!(self.run::<Answer>(&entry), Ok(Ok(_)))
    }

    /// Creates a user, and returns the request that deactivates her.
    fn hire(&mut self, user: Value) -> Operation {
        let id = Id::random(Kind::User);
        let revision = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
        assert!(self.provision(&Operation::Create(id, revision)));
        let patch = json!({"Operations": [{"op": "replace", "value": {"active": false}}]});
        Operation::Revise(id, Revision::of_patch(Kind::User, patch.as_object().unwrap()).unwrap())
    }

    fn allows(&self, subject: &str) -> bool {
        self.state.ledger.allows(Triple { subject, action: "read", resource: "ward" })
    }

    /// Has the log's clock run on, with a write and an act in each second.
    fn run_for(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now_ms += 1_000;
            let id = self.now_ms.to_string();
            assert_eq!(self.write(&Actor::root(), &id, json!([])), APPLIED);
            assert_eq!(self.act(&Actor::root(), &id, appointment("porter", json!({}))), APPLIED);
        }
    }
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn appointment(who: &str, rights: Value) -> Administration {
    let rights = serde_json::from_value(rights).unwrap();
    Administration::Rights(RightsChange::Appoint { name: name(who), rights, directory: None })
}

fn dismissal(who: &str) -> Administration {
    Administration::Rights(RightsChange::Dismiss { name: name(who) })
}

fn on_ward(op: &str, subject: &str) -> Value {
    json!({"op": op, "subject": subject, "action": "read", "resource": "ward"})
}

#[test]
fn nobody_uses_up_the_key_of_anothers_write() {
    let mut node = Node::new();
    let mallory = node.appoint("mallory", json!({"change_under": ["ward"]}));
    let hr = node.appoint("hr", json!({"change": true}));
    let revoke = json!([on_ward("revoke", "mallory")]);
    assert_eq!(node.write(&mallory, "same", revoke.clone()), APPLIED);
    assert_eq!(node.write(&mallory, "other", json!([on_ward("grant", "mallory")])), APPLIED);
    assert_eq!(node.write(&hr, "same", revoke), APPLIED);
    assert!(!node.allows("mallory"));
    assert_eq!(node.write(&hr, "other", json!([])), APPLIED);

    // Nor does a name that ends as another's key begins.
    let h = node.appoint("h", json!({"change": true}));
    assert_eq!(node.write(&h, "rother", json!([])), APPLIED);
}

#[test]
fn nobody_uses_up_the_key_of_anothers_act() {
    let mut node = Node::new();
    let eve = node.appoint("eve", json!({"operate": true}));
    node.appoint("bo", json!({}));
    assert_eq!(node.act(&eve, "dismiss-bo", dismissal("bo")), APPLIED);
    node.appoint("bo", json!({}));
    assert_eq!(node.act(&Actor::root(), "dismiss-bo", dismissal("bo")), APPLIED);
}

/// The name was found by a search, so that XXH3 gives the grant and the suspension the same hash.
#[test]
fn a_chosen_name_makes_no_request_pass_for_another() {
    let mut node = Node::new();
    let chosen = "1qEo0OZPtfQQ9EPw23mdOfKQup7txZh3WxM0AL1kW9xFRWOoiZulDQsv8bbb\
                  PwkLKDCbTqS7ZYjEltO8lqBXyhwDBLySzNYaSXx8slCpCJbkjvzESIBla";
    let grant = json!([{"op": "grant", "subject": chosen, "action": "r", "resource": "w/4"}]);
    assert_eq!(node.write(&Actor::root(), "key", grant), APPLIED);
    let suspend = json!([{"op": "suspend", "subject": "mallory"}]);
    assert_eq!(node.write(&Actor::root(), "key", suspend), Ok(Outcome::IdConflict));
}

#[test]
fn an_appointment_is_remembered_however_many_follow_it() {
    let mut node = Node::new();
    let root = Actor::root();
    let appoint = appointment("mallory", json!({"change": true}));
    assert_eq!(node.act(&root, "first", appoint.clone()), APPLIED);
    assert_eq!(node.act(&root, "", dismissal("mallory")), APPLIED);
    for id in 0..10_001 {
        assert_eq!(node.act(&root, &id.to_string(), appointment("porter", json!({}))), APPLIED);
    }
    assert!(matches!(node.act(&root, "first", appoint), Ok(Outcome::Repeated { .. })));
}

#[test]
fn the_keys_clock_does_not_follow_a_leaders_wall_clock() {
    let mut node = Node::new();
    for entry in 1..=100 {
        let stamp = Stamp { run_id: 1, unix_ms: entry * 1_000, lead_ms: 0, steady_ms: entry * 50 };
        let body = Body::Proposed { stamp, command: None };
        let entry = Committed { position: node.state.ledger.position().next(), term: 1, body };
        node.state.apply(&entry, &mut Consequences::default()).unwrap();
    }
    assert_eq!(node.state.ledger.log_seconds(), 4);
}

#[test]
fn an_emergency_access_is_remembered_when_the_review_list_has_dropped_it() {
    let mut node = Node::new();
    let ana = node.appoint("ana", json!({}));
    let right =
        json!({"op": "grant", "subject": "ana", "action": "break-glass:read", "resource": "ward"});
    assert_eq!(node.write(&Actor::root(), "right", json!([right])), APPLIED);
    let open = json!({"break_glass": {"action": "read", "resource": "ward", "seconds": 60}});
    let open: Administration = serde_json::from_value(open).unwrap();
    assert_eq!(node.act(&ana, "open", open.clone()), APPLIED);
    assert_eq!(node.write(&Actor::root(), "end", json!([on_ward("revoke", "ana")])), APPLIED);
    std::sync::Arc::make_mut(&mut node.state.administrators).review_list = Default::default();
    assert!(matches!(node.act(&ana, "open", open), Ok(Outcome::Repeated { .. })));
    assert!(!node.allows("ana"));
}

#[test]
fn an_act_without_a_key_is_dropped_too_if_it_was_held_up_for_an_hour() {
    let mut node = Node::new();
    let first_sent = Some(FirstSent(node.state.ledger.log_seconds()));
    node.run_for(KEPT_SECONDS + 10);
    node.first_sent = first_sent;
    let act = node.act(&Actor::root(), "", appointment("ana", json!({"change": true})));
    assert_eq!(act, Err(Refusal::HeldUp));
    assert!(!node.state.administrators.contains("ana"));
}

impl ReceiptSink for mpsc::Sender<Position> {
    fn note_plain(&self, position: Position) {
        self.send(position).unwrap();
    }

    fn begin(&self, position: Position, _: u64, _: &Bytes, _: &[Op<'_>], _: &dyn Fn() -> Baseline) {
        self.send(position).unwrap();
    }
}

#[test]
fn no_receipt_is_begun_for_a_repeat() {
    let mut node = Node::new();
    let (receipts, begun) = mpsc::channel();
    node.receipts = Some(Arc::new(receipts));
    for has_receipt in [true, false] {
        node.write(&Actor::root(), "same", json!([on_ward("revoke", "ana")])).unwrap();
        assert_eq!(begun.try_recv().ok(), has_receipt.then(|| node.state.ledger.position()));
    }
}

#[test]
fn an_attempt_that_was_held_up_is_a_repeat_until_it_is_refused_and_never_applies_again() {
    let mut node = Node::new();
    let root = Actor::root();
    node.run_for(10);
    let first_sent = Some(FirstSent(node.state.ledger.log_seconds()));
    let attempt = |node: &mut Node| {
        node.first_sent = first_sent;
        let write = node.write(&root, "grant", json!([on_ward("grant", "ana")]));
        let act = node.act(&root, "appoint", appointment("ana", json!({"change": true})));
        node.first_sent = None;
        [write, act]
    };
    assert_eq!(attempt(&mut node), [APPLIED, APPLIED]);
    assert_eq!(node.write(&root, "revoke", json!([on_ward("revoke", "ana")])), APPLIED);
    assert_eq!(node.act(&root, "", dismissal("ana")), APPLIED);

    node.run_for(KEPT_SECONDS);
    assert!(attempt(&mut node).iter().all(|it| matches!(it, Ok(Outcome::Repeated { .. }))));
    node.run_for(10);
    assert_eq!(attempt(&mut node), [Err(Refusal::HeldUp), Err(Refusal::HeldUp)]);
    assert!(!node.allows("ana") && !node.state.administrators.contains("ana"));
}

#[test]
fn only_root_makes_the_directory_forget_a_user() {
    let mut node = Node::new();
    let deactivation = node.hire(json!({"userName": "maria"}));
    let maria = node.appoint("maria", json!({"change": true}));
    let dodge = json!([
        {"op": "revoke_all", "subject": "maria"},
        {"op": "suspend", "subject": "scim/deactivated"},
        {"op": "join", "subject": "maria", "group": "scim/deactivated"},
        {"op": "leave", "subject": "maria", "group": "scim/deactivated"},
        on_ward("grant", "maria"),
    ]);
    assert_eq!(node.write(&maria, "dodge", dodge.clone()), APPLIED);
    assert!(node.provision(&deactivation));
    assert!(!node.allows("maria"));
    assert_eq!(node.write(&maria, "after", json!([])), Err(Refusal::LockedOut("maria".into())));

    assert_eq!(node.write(&Actor::root(), "replay", dodge), APPLIED);
    assert!(!node.state.directory.has_user("maria"));
}

#[test]
fn a_deactivated_users_external_id_has_no_rights_whether_appointed_before_or_after() {
    let mut node = Node::new();
    let deactivations = [("maria", "00u17"), ("otto", "00u18")]
        .map(|(name, id)| node.hire(json!({"userName": name, "externalId": id})));
    let maria = node.appoint("00u17", json!({"change": true}));
    assert!(deactivations.iter().all(|it| node.provision(it)));
    assert_eq!(node.write(&maria, "after", json!([])), Err(Refusal::LockedOut("00u17".into())));
    node.act(&Actor::root(), "", appointment("00u18", json!({"change": true}))).unwrap_err();
}

#[test]
fn an_administrator_under_an_external_id_shares_every_lock_out_of_her_user() {
    let mut node = Node::new();
    let root = Actor::root();
    let [bo, cy] = ["bo", "cy"].map(|it| node.appoint(it, json!({"change": true})));
    node.hire(json!({"userName": "maria", "externalId": "00u17"}));
    // Neither an email nor another user's name makes anybody her.
    node.hire(json!({"userName": "otto", "externalId": "bo", "emails": [{"value": "cy"}]}));
    node.hire(json!({"userName": "bo"}));
    let maria = node.appoint("00u17", json!({"change": true}));
    let change = |op: &str, subject: &str| json!({"op": op, "subject": subject});
    let locked_out = Err(Refusal::LockedOut("00u17".into()));

    let suspend = json!([change("suspend", "maria"), change("suspend", "otto")]);
    assert_eq!(node.write(&root, "suspend", suspend), APPLIED);
    let resume = json!([change("resume", "maria")]);
    assert_eq!(node.write(&maria, "resume", resume.clone()), locked_out, "she resumed herself");
    assert!(node.state.applied_rights().locks_out("00u17"));
    assert_eq!(node.write(&cy, "nothing", json!([])), APPLIED);
    assert_eq!(node.write(&bo, "resume", resume), APPLIED);

    // She now shows as inactive, so a provider that sends only what differs never deactivates her.
    let join = json!({"op": "join", "subject": "maria", "group": "scim/deactivated"});
    let dodge = json!([change("suspend", "scim/deactivated"), join]);
    assert_eq!(node.write(&maria, "dodge", dodge), APPLIED);
    assert_eq!(node.write(&maria, "after", json!([])), locked_out);
}

#[test]
fn a_held_cluster_gives_no_server_a_certificate() {
    let mut node = Node::new();
    let root = Actor::root();
    assert_eq!(node.act(&root, "", Administration::Restore {}), APPLIED);
    let server = "web".parse().unwrap();
    let expires_at = inforce_api::time(node.now_ms + 60_000);
    let invitation = Administration::IssueEnrolmentTokens { servers: vec![server], expires_at };
    assert_eq!(node.act(&root, "", invitation), APPLIED);
    let issued_at = node.state.ledger.position();
    let web = Actor { name: name(&Identity::Cache(server).to_string()), ..Actor::root() };
    let text = || "a".to_owned();
    for action in [
        Administration::Enrol { token: text(), key: text(), issuer: text(), issued_at },
        Administration::RenewCertificate { key: text(), issuer: text() },
    ] {
        assert_eq!(node.act(&web, "", action.clone()), Err(Refusal::Held));
        assert_eq!(node.act(&root, "", Administration::Release {}), APPLIED);
        assert_eq!(node.act(&web, "", action), APPLIED);
        assert_eq!(node.act(&root, "", Administration::Restore {}), APPLIED);
    }
}

#[test]
fn during_a_hold_a_provider_locks_users_out_and_lets_nobody_back_in() {
    let mut node = Node::new();
    let okta = node.appoint_unidentified_provider("okta");
    let [ana, bo] = ["ana", "bo"].map(|name| node.hire(json!({"userName": name})));
    let (Operation::Revise(anas_id, _), Operation::Revise(bos_id, _)) = (&ana, bo) else {
        panic!("a deactivation is a revision");
    };
    let grants = json!([on_ward("grant", "ana"), on_ward("grant", "bo")]);
    assert_eq!(node.write(&Actor::root(), "grants", grants), APPLIED);
    let ana_as_administrator = node.appoint("ana", json!({"change": true}));
    assert_eq!(node.act(&Actor::root(), "", Administration::Restore {}), APPLIED);

    let patch = json!({"Operations": [{"op": "replace", "value": {"active": true}}]});
    let revival = Revision::of_patch(Kind::User, patch.as_object().unwrap()).unwrap();
    for (operation, applies) in [
        (&ana, true),
        (&Operation::Delete(bos_id), true),
        (&Operation::Revise(*anas_id, revival), false),
        (&Operation::Delete(Id::random(Kind::Group)), false),
    ] {
        let arrived = node.state.ledger.position();
        let entry = command::provision(&okta, operation, arrived, InForceStamp::default());
        match node.run::<Answer>(&entry) {
            Ok(done) => assert!(applies && done.is_ok()),
            Err(refusal) => assert_eq!((applies, refusal), (false, Refusal::Held)),
        }
    }
    assert!(!node.allows("ana") && !node.allows("bo"));
    assert_eq!(
        node.write(&ana_as_administrator, "after", json!([])),
        Err(Refusal::LockedOut("ana".into()))
    );
}

#[test]
fn an_offboarding_that_is_taken_for_brief_applies_only_if_it_is() {
    let mut node = Node::new();
    let root = Actor::root();
    let joins = (0..3_000).map(|n| json!({"op": "join", "subject": "hub", "group": n.to_string()}));
    let join_hub = |subject| json!({"op": "join", "subject": subject, "group": "hub"});
    let id = Id::random(Kind::User);
    let user = Revision::of_document(Kind::User, json!({"userName": "ana"}).as_object().unwrap());
    assert!(node.provision(&Operation::Create(id, user.unwrap())));
    let facts = joins.chain([join_hub("ana")]);
    assert_eq!(node.write(&root, "facts", facts.collect()), APPLIED);

    let offboard = |subject| json!({"op": "revoke_all", "subject": subject});
    let write = |changes: Value| {
        let id = inforce_api::RequestId::random();
        let request = json!({"id": id, "changes": changes, "waive": ["lifts_lockout"]});
        command::write(&root, &serde_json::from_value(request).unwrap(), InForceStamp::default())
    };
    let arrived = node.state.ledger.position();
    let delete =
        command::provision(&root, &Operation::Delete(id), arrived, InForceStamp::default());
    let mut applies = |entry: &[u8]| node.applies_within(Cost::Brief, entry);
    assert!(!applies(&write(json!([offboard("ana")]))));
    assert!(!applies(&write(json!([join_hub("bo"), offboard("bo")]))));
    assert!(!applies(&delete));
    assert!(applies(&write(json!([offboard("bo")]))));
    assert!(applies(&write(json!([{"op": "leave", "subject": "ana", "group": "hub"}]))));
    assert!(applies(&delete));
}

#[test]
fn a_request_whose_sender_has_a_great_many_groups_does_not_pass_for_a_usual_one() {
    let mut node = Node::new();
    let mallory = node.appoint("mallory", json!({"change": true}));
    let grant = |id: &str| {
        let grant = json!({"op": "grant", "subject": "a", "action": "read", "resource": "b"});
        let request = serde_json::from_value(json!({"id": id, "changes": [grant]})).unwrap();
        command::write(&mallory, &request, InForceStamp::default())
    };
    assert!(node.applies_within(Cost::Usual, &grant("1")));
    let join = |n: usize| json!({"op": "join", "subject": "mallory", "group": n.to_string()});
    assert_eq!(node.write(&mallory, "groups", (0..1_000).map(join).collect()), APPLIED);
    assert!(!node.applies_within(Cost::Usual, &grant("2")));
    assert!(node.applies_within(Cost::Brief, &grant("2")));
}

#[test]
fn a_leaders_clock_ends_no_grant_before_the_time_that_was_witnessed() {
    let mut node = Node::new();
    let end_ms = node.now_ms + 1_000;
    let mut grant = on_ward("grant", "locum");
    grant["expires_at"] = json!(inforce_api::time(end_ms));
    assert_eq!(node.write(&Actor::root(), "1", json!([grant])), APPLIED);
    let stamp = Stamp { run_id: 1, unix_ms: end_ms + 3_000, lead_ms: 0, steady_ms: node.now_ms };
    for (witnessed_ms, allows) in [(end_ms - 1, true), (end_ms, false)] {
        let command = Some(Command::Expire(InForceStamp::default(), witnessed_ms).encode());
        let body = Body::Proposed { stamp, command };
        let entry = Committed { position: node.state.ledger.position().next(), term: 1, body };
        node.state.apply(&entry, &mut Consequences::default()).unwrap();
        assert_eq!(node.allows("locum"), allows);
    }
}

#[test]
fn nor_does_it_take_a_short_grant_for_one_that_has_ended() {
    let mut node = Node::new();
    let end_ms = node.now_ms + 1_000;
    let mut grant = on_ward("grant", "locum");
    grant["expires_at"] = json!(inforce_api::time(end_ms));
    for (lead_ms, allows) in [(3_001, true), (3_000, false)] {
        let request = json!({"id": lead_ms.to_string(), "changes": [grant]});
        let request = serde_json::from_value(request).unwrap();
        let command =
            Some(super::command::write(&Actor::root(), &request, InForceStamp::default()));
        let stamp = Stamp { run_id: 1, unix_ms: end_ms + 3_000, lead_ms, steady_ms: node.now_ms };
        let body = Body::Proposed { stamp, command };
        let entry = Committed { position: node.state.ledger.position().next(), term: 1, body };
        node.state.apply(&entry, &mut Consequences::default()).unwrap();
        assert_eq!(node.allows("locum"), allows);
    }
}

#[test]
fn nor_does_a_rename_which_writes_the_grant_again() {
    for (lead_ms, allows) in [(3_001, true), (3_000, false)] {
        let mut node = Node::new();
        let Operation::Revise(id, _) = node.hire(json!({"userName": "locum"})) else { panic!() };
        let end_ms = node.now_ms + 1_000;
        let mut grant = on_ward("grant", "locum");
        grant["expires_at"] = json!(inforce_api::time(end_ms));
        assert_eq!(node.write(&Actor::root(), "1", json!([grant])), APPLIED);

        let user = json!({"userName": "ana"});
        let rename = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
        let rename = Operation::Revise(id, rename);
        let arrived = node.state.ledger.position();
        let command = command::provision(&Actor::root(), &rename, arrived, InForceStamp::default());
        let stamp = Stamp { run_id: 1, unix_ms: end_ms + 3_000, lead_ms, steady_ms: node.now_ms };
        let body = Body::Proposed { stamp, command: Some(command) };
        let entry = Committed { position: arrived.next(), term: 1, body };
        node.state.apply(&entry, &mut Consequences::default()).unwrap();
        assert_eq!([node.allows("locum"), node.allows("ana")], [false, allows]);
    }
}

/// The leader's clock is 12 hours ahead. A majority's have not kept up, or have not been heard.
#[test]
fn nor_does_it_prolong_an_emergency_access() {
    let mut node = Node::new();
    let ana = node.appoint("ana", json!({}));
    let mut right = on_ward("grant", "ana");
    right["action"] = "break-glass:read".into();
    assert_eq!(node.write(&Actor::root(), "1", json!([right])), APPLIED);
    let [action, resource] = ["read", "ward"].map(name);
    let open = Administration::BreakGlass { action, resource, seconds: 60, store: None, via: None };
    let act = Act { id: "1".parse().ok(), ..Act::new(ana, open, "a test".parse().ok()) };
    let command = Command::Act(act.into(), InForceStamp::default(), None).encode();
    let ahead_ms = 12 * 3_600_000;
    let unix_ms = node.now_ms + ahead_ms;
    // From a lead of 65 s on, nothing would be left of the access.
    let shortened = (64_999, Some(unix_ms + 1));
    for (lead_ms, end_ms) in [(unix_ms, None), (ahead_ms, None), (65_000, None), shortened] {
        let stamp = Stamp { run_id: 1, unix_ms, lead_ms, steady_ms: node.now_ms };
        let body = Body::Proposed { stamp, command: Some(command.clone()) };
        let entry = Committed { position: node.state.ledger.position().next(), term: 1, body };
        let reply = node.state.apply(&entry, &mut Consequences::default()).unwrap();
        assert_eq!(node.state.ledger.next_expiry(), end_ms);
        let expected = if end_ms.is_some() { APPLIED } else { Err(Refusal::NoTime) };
        assert_eq!(postcard::from_bytes::<Reply>(&reply).unwrap(), expected);
    }
}

#[test]
fn nor_does_it_let_the_trail_be_trimmed_within_its_retention() {
    let mut node = Node::new();
    let trim = Administration::Trim { before: inforce_api::time(node.now_ms) };
    let act = Act::new(Actor::root(), trim, None);
    let retention = Duration::from_secs(3_600);
    let command = Command::Act(act.into(), InForceStamp::default(), None).encode_with(&retention);
    let unix_ms = node.now_ms + 12 * 3_600_000;
    for (lead_ms, expected) in [(12 * 3_600_000, Err(Refusal::NoTime)), (5_000, APPLIED)] {
        let stamp = Stamp { run_id: 1, unix_ms, lead_ms, steady_ms: node.now_ms };
        let body = Body::Proposed { stamp, command: Some(command.clone()) };
        let entry = Committed { position: node.state.ledger.position().next(), term: 1, body };
        let reply = node.state.apply(&entry, &mut Consequences::default()).unwrap();
        assert_eq!(postcard::from_bytes::<Reply>(&reply).unwrap(), expected);
    }
}

#[test]
fn a_rename_does_not_pass_for_a_usual_change_because_it_was_none_when_it_arrived() {
    let mut node = Node::new();
    let id = Id::random(Kind::User);
    let named = |name| {
        Revision::of_document(Kind::User, json!({"userName": name}).as_object().unwrap()).unwrap()
    };
    assert!(node.provision(&Operation::Create(id, named("ana"))));
    let join = |n: usize| json!({"op": "join", "subject": "ana", "group": n.to_string()});
    assert_eq!(node.write(&Actor::root(), "groups", (0..600).map(join).collect()), APPLIED);
    for cost in [Cost::Usual, Cost::Brief] {
        for (name, applies) in [("bo", false), ("ana", true)] {
            let put = Operation::Revise(id, named(name));
            let arrived = node.state.ledger.position();
            let entry = command::provision(&Actor::root(), &put, arrived, InForceStamp::default());
            let reply = node.reply_within(cost, &entry).0;
            assert_eq!(!reply.is_empty(), applies, "{name} at {cost:?}");
        }
    }
}

#[test]
fn a_role_that_is_taken_for_brief_is_redefined_only_if_it_has_few_actions_to_lose() {
    let mut node = Node::new();
    let root = Actor::root();
    let role = |role, actions: usize| {
        let actions = Vec::from_iter((0..actions).map(|it| it.to_string()));
        json!({"op": "define_role", "role": role, "actions": actions})
    };
    assert_eq!(node.write(&root, "roles", json!([role("long", 2_001), role("short", 5)])), APPLIED);
    for (name, applies) in [("long", false), ("short", true), ("new", true)] {
        let request = serde_json::from_value(json!({"id": name, "changes": [role(name, 1)]}));
        let entry = command::write(&root, &request.unwrap(), InForceStamp::default());
        assert_eq!(node.applies_within(Cost::Brief, &entry), applies, "{name}");
    }
}

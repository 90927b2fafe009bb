//! An enrolment token ends for good when its issuer loses the right to issue one, and at a restore.

use super::*;

/// Has `issuer` issue a token, and returns what tries to enrol with it.
fn invite(node: &mut Node, issuer: &Actor) -> impl Fn(&mut Node) -> bool + use<> {
    let server = "web".parse().unwrap();
    let expires_at = inforce_api::time(node.now_ms + 60_000);
    let invitation = Administration::IssueEnrolmentTokens { servers: vec![server], expires_at };
    assert_eq!(node.act(issuer, "", invitation), APPLIED);
    let issued_at = node.state.ledger.position();
    let web = Actor { name: name(&Identity::Cache(server).to_string()), ..Actor::root() };
    let text = move || issued_at.to_string();
    move |node| {
        let enrol = Administration::Enrol { token: text(), key: text(), issuer: text(), issued_at };
        node.act(&web, "", enrol) == APPLIED
    }
}

#[test]
fn an_enrolment_token_stays_ended_when_its_issuer_gets_the_right_back() {
    for way in ["suspension", "group", "dismissal", "rights"] {
        let mut node = Node::new();
        let root = Actor::root();
        let [eve, flo] = ["eve", "flo"].map(|it| node.appoint(it, json!({"operate": true})));
        let join = json!([{"op": "join", "subject": "eve", "group": "firm"}]);
        assert_eq!(node.write(&root, "join", join), APPLIED);
        let [ended, spared] = [&eve, &flo].map(|it| invite(&mut node, it));
        node.restart();
        match way {
            "dismissal" => assert_eq!(node.act(&root, "", dismissal("eve")), APPLIED),
            "rights" => _ = node.appoint("eve", json!({"read": true})),
            _ => {
                let subject = if way == "group" { "firm" } else { "eve" };
                for op in ["suspend", "resume"] {
                    let changes = json!([{"op": op, "subject": subject}]);
                    assert_eq!(node.write(&root, op, changes), APPLIED);
                }
            }
        }
        node.appoint("eve", json!({"operate": true}));
        assert!(!ended(&mut node), "an ended token enrols a server: {way}");
        assert!(spared(&mut node) && invite(&mut node, &eve)(&mut node), "{way}");
    }
}

#[test]
fn no_enrolment_token_outlasts_a_restore() {
    let mut node = Node::new();
    let root = Actor::root();
    let earlier = invite(&mut node, &root);
    assert_eq!(node.act(&root, "", Administration::Restore {}), APPLIED);
    let later = invite(&mut node, &root);
    assert_eq!(node.act(&root, "", Administration::Release {}), APPLIED);
    assert!(!earlier(&mut node) && later(&mut node));
}

#[test]
fn an_enrolment_token_outlasts_its_issuers_expired_token_until_that_is_revoked() {
    let mut node = Node::new();
    node.appoint("ola", json!({"operate": true}));
    let expires_at = inforce_api::time(node.now_ms + 10_000);
    let issue = Administration::IssueToken { name: name("ola"), expires_at };
    assert_eq!(node.act(&Actor::root(), "", issue), APPLIED);
    let id = node.state.ledger.position();
    let credential = Credential::Token(id);
    let ola = Actor { name: name("ola"), credential };
    let [first, second, third] = [(); 3].map(|()| invite(&mut node, &ola));
    node.now_ms += 20_000;
    assert!(first(&mut node));
    node.issue(&Actor::root(), "ola").unwrap();
    assert!(second(&mut node), "her new token has ended the enrolment token");
    let revoke = Administration::Rights(RightsChange::RevokeToken { name: name("ola"), id });
    assert_eq!(node.act(&Actor::root(), "", revoke), APPLIED);
    assert!(!third(&mut node), "a revoked token's enrolment token works");
}

#[test]
fn a_token_that_has_expired_only_by_a_minoritys_clocks_is_not_forgotten() {
    let mut node = Node::new();
    node.appoint("ola", json!({"operate": true}));
    let ola = node.issue(&Actor::root(), "ola").unwrap();
    let unix_ms = node.state.administrators.expiry_ms(ola.credential).unwrap();
    let expires_at = inforce_api::time(unix_ms + 1_000);
    let issue = Administration::IssueToken { name: name("ola"), expires_at };
    let act = Act { secret_hash: Some([0; 32]), ..Act::new(Actor::root(), issue, None) };
    let command = Some(Command::Act(act.into(), InForceStamp::default(), None).encode());
    let stamp =
        Stamp { run_id: 1, unix_ms, lead_ms: unix_ms - node.now_ms, steady_ms: node.now_ms };
    let position = node.state.ledger.position().next();
    let entry = Committed { position, term: 1, body: Body::Proposed { stamp, command } };
    node.state.apply(&entry, &mut Consequences::default()).unwrap();
    assert_eq!(node.state.administrators.tokens_of(&ola.name).len(), 2);
}

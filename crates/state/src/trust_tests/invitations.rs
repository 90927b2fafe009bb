//! An enrolment token ends when its issuer loses the right to issue one.

use super::*;

#[test]
#[should_panic(expected = "an ended token enrols a server")]
fn known_issue_an_ended_enrolment_token_works_again_once_its_issuer_is_resumed() {
    let mut node = Node::new();
    let root = Actor::root();
    let eve = node.appoint("eve", json!({"operate": true}));
    let server = "web".parse().unwrap();
    let expires_at = inforce_api::time(node.now_ms + 60_000);
    let invitation = Administration::IssueEnrolmentTokens { servers: vec![server], expires_at };
    assert_eq!(node.act(&eve, "", invitation), APPLIED);
    let issued_at = node.state.ledger.position();
    let web = Actor { name: name(&Identity::Cache(server).to_string()), ..Actor::root() };
    let text = || "a".to_owned();
    let enrol = Administration::Enrol { token: text(), key: text(), issuer: text(), issued_at };

    assert_eq!(node.write(&root, "out", json!([{"op": "suspend", "subject": "eve"}])), APPLIED);
    node.act(&web, "", enrol.clone()).unwrap_err();
    assert_eq!(node.write(&root, "in", json!([{"op": "resume", "subject": "eve"}])), APPLIED);
    assert_ne!(node.act(&web, "", enrol), APPLIED, "an ended token enrols a server");
}

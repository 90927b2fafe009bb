//! Disks that are nearly full stop the writer who fills them, and nobody else.

use super::*;

#[tokio::test]
async fn the_last_of_the_disks_is_rationed_and_root_is_not() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let appoint = async |name: &str| {
        let credential = Credential::Provider { expires_unix_ms: u64::MAX };
        let actor = Actor { name: name.parse().unwrap(), credential };
        let rights = Rights { change: true, ..Rights::default() };
        let appoint = RightsChange::Appoint { name: actor.name.clone(), rights, directory: None };
        node.writer
            .announce(Actor::root(), Administration::Rights(appoint))
            .await
            .unwrap()
            .unwrap();
        actor
    };
    let mallory = appoint("mallory").await;
    let ana = appoint("ana").await;
    let changes = |op: &str, count: usize| -> Value {
        let change = |n: usize| json!({"op": op, "subject": "bo", "action": "read", "resource": n.to_string()});
        (0..count).map(change).collect()
    };
    // It stands until the real disk becomes short, or ceases to be.
    *node.writer.peers.last_room.lock() = Some(64_000);

    let staged = node.write_as(&mallory, changes("grant", 10_000)).await;
    assert!(matches!(staged, Err(WriteError::Rationed)), "{staged:?}");
    for op in ["grant", "revoke"] {
        let mut outcomes = Vec::new();
        for _ in 0..40 {
            outcomes.push(node.write_as(&mallory, changes(op, 1)).await);
        }
        assert!(matches!(outcomes[..], [Ok(_), .., Err(WriteError::Rationed)]), "{outcomes:?}");
    }
    node.write_as(&ana, changes("grant", 1)).await.unwrap();
    node.write(changes("grant", 10_000)).await.unwrap();
    cluster.stop().await;
}

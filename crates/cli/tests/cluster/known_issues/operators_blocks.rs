//! A block follows whoever is taken out of a bound group, however far the binding's copy has come.

use inforce_api::{Change, StoresQuery, WriteReply, WriteRequest};
use serde_json::{Value, json};

use super::leave_out_and_repeat;
use crate::harness::{Cluster, eventually};

/// The memberships in each play of a scene. Nothing stops a copy, but it rests for 15 ms after each
/// 2,500 of these, so even the first lasts far longer than a request. The others are for a stalled test.
const PLAYS: [usize; 4] = [40_000, 80_000, 160_000, 240_000];

const IN_AGENCY: [&str; 4] = ["sam", "pat", "lee", "kim"];

/// The chart of patient 1 blocks the agency, whose members a copy reaches after all the staff.
struct Scene {
    cluster: Cluster,
    /// The provider's path of the agency.
    agency: String,
    /// The provider's id of Sam, who is its only user.
    sam: Value,
}

impl Scene {
    async fn new(staff: usize) -> Self {
        let cluster = Cluster::start(0).await;
        cluster.hospital(&["group:agency#member blocked patient:1"]).await;
        let nurse = |it| join(&format!("nurse-{it}"), &format!("group/ward-{}", it % 100));
        cluster.write((0..staff).map(nurse)).await;
        let provider = cluster.provider();
        let (_, sam) = provider.create("Users", json!({"userName": "sam"})).await;
        let group = json!({"displayName": "agency", "members": [{"value": sam}]});
        let (agency, _) = provider.create("Groups", group).await;
        cluster.write(IN_AGENCY[1..].iter().map(|it| join(it, "group/agency"))).await;
        Self { cluster, agency, sam }
    }

    async fn bind(&self, store: &str) -> WriteReply {
        let binding = json!({"op": "bind_groups", "store": store, "relation": "member"});
        self.cluster.write([change(&binding)]).await
    }

    async fn is_copying(&self) -> bool {
        let stores = self.cluster.client.stores(&StoresQuery::default()).await.unwrap().stores;
        stores.iter().flat_map(|it| &it.groups).any(|it| it.is_copying)
    }

    async fn wait_for_copy(&self) {
        eventually("the memberships are copied", async || !self.is_copying().await).await;
    }

    async fn open_chart(&self) {
        self.cluster.run_all(&["grant user:* treats patient:1 --store h"]).await;
    }

    async fn offboard_pat(&self) {
        self.cluster.write([change(&json!({"op": "revoke_all", "subject": "pat"}))]).await;
    }

    async fn remove_sam(&self) {
        let removal = json!({"op": "remove", "path": "members", "value": [{"value": self.sam}]});
        self.cluster.provider().patch(&self.agency, removal).await;
    }

    /// Those who were in the agency, and may read the chart.
    async fn readers(&self) -> Vec<&str> {
        let mut readers = Vec::new();
        for user in IN_AGENCY {
            let explain = format!("explain user:{user} reader patient:1 --store h");
            let answer = self.cluster.inforce(&explain).run().await.succeeded();
            readers.extend((!answer.starts_with("denied")).then_some(user));
        }
        assert!(!readers.contains(&"kim"), "Kim has stayed in the group, and is not blocked");
        readers
    }
}

fn change(json: &Value) -> Change {
    serde_json::from_str(&json.to_string()).unwrap()
}

fn join(subject: &str, group: &str) -> Change {
    Change::Join { subject: subject.parse().unwrap(), group: group.parse().unwrap() }
}

#[tokio::test]
#[should_panic(expected = "a removal during the copy has shed the block")]
async fn known_issue_a_removal_during_a_bindings_copy_sheds_the_block() {
    for staff in PLAYS {
        let scene = Scene::new(staff).await;
        let leave = change(&json!({"op": "leave", "subject": "lee", "group": "group/agency"}));
        let leave = WriteRequest::new(vec![leave]);
        scene.bind("h").await;
        // The safeguard should refuse the `leave`.
        _ = tokio::join!(
            scene.remove_sam(),
            scene.offboard_pat(),
            scene.cluster.client.write(&leave)
        );
        let was_in_time = scene.is_copying().await;
        scene.wait_for_copy().await;
        scene.open_chart().await;
        let readers = scene.readers().await;
        assert!(readers.is_empty(), "a removal during the copy has shed the block: {readers:?}");
        if was_in_time {
            return;
        }
    }
    panic!("the copy ended too soon in each play");
}

#[tokio::test]
#[should_panic(expected = "the repeated offboarding has shed the block")]
async fn known_issue_apply_repeats_an_offboarding_before_a_bindings_copy_has_ended() {
    for staff in PLAYS {
        let scene = Scene::new(staff).await;
        scene.open_chart().await;
        let later = async {
            scene.bind("h").await;
            scene.wait_for_copy().await;
            scene.offboard_pat().await;
            assert_eq!(scene.readers().await, [""; 0]);
        };
        leave_out_and_repeat(&scene.cluster, later).await;
        scene.wait_for_copy().await;
        let readers = scene.readers().await;
        assert!(readers.is_empty(), "the repeated offboarding has shed the block: {readers:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "the undo has shed the block")]
async fn known_issue_the_undo_of_a_first_binding_sheds_the_blocks_of_later_leavers() {
    // So many that no spare piece of a sweep can finish their copy.
    let scene = Scene::new(10_000).await;
    let cluster = &scene.cluster;
    cluster.run_all(&["store create cafe", "model write cafe model.json"]).await;
    let archiver = cluster.archiver().await;
    let mistake = scene.bind("cafe").await.position;
    scene.wait_for_copy().await;
    scene.bind("h").await;
    scene.wait_for_copy().await;
    scene.open_chart().await;
    scene.remove_sam().await;
    assert_eq!(scene.readers().await, [""; 0]);
    cluster.wait_for_archive().await;
    archiver.kill();

    cluster.restore_from(0, &format!("--replay --without {mistake}")).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    scene.wait_for_copy().await;
    let release = cluster.inforce("release").run().await;
    if release.code == Some(0) {
        let readers = scene.readers().await;
        assert!(readers.is_empty(), "the undo has shed the block: {readers:?}");
    } else {
        release.ended(1, "sam");
    }
}

//! An offboarding outlasts the feed, or says that it does not.

use reqwest::Method;
use serde_json::{Value, json};

use super::SHIFTS;
use super::scene::Scene;

const ADD_ANA: &str = "INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)";
const ANA: &str = "user:ana nurse ward:4";
const RETURNS: &str = "rota still has its tuples";

impl Scene {
    /// Changes the store's first model, and puts that in force.
    pub(super) async fn remodel(&self, edit: impl FnOnce(&mut Value)) {
        let path = self.cluster.dir().join("model.json");
        let mut model: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        edit(&mut model);
        std::fs::write(path, model.to_string()).unwrap();
        self.cluster.inforce("model write ehr model.json --lift-lockout").run().await.succeeded();
    }

    /// Gives wards teams, which are groups, and the database a table of those. Returns its mapping.
    pub(super) async fn with_teams(&self) -> &'static str {
        let members = json!({"type": "group", "relation": "member"});
        self.remodel(|model| {
            let ward = &mut model["type_definitions"][1];
            ward["relations"]["team"] = json!({"this": {}});
            ward["metadata"]["relations"]["team"] =
                json!({"directly_related_user_types": [members]});
            let member = json!({"directly_related_user_types": [{"type": "user"}, members]});
            let group = json!({"type": "group", "relations": {"member": {"this": {}}},
                               "metadata": {"relations": {"member": member}}});
            model["type_definitions"].as_array_mut().unwrap().push(group);
        })
        .await;
        self.database.run("CREATE TABLE teams (id serial PRIMARY KEY, team text, ward int)");
        "[[table]]\nname = 'teams'\nuser = 'group:{team}#member'\nrelation = 'team'\nobject = 'ward:{ward}'\n"
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn an_offboarding_names_its_source_until_the_rows_are_gone() {
    let scene = Scene::start(0).await;
    let feed = scene.feed("one").await;
    scene.commit("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4), ('ana', 5), ('bo', 4)").await;
    let offboard = async |who: &str| {
        scene.cluster.inforce(&format!("revoke-all {who} --allow-unknown")).run().await
    };
    for who in ["ana", "bo", "ana", "user:ana"] {
        offboard(who).await.ended(3, RETURNS);
    }
    scene.commit("DELETE FROM shifts WHERE ward = 5").await;
    offboard("ana").await.ended(3, RETURNS);
    scene.commit("DELETE FROM shifts WHERE nurse = 'ana'").await;
    offboard("ana").await.succeeded();

    feed.stop().await;
    scene.database.run("DELETE FROM shifts");
    offboard("bo").await.ended(3, RETURNS);
    let _feed = scene.feed("two").await;
    offboard("bo").await.succeeded();
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn the_suspension_that_an_offboarding_advises_is_taken() {
    let scene = Scene::start(0).await;
    let _feed = scene.feed("one").await;
    scene.commit(ADD_ANA).await;
    scene.cluster.inforce("revoke-all ana").run().await.ended(3, "suspend it");
    scene.cluster.inforce("suspend ana").run().await.succeeded();
    scene.cluster.inforce("revoke-all ana").run().await.ended(0, "the lock-out outlasts that");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_lock_out_does_not_verify_an_offboarding_that_others_get_access_through() {
    let scene = Scene::start(0).await;
    scene.write_file(scene.with_teams().await);
    let _feed = scene.feed("one").await;
    scene.commit("INSERT INTO teams (team, ward) VALUES ('agency', 4)").await;
    super::write(&scene.cluster, "user:pat member group:agency").await;
    scene.cluster.inforce("suspend group/agency").run().await;
    for _ in 0..2 {
        scene.cluster.inforce("revoke-all group/agency").run().await.ended(3, "delete the rows");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_new_row_gives_a_tuple_that_an_offboarding_has_taken() {
    let scene = Scene::start(0).await;
    scene.database.run("ALTER TABLE shifts ADD note text");
    let _feed = scene.feed("one").await;
    scene.commit(ADD_ANA).await;
    for new_row in [ADD_ANA.to_owned(), format!("DELETE FROM shifts; {ADD_ANA}")] {
        scene.cluster.inforce("revoke-all ana").run().await.ended(3, RETURNS);
        scene.commit("UPDATE shifts SET note = concat(note, 'x')").await;
        assert!(scene.tuples().await.is_empty(), "a column that is not mapped has brought it back");
        scene.commit(&new_row).await;
        assert_eq!(scene.tuples().await, [ANA]);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_name_passes_to_nobody_while_its_last_holders_rows_give_access() {
    let scene = Scene::start(0).await;
    scene.write_file(&format!("{SHIFTS}{}", scene.with_teams().await));
    let provider = scene.cluster.provider();
    let named =
        [("Users", json!({"userName": "ana"})), ("Groups", json!({"displayName": "night"}))];
    let mut paths = Vec::new();
    for (endpoint, document) in &named {
        paths.push(provider.create(endpoint, document.clone()).await.0);
    }
    let feed = scene.feed("one").await;
    scene.commit(&format!("{ADD_ANA}; INSERT INTO teams (team, ward) VALUES ('night', 4)")).await;
    for path in &paths {
        assert_eq!(provider.send(Method::DELETE, path, Value::Null).await.0, 204);
    }
    let are_refused = async || {
        for (endpoint, document) in &named {
            let (status, reply) = provider.send(Method::POST, endpoint, document.clone()).await;
            assert!(status == 409 && reply.to_string().contains("source rota"), "{reply}");
        }
    };
    are_refused().await;
    feed.stop().await;
    let _feed = scene.feed("two").await;
    assert_eq!(scene.tuples().await.len(), 2);
    are_refused().await;

    scene.commit("DELETE FROM shifts").await;
    scene.cluster.inforce("join group/night scim/adoptable").run().await.succeeded();
    for (endpoint, document) in named {
        provider.create(endpoint, document).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn breaking_the_glass_writes_no_tuple_of_a_source() {
    let scene = Scene::start(0).await;
    let cluster = &scene.cluster;
    let _feed = scene.feed("one").await;
    let ana = cluster.appoint("ana", "").await;
    cluster.inforce("grant ana break-glass:nurse ward:*").run().await.succeeded();
    let open = "break-glass open reader ward:4 --via nurse --reason unconscious";
    let ran = cluster.run_as(&ana, open).await;
    assert!(ran.code != Some(0) && ran.stderr.contains("a source owns that relation"), "{ran:?}");
    assert!(scene.tuples().await.is_empty());
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn the_deletion_of_one_row_of_two_does_not_undo_an_offboarding() {
    let scene = Scene::start(0).await;
    let _feed = scene.feed("one").await;
    scene.commit(&format!("{ADD_ANA}; {ADD_ANA}")).await;
    scene.cluster.inforce("revoke-all ana").run().await.ended(3, RETURNS);
    scene.commit("DELETE FROM shifts WHERE id = 1").await;
    assert_eq!(scene.tuples().await, [""; 0]);
    scene.cluster.inforce("revoke-all ana").run().await.ended(3, RETURNS);
    scene.commit("DELETE FROM shifts").await;
    scene.cluster.inforce("revoke-all ana --allow-unknown").run().await.succeeded();
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "she is back")]
async fn known_issue_an_earlier_expiry_undoes_an_offboarding() {
    let scene = Scene::start(0).await;
    let _feed = scene.feed("one").await;
    let earlier = "INSERT INTO shifts (nurse, ward, ends) VALUES ('ana', 4, '2099-01-01Z')";
    scene.commit(&format!("{ADD_ANA}; {earlier}")).await;
    scene.cluster.inforce("revoke-all ana").run().await.ended(3, RETURNS);
    scene.commit("DELETE FROM shifts WHERE ends IS NULL").await;
    assert!(scene.tuples().await.is_empty(), "she is back");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "the name has passed on")]
async fn known_issue_a_name_passes_on_while_its_source_is_dropped() {
    let scene = Scene::start(0).await;
    let provider = scene.cluster.provider();
    let ana = json!({"userName": "ana"});
    let path = provider.create("Users", ana.clone()).await.0;
    let feed = scene.feed("one").await;
    scene.commit(ADD_ANA).await;
    assert_eq!(provider.send(Method::DELETE, &path, Value::Null).await.0, 204);
    feed.kill();
    scene.drop_source().await;
    assert!(provider.send(Method::POST, "Users", ana).await.0 != 201, "the name has passed on");
}

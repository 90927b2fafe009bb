//! The forms that Okta and Entra send, beside the standard's.

use inforce_scim::{Error, Id, Kind, Operation, Revision};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Hospital, reader};

const USER: &str = "urn:ietf:params:scim:schemas:core:2.0:User";
const ENTERPRISE: &str = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";

#[test]
fn every_way_to_say_inactive_locks_out() {
    let manager = json!({"op": "Add", "path": format!("{ENTERPRISE}:manager"), "value": "bo"});
    let phone = json!({"op": "Add", "path": "phoneNumbers[type eq \"work\"].value", "value": "1"});
    for operation in [
        json!({"op": "replace", "value": {"active": false}}),
        json!({"op": "replace", "path": "active", "value": false}),
        json!({"op": "Replace", "path": "active", "value": "False"}),
        json!({"op": "Add", "path": "Active", "value": "false"}),
        json!({"op": "Replace", "path": "active", "value": [{"$ref": null, "value": "False"}]}),
        json!({"op": "replace", "path": format!("{USER}:active"), "value": false}),
        json!({"op": "replace", "value": {USER: {"active": false}, "name.givenName": "Ana"}}),
    ] {
        let mut hospital = Hospital::new();
        let ana = hospital.user("ana");
        hospital.write(vec![reader("ana").grant()]);
        assert!(hospital.allows("ana"));
        hospital.patch(ana, json!([manager, operation, phone])).unwrap();
        assert!(!hospital.allows("ana"), "{operation}");
        assert_eq!(hospital.get(ana)["active"], false);
    }
}

#[test]
fn what_might_have_been_a_deactivation_is_an_error_and_not_ignored() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    for (path, value, error) in [
        ("activ", json!(false), Error::Path),
        ("active.value", json!(false), Error::Path),
        ("active", json!("no"), Error::Value("active".into())),
        ("active", json!(0), Error::Value("active".into())),
    ] {
        let operations = json!([{"op": "replace", "path": path, "value": value}]);
        assert_eq!(hospital.patch(ana, operations), Err(error));
    }
}

#[test]
fn only_the_word_true_reactivates() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    hospital.write(vec![reader("ana").grant()]);
    hospital.put(ana, json!({"userName": "ana", "active": false, "groups": []})).unwrap();
    hospital.put(ana, json!({"userName": "ana"})).unwrap();
    hospital.patch(ana, json!([{"op": "remove", "path": "active"}])).unwrap();
    assert!(hospital.get(ana).get("active").is_none() && !hospital.allows("ana"));
    hospital.put(ana, json!({"userName": "anna", "active": null})).unwrap();
    assert!(!hospital.allows("ana") && !hospital.allows("anna"));
    hospital.put(ana, json!({"userName": "anna", "active": true})).unwrap();
    assert!(!hospital.allows("ana") && hospital.allows("anna"));
}

#[test]
fn a_replacement_that_clears_active_deactivates_and_a_creation_does_not() {
    for mut document in [
        json!({"active": null}),
        json!({"active": null, "Active": true}),
        json!({"Active": null, "active": true}),
        json!({USER: {"active": null}}),
        json!({"active": null, "emails": 7}),
    ] {
        let mut hospital = Hospital::new();
        let ana = hospital.create(Kind::User, json!({"userName": "ana", "active": null})).unwrap();
        hospital.write(vec![reader("ana").grant()]);
        assert!(hospital.allows("ana"));
        document["userName"] = "ana".into();
        hospital.put(ana, document.clone()).unwrap();
        assert!(!hospital.allows("ana"), "{document}");
    }
}

#[test]
fn any_filter_picks_the_items_of_a_list() {
    let emails = json!([
        {"type": "work", "value": "a@clinic"},
        {"type": "work", "value": "a@agency", "primary": true},
        {"type": "home", "value": "b@clinic"},
    ]);
    let remove = |filter: &str| json!({"op": "remove", "path": format!("emails[{filter}]")});
    let rename = |filter: &str| json!({"op": "replace", "path": format!("emails[{filter}].value"), "value": "c"});
    let deepest =
        format!("{}primary pr{}", "type eq x or type pr and not (".repeat(15), ")".repeat(15));
    for (operation, expected) in [
        (remove("type eq \"work\" and value ew \"CLINIC\""), Ok("a@agency b@clinic")),
        (remove("primary pr or value sw \"b\""), Ok("a@clinic")),
        (remove("not (type eq \"home\")"), Ok("b@clinic")),
        (remove("value co \"z\""), Ok("a@clinic a@agency b@clinic")),
        (remove(&deepest), Ok("a@agency")),
        (rename("type ne \"work\""), Ok("a@clinic a@agency c")),
        (rename("value co \"z\""), Err(Error::NoTarget)),
        (remove("shoe gt 9"), Err(Error::Filter)),
        (remove(&["type pr"; 33].join(" and ")), Err(Error::Filter)),
    ] {
        let mut hospital = Hospital::new();
        let ana = hospital.create(Kind::User, json!({"userName": "a", "emails": emails})).unwrap();
        let left = hospital.patch(ana, json!([operation])).map(|()| hospital.get(ana));
        let values = |user: Value| {
            let emails = user["emails"].as_array().unwrap().iter();
            Vec::from_iter(emails.map(|it| it["value"].as_str().unwrap())).join(" ")
        };
        assert_eq!(left.map(values), expected.map(String::from), "{operation}");
    }
}

#[test]
fn a_password_never_reaches_the_log() {
    let document = json!({"userName": "ana", "password": "hunter2", ENTERPRISE: {"x": "hunter2"}});
    let patch = json!({"Operations": [{"op": "replace", "path": "password", "value": "hunter2"}]});
    for revision in [
        Revision::of_document(Kind::User, document.as_object().unwrap()),
        Revision::of_patch(Kind::User, patch.as_object().unwrap()),
    ] {
        let logged = Operation::Create(Id::random(Kind::User), revision.unwrap()).encode();
        assert!(!String::from_utf8(logged).unwrap().contains("hunter2"));
    }
}

#[test]
fn each_way_to_change_members_changes_only_those_named() {
    let mut hospital = Hospital::new();
    let names = ["ana", "bo", "cy"];
    let [ana, bo, cy] = names.map(|name| hospital.user(name).to_string());
    let group = hospital.create(Kind::Group, json!({"displayName": "nurses"})).unwrap();
    hospital.write(vec![reader("group/nurses").grant()]);
    let list = |id: &str| json!([{"$ref": null, "value": id, "display": "somebody"}]);
    for (operation, expected) in [
        (json!({"op": "Remove", "path": "members", "value": list(&ana)}), [false, true, false]),
        (
            json!({"op": "remove", "path": format!("members[value eq \"{bo}\"]")}),
            [true, false, false],
        ),
        (
            json!({"op": "remove", "path": "members", "value": list(&Id::random(Kind::User).to_string())}),
            [true, true, false],
        ),
        (json!({"op": "remove", "path": "members"}), [false; 3]),
        (json!({"op": "Add", "path": "members", "value": list(&cy)}), [true; 3]),
        (json!({"op": "replace", "path": "members", "value": list(&cy)}), [false, false, true]),
        (
            json!({"op": "replace", "value": {"id": "x", "displayName": "nurses"}}),
            [true, true, false],
        ),
    ] {
        let both = json!({"displayName": "nurses", "members": [{"value": ana}, {"value": bo}]});
        hospital.put(group, both).unwrap();
        hospital.patch(group, json!([operation])).unwrap();
        assert_eq!(names.map(|name| hospital.allows(name)), expected, "{operation}");
        let listed = hospital.get(group)["members"].to_string();
        assert_eq!([&ana, &bo, &cy].map(|id| listed.contains(id)), expected, "{operation}");
    }
}

#[test]
fn a_path_into_a_list_makes_changes_or_drops_the_item() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    let set = |path, value| json!({"op": "Replace", "path": path, "value": value});
    let operations = json!([
        set("emails[type eq \"work\"].value", "old@x"),
        set("emails[type eq \"home\"].value", "home@x"),
        set("emails[type eq \"Work\"].value", "new@x"),
        set("name.familyName", "Ito"),
        {"op": "replace", "path": "name", "value": {"givenName": "Ana"}},
        {"op": "remove", "path": "emails[type eq \"home\"]"},
    ]);
    hospital.patch(ana, operations).unwrap();
    assert_eq!(hospital.get(ana)["emails"], json!([{"type": "work", "value": "new@x"}]));
    assert_eq!(hospital.get(ana)["name"], json!({"givenName": "Ana", "familyName": "Ito"}));
}

#[test]
fn filters_find_what_providers_look_for() {
    let mut hospital = Hospital::new();
    let emails = json!([{"type": "work", "value": "a@x"}, {"type": "home", "value": "b@x"}]);
    let document = json!({"userName": "A \"N\" a", "externalId": "E1", "emails": emails});
    let ana = hospital.create(Kind::User, document).unwrap();
    let bo = hospital.user("bo");
    let members = json!({"displayName": "bo", "members": [{"value": ana.to_string()}]});
    let group = hospital.create(Kind::Group, members).unwrap();
    for (filter, expected) in [
        (r#"UserName EQ "a \"n\" A""#, Some(ana)),
        ("externalId eq E1", Some(ana)),
        ("externalId eq \"e1\"", None),
        ("emails[type eq \"work\"].value eq \"a@x\"", Some(ana)),
        ("emails[type eq \"work\"].value eq \"b@x\"", None),
        ("emails eq \"B@x\"", Some(ana)),
        ("emails[type eq \"home\"]", Some(ana)),
        ("active eq true", Some(bo)),
        ("userName sw \"a\"", Some(ana)),
        ("userName eq 'bo' or userName eq \"BO\"", Some(bo)),
        ("userName eq \"a\" or active eq true", Some(bo)),
        ("userName eq bo or active eq false and externalId pr", Some(bo)),
        ("(userName eq bo or active eq false) and externalId pr", None),
        ("not (userName eq bo)", Some(ana)),
        ("userName ne bo and active eq null", Some(ana)),
        ("userName gt b and userName le BO", Some(bo)),
        ("emails[type eq \"home\" and value co \"B@\"]", Some(ana)),
        ("emails[type eq \"work\" and value ew \"b@x\"]", None),
        ("members pr", Some(group)),
        ("displayName eq \"bo\"", Some(group)),
        (&format!("id eq \"{group}\" and members[value eq \"{ana}\"]"), Some(group)),
        (&format!("id eq \"{group}\" and members eq \"{bo}\""), None),
    ] {
        let page = hospital.search(json!({"filter": filter})).unwrap();
        assert_eq!(page["totalResults"], expected.iter().count(), "{filter}");
        assert_eq!(page["Resources"][0]["id"], json!(expected.map(|id| id.to_string())));
    }
    let deep = format!("{}active pr{}", "(".repeat(30_000), ")".repeat(30_000));
    for filter in [
        "userName is \"a\"",
        "active gt true",
        "(active pr",
        "active pr or",
        "shoe eq 9",
        "",
        &deep,
    ] {
        assert_eq!(hospital.search(json!({"filter": filter})), Err(Error::Filter));
    }
    let last = hospital.search(json!({"startIndex": 3, "count": 5})).unwrap();
    assert_eq!((&last["totalResults"], &last["itemsPerPage"]), (&json!(3), &json!(1)));
}

fn any_value() -> impl Strategy<Value = Value> {
    let leaves = vec![json!(null), json!(true), json!("False"), json!(""), json!("é\0"), json!(7)];
    prop::sample::select(leaves).prop_recursive(3, 12, 3, |inner| {
        let key = "value|type|primary|givenName|active|emails|members|name|userName";
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..3).prop_map(Value::from),
            prop::collection::vec((key, inner), 0..3).prop_map(Value::from_iter),
        ]
    })
}

fn any_operation() -> impl Strategy<Value = Value> {
    let path = r#"(|active|name|emails|members|userName|displayName|é)(\[(type|value|x) eq ("a"|true|")\]?)?(\.(value|primary|givenName))?"#;
    ("add|replace|remove", path, any_value())
        .prop_map(|(op, path, value)| json!({"op": op, "path": path, "value": value}))
}

proptest! {
    /// Every node applies a patch, so one that panicked would stop them all.
    #[test]
    fn no_patch_panics(operations in prop::collection::vec(any_operation(), 50)) {
        let mut hospital = Hospital::new();
        let group = hospital.create(Kind::Group, json!({"displayName": "nurses"})).unwrap();
        for id in [hospital.user("ana"), group] {
            for operation in &operations {
                hospital.patch(id, json!([operation])).ok();
                hospital.search(json!({"filter": operation["path"]})).ok();
                prop_assert!(hospital.get(id)[["userName", "displayName"][id.kind() as usize]].is_string());
            }
        }
    }
}

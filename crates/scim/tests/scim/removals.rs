//! Whoever a request removes is out, and what was not understood is an error.

use inforce_scim::{Error, Id, Kind, Operation, Revision};
use serde_json::{Value, json};

use crate::harness::{Hospital, reader};

const USER: &str = "urn:ietf:params:scim:schemas:core:2.0:User";
const GROUP: &str = "urn:ietf:params:scim:schemas:core:2.0:Group";
const ENTERPRISE: &str = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";

const NAMES: [&str; 4] = ["ana", "bo", "cy", "di"];

/// All but Di are nurses.
struct Ward {
    hospital: Hospital,
    users: [Id; 4],
    nurses: Id,
}

impl Ward {
    fn new() -> Self {
        let mut hospital = Hospital::new();
        let users = NAMES.map(|name| hospital.user(name));
        let members = Vec::from_iter(users[..3].iter().map(Id::to_string));
        let nurses =
            hospital.create(Kind::Group, json!({"displayName": "nurses", "members": members}));
        hospital.write(vec![reader("group/nurses").grant()]);
        Self { hospital, users, nurses: nurses.unwrap() }
    }

    /// Puts Ana's id in place of `$ana`, and in upper case in place of `$ANA`.
    fn with_ids(&self, body: &Value) -> Value {
        let text = NAMES.iter().zip(self.users).fold(body.to_string(), |text, (name, id)| {
            let [name, id] = [format!("${name}"), id.to_string()];
            text.replace(&name, &id).replace(&name.to_uppercase(), &id.to_uppercase())
        });
        serde_json::from_str(&text).unwrap()
    }

    fn patch(&mut self, id: Id, operation: &Value) -> Result<(), Error> {
        self.hospital.patch(id, json!([self.with_ids(operation)]))
    }

    fn allowed(&self) -> String {
        Vec::from_iter(NAMES.into_iter().filter(|it| self.hospital.allows(it))).join(" ")
    }
}

fn remove(path: &str) -> Value {
    json!({"op": "remove", "path": path})
}

#[test]
fn each_form_of_removal_takes_out_just_those_whom_it_selects() {
    let many = vec!["value eq \"$ana\""; 5_000].join(" or ");
    for (operation, left) in [
        (remove("members[value eq '$ana']"), "bo cy"),
        (remove("members[value eq $ana]"), "bo cy"),
        (remove(" Members[ VALUE  Eq \"$ANA\" ] "), "bo cy"),
        (remove("members[value eq \"$ana\"].value"), "bo cy"),
        (remove(&format!("{GROUP}.members[value eq \"$ana\"]")), "bo cy"),
        (remove(&format!("members[{many} or value eq \"$bo\"]")), "cy"),
        (remove("members[(value eq $ana or value eq $bo) and type eq \"User\"]"), "cy"),
        (remove("members[value ne $ana and value ne $di]"), "ana"),
        (remove("members[not (value eq $ana or value eq $bo)]"), "ana bo"),
        (remove("members[value ne $ana or value ne $bo]"), ""),
        (remove("members[value eq $ana or value ne $ana]"), ""),
        (remove("members[value pr]"), ""),
        (json!({"op": "remove", "path": "members", "value": {"Value": "$ANA"}}), "bo cy"),
        (json!({"op": "remove", "path": "members[value eq $ana]", "value": ["$bo"]}), "cy"),
        (
            json!({"op": "replace", "path": "members[value eq $ana]", "value": {"value": "$di"}}),
            "bo cy di",
        ),
        (
            json!({"op": "add", "value": {"members": [{"value": "$ana", "operation": "delete"}]}}),
            "bo cy",
        ),
    ] {
        let mut ward = Ward::new();
        assert_eq!(ward.patch(ward.nurses, &operation), Ok(()), "{operation}");
        assert_eq!(ward.allowed(), left, "{operation}");
    }
}

#[test]
fn a_removal_that_cannot_be_understood_is_an_error_and_empties_no_group() {
    for operation in [
        remove("members[value eq \"ana\"]"),
        remove("members[value ne \"ana\"]"),
        remove("members[value eq \"'$ana'\"]"),
        remove("members[value eq “$ana”]"),
        remove("members[value eq $ana and type eq Person]"),
        remove("members[display eq \"Ana\"]"),
        remove("members[value sw \"$ana\"]"),
        remove("members[type eq \"User\"]"),
        remove("members/$ana"),
        remove(&format!("{USER}:members[value eq \"$ana\"]")),
        json!({"op": "remove", "path": "members", "value": [{"value": "ana@larkspur.example"}]}),
        json!({"op": "remove", "path": "members", "value": []}),
        json!({"op": "replace", "path": "members", "value": [{"value": "ana"}]}),
        json!({"op": "replace", "value": {"members": ["ana", "bo"]}}),
        json!({"op": "add", "path": "members", "value": [{"value": "di"}]}),
        json!({"op": "remove", "path": "members", "values": [{"value": "$ana"}]}),
        json!({"op": "add", "path": "members", "value": [{"value": "$ana", "operation": "drop"}]}),
        json!({"op": "replace", "value": {"member": [{"value": "$bo"}]}}),
    ] {
        let mut ward = Ward::new();
        assert_eq!(
            ward.patch(ward.nurses, &operation).map_err(|it| it.status()),
            Err(400),
            "{operation}"
        );
        assert_eq!(ward.allowed(), "ana bo cy", "{operation}");
    }
}

#[test]
fn a_patch_that_may_mean_to_lock_a_user_out_does_so_or_is_an_error() {
    let replace = |value: Value| json!({"op": "replace", "value": value});
    for (operation, is_understood) in [
        (replace(json!({format!("{USER}.active"): false})), true),
        (replace(json!({" active ": false})), true),
        (replace(json!({"Active": false, "active": true})), true),
        (remove("active"), true),
        (json!({"op": "replace", "path": "active", "value": null}), true),
        (replace(json!({"activ": false})), false),
        (replace(json!({"/active": false})), false),
        (replace(json!({"urn:scim:schemas:core:1.0:active": false})), false),
        (replace(json!({ENTERPRISE: {"active": false}})), false),
        (replace(json!({USER: {"enabled": false}})), false),
        (replace(json!({"groups": []})), false),
        (remove("groups[value eq \"x\"]"), false),
    ] {
        let mut ward = Ward::new();
        assert_eq!(ward.patch(ward.users[0], &operation).is_ok(), is_understood, "{operation}");
        assert_eq!(ward.hospital.allows("ana"), !is_understood, "{operation}");
    }
}

#[test]
fn a_document_may_have_unknown_attributes_only_if_it_says_who_has_access() {
    let Ward { mut hospital, users: [ana, ..], nurses } = Ward::new();
    assert_eq!(hospital.put(ana, json!({"userName": "ana", "activ": false})), Err(Error::Path));
    assert_eq!(
        hospital.put(nurses, json!({"displayName": "nurses", "member": []})),
        Err(Error::Path)
    );
    hospital
        .put(ana, json!({"userName": "ana", "active": true, "badge": 7, "groups": []}))
        .unwrap();
    assert!(hospital.allows("ana"));
}

#[test]
fn the_clear_removals_of_a_malformed_patch_add_nobody_and_take_out_nobody_else() {
    let members = |op: &str, value: Value| json!({"op": op, "path": "members", "value": value});
    let bad_name = json!({"op": "replace", "path": "displayName", "value": 7});
    let patch = |operations: Value| json!({"Operations": operations});
    for (patch, left) in [
        (
            patch(json!([
                bad_name,
                members("remove", json!(["$ana"])),
                members("add", json!(["$di"]))
            ])),
            "bo cy",
        ),
        (patch(json!([bad_name, members("replace", json!(["$bo", "$di"]))])), "bo"),
        (patch(json!([members("remove", json!(["bo", "$ana"]))])), "bo cy"),
        (patch(json!([members("replace", json!(["stranger", "$bo"]))])), "bo"),
        (
            patch(json!([
                members("replace", json!([{"id": "$bo"}])),
                members("remove", json!("$cy"))
            ])),
            "ana bo",
        ),
        (json!({"members": [{"value": "$ana", "operation": "delete"}, {"value": "$di"}]}), "bo cy"),
    ] {
        let mut ward = Ward::new();
        let read = Revision::of_patch(Kind::Group, ward.with_ids(&patch).as_object().unwrap());
        let removals = read.unwrap_err().removals.unwrap();
        ward.hospital.apply(&Operation::Revise(ward.nurses, *removals)).unwrap();
        assert_eq!(ward.allowed(), left, "{patch}");
    }
}

#[test]
fn a_null_active_among_a_patchs_values_is_an_error_and_undoes_no_deactivation() {
    for value in [
        json!({"active": null}),
        json!({"Active": null, "displayName": "Ana"}),
        json!({USER: {"active": null}}),
    ] {
        let Ward { mut hospital, users: [ana, ..], .. } = Ward::new();
        let unclear = json!({"op": "replace", "value": value});
        assert_eq!(hospital.patch(ana, json!([unclear])), Err(Error::Value("active".into())));
        assert!(hospital.allows("ana"), "{value}");
        let clear = json!({"op": "replace", "path": "active", "value": false});
        hospital.patch(ana, json!([clear, unclear])).unwrap();
        assert!(!hospital.allows("ana"), "{value}");
    }
}

#[test]
fn a_deactivation_in_a_place_that_is_ignored_is_an_error() {
    for stray in [
        json!({"op": "replace", "value": {"displayName": "Ana"}, "active": false}),
        json!({"op": "replace", "value": {}, "values": [{"Active": "False"}]}),
        json!({"op": "replace", "path": "active", "Value": true, "value": false}),
        json!({"op": "replace", "path": "meta", "value": {"active": false}}),
        json!({"op": "replace", "path": "name.active", "value": false}),
        json!({"op": "replace", "value": {"name": {"givenName": "Ana", "active": false}}}),
        json!({"op": "replace", "value": {"meta": {"attributes": ["active"]}}}),
    ] {
        let Ward { mut hospital, users: [ana, ..], .. } = Ward::new();
        let status = hospital.patch(ana, json!([stray])).map_err(|it| it.status());
        assert_eq!(status, Err(400), "{stray}");
        hospital.patch(ana, json!([stray, remove("active")])).unwrap();
        assert!(!hospital.allows("ana"), "{stray}");
    }
}

#[test]
fn a_list_of_attributes_to_clear_is_an_error_if_it_has_members() {
    let operations = json!([{"op": "replace", "path": "externalId", "value": "e"}]);
    for (attribute, is_read) in [("members", false), ("description", true)] {
        let patch = json!({"meta": {"attributes": [attribute]}, "Operations": operations});
        assert_eq!(Revision::of_patch(Kind::Group, patch.as_object().unwrap()).is_ok(), is_read);
    }
}

#[test]
fn an_inactive_group_or_member_is_an_error() {
    let mut ward = Ward::new();
    for (active, member, status) in [
        (json!(false), json!("$ana"), Err(400)),
        (json!(true), json!({"value": "$ana", "active": false}), Err(400)),
        (json!(true), json!({"value": "$ana", "active": true}), Ok(())),
        (json!(null), json!("$ana"), Ok(())),
    ] {
        let group = json!({"displayName": "nurses", "active": active, "members": [member]});
        let put = ward.hospital.put(ward.nurses, ward.with_ids(&group));
        assert_eq!(put.map_err(|it| it.status()), status, "{group}");
    }
    let leaver = json!({"value": "$ana", "active": false});
    ward.patch(ward.nurses, &json!({"op": "remove", "path": "members", "value": leaver})).unwrap();
    assert_eq!(ward.allowed(), "");
}

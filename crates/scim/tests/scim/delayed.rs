//! A delayed request, logged after a later one, may remove access but never restore it.

use inforce_scim::{Error, Id, Kind, Operation};
use serde_json::{Value, json};

use crate::harness::{Hospital, reader};

fn active(active: bool) -> Value {
    json!([{"op": "replace", "path": "active", "value": active}])
}

fn members(op: &str, members: &[Id]) -> Value {
    let members: Vec<_> = members.iter().map(|id| json!({"value": id.to_string()})).collect();
    json!([{"op": op, "path": "members", "value": members}])
}

/// Sends `held`, which arrives before `later` does and is applied after it.
fn overtake<T>(
    hospital: &mut Hospital,
    later: impl FnOnce(&mut Hospital) -> Result<(), Error>,
    held: impl FnOnce(&mut Hospital) -> Result<T, Error>,
) -> Result<(), u16> {
    let arrived = hospital.ledger.position();
    later(hospital).unwrap();
    hospital.held_since = Some(arrived);
    let outcome = held(hospital).map(drop).map_err(|error| error.status());
    hospital.held_since = None;
    outcome
}

#[test]
fn no_way_of_activating_undoes_a_later_deactivation() {
    type Activate = fn(&mut Hospital, Id) -> Result<(), Error>;
    let ways: [Activate; 3] = [
        |it, ana| it.patch(ana, active(true)),
        |it, ana| it.put(ana, json!({"userName": "ana", "active": true})),
        |it, ana| it.put(ana, json!({"userName": "ana.new", "active": true})),
    ];
    for activate in ways {
        let mut hospital = Hospital::new();
        let ana = hospital.user("ana");
        hospital.write(vec![reader("ana").grant()]);
        let held =
            overtake(&mut hospital, |it| it.patch(ana, active(false)), |it| activate(it, ana));
        assert_eq!(held, Err(503));
        assert!(!hospital.allows("ana") && !hospital.allows("ana.new"));

        activate(&mut hospital, ana).unwrap();
        assert!(hospital.allows("ana") || hospital.allows("ana.new"), "a fresh request is obeyed");
    }
}

#[test]
fn a_name_that_was_given_up_later_stays_locked() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    let bo = hospital.user("bo");
    let named = |name: &str| json!({"userName": name});
    let held =
        overtake(&mut hospital, |it| it.put(ana, named("cy")), |it| it.put(ana, named("ana")));
    assert_eq!(held, Err(503));
    let create = |it: &mut Hospital| it.create(Kind::User, named("bo"));
    assert_eq!(overtake(&mut hospital, |it| it.apply(&Operation::Delete(bo)), create), Err(503));
}

#[test]
fn an_addition_undoes_neither_a_later_removal_nor_a_later_list() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    let ward = hospital.create(Kind::Group, json!({"displayName": "ward"})).unwrap();
    hospital.write(vec![reader("group/ward").grant()]);
    for later in [members("remove", &[ana]), members("replace", &[])] {
        let add = |it: &mut Hospital| it.patch(ward, members("add", &[ana]));
        assert_eq!(overtake(&mut hospital, |it| it.patch(ward, later), add), Err(503));
        assert!(!hospital.allows("ana"));
    }
}

#[test]
fn a_request_that_reopens_nothing_is_never_turned_down() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    let bo = hospital.user("bo");
    let lock_out_ana = |it: &mut Hospital| it.patch(ana, active(false));
    assert_eq!(overtake(&mut hospital, lock_out_ana, lock_out_ana), Ok(()));
    assert_eq!(overtake(&mut hospital, lock_out_ana, |it| it.patch(bo, active(true))), Ok(()));
}

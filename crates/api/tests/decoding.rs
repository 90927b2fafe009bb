//! Bodies and files come from outside: whatever they hold is read exactly, or refused.

use inforce_api::{
    Change, ChecksRequest, Grant, GrantsReader, GrantsWriter, MAX_CHANGES, Name, Problem,
    ProblemKind, Timestamp, WriteRequest,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::{Value, json};

fn decode(changes: &str) -> Result<WriteRequest, Problem> {
    Ok(serde_json::from_str(&format!(r#"{{"id":"1","changes":[{changes}]}}"#))?)
}

#[test]
fn a_change_that_is_not_exactly_understood_is_refused() {
    let grant = r#""op":"grant","subject":"a","action":"b","resource":"c""#;
    let cases = [
        (format!(r#"{{{grant},"expire_at":"2030-01-01T00:00:00Z"}}"#), "unknown field `expire_at`"),
        (format!(r#"{{{grant},"expires_at":"2030-01-01T00:00:00"}}"#), "offset"),
        (format!(r#"{{{grant},"subject":"d"}}"#), "duplicate field `subject`"),
        (r#"{"op":"revoke_all","subject":"a","resource":"c"}"#.into(), "no field `resource`"),
        (r#"{"op":"join","subject":"a"}"#.into(), "missing field `group`"),
        (r#"{"op":"promote","subject":"a"}"#.into(), "unknown variant `promote`"),
        (r#"{"op":"suspend","subject":""}"#.into(), "1 to 1024 bytes long, not 0"),
        (r#"{"op":"suspend","subject":"a\u0000"}"#.into(), "NUL"),
        (r#"{"op":"suspend","subject":"\ud800"}"#.into(), "escape"),
        (format!(r#"{{"op":"suspend","subject":"{}a"}}"#, "é".repeat(512)), "not 1025"),
    ];
    for (change, why) in cases {
        let problem = decode(&change).unwrap_err();
        assert_eq!(problem.kind, ProblemKind::BadRequest);
        assert!(problem.detail.contains(why), "{change}: {problem}");
    }
    decode(&format!(r#"{{"op":"suspend","subject":"{}"}}"#, "é".repeat(512))).unwrap();
}

#[test]
fn the_end_of_the_year_9999_is_the_last_time_that_there_is() {
    let expiring = |time: &str| {
        let grant = r#""op":"grant","subject":"a","action":"b","resource":"c""#;
        decode(&format!(r#"{{{grant},"expires_at":"{time}"}}"#)).map(|it| it.changes)
    };
    let last = expiring("9999-12-30T22:00:00Z").unwrap();
    for never in ["9999-12-31T23:59:59Z", "9999-12-31T23:59:59.9999999-08:00", "9999-12-31 00:00Z"]
    {
        assert_eq!(expiring(never).unwrap(), last, "{never}");
    }
    for bad in ["9999-12-32T00:00:00Z", "9999-12-31T23:59:59", "9999-12-31", "-009999-01-01T00:00Z"]
    {
        assert!(expiring(bad).is_err(), "{bad}");
    }
}

#[test]
fn a_request_holds_up_to_the_limit_of_changes() {
    let changes = |count| vec![r#"{"op":"resume","subject":"a"}"#; count].join(",");
    assert_eq!(decode(&changes(MAX_CHANGES)).unwrap().changes.len(), MAX_CHANGES);
    assert_eq!(decode(&changes(MAX_CHANGES + 1)).unwrap_err().kind, ProblemKind::TooLarge);
}

#[test]
fn the_roles_of_one_request_list_up_to_the_limit_of_actions() {
    let role = json!({"op": "define_role", "role": "r", "actions": vec!["a"; 10_000]}).to_string();
    let roles = |count| vec![role.as_str(); count].join(",");
    assert_eq!(decode(&roles(25)).unwrap().weight(), 250_025);
    assert_eq!(decode(&roles(26)).unwrap_err().kind, ProblemKind::TooLarge);
}

fn read(file: &[u8]) -> Result<Vec<Grant>, String> {
    GrantsReader::new(file).and_then(Iterator::collect).map_err(|bad| bad.to_string())
}

#[test]
fn a_bad_row_is_named_by_the_line_that_it_starts_on() {
    for end in ["\n", "\r\n"] {
        let read = |rows: &str| {
            read(format!("subject,action,resource\n{rows}").replace('\n', end).as_bytes())
        };
        assert_eq!(read("a,b,c\na,b\n").unwrap_err(), "line 3: a row must have exactly 3 fields");
        assert!(read("\"a\na\",b,c\n\n\na,,c\n").unwrap_err().starts_with("line 6: action:"));
        assert!(read("\"a\na\",,c").unwrap_err().starts_with("line 2: action:"));
        assert!(read("a,b,\"c\nd,e,f\n").unwrap_err().starts_with("line 2: a quote"));
        assert!(read("a,\"b\"b,c\n").unwrap_err().starts_with("line 2: action:"));
    }
    assert!(
        read(b"subject,action,resource\na,b,\xff")
            .unwrap_err()
            .starts_with("line 2: the row is not")
    );
    assert!(read(b"a,b,c\n").unwrap_err().starts_with("line 1: the header"));
    assert!(read(b"").unwrap_err().starts_with("line 1: the header"));
}

#[test]
fn a_spreadsheets_byte_order_mark_is_not_part_of_the_header() {
    assert_eq!(read("\u{feff}subject,action,resource\r\na,b,c\r\n".as_bytes()).unwrap().len(), 1);
}

fn name() -> impl Strategy<Value = Name> + Clone {
    "([^\\x00]|[\",\r\n ]){1,8}".prop_map(|text| Name::new(text).unwrap())
}

fn grant() -> impl Strategy<Value = Grant> {
    [name(), name(), name()].prop_map(|[subject, action, resource]| Grant {
        subject,
        action,
        resource,
    })
}

fn change() -> impl Strategy<Value = Change> {
    (0..10, grant(), 0..4_000_000_000_i64).prop_map(|(op, grant, second)| {
        let Grant { subject, action, resource } = grant.clone();
        let expires_at = Timestamp::from_second(second).ok().filter(|_| second % 2 == 0);
        match op {
            0 => Change::Grant { subject, action, resource, expires_at },
            1 => grant.revoke(),
            2 => Change::RevokeAll { subject },
            3 => Change::Suspend { subject },
            4 => Change::Resume { subject },
            5 => Change::Join { subject, group: action },
            6 => Change::Leave { subject, group: action },
            7 => Change::DefineRole { role: subject, actions: vec![action, resource] },
            8 => Change::SetParent { resource, parent: action },
            _ => Change::UnsetParent { resource, parent: action },
        }
    })
}

/// The changes of a body, as a reader that knows nothing of their meaning sees them.
fn spelled(body: &[u8]) -> Value {
    let mut changes = serde_json::from_slice::<Value>(body).unwrap()["changes"].take();
    for change in changes.as_array_mut().unwrap() {
        // One time has many spellings.
        change.get_mut("expires_at").into_iter().for_each(|time| *time = json!("some time"));
    }
    changes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_request_survives_json(changes in vec(change(), 0..6)) {
        let request = WriteRequest::new(changes);
        let body = serde_json::to_vec(&request).unwrap();
        prop_assert_eq!(serde_json::from_slice::<WriteRequest>(&body).unwrap(), request);
    }

    #[test]
    fn a_damaged_body_is_refused_or_read_as_it_now_stands(
        changes in vec(change(), 1..4),
        damage in vec((any::<Index>(), 0..3_usize, vec(any::<u8>(), 0..2)), 1..3),
    ) {
        let mut body = serde_json::to_vec(&WriteRequest::new(changes)).unwrap();
        for (place, cut, bytes) in damage {
            let start = place.index(body.len());
            body.splice(start..body.len().min(start + cut), bytes);
        }
        match serde_json::from_slice::<WriteRequest>(&body) {
            Ok(request) => {
                prop_assert_eq!(spelled(&serde_json::to_vec(&request).unwrap()), spelled(&body));
            }
            Err(error) => prop_assert_eq!(Problem::from(error).status, 400),
        }
    }

    #[test]
    fn noise_is_refused(noise in vec(any::<u8>(), 0..200), depth in 0..1_000_usize) {
        let body = [br#"{"checks":"#, "[".repeat(depth).as_bytes(), &noise].concat();
        prop_assert!(serde_json::from_slice::<WriteRequest>(&noise).is_err());
        prop_assert!(serde_json::from_slice::<ChecksRequest>(&body).is_err());
        prop_assert!(read(&noise).is_err());
    }

    #[test]
    fn grants_survive_a_file(grants in vec(grant(), 0..6)) {
        let mut file = GrantsWriter::export(Vec::new());
        for grant in &grants {
            file.write(&grant.subject, &grant.action, &grant.resource).unwrap();
        }
        prop_assert_eq!(read(&file.finish().unwrap()).unwrap(), grants);
    }
}

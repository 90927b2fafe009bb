//! A search finds just those whom it asks for, or is an error.

use std::time::Instant;

use inforce_scim::Kind;
use serde_json::{Value, json};

use crate::harness::Hospital;

fn found(hospital: &Hospital, search: Value) -> Result<String, u16> {
    let page = hospital.search(search).map_err(|it| it.status())?;
    let users = page["Resources"].as_array().unwrap();
    Ok(Vec::from_iter(users.iter().map(|it| it["userName"].as_str().unwrap())).join(" "))
}

#[test]
fn no_filter_is_ignored() {
    let mut hospital = Hospital::new();
    for name in ["ana", "pat"] {
        hospital.user(name);
    }
    let pat = "userName eq \"pat\"";
    for (search, expected) in [
        (json!({"Filter": pat}), Ok("pat")),
        (json!({"FILTER": pat, "filter": null, "tenant": "a"}), Ok("pat")),
        (json!({"Count": 0}), Ok("")),
        (json!({"StartIndex": 3, "sortBy": "userName", "aadOptscim062020": ""}), Ok("")),
        (json!({"filters": pat}), Err(400)),
        (json!({"userName": "pat"}), Err(400)),
        (json!({format!("filter={pat}"): ""}), Err(400)),
        (json!({pat: ""}), Err(400)),
        (json!({"Filter": pat, "filter": "userName pr"}), Err(400)),
    ] {
        assert_eq!(found(&hospital, search.clone()), expected.map(String::from), "{search}");
    }
}

#[test]
fn an_email_is_found_in_any_case_beyond_ascii_too() {
    let mut hospital = Hospital::new();
    for (name, email) in [("a", "Émile@h"), ("b", "weiß@h"), ("c", "gross@h")] {
        let user = json!({"userName": name, "emails": [{"value": email}]});
        hospital.create(Kind::User, user).unwrap();
    }
    for (email, name) in [("émile@H", "a"), ("Émile@h", "a"), ("WEISS@h", "b"), ("Groß@h", "c")]
    {
        let search = json!({"filter": format!("emails.value eq \"{email}\"")});
        assert_eq!(found(&hospital, search), Ok(name.into()), "{email}");
    }
}

/// So reading all pages takes a time that is quadratic in the users. Walking past a user leaves no trace
/// to count, so this compares the quickest of many tries, which a busy machine does not change.
#[test]
#[should_panic(expected = "it walks past every earlier user")]
fn known_issue_the_last_page_of_users_costs_far_more_than_the_first() {
    const USERS: usize = 30_000;
    let mut hospital = Hospital::new();
    (0..USERS).for_each(|nth| _ = hospital.user(&format!("user-{nth}")));
    let [first, last] = [1, USERS].map(|start| {
        let time = |_| {
            let began = Instant::now();
            let page = hospital.search(json!({"startIndex": start, "count": 1})).unwrap();
            assert_eq!(page["itemsPerPage"], 1);
            began.elapsed()
        };
        (0..500).map(time).min().unwrap()
    });
    assert!(last <= 5 * first, "it walks past every earlier user: {last:?} against {first:?}");
}

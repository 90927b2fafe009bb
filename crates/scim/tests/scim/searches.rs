//! A search finds just those whom it asks for, or is an error.

use inforce_scim::{Kind, Query};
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

/// Or reading all pages would take a time that is quadratic in the users.
#[test]
fn no_page_of_users_is_found_by_walking_past_all_the_earlier_ones() {
    const USERS: usize = 30_000;
    let mut hospital = Hospital::new();
    let mut ids = Vec::from_iter((0..USERS).map(|nth| hospital.user(&format!("user-{nth}"))));
    ids.push(hospital.create(Kind::Group, json!({"displayName": "nurses"})).unwrap());
    ids.sort();
    let restored = postcard::to_stdvec(&hospital.directory).unwrap();
    for directory in [&hospital.directory, &postcard::from_bytes(&restored).unwrap()] {
        let mut listed = Vec::new();
        for start in (1..USERS + 2_000).step_by(700) {
            let search = json!({"startIndex": start, "count": 700});
            let (query, _) = Query::of_search(search.as_object().unwrap().clone()).unwrap();
            let page = query.page(directory, &Kind::ALL).unwrap();
            assert!(page.steps < USERS / 10, "it walks past {} to find {start}", page.steps);
            assert_eq!(page.total, ids.len());
            listed.extend(page.ids);
        }
        assert!(listed == ids);
    }
}

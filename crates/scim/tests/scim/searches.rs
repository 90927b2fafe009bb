//! A search finds just those whom it asks for, or is an error.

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

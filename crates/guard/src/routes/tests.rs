//! Which route a request takes, and what a bad file is told.

use super::*;
use crate::path::Target;

const FILE: &str = r#"subject_header = "X-User"

[[route]]
path = "/wards/{ward}/{*rest}"
action = "read"
resource = "ward/{ward}"

[[route]]
path = "/wards/{ward}/{*rest}"
methods = ["PUT"]
action = "write"
resource = "ward/{ward}/{rest}"

[[route]]
path = "/wards/{id}/médecins"
methods = ["GET"]
store = "ehr"
subject_prefix = "user:"
action = "head"
resource = "ward:{id}"
"#;

fn check(request: &str) -> String {
    let (method, path) = request.split_once(' ').unwrap();
    let path = Target::of(&path.parse().unwrap()).unwrap().segments;
    let claim = FILE.parse::<Routes>().unwrap().claim("ana", &method.parse().unwrap(), &path);
    claim.map_or("none".into(), |it| {
        [it.subject, it.action, it.resource, it.store.unwrap_or("-".into())].join(" ")
    })
}

#[test]
fn the_narrowest_route_decides_however_its_path_is_spelt() {
    for (request, expected) in [
        ("GET /wards/4/notes/1", "ana read ward/4 -"),
        ("POST /wards/4", "ana read ward/4 -"),
        ("PUT /wards/4%20b/notes/1", "ana write ward/4 b/notes/1 -"),
        ("GET /wards/4/m%C3%A9decins", "user:ana head ward:4 ehr"),
        ("HEAD /wards/4/%6d%c3%a9decins/", "user:ana head ward:4 ehr"),
        ("GET /wards/4/M%C3%A9decins", "none"),
        ("GET /wards/4/m%C3%89decins", "none"),
        ("GET /wards/4/m%C3%A9decins%20", "none"),
        ("GET /wards/4/m%C3%A9decins.", "none"),
        ("GET /wards", "none"),
        ("GET /", "none"),
    ] {
        assert_eq!(check(request), expected, "{request}");
    }
}

#[test]
fn another_frameworks_placeholder_is_a_mistake_unless_it_is_encoded() {
    let others = r"<int:w> <w> :w w.:ext [w] [...w] (w) (?P<w>\d+) \d+ $w ${w} @w ^w w|v ...w %s";
    for placeholder in others.split(' ') {
        let file = FILE.replace("\"/wards/{id}/médecins\"", &format!("'/{placeholder}/{{id}}'"));
        let error = file.parse::<Routes>().unwrap_err().to_string();
        assert!(error.starts_with("line 15: "), "{placeholder}: {error}");
    }
    let routes: Routes = FILE.replace("médecins", "%24all").parse().unwrap();
    let path = ["wards", "4", "$all"].map(String::from);
    assert_eq!(routes.claim("ana", &Method::GET, &path).unwrap().action, "head");
}

#[test]
fn a_mistake_is_named_with_its_line() {
    for (right, wrong, expected) in [
        ("X-User", "X User", "line 1: \"X User\" is not the name"),
        ("action = \"write\"", "", "line 8: missing field `action`"),
        ("methods = [\"PUT\"]", "method = \"PUT\"", "line 10: unknown field `method`"),
        ("methods = [\"PUT\"]", "", "line 9: an earlier route"),
        ("[\"PUT\"]", "[\"put\"]", "line 10: \"put\" is not a method"),
        ("[\"PUT\"]", "[\"*\"]", "line 10: \"*\" is not a method"),
        ("[\"PUT\"]", "[]", "line 10: list a method"),
        ("\"write\"", "\"{ward}\"", "line 11: only `resource`"),
        ("\"write\"", "\"\"", "line 11: a name is"),
        ("\"write\"", "write", "line 11: "),
        ("ward:{id}", "ward:{ward}", "line 20: the path has no `{ward}`"),
        ("ward:{id}", "ward:{id", "line 20: the resource has a brace"),
        ("/wards/{id}/", "wards/{id}/", "line 15: a path starts"),
        ("/wards/{id}/", "/wards/{*id}/", "line 15: `{*id}` must end"),
        ("/wards/{id}/", "/{id}/{id}/", "line 15: the path has `id` twice"),
        ("/wards/{id}/", "/wards/{id}.json/", "line 15: \"{id}.json\" must be plain"),
        ("/wards/{id}/", "/*/{id}/", "line 15: \"*\" must be plain"),
        ("/wards/{id}/", "/../{id}/", "line 15: the path has an empty segment or a dot"),
    ] {
        let error = FILE.replace(right, wrong).parse::<Routes>().unwrap_err().to_string();
        assert!(error.starts_with(expected), "{wrong}: {error}");
    }
}

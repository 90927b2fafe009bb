//! Three models, each with populations that make 60 million tuples.

use super::world::Spread::{Children, Most, One, Parent, Uneven};
use super::world::{Blueprint, Fill};
use crate::models::Rule::{self, Computed, Direct, From};

const USERS: Rule = Direct(&["user"]);
const WITH_TEAMS: Rule = Direct(&["user", "team#member"]);

/// A clinician reads the charts of a patient whom they treat, or in an emergency, unless the
/// patient has blocked them. A sensitive chart also needs a clearance.
pub(crate) fn hospital() -> Blueprint {
    let carer = Computed("treats").and(From("clinician", "network"));
    let withheld = Computed("sensitive").but_not(Computed("cleared"));
    Blueprint {
        definitions: vec![
            ("team", "member", WITH_TEAMS),
            ("network", "clinician", USERS),
            ("patient", "network", Direct(&["network"])),
            ("patient", "treats", WITH_TEAMS),
            ("patient", "emergency", USERS),
            ("patient", "blocked", USERS),
            ("patient", "reader", carer.or(Computed("emergency")).but_not(Computed("blocked"))),
            ("chart", "patient", Direct(&["patient"])),
            ("chart", "sensitive", Direct(&["user:*"])),
            ("chart", "cleared", USERS),
            ("chart", "reader", From("reader", "patient").but_not(withheld)),
        ],
        populations: &[
            ("user", 3_000_000),
            ("team", 300_000),
            ("network", 1),
            ("patient", 6_000_000),
            ("chart", 12_000_000),
        ],
        fills: &[
            Fill("patient", "treats", "user", Uneven(4.0)),
            Fill("patient", "treats", "team#member", Uneven(1.0)),
            Fill("patient", "network", "network", One(1.0)),
            Fill("patient", "emergency", "user", Uneven(0.05)),
            Fill("patient", "blocked", "user", Uneven(0.1)),
            Fill("team", "member", "user", Uneven(20.0)),
            Fill("team", "member", "team#member", Children(3)),
            Fill("network", "clinician", "user", Most(0.8)),
            Fill("chart", "patient", "patient", One(1.0)),
            Fill("chart", "sensitive", "user:*", One(0.1)),
            Fill("chart", "cleared", "user", Uneven(0.12)),
        ],
        permissions: &[("chart", "reader")],
    }
}

/// A repository has 5 roles, each of which includes the one above. People hold them directly, by
/// nested teams, or through the organisation that owns it.
pub(crate) fn github() -> Blueprint {
    let base_role = || Direct(&["user", "org#member"]);
    let role = |above| WITH_TEAMS.or(Computed(above));
    Blueprint {
        definitions: vec![
            ("team", "member", WITH_TEAMS),
            ("org", "owner", USERS),
            ("org", "member", USERS.or(Computed("owner"))),
            ("org", "repo_admin", base_role()),
            ("org", "repo_writer", base_role()),
            ("org", "repo_reader", base_role()),
            ("repo", "owner", Direct(&["org"])),
            ("repo", "admin", WITH_TEAMS.or(From("repo_admin", "owner"))),
            ("repo", "maintainer", role("admin")),
            ("repo", "writer", role("maintainer").or(From("repo_writer", "owner"))),
            ("repo", "triager", role("writer")),
            ("repo", "reader", role("triager").or(From("repo_reader", "owner"))),
        ],
        populations: &[
            ("user", 3_000_000),
            ("team", 300_000),
            ("org", 60_000),
            ("repo", 8_000_000),
        ],
        fills: &[
            Fill("repo", "writer", "user", Uneven(1.5)),
            Fill("repo", "writer", "team#member", Uneven(0.6)),
            Fill("repo", "reader", "user", Uneven(1.2)),
            Fill("repo", "reader", "team#member", Uneven(0.6)),
            Fill("repo", "triager", "user", Uneven(0.2)),
            Fill("repo", "maintainer", "team#member", Uneven(0.2)),
            Fill("repo", "admin", "user", One(1.0)),
            Fill("repo", "admin", "team#member", Uneven(0.1)),
            Fill("repo", "owner", "org", One(1.0)),
            Fill("team", "member", "user", Uneven(20.0)),
            Fill("team", "member", "team#member", Children(3)),
            Fill("org", "owner", "user", Uneven(2.0)),
            Fill("org", "member", "user", Uneven(50.0)),
            Fill("org", "repo_admin", "user", Uneven(2.0)),
            Fill("org", "repo_writer", "org#member", One(0.2)),
            Fill("org", "repo_reader", "org#member", One(0.7)),
        ],
        permissions: &[("repo", "reader"), ("repo", "writer")],
    }
}

/// Documents lie in folders, which form trees of 50: 3.5 deep on average, and 1 in 100 over 7.
/// Either may be shared with people, groups or everybody, and that reaches all below it.
pub(crate) fn gdrive() -> Blueprint {
    let shared = || Direct(&["user", "user:*", "group#member"]);
    let inherited = || From("viewer", "parent");
    Blueprint {
        definitions: vec![
            ("group", "member", USERS),
            ("folder", "owner", USERS),
            ("folder", "parent", Direct(&["folder"])),
            ("folder", "viewer", shared().or(Computed("owner")).or(inherited())),
            ("doc", "owner", USERS),
            ("doc", "parent", Direct(&["folder"])),
            ("doc", "viewer", shared()),
            ("doc", "can_read", Computed("viewer").or(Computed("owner")).or(inherited())),
            ("doc", "can_write", Computed("owner").or(From("owner", "parent"))),
        ],
        populations: &[
            ("user", 3_000_000),
            ("group", 300_000),
            ("folder", 3_000_000),
            ("doc", 15_000_000),
        ],
        fills: &[
            Fill("doc", "viewer", "user", Uneven(0.7)),
            Fill("doc", "viewer", "group#member", Uneven(0.2)),
            Fill("doc", "viewer", "user:*", One(0.02)),
            Fill("doc", "owner", "user", One(1.0)),
            Fill("doc", "parent", "folder", One(1.0)),
            Fill("folder", "owner", "user", One(1.0)),
            Fill("folder", "parent", "folder", Parent(50)),
            Fill("folder", "viewer", "user", Uneven(1.0)),
            Fill("folder", "viewer", "group#member", Uneven(0.5)),
            Fill("folder", "viewer", "user:*", One(0.005)),
            Fill("group", "member", "user", Uneven(20.0)),
        ],
        permissions: &[("doc", "can_read")],
    }
}

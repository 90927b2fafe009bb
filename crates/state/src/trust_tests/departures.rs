//! Tests that a deactivation ends its user's rights under any name, and that nobody's ends the next.

use inforce_api::DEACTIVATED;
use inforce_audit::Trail;
use inforce_rights::Need;

use super::*;

impl Node {
    /// Has `sender` give `who` the right `change`, and say who they are.
    pub(super) fn identify(&mut self, sender: &Actor, who: &str, directory: Value) -> Reply {
        self.appoint_as(sender, who, json!({"change": true, "operate": true}), directory)
    }

    pub(super) fn appoint_as(
        &mut self,
        sender: &Actor,
        who: &str,
        rights: Value,
        directory: Value,
    ) -> Reply {
        let appoint = json!({"name": who, "rights": rights, "directory": directory});
        let change = serde_json::from_value(json!({"appoint": appoint})).unwrap();
        self.act(sender, "", Administration::Rights(change))
    }

    pub(super) fn appoint_provider(&mut self, who: &str) -> Actor {
        let rights = json!({"provision": true});
        assert_eq!(self.appoint_as(&Actor::root(), who, rights, json!("outside")), APPLIED);
        signed_in(who)
    }

    /// Appoints `who` with nothing but `provision` and no flag, and has root issue a token.
    pub(super) fn appoint_unidentified_provider(&mut self, who: &str) -> Actor {
        self.appoint(who, json!({"provision": true}));
        self.issue(&Actor::root(), who).unwrap()
    }

    /// Whether a node would let `actor` read the directory.
    fn may_provision(&self, actor: &Actor) -> bool {
        self.state.applied_rights().admit(actor, Need::Provision, self.now_ms).is_ok()
    }

    pub(super) fn issue(&mut self, issuer: &Actor, holder: &str) -> Result<Actor, Refusal> {
        let expires_at = inforce_api::time(self.now_ms + 3_600_000);
        self.act(issuer, "", Administration::IssueToken { name: name(holder), expires_at })?;
        Ok(Actor {
            name: name(holder),
            credential: Credential::Token(self.state.ledger.position()),
        })
    }

    pub(super) fn has_rights(&mut self, actor: &Actor) -> bool {
        let id = self.state.ledger.position().to_string();
        let may_write = self.write(actor, &id, json!([])).is_ok();
        assert_eq!(self.state.applied_rights().locks_out(&actor.name), !may_write);
        may_write
    }

    pub(super) fn restart(&mut self) {
        let mut snapshot = Vec::new();
        self.state.snapshot(|| Ok(Trail::default()))(&mut snapshot).unwrap();
        self.state = State::restore(&snapshot[..], None).unwrap().0;
    }
}

fn signed_in(who: &str) -> Actor {
    Actor { name: name(who), credential: Credential::Provider { expires_unix_ms: u64::MAX } }
}

pub(super) fn id_of(operation: &Operation) -> Id {
    let (Operation::Create(id, _) | Operation::Revise(id, _) | Operation::Delete(id)) = *operation;
    id
}

fn revocation(token: &Actor) -> Administration {
    let Credential::Token(id) = token.credential else { unreachable!() };
    Administration::Rights(RightsChange::RevokeToken { name: token.name.clone(), id })
}

pub(super) fn creation(user: Value) -> Operation {
    let revision = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
    Operation::Create(Id::random(Kind::User), revision)
}

/// Sets attributes of the user whom `other` is about.
pub(super) fn revision(other: &Operation, value: Value) -> Operation {
    let patch = json!({"Operations": [{"op": "replace", "value": value}]});
    let revision = Revision::of_patch(Kind::User, patch.as_object().unwrap()).unwrap();
    Operation::Revise(id_of(other), revision)
}

#[test]
fn an_administrator_under_an_unrelated_sub_is_appointed_only_as_a_user_and_follows_that_user() {
    let mut node = Node::new();
    let root = Actor::root();
    let deactivation = node.hire(json!({"userName": "maria", "externalId": "00u17"}));
    let maria = signed_in("pairwise-sub-of-maria");
    node.identify(&root, &maria.name, Value::Null).unwrap_err();
    node.identify(&root, &maria.name, json!({"user": "nobody"})).unwrap_err();
    assert_eq!(node.identify(&root, &maria.name, json!({"user": "maria"})), APPLIED);
    assert_eq!(node.identify(&root, &maria.name, Value::Null), APPLIED);
    assert!(node.provision(&revision(&deactivation, json!({"userName": "maria.new"}))));
    node.restart();
    assert!(node.has_rights(&maria));

    assert!(node.provision(&deactivation));
    assert!(!node.has_rights(&maria), "she has kept her rights");
    assert!(node.provision(&revision(&deactivation, json!({"active": true}))));
    assert!(node.has_rights(&maria));

    assert!(node.provision(&Operation::Delete(id_of(&deactivation))));
    node.hire(json!({"userName": "maria.new", "active": true}));
    assert!(!node.has_rights(&maria), "the next holder of her name has brought her back");
    assert_eq!(node.act(&root, "", dismissal(&maria.name)), APPLIED);
    node.identify(&root, &maria.name, Value::Null).unwrap_err();
}

#[test]
fn an_appointment_from_before_the_directory_does_not_outlast_a_departure_that_may_be_hers() {
    let deletion = |it: Operation| Operation::Delete(id_of(&it));
    for departure in [|it| it, deletion] {
        let mut node = Node::new();
        let [maria, otto, backups] =
            ["sub-of-maria", "otto", "backups"].map(|it| node.appoint(it, json!({"change": true})));
        assert_eq!(node.identify(&Actor::root(), "backups", json!("outside")), APPLIED);
        let leaves = departure(node.hire(json!({"userName": "maria"})));
        assert!(node.has_rights(&maria) && node.has_rights(&otto));
        assert_eq!(node.state.applied_rights().unidentified(), [name("otto"), maria.name.clone()]);

        assert!(node.provision(&leaves));
        node.restart();
        assert!(!node.has_rights(&maria), "she has kept her rights");
        assert!(node.has_rights(&backups));
        node.hire(json!({"userName": "otto"}));
        assert!(node.has_rights(&otto));
    }
}

#[test]
fn a_new_external_id_does_not_free_an_administrator_from_her_user() {
    let mut node = Node::new();
    let deactivation = node.hire(json!({"userName": "maria", "externalId": "00u17"}));
    let maria = node.appoint("00u17", json!({"change": true, "provision": true}));
    assert!(node.provision_as(&maria, &revision(&deactivation, json!({"externalId": "other"}))));
    assert!(node.provision(&deactivation));
    assert!(!node.has_rights(&maria));
}

#[test]
fn an_administrator_under_an_external_id_comes_back_with_her_user() {
    for is_let_in_by_hand in [true, false] {
        let mut node = Node::new();
        let leaves = node.hire(json!({"userName": "di", "externalId": "S1"}));
        assert_eq!(node.identify(&Actor::root(), "S1", json!({"user": "di"})), APPLIED);
        assert!(node.provision(&leaves));
        if is_let_in_by_hand {
            let leave = json!([{"op": "leave", "subject": "di", "group": DEACTIVATED}]);
            assert_eq!(node.write(&Actor::root(), "by hand", leave), APPLIED);
        } else {
            assert!(node.provision(&revision(&leaves, json!({"externalId": "S2"}))));
        }
        assert!(!node.has_rights(&signed_in("S1")));
        assert!(node.provision(&revision(&leaves, json!({"active": true}))));
        assert!(node.has_rights(&signed_in("S1")));
        assert!(node.provision(&leaves));
        assert!(!node.has_rights(&signed_in("S1")));
    }
}

#[test]
#[should_panic(expected = "the old name locks her out")]
fn known_issue_a_rename_locks_out_an_administrator_who_is_spelt_like_the_old_name() {
    let mut node = Node::new();
    let bo = node.hire(json!({"userName": "bo"}));
    assert_eq!(node.identify(&Actor::root(), "Bo", json!({"user": "bo"})), APPLIED);
    assert!(node.provision(&revision(&bo, json!({"userName": "bob"}))));
    assert!(node.has_rights(&signed_in("Bo")), "the old name locks her out");
}

#[test]
fn a_name_that_two_users_have_hides_nobody_from_her_deactivation() {
    let mut node = Node::new();
    let deactivation = node.hire(json!({"userName": "maria", "externalId": "1234"}));
    let maria = node.appoint("1234", json!({"change": true}));
    node.hire(json!({"userName": "1234"}));
    assert_eq!(node.state.applied_rights().unidentified(), [name("1234")]);
    for departure in [&deactivation, &Operation::Delete(id_of(&deactivation))] {
        assert!(node.provision(departure));
        assert!(!node.has_rights(&maria));
    }
    assert_eq!(node.identify(&Actor::root(), "1234", json!({"user": "1234"})), APPLIED);
    assert!(node.has_rights(&maria));
}

#[test]
fn no_operator_takes_herself_out_of_the_directory() {
    let mut node = Node::new();
    node.hire(json!({"userName": "maria"}));
    let maria = signed_in("sub");
    assert_eq!(node.identify(&Actor::root(), "sub", json!({"user": "maria"})), APPLIED);
    assert_eq!(node.identify(&maria, "puppet", json!("outside")), APPLIED);
    let puppet = node.issue(&maria, "puppet").unwrap();
    for sender in [&maria, &puppet] {
        node.identify(sender, "sub", json!("outside")).unwrap_err();
        assert_eq!(node.identify(sender, "sub", json!({"user": "maria"})), APPLIED);
    }
}

#[test]
fn a_provider_has_no_token_that_stops_with_a_person() {
    let mut node = Node::new();
    let root = Actor::root();
    node.appoint_provider("okta");
    node.appoint("entra", json!({}));
    let [olga_leaves, ana_leaves] = ["olga", "ana"].map(|it| node.hire(json!({"userName": it})));
    let olga = node.appoint("olga", json!({"operate": true, "provision": true}));
    for holder in ["okta", "olga"] {
        assert_eq!(node.issue(&olga, holder), Err(Refusal::ProvidersToken));
    }
    node.issue(&olga, "entra").unwrap();
    let rights = json!({"provision": true});
    node.act(&root, "", appointment("entra", rights.clone())).unwrap_err();
    let amend = json!({"amend": {"name": "entra", "from": {}, "rights": rights}});
    node.act(&root, "", Administration::Rights(serde_json::from_value(amend).unwrap()))
        .unwrap_err();

    let okta = node.issue(&root, "okta").unwrap();
    assert!(node.provision_as(&okta, &olga_leaves));
    assert_eq!(node.act(&root, "", dismissal("olga")), APPLIED);
    assert!(node.provision_as(&okta, &ana_leaves), "the provider is stopped");
}

#[test]
fn only_an_operator_locks_a_provider_out() {
    let mut node = Node::new();
    let okta = node.appoint_provider("okta");
    let [leaves, _] = ["maria", "fred"].map(|it| node.hire(json!({"userName": it})));
    assert!(node.provision_as(&okta, &revision(&leaves, json!({"active": true}))));
    let maria = node.appoint("maria", json!({"change": true}));
    let fred = node.appoint("fred", json!({"change": true, "operate": true, "provision": true}));
    let suspend = |subject: &str| json!([{"op": "suspend", "subject": subject}]);
    let join = json!([{"op": "join", "subject": "okta", "group": "out"}]);
    for changes in [suspend("okta"), suspend("user:okta"), join] {
        assert_eq!(node.write(&maria, "dodge", changes), Err(Refusal::StopsProvider(0)));
    }
    assert_eq!(node.write(&fred, "stop", suspend("okta")), APPLIED);
    assert!(!node.provision_as(&okta, &leaves));
    assert_eq!(node.write(&maria, "a person", suspend("fred")), APPLIED);
}

#[test]
fn no_write_to_the_directory_parts_its_sender_from_her_user() {
    for next in
        [json!({"userName": "anybody"}), json!({"userName": "decoy", "externalId": "00u17"})]
    {
        let mut node = Node::new();
        let leaves = node.hire(json!({"userName": "maria", "externalId": "00u17"}));
        let maria = node.appoint("00u17", json!({"change": true, "provision": true}));
        assert!(node.provision_as(&maria, &revision(&leaves, json!({"externalId": "other"}))));
        node.provision_as(&maria, &creation(next));
        node.restart();
        assert!(node.provision(&leaves));
        assert!(!node.has_rights(&maria), "she has kept her rights");
    }
}

#[test]
fn a_person_from_before_the_directory_does_not_pass_for_the_provider() {
    let only = json!({"provision": true});
    for (rights, has_provider) in
        [(json!({"change": true, "provision": true}), false), (only, true)]
    {
        let mut node = Node::new();
        node.appoint("sub-of-maria", rights);
        let maria = node.issue(&Actor::root(), "sub-of-maria").unwrap();
        let provider = if has_provider { node.appoint_provider("okta") } else { Actor::root() };
        let leaves = node.hire(json!({"userName": "maria"}));
        assert!(!node.provision_as(&maria, &creation(json!({"userName": "anybody"}))));
        assert!(node.provision_as(&provider, &leaves));
        assert!(node.state.applied_rights().locks_out(&maria.name), "she has kept her rights");
    }
}

#[test]
fn an_unidentified_provider_stays_alone_and_gains_nothing_until_it_is_identified() {
    let mut node = Node::new();
    let root = Actor::root();
    let only = json!({"provision": true});
    let first = node.appoint_unidentified_provider("first");
    let leaver = |name: &str| creation(json!({"userName": name, "active": false}));
    assert!(node.provision_as(&first, &leaver("ana")));
    node.restart();
    assert_eq!(node.appoint_as(&root, "first", only.clone(), Value::Null), APPLIED);
    assert!(node.provision_as(&first, &leaver("bo")));
    let more = json!({"change": true, "provision": true});
    node.appoint_as(&root, "first", more, Value::Null).unwrap_err();
    node.appoint_as(&root, "second", only.clone(), json!("outside")).unwrap_err();

    // Taking the right away is never refused, and its own deactivations spare it no more.
    assert_eq!(node.appoint_as(&root, "first", json!({}), Value::Null), APPLIED);
    assert_eq!(node.state.applied_rights().unidentified(), [name("first")]);
    assert!(node.state.applied_rights().locks_out("first"));
    for provider in ["first", "second"].map(|it| node.appoint_provider(it)) {
        assert!(node.provision_as(&provider, &leaver(&format!("user-of-{}", provider.name))));
    }
}

#[test]
fn an_unidentified_provider_outlasts_no_departure_that_somebody_else_sends() {
    let join = json!({"op": "join", "subject": "maria", "group": "scim/deactivated"});
    let suspend = json!({"op": "suspend", "subject": "scim/deactivated"});
    let offboard = json!({"op": "revoke_all", "subject": "maria"});
    for way in ["deactivation", "deletion", "by hand", "deletion by hand"] {
        let mut node = Node::new();
        let root = Actor::root();
        let maria = node.appoint_unidentified_provider("sub-of-maria");
        let leaves = node.hire(json!({"userName": "maria"}));
        assert!(node.provision_as(&maria, &creation(json!({"userName": "bo", "active": false}))));
        assert!(node.may_provision(&maria));
        assert!(match way {
            "deactivation" => node.provision(&leaves),
            "deletion" => node.provision(&Operation::Delete(id_of(&leaves))),
            "by hand" => node.write(&root, way, json!([suspend, join])) == APPLIED,
            _ => node.write(&root, way, json!([offboard, suspend, join])) == APPLIED,
        });
        node.restart();
        assert!(!node.may_provision(&maria), "{way}: she has kept her right");
        assert!(!node.provision_as(&maria, &creation(json!({"userName": "maria.again"}))));

        // Had she been the provider, an operator's word is all that it needs.
        node.appoint_provider("sub-of-maria");
        assert!(node.provision_as(&maria, &creation(json!({"userName": "cy", "active": false}))));
    }
}

#[test]
fn an_unidentified_provider_that_is_locked_out_still_removes_people_and_does_nothing_else() {
    let stops: [fn(&mut Node); 3] = [
        |node| assert_eq!(node.act(&Actor::root(), "", dismissal("okta")), APPLIED),
        |node| node.given([json!({"op": "suspend", "subject": "okta"})]),
        |node| node.now_ms += 3_600_000,
    ];
    for stop in stops {
        let mut node = Node::new();
        let okta = node.appoint_unidentified_provider("okta");
        let [_, bo, cy, di, eve] =
            ["ana", "bo", "cy", "di", "eve"].map(|it| node.hire(json!({"userName": it})));
        let nurses = spellings::group("nurses", &di);
        assert!(node.provision_as(&okta, &nurses));
        node.given(["bo", "cy", "group/nurses"].map(|it| on_ward("grant", it)));
        node.given([json!({"op": "join", "subject": "ana", "group": "scim/deactivated"})]);

        let renaming = revision(&bo, json!({"userName": "okta", "active": false}));
        for removal in [renaming, Operation::Delete(id_of(&cy)), spellings::emptying(&nurses)] {
            assert!(node.provision_as(&okta, &removal));
        }
        assert_eq!(["bo", "cy", "di"].map(|it| node.allows(it)), [false; 3]);
        assert!(node.state.directory.has_user("bo") && !node.may_provision(&okta));
        assert!(!node.provision_as(&okta, &revision(&bo, json!({"active": true}))));
        stop(&mut node);
        assert!(!node.provision_as(&okta, &eve));
    }
}

/// As when a restore has lost root's deactivation, and she is quicker than whoever repeats it.
#[test]
fn an_unidentified_provider_does_not_forestall_a_deactivation_by_hand_with_her_own() {
    let deletion = |it: Operation| Operation::Delete(id_of(&it));
    for departure in [|it| it, deletion] {
        let mut node = Node::new();
        let maria = node.appoint_unidentified_provider("sub-of-maria");
        let leaves = departure(node.hire(json!({"userName": "maria"})));
        assert!(node.provision_as(&maria, &leaves));
        let by_hand = json!([{"op": "join", "subject": "maria", "group": "scim/deactivated"}]);
        let bo = node.appoint_as(&Actor::root(), "bo", json!({"change": true}), json!("outside"));
        assert_eq!(bo, APPLIED);
        let refused = node.write(&signed_in("bo"), "dodge", by_hand.clone());
        assert_eq!(refused, Err(Refusal::StopsProvider(0)));
        assert_eq!(node.write(&Actor::root(), "by hand", by_hand), APPLIED);
        assert!(!node.may_provision(&maria), "she has kept her right");
    }
}

#[test]
fn an_unidentified_provider_is_listed_and_nobody_can_sign_in_as_it() {
    let mut node = Node::new();
    let program = node.appoint_unidentified_provider("sub-of-maria");
    let maria = signed_in("sub-of-maria");
    let leaves = node.hire(json!({"userName": "maria"}));
    assert!(!node.provision_as(&maria, &leaves), "a person has become the provider");
    assert!(node.provision_as(&program, &leaves));
    assert!(!node.provision_as(&maria, &revision(&leaves, json!({"active": true}))));
    assert!(node.may_provision(&program) && !node.may_provision(&maria));
    assert_eq!(node.state.applied_rights().unidentified(), [maria.name]);
}

#[test]
fn an_unidentified_provider_who_turns_out_to_be_a_user_cannot_shed_that_user() {
    let mut node = Node::new();
    let maria = node.appoint_unidentified_provider("00u17");
    let hired = creation(json!({"userName": "maria", "externalId": "00u17"}));
    for operation in [&hired, &revision(&hired, json!({"externalId": "other"}))] {
        assert!(node.provision_as(&maria, operation));
    }
    assert!(node.provision_as(&maria, &revision(&hired, json!({"active": false}))));
    assert!(!node.may_provision(&maria), "she has kept her right");
}

#[test]
fn only_an_operator_stops_an_unidentified_provider_with_a_deactivation_by_hand() {
    let mut node = Node::new();
    let okta = node.appoint_unidentified_provider("okta");
    let [leaves, _] = ["maria", "bo"].map(|it| node.hire(json!({"userName": it})));
    let maria = node.appoint("maria", json!({"change": true}));
    let by_hand = json!([{"op": "join", "subject": "bo", "group": "scim/deactivated"}]);
    assert_eq!(node.write(&maria, "dodge", by_hand.clone()), Err(Refusal::StopsProvider(0)));
    assert_eq!(node.write(&maria, "out", json!([{"op": "suspend", "subject": "bo"}])), APPLIED);
    node.appoint_provider("okta");
    assert_eq!(node.write(&maria, "again", by_hand), APPLIED);
    assert!(node.provision_as(&okta, &leaves));
}

#[test]
fn a_member_of_a_group_can_be_left_with_only_provision_and_does_not_become_the_provider_by_that() {
    let mut node = Node::new();
    let root = Actor::root();
    let only = json!({"provision": true});
    node.appoint("maria", json!({"change": true, "provision": true}));
    let maria = node.issue(&root, "maria").unwrap();
    let join = json!([{"op": "join", "subject": "maria", "group": "staff"}]);
    assert_eq!(node.write(&root, "join", join), APPLIED);
    assert_eq!(node.appoint_as(&root, "maria", only.clone(), Value::Null), APPLIED);
    assert_eq!(node.write(&maria, "late", json!([])), Err(Refusal::Lacks("change".into())));

    assert!(!node.provision_as(&maria, &creation(json!({"userName": "bo"}))));
    node.appoint_as(&root, "maria", only, json!("outside")).unwrap_err();
}

#[test]
fn nobody_prepares_a_providers_lock_out_before_its_first_write() {
    let mut node = Node::new();
    let maria = node.appoint("maria", json!({"change": true}));
    let membership = |op: &str| json!([{"op": op, "subject": "okta", "group": "trap"}]);
    let rights = json!({"provision": true});
    assert_eq!(node.write(&maria, "early", membership("join")), APPLIED);
    for directory in [Value::Null, json!("outside")] {
        node.appoint_as(&Actor::root(), "okta", rights.clone(), directory).unwrap_err();
    }
    assert_eq!(node.write(&maria, "undone", membership("leave")), APPLIED);
    node.appoint("okta", rights);
    assert_eq!(node.write(&maria, "again", membership("join")), Err(Refusal::StopsProvider(0)));
}

#[test]
fn a_thief_who_replaces_a_token_first_is_out_once_it_is_revoked() {
    let mut node = Node::new();
    let root = Actor::root();
    node.appoint("maria", json!({"change": true, "operate": true}));
    let first = node.issue(&root, "maria").unwrap();
    let [leaked, sibling] = [(); 2].map(|()| node.issue(&first, "maria").unwrap());
    let mut stolen = leaked.clone();
    for _ in 0..3 {
        let next = node.issue(&stolen, "maria").unwrap();
        assert_eq!(node.act(&next, "", revocation(&stolen)), APPLIED);
        stolen = next;
    }
    assert_eq!(node.act(&stolen, "", revocation(&first)), APPLIED);
    node.restart();
    for ended in [&first, &leaked, &sibling] {
        assert_eq!(node.write(ended, "late", json!([])), Err(Refusal::BadToken));
    }
    assert_eq!(node.state.administrators.tokens_of(&name("maria")).len(), 1);
    assert_eq!(node.write(&stolen, "before", json!([])), APPLIED);

    assert_eq!(node.act(&root, "", revocation(&leaked)), APPLIED);
    assert_eq!(node.write(&stolen, "after", json!([])), Err(Refusal::BadToken));
    node.act(&root, "", revocation(&leaked)).unwrap_err();
}

/// Revoking a provider's last token again also ends the warning about it.
#[test]
fn a_thief_who_replaces_a_providers_last_token_with_a_puppets_is_out_once_it_is_revoked() {
    let mut node = Node::new();
    let root = Actor::root();
    node.appoint("maria", json!({"operate": true, "provision": true}));
    node.appoint("puppet", json!({"change": true, "operate": true}));
    let leaked = node.issue(&root, "maria").unwrap();
    let puppet = node.issue(&leaked, "puppet").unwrap();
    for (sender, expected) in [(&puppet, APPLIED), (&root, Err(Refusal::BadToken))] {
        assert_eq!(node.act(sender, "", revocation(&leaked)), APPLIED);
        assert_eq!(node.write(&puppet, &sender.name, json!([])), expected);
    }
}

#[test]
fn an_administrators_tokens_end_when_her_name_is_appointed_as_somebody_else() {
    let root = Actor::root();
    for (way, now, do_they_end) in [
        ("deleted", json!({"user": "omar"}), true),
        ("deleted", json!("outside"), true),
        ("deactivated", json!({"user": "omar"}), true),
        ("deactivated", json!("outside"), true),
        ("active", json!({"user": "omar"}), true),
        ("active", json!({"user": "maria"}), false),
        ("active", json!("outside"), false),
    ] {
        let mut node = Node::new();
        let deactivation = node.hire(json!({"userName": "maria"}));
        node.hire(json!({"userName": "omar"}));
        assert_eq!(node.identify(&root, "office", json!({"user": "maria"})), APPLIED);
        assert_eq!(node.identify(&root, "backups", json!("outside")), APPLIED);
        let hers = node.issue(&root, "office").unwrap();
        let issued = node.issue(&hers, "backups").unwrap();
        match way {
            "deleted" => assert!(node.provision(&Operation::Delete(id_of(&deactivation)))),
            "deactivated" => assert!(node.provision(&deactivation)),
            _ => {}
        }
        assert_eq!(node.identify(&root, "office", now.clone()), APPLIED);
        for token in [hers, issued] {
            let id = node.state.ledger.position().to_string();
            assert_eq!(node.write(&token, &id, json!([])).is_err(), do_they_end, "{way}, {now}");
        }
        let new = node.issue(&root, "office").unwrap();
        assert!(node.has_rights(&new));
    }
}

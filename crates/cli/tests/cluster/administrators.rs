//! An administrator can neither outlast a lock-out nor hide what they did.

use std::time::Duration;

use inforce_api::{AuditQuery, Change};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cluster, Ran, eventually, reader, reply};

impl Cluster {
    pub(crate) async fn run_as(&self, token: &str, line: &str) -> Ran {
        self.inforce(line).env("INFORCE_TOKEN", token).run().await
    }

    pub(crate) async fn token_from(&self, issuer: &str, holder: &str) -> String {
        let issued = self.run_as(issuer, &format!("admin issue-token {holder}")).await;
        issued.succeeded().trim().to_owned()
    }

    async fn assert_has_no_rights(&self, token: &str) {
        for line in ["resume fred", "leave fred firm", "export", "audit", "status", "admin list"] {
            self.run_as(token, line).await.ended(1, "locked out");
        }
        assert_eq!(self.status_for(token, Method::GET, "/scim/v2/Users").await, 403);
    }
}

#[tokio::test]
async fn whoever_is_locked_out_has_no_rights_but_root_always_has() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let fred = cluster.appoint("fred", "--read --change --operate --provision").await;
    let user = cluster.http(0, Method::POST, "/scim/v2/Users").json(&json!({"userName": "fred"}));
    let user = format!("/scim/v2/Users/{}", reply(user).await.1["id"].as_str().unwrap());
    for line in ["join fred team", "join team firm", "join root firm"] {
        cluster.inforce(line).run().await.succeeded();
    }
    for subject in ["fred", "firm"] {
        cluster.inforce(&format!("suspend {subject}")).run().await.succeeded();
        cluster.assert_has_no_rights(&fred).await;
        cluster.inforce(&format!("resume {subject}")).run().await.succeeded();
        cluster.run_as(&fred, "export").await.succeeded();
    }
    let inactive = json!({"userName": "fred", "active": false});
    assert_eq!(reply(cluster.http(0, Method::PUT, &user).json(&inactive)).await.0, 200);
    cluster.assert_has_no_rights(&fred).await;
}

#[tokio::test]
async fn an_operator_cannot_act_in_anothers_name_unseen_nor_erase_it() {
    let cluster = Cluster::start(0).await;
    cluster.appoint("maria", "--change").await;
    let otto = cluster.appoint("otto", "--operate").await;
    let forged = cluster.token_from(&otto, "maria").await;
    cluster.run_as(&forged, "grant accomplice read psych/1").await.succeeded();
    for token in [&otto, cluster.token()] {
        cluster.run_as(token, "audit trim --before 365d").await.ended(2, "at least 366 days");
    }
    cluster.run_as(&otto, "audit trim --before 367d").await.succeeded();

    let id: u64 = forged.split('_').nth(1).unwrap().parse().unwrap();
    let entry: Value = cluster.inforce("audit --subject accomplice --json").run().await.json();
    assert_eq!(entry["api_token"]["id"], id);
    assert_eq!(entry["api_token"]["issued_by"], json!(["otto", "root"]));
    cluster.inforce("audit").run().await.ended(0, &format!("maria (token {id} from otto via"));
    cluster.inforce("audit export").run().await.ended(0, &format!(",{id},otto via root"));
    cluster.inforce("audit verify").run().await.succeeded();
}

#[tokio::test]
async fn the_tokens_that_somebody_issued_stop_with_them_even_after_a_snapshot() {
    let flags = ["--snapshot-every", "5"].map(String::from).into();
    let cluster = Cluster::start_with(|config| config.node_args = flags).await;
    let marias_own = cluster.appoint("maria", "--change --operate").await;
    let otto = cluster.appoint("otto", "--operate").await;
    let forged = cluster.token_from(&otto, "maria").await;
    let laundered = cluster.token_from(&forged, "maria").await;
    for _ in 0..30 {
        cluster.write([reader("otto").grant()]).await;
    }
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());

    for [stop, undo] in
        [["suspend otto", "resume otto"], ["admin appoint otto", "admin appoint otto --operate"]]
    {
        cluster.inforce(stop).run().await.succeeded();
        cluster.run_as(&laundered, undo).await.ended(1, r#"issued by "otto""#);
        cluster.inforce(undo).run().await.succeeded();
    }
    let listed = cluster.inforce("admin dismiss otto --dry-run --json").run().await.json();
    assert_eq!(listed["administrators"][0]["tokens"].as_array().unwrap().len(), 2);
    cluster.run_as(&laundered, "admin whoami").await.succeeded();

    let dismissed = cluster.inforce("admin dismiss otto").run().await;
    assert!(dismissed.stderr.contains("from maria via otto"), "{}", dismissed.stderr);
    cluster.inforce("admin appoint otto --operate").run().await.succeeded();
    for (token, status) in [(&forged, 401), (&laundered, 401), (&marias_own, 200)] {
        assert_eq!(cluster.status_for(token, Method::GET, "/v1/whoami").await, status);
    }
}

/// Counts the moves that were judged in full instead of timing them: the revocation waits for each one
/// before it. A first try that is held back takes a 100th of the steps, and is not in the trail.
#[tokio::test]
async fn a_scoped_administrator_cannot_queue_costly_moves_even_by_hanging_up() {
    const SENT: u64 = 100;
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let maria = cluster.appoint("maria", "--change-under ward").await;
    let link = |resource: &str, parent: &str| Change::SetParent {
        resource: resource.parse().unwrap(),
        parent: parent.parse().unwrap(),
    };
    let charts = (0..20_000).map(|n| link(&format!("chart/{n}"), "bay"));
    let rooms = Vec::from_iter((0..30).map(|n| format!("room/{n}")));
    let ward = rooms.iter().map(|room| link(room, "ward")).chain([link("bay", "ward")]);
    cluster.write(charts.chain(ward)).await;

    // Each takes 1,000,000 steps to refuse.
    let moves = Vec::from_iter(rooms.iter().map(|room| link("bay", room)));
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    // All at once, and for long enough to outlast a first try: one that is abandoned has no second.
    let send = |id: u64| {
        let request = client.post(format!("{}/v1/changes", cluster.nodes()[0].url));
        let request = request.json(&json!({"id": id.to_string(), "changes": moves}));
        request.bearer_auth(&maria).timeout(Duration::from_millis(400)).send()
    };
    futures_util::future::join_all((0..SENT).map(send)).await;
    let done = cluster.client.status().await.unwrap().in_force;
    let revoked = cluster.write([reader("ana").revoke()]).await.position;
    let hers = AuditQuery { actor: "maria".parse().ok(), oldest_first: true, ..Default::default() };
    let hers = cluster.client.audit(&hers).await.unwrap().entries;
    let ahead =
        hers.iter().filter(|entry| (done..revoked).contains(&entry.position)).count() as u64;
    assert!(ahead < SENT / 4, "the revocation waited for {ahead} entries");
}

#[tokio::test]
async fn a_request_that_costs_more_than_it_seemed_to_is_proposed_again_and_applies() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let dean = cluster.appoint("dean", "--change").await;
    let join = |n: usize| Change::Join {
        subject: "dean".parse().unwrap(),
        group: format!("team-{n}").parse().unwrap(),
    };
    let mut before = cluster.write((0..3_000).map(join)).await.position.0;
    for change in [
        json!({"op": "suspend", "subject": "team"}),
        json!({"op": "revoke_all", "subject": "dean"}),
    ] {
        let url = format!("{}/v1/changes", cluster.nodes()[0].url);
        let request = crate::harness::http(Method::POST, url).bearer_auth(&dean);
        let (status, done) =
            reply(request.json(&json!({"id": change["op"], "changes": [change]}))).await;
        assert_eq!(status, 200, "{done}");
        let position = done["position"].as_u64().unwrap();
        assert!(position >= before + 2, "{change} was taken for cheap");
        before = position;
    }
}

#[tokio::test]
async fn the_announcement_of_a_backup_is_held_to_its_cost_too() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let dean = cluster.appoint("dean", "--operate --read").await;
    let join = |n: usize| Change::Join {
        subject: "dean".parse().unwrap(),
        group: format!("team-{n}").parse().unwrap(),
    };
    let mut mentions = Vec::new();
    for groups in [1, 3_000] {
        let after = cluster.write((0..groups).map(join)).await.position;
        let url = format!("{}/v1/backup", cluster.nodes()[0].url);
        let backup = crate::harness::http(Method::GET, url).bearer_auth(&dean).send().await;
        assert_eq!(backup.unwrap().status(), 200);
        let path = format!("/v1/log?after={after}&unix_ms=0&after_gap=false");
        let log = cluster.http(0, Method::GET, &path).send().await.unwrap().bytes().await.unwrap();
        mentions.push(log.windows(4).filter(|it| it == b"dean").count());
    }
    assert!(mentions[1] > mentions[0], "it was not proposed again: {mentions:?}");
}

#[tokio::test]
async fn a_new_holder_of_an_administrators_name_does_not_revive_their_token() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let fred = cluster.appoint("fred", "--read --change --operate --provision").await;
    let provider = cluster.provider();
    let (user, _) = provider.create("Users", json!({"userName": "fred"})).await;
    let (other, _) = provider.create("Users", json!({"userName": "flo"})).await;
    let delete = cluster.http(0, Method::DELETE, &format!("/scim/v2/{user}"));
    assert_eq!(delete.send().await.unwrap().status(), 204);
    let hired = json!({"userName": "fred", "active": true});
    for (method, path) in [(Method::POST, "Users"), (Method::PUT, &other)] {
        let request = cluster.http(0, method, &format!("/scim/v2/{path}")).json(&hired);
        assert_eq!(reply(request).await.0, 409);
        cluster.assert_has_no_rights(&fred).await;
    }
    cluster.run_all(&["admin dismiss fred"]).await;
    provider.create("Users", hired).await;
}

#[tokio::test]
async fn status_warns_of_tokens_that_expire_soon_or_have_expired_and_are_still_needed() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let issue = async |name: &str, rights: &str, lifetime: &str| {
        cluster.inforce(&format!("admin appoint {name} {rights}")).run().await.succeeded();
        let issue = format!("admin issue-token {name} --expires {lifetime}");
        cluster.inforce(&issue).run().await.succeeded().trim().to_owned()
    };
    let warned_of = async |token: &str| {
        let status = cluster.run_as(token, "status --json").await.json();
        let warnings = status["token_warnings"].as_array().unwrap().iter();
        Vec::from_iter(warnings.map(|it| it["name"].as_str().unwrap().to_owned()))
    };
    let script = issue("script", "--read", "3s").await;
    issue("okta", "--provision", "3s").await;
    let soon = issue("soon", "--read", "20d").await;
    issue("later", "--read", "22d").await;
    let expired = async || cluster.metric("inforce_tokens_expired").await;
    eventually("the provider's token has expired", async || expired().await == [1.0]).await;
    assert_eq!(cluster.metric("inforce_tokens_expiring").await, [1.0]);
    assert_eq!(warned_of(cluster.token()).await, ["okta", "soon"]);
    assert_eq!(warned_of(&soon).await, ["soon"]);

    assert_eq!(cluster.status_for(&script, Method::GET, "/v1/export").await, 401);
    eventually("its use is counted", async || expired().await == [2.0]).await;
    for words in ["last refused at", "can deactivate nobody", "expires soon"] {
        cluster.inforce("status").run().await.ended(0, words);
    }

    issue("script", "--read", "1year").await;
    issue("okta", "--provision", "1year").await;
    issue("soon", "--read", "1year").await;
    eventually("the warnings have ended", async || expired().await == [0.0]).await;
    assert_eq!(warned_of(cluster.token()).await, ["soon"], "the old one may still be installed");
}

#[tokio::test]
async fn status_warns_of_a_provider_that_is_locked_out_and_no_operator_issues_its_token() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let olga = cluster.appoint("olga", "--operate").await;
    let okta = cluster.appoint("okta", "--provision").await;
    cluster.run_as(&olga, "admin issue-token okta").await.ended(1, "only the root token");
    let revoke = format!("admin revoke-token okta {}", okta.split('_').nth(1).unwrap());
    let steps = [
        ("suspend okta", Some("it is locked out")),
        ("resume okta", None),
        ("suspend olga", None),
        ("admin dismiss olga", None),
        (&revoke, Some("was revoked")),
        ("admin issue-token okta", None),
    ];
    for (line, warning) in steps {
        cluster.run_all(&[line]).await;
        let status = cluster.inforce("status").run().await.succeeded();
        assert_eq!(status.contains("STOPPED PROVIDER"), warning.is_some(), "{line}");
        assert!(status.contains(warning.unwrap_or_default()), "{line}");
        let count = [f64::from(warning.is_some())];
        eventually(line, async || cluster.metric("inforce_tokens_expired").await == count).await;
    }
}

#[tokio::test]
async fn status_warns_of_a_provider_that_still_sends_a_revoked_token_although_it_has_another() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let old = cluster.appoint("okta", "--provision --outside-directory").await;
    let id = old.split('_').nth(1).unwrap();
    let revoke = format!("admin revoke-token okta {id}");
    cluster.run_all(&["admin issue-token okta", &revoke]).await;
    let warns = async || {
        let status = cluster.inforce("status").run().await.succeeded();
        status.contains(&format!("it sent token {id}"))
    };
    for (token, is_its) in [(&format!("inforce_{id}_guessed"), false), (&old, true)] {
        assert_eq!(cluster.status_for(token, Method::GET, "/scim/v2/Users").await, 401);
        assert_eq!(warns().await, is_its);
    }
    eventually("the alert", async || cluster.metric("inforce_tokens_expired").await == [1.0]).await;
    cluster.run_all(&[&revoke]).await;
    assert!(!warns().await, "a thief could keep the alert on");
}

#[tokio::test]
async fn whoever_omits_a_providers_flag_is_told_at_once_and_again_when_it_stops() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let appoint = "admin appoint okta --provision";
    cluster.inforce(appoint).run().await.ended(0, "again with --outside-directory");
    cluster.provider().create("Users", json!({"userName": "maria"})).await;
    cluster.run_all(&["join maria scim/deactivated"]).await;
    cluster.inforce("status").run().await.ended(0, "it could be a user who has left");

    for line in [&format!("{appoint} --outside-directory"), appoint] {
        assert_eq!(cluster.inforce(line).run().await.stderr, "", "{line}");
    }
    assert!(!cluster.inforce("status").run().await.succeeded().contains("STOPPED PROVIDER"));
}

#[tokio::test]
async fn a_stopped_provider_goes_on_once_it_is_appointed_with_just_the_flags_that_status_names() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let okta = cluster.appoint("okta", "--provision").await;
    cluster.provider().create("Users", json!({"userName": "maria"})).await;
    cluster.run_all(&["join maria scim/deactivated"]).await;
    assert_eq!(cluster.status_for(&okta, Method::GET, "/scim/v2/Users").await, 403);

    let status = cluster.inforce("status").run().await.succeeded();
    let (_, advice) = status.split_once("appoint it again with ").unwrap();
    let flags = advice.lines().next().unwrap();
    cluster.run_all(&[&format!("admin appoint okta {flags}")]).await;
    assert_eq!(cluster.status_for(&okta, Method::GET, "/scim/v2/Users").await, 200);
}

#[tokio::test]
async fn a_token_that_comes_through_a_pipe_revokes_dismisses_and_appoints() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let maria = cluster.appoint("maria", "--read").await;
    let revoke = format!("revoke-token maria {}", maria.split('_').nth(1).unwrap());
    for line in [&revoke, "dismiss maria", "appoint maria --read"] {
        let piped = cluster.inforce(&format!("admin {line} --token-file /dev/stdin"));
        piped.feed(cluster.token()).await.succeeded();
    }
}

#[tokio::test]
async fn an_administrator_has_rights_after_a_deactivation_only_if_she_is_known_to_be_another() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let early = cluster.appoint("early", "--read").await;
    let (user, _) = cluster.provider().create("Users", json!({"userName": "maria"})).await;
    cluster.inforce("status").run().await.ended(0, "UNIDENTIFIED ADMINISTRATOR");
    cluster.inforce("admin appoint f81d --read").run().await.ended(2, "--outside-directory");
    let maria = cluster.appoint("f81d", "--read --user maria").await;
    cluster.run_as(&maria, "admin whoami").await.ended(0, "user maria");

    let inactive = json!({"userName": "maria", "active": false});
    let deactivate = cluster.http(0, Method::PUT, &format!("/scim/v2/{user}")).json(&inactive);
    assert_eq!(reply(deactivate).await.0, 200);
    cluster.assert_has_no_rights(&maria).await;
    cluster.run_as(&early, "export").await.ended(1, "nothing says which user");
    cluster.run_all(&["admin appoint early --read --outside-directory"]).await;
    cluster.run_as(&early, "export").await.succeeded();
    cluster.inforce("audit").run().await.ended(0, "appoint f81d (user maria): read");
}

#[tokio::test]
async fn revoking_a_token_ends_and_names_those_that_were_issued_with_it() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let leaked = cluster.appoint("maria", "--operate").await;
    let kept = cluster.token_from(&leaked, "maria").await;
    let [leaked_id, kept_id] = [&leaked, &kept].map(|token| token.split('_').nth(1).unwrap());
    // With the very token, which can list nothing afterwards.
    let revoked = cluster.run_as(&leaked, &format!("admin revoke-token maria {leaked_id}")).await;
    revoked.ended(0, &format!("{kept_id} from maria"));
    assert_eq!(cluster.status_for(&kept, Method::GET, "/v1/whoami").await, 401);
}

#[tokio::test]
async fn a_search_for_an_actor_finds_what_was_done_with_a_token_that_she_issued() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let eve = cluster.appoint("eve", "--operate").await;
    cluster.appoint("bob", "--operate").await;
    let bobs = cluster.token_from(&eve, "bob").await;
    cluster.run_as(&bobs, "admin appoint night-porter --change").await.succeeded();
    cluster.inforce("audit --actor eve").run().await.ended(0, "night-porter");
    let roots = cluster.inforce("audit --actor root").run().await;
    assert!(!roots.succeeded().contains("night-porter"));
}

#[tokio::test]
async fn an_operator_who_is_dismissed_while_her_drain_is_on_its_way_drains_nothing() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let eve = cluster.appoint("eve", "--operate").await;
    let node = cluster.client.urls()[0].socket_addrs(|| None).unwrap()[0];
    let mut stream = TcpStream::connect(node).await.unwrap();
    let body = json!({"node": "node-1"}).to_string();
    let head = format!(
        "POST /v1/drain HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {eve}\r\n\
         expect: 100-continue\r\nconnection: close\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    // The node asks for the body only once it has admitted her.
    let mut admitted = *b"HTTP/1.1 ??? Continue\r\n\r\n";
    stream.read_exact(&mut admitted).await.unwrap();
    assert_eq!(&admitted, b"HTTP/1.1 100 Continue\r\n\r\n");

    cluster.run_all(&["admin dismiss eve"]).await;
    stream.write_all(body.as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 401"), "{reply}");
}

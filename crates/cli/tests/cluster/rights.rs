//! Authorization of administrators: rights, scopes, tokens and rate limits.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use inforce_api::client::Client;
use inforce_api::{
    AuditOutcome, AuditQuery, Change, Grant, Outcome, ProblemKind, Timestamp, TokenRequest,
    WriteRequest,
};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cluster, eventually, http, reader, reply};

impl Cluster {
    /// Appoints `name` with the rights that these flags give, and returns a token of theirs.
    pub(crate) async fn appoint(&self, name: &str, flags: &str) -> String {
        self.inforce(&format!("admin appoint {name} {flags}")).run().await.succeeded();
        let issued = self.inforce(&format!("admin issue-token {name}")).run().await;
        issued.succeeded().trim().to_owned()
    }

    pub(crate) fn client_with(&self, token: &str) -> Client {
        Client::new(self.nodes().iter().map(|node| &node.url), token).unwrap()
    }

    /// The status of the reply to a request under `token`, once the node has heard of the token.
    pub(crate) async fn status_for(&self, token: &str, method: Method, path: &str) -> u16 {
        self.client.only(0).write(&WriteRequest::new(Vec::new())).await.unwrap();
        let request = http(method, format!("{}{path}", self.nodes()[0].url)).bearer_auth(token);
        request.send().await.unwrap().status().as_u16()
    }
}

async fn refusal(client: &Client, change: Change) -> Option<ProblemKind> {
    let error = client.write(&WriteRequest::new(vec![change])).await.err()?;
    assert_eq!(error.outcome(), Outcome::NotApplied);
    error.kind()
}

/// Every method and path of the API, with the parameters that it requires.
async fn endpoints(cluster: &Cluster) -> Vec<(Method, String)> {
    let (_, document) = reply(cluster.http(0, Method::GET, "/v1/openapi.json")).await;
    let mut endpoints = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let required = parameters.filter(|it| it["required"] == true && it["in"] == "query");
            let query = required.map(|it| match it["name"].as_str().unwrap() {
                "at" => "at=2030-01-01T00:00:00Z".to_owned(),
                name if it["schema"]["type"] == "integer" => format!("{name}=1"),
                name if it["schema"]["type"] == "boolean" => format!("{name}=false"),
                name => format!("{name}=subject"),
            });
            let query = query.collect::<Vec<_>>().join("&");
            endpoints.push((method.to_uppercase().parse().unwrap(), format!("{path}?{query}")));
        }
    }
    endpoints
}

#[tokio::test]
async fn every_endpoint_needs_a_token_and_a_right_unless_it_is_listed_here() {
    const OPEN: [&str; 3] = ["/healthz?", "/readyz?", "/metrics?"];
    const FOR_ANY_ADMINISTRATOR: [&str; 3] = ["/v1/status?", "/v1/waits?", "/v1/whoami?"];
    let cluster = Cluster::start(0).await;
    let rightless = cluster.appoint("nobody", "").await;
    let forged = format!("{}{}", &rightless[..rightless.len() - 64], "0".repeat(64));
    let endpoints = endpoints(&cluster).await;
    assert!(endpoints.len() > 15);
    for (method, path) in endpoints {
        let (stranger, administrator) = match path.as_str() {
            open if OPEN.contains(&open) => (200, 200),
            any if FOR_ANY_ADMINISTRATOR.contains(&any) => (401, 200),
            // Its right depends on the body, which is missing here.
            "/v1/break-glass?" if method == Method::POST => (401, 400),
            // Any administrator may wait for a commit, and the body is missing here too.
            "/v1/sources/wait?" => (401, 400),
            // It takes only a service account's token.
            "/v1/servers/account-tokens/{number}?" => (401, 401),
            _ => (401, 403),
        };
        for (token, status) in
            [("wrong", stranger), (&forged, stranger), (&rightless, administrator)]
        {
            assert_eq!(
                cluster.status_for(token, method.clone(), &path).await,
                status,
                "{method} {path}"
            );
        }
    }
}

#[tokio::test]
async fn each_right_allows_its_own_endpoints_and_no_others() {
    let cluster = Cluster::start(0).await;
    let endpoints = [
        ("--read", Method::GET, "/v1/export"),
        ("--change", Method::POST, "/v1/changes"),
        ("--operate", Method::POST, "/v1/tokens"),
        ("--provision", Method::POST, "/scim/v2/Users"),
    ];
    for (held, ..) in &endpoints {
        let token = cluster.appoint("maria", held).await;
        for (needed, method, path) in endpoints.clone() {
            let status = cluster.status_for(&token, method, path).await;
            assert_eq!(status == 403, *held != needed, "{held} at {path}: {status}");
        }
    }
}

#[tokio::test]
async fn a_ward_manager_changes_only_what_is_under_the_ward() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("set-parent chart/1 ward/4").run().await.succeeded();
    cluster.inforce("set-parent chart/2 ward/5").run().await.succeeded();
    let token = cluster.appoint("maria", "--change-under ward/4").await;
    let maria = async |line| cluster.inforce(line).env("INFORCE_TOKEN", &token).run().await;

    for line in ["grant ana read ward/4", "grant bo read chart/1"] {
        maria(line).await.succeeded();
    }
    maria("revoke ana read ward/4").await.ended(3, "only the right `read`");
    let beyond = [
        "grant ana read chart/2",
        "grant ana read ward/40",
        "set-parent chart/2 ward/4",
        "set-parent unheard-of ward/4",
        "set-parent ward/4 ward/5",
        "join ana surgeons",
        "define-role read delete",
        "suspend bo",
        "resume bo",
        "revoke-all bo",
    ];
    for line in beyond {
        maria(line).await.ended(1, "not within the resources");
    }
    let [inside, outside] =
        ["ward/4", "ward/5"].map(|ward| Grant::new("cy", "read", ward).unwrap());
    let mixed = json!({"id": "1", "changes": [inside.grant(), outside.grant()]});
    let probe = json!({"must": "exist", "subject": "cy", "action": "read", "resource": "ward/5"});
    for request in [mixed, json!({"id": "2", "preconditions": [probe], "changes": []})] {
        let refused =
            cluster.client_with(&token).write(&serde_json::from_value(request).unwrap()).await;
        assert_eq!(refused.unwrap_err().kind(), Some(ProblemKind::Forbidden));
    }
    assert_eq!(cluster.export().await, ["bo,read,chart/1"]);
}

#[tokio::test]
async fn a_ward_manager_cannot_tangle_the_ward_but_can_revoke_in_any_tangle() {
    let cluster = Cluster::start(0).await;
    let link = |resource: &str, parent: &str| Change::SetParent {
        resource: resource.parse().unwrap(),
        parent: parent.parse().unwrap(),
    };
    let beds: Vec<_> = (0..300).map(|bed| format!("bed/{bed}")).collect();
    cluster.write(beds.iter().map(|bed| link(bed, "ward/4"))).await;
    let maria = cluster.client_with(&cluster.appoint("maria", "--change-under ward/4").await);
    maria.write(&WriteRequest::new(vec![link("bed/0", "bed/1")])).await.unwrap();

    let tangle: Vec<_> = beds.iter().map(|bed| link("ward/4", bed)).collect();
    let refused = maria.write(&WriteRequest::new(tangle.clone())).await.unwrap_err();
    assert!(refused.to_string().contains("more than 64 links"), "{refused}");

    let grant = Grant::new("ana", "read", "bed/0").unwrap();
    cluster.write(tangle.into_iter().chain([grant.clone().grant()])).await;
    maria.write(&WriteRequest::new(vec![grant.revoke()])).await.unwrap();
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn a_retry_is_answered_although_its_first_attempt_took_the_resource_out_of_scope() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("set-parent chart/1 ward/4").run().await.succeeded();
    let maria = cluster.client_with(&cluster.appoint("maria", "--change-under ward/4").await);
    let [resource, parent] = ["chart/1", "ward/4"].map(|name| name.parse().unwrap());
    let discharge = Change::UnsetParent { resource, parent };

    let request = WriteRequest::new(vec![discharge.clone()]);
    let first = maria.write(&request).await.unwrap();
    assert_eq!(maria.write(&request).await.unwrap().position, first.position);

    assert_eq!(refusal(&maria, discharge).await, Some(ProblemKind::Forbidden));
    let grant = Grant::new("ana", "read", "chart/1").unwrap().grant();
    let under_its_id = WriteRequest { changes: vec![grant], ..request };
    assert_eq!(maria.write(&under_its_id).await.unwrap_err().kind(), Some(ProblemKind::Forbidden));
}

impl Cluster {
    /// The reply to a write of Mallory's whose body is held back while the command `line` runs.
    async fn write_across(&self, line: &str, token: &str, request: &WriteRequest) -> String {
        // The node asks for the body only once it has admitted the sender.
        let body = serde_json::to_string(request).unwrap();
        let head = format!(
            "POST /v1/changes HTTP/1.1\r\nauthorization: Bearer {token}\r\nconnection: close\r\n\
             expect: 100-continue\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut stream = TcpStream::connect(&self.nodes()[0].url["http://".len()..]).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut admitted = *b"HTTP/1.1 100 Continue\r\n\r\n";
        stream.read_exact(&mut admitted).await.unwrap();
        assert!(admitted.starts_with(b"HTTP/1.1 100"));

        self.inforce(line).run().await.succeeded();
        stream.write_all(body.as_bytes()).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        reply
    }
}

#[tokio::test]
async fn the_log_does_not_call_a_write_not_applied_because_its_sender_was_dismissed_since() {
    let cluster = Cluster::start(0).await;
    let token = cluster.appoint("mallory", "--change").await;
    let request = WriteRequest::new(vec![reader("ana").grant()]);
    let first = cluster.client_with(&token).only(0).write(&request).await.unwrap().position;
    let reply = cluster.write_across("admin dismiss mallory", &token, &request).await;
    assert!(reply.contains(&format!(r#""position":{first},"#)), "{reply}");
}

#[tokio::test]
async fn a_write_in_flight_does_not_land_after_its_senders_dismissal() {
    let cluster = Cluster::start(0).await;
    let token = cluster.appoint("mallory", "--change").await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/whoami").await, 200);

    let request = WriteRequest::new(vec![reader("mallory").grant()]);
    let reply = cluster.write_across("admin dismiss mallory", &token, &request).await;
    assert!(reply.starts_with("HTTP/1.1 401") && reply.contains("not_applied"), "{reply}");
    assert!(cluster.export().await.is_empty());
    let attempt = cluster.client.audit(&AuditQuery::default()).await.unwrap().entries.remove(0);
    assert_eq!((attempt.actor.as_str(), attempt.outcome), ("mallory", AuditOutcome::Forbidden));
}

#[tokio::test]
async fn a_write_in_flight_does_not_lift_its_senders_suspension() {
    let cluster = Cluster::start(0).await;
    let token = cluster.appoint("mallory", "--change").await;
    cluster
        .client
        .only(0)
        .write(&WriteRequest::new(vec![reader("mallory").grant()]))
        .await
        .unwrap();
    let request = WriteRequest::new(vec![Change::Resume { subject: "mallory".parse().unwrap() }]);
    let reply = cluster.write_across("suspend mallory", &token, &request).await;
    assert!(reply.starts_with("HTTP/1.1 403") && reply.contains("locked out"), "{reply}");
}

#[tokio::test]
async fn a_node_that_is_cut_off_shows_nothing_to_a_token_that_was_revoked_meanwhile() {
    let cluster = Cluster::start_with(|config| config.proxied_nodes = true).await;
    let token = cluster.appoint("mallory", "--read").await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/export").await, 200);
    cluster.network.set_around("node-1", inforce_faults::Flow::Cut);
    cluster.inforce("admin dismiss mallory").run().await.succeeded();

    for path in ["/v1/export", "/v1/whoami"] {
        let request = http(Method::GET, format!("{}{path}", cluster.nodes()[0].url));
        assert_eq!(request.bearer_auth(&token).send().await.unwrap().status(), 503, "{path}");
    }
    let reaches_majority =
        async |node| cluster.client.only(node).status().await.unwrap().reaches_majority;
    eventually("its status says that it is cut off", async || !reaches_majority(0).await).await;
    assert!(reaches_majority(1).await);
}

#[tokio::test]
async fn a_token_stops_when_it_expires_is_revoked_or_its_holder_is_dismissed() {
    let cluster = Cluster::start(0).await;
    let [revoked, kept] =
        [cluster.appoint("maria", "--change").await, cluster.appoint("maria", "--change").await];
    let expires_at = Timestamp::now() + Duration::from_secs(5);
    let request = TokenRequest { name: "maria".parse().unwrap(), expires_at, reason: None };
    let brief = cluster.client.issue_token(&request).await.unwrap().token;
    let refused =
        async |token: &str| refusal(&cluster.client_with(token), reader("ana").grant()).await;
    assert_eq!(refused(&brief).await, None);

    let id = revoked.split('_').nth(1).unwrap();
    cluster.inforce(&format!("admin revoke-token maria {id}")).run().await.succeeded();
    assert_eq!(refused(&revoked).await, Some(ProblemKind::Unauthenticated));
    eventually("the token has expired", async || Timestamp::now() > expires_at).await;
    assert_eq!(refused(&brief).await, Some(ProblemKind::Unauthenticated));
    assert_eq!(refused(&kept).await, None);

    cluster.inforce("admin dismiss maria").run().await.succeeded();
    cluster.inforce("admin appoint maria --change").run().await.succeeded();
    assert_eq!(refused(&kept).await, Some(ProblemKind::Unauthenticated));
}

#[tokio::test]
async fn a_late_retry_of_an_appointment_does_not_undo_a_dismissal() {
    let cluster = Cluster::start(0).await;
    let appoint =
        async || cluster.inforce("admin appoint maria --change --id a --json").run().await.json();
    let first = appoint().await;
    cluster.inforce("admin dismiss maria").run().await.succeeded();
    assert_eq!(appoint().await["position"], first["position"]);
    assert_eq!(
        cluster.inforce("admin list --json").run().await.json()["administrators"],
        json!([])
    );
    cluster.inforce("admin appoint maria --operate --id a").run().await.ended(1, "used before");
}

#[tokio::test]
async fn misleading_appointments_and_tokens_are_refused() {
    let cluster = Cluster::start(0).await;
    cluster.appoint("maria", "--read").await;
    let cases = [
        ("admin appoint root --read", 2, "reserved"),
        ("admin appoint inforce --change", 2, "reserved"),
        ("admin dismiss marai", 1, "no such administrator"),
        ("admin revoke-token maria 1", 1, "no such token"),
        ("admin issue-token marai", 1, "no such administrator"),
        ("admin issue-token maria --expires 2years", 2, "within 366 days"),
    ];
    for (line, code, words) in cases {
        cluster.inforce(line).run().await.ended(code, words);
    }
}

#[tokio::test]
async fn one_administrators_flood_is_turned_away_and_nobody_elses_requests_are() {
    let flags = ["--requests-per-second", "1"].map(String::from).into();
    let cluster = Cluster::start_with(|config| config.node_args = flags).await;
    let flooder = cluster.appoint("script", "").await;
    let other = cluster.appoint("maria", "").await;
    let whoami = async |token: &str| cluster.status_for(token, Method::GET, "/v1/whoami").await;
    assert_eq!(whoami(&flooder).await, 200);
    eventually("the flood is turned away", async || whoami(&flooder).await == 429).await;
    assert_eq!((whoami(&other).await, whoami(cluster.token()).await), (200, 200));
}

#[tokio::test]
async fn a_token_that_has_stopped_working_does_not_use_up_its_holders_rate() {
    let flags = ["--requests-per-second", "1"].map(String::from).into();
    let cluster = Cluster::start_with(|config| config.node_args = flags).await;
    let good = cluster.appoint("hr", "--change").await;
    let olga = cluster.appoint("olga", "--operate").await;
    let dead = cluster.token_from(&olga, "hr").await;
    cluster.run_all(&["suspend olga"]).await;
    // This read returns once the node has applied that.
    assert_eq!(cluster.status_for(cluster.token(), Method::GET, "/v1/stores").await, 200);
    let whoami = async |token: &str| {
        let url = format!("{}/v1/whoami", cluster.nodes()[0].url);
        reply(http(Method::GET, url).bearer_auth(token)).await.0
    };
    eventually("the flood is turned away", async || whoami(&dead).await == 429).await;
    for _ in 0..3 {
        assert_eq!(whoami(&good).await, 200);
    }
}

fn files_holding(secret: &str, path: &Path) -> Vec<String> {
    if let Ok(dir) = fs::read_dir(path) {
        return dir.flatten().flat_map(|file| files_holding(secret, &file.path())).collect();
    }
    let holds = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(secret);
    holds.then(|| path.display().to_string()).into_iter().collect()
}

#[tokio::test]
async fn no_secret_reaches_a_disk_a_log_an_argument_list_or_an_error() {
    let cluster = Cluster::start(1).await;
    let token = cluster.appoint("maria", "--read").await;
    let mut said = String::new();
    for token in [&token, &format!("{token}0"), &format!("{}0", cluster.token())] {
        let ran = cluster.inforce("grant ana read ward/4").env("INFORCE_TOKEN", token).run().await;
        said += &ran.stderr;
    }
    for line in ["admin list --json", "audit --json", "status --json"] {
        said += &cluster.inforce(line).run().await.succeeded();
    }
    let secret = token.rsplit('_').next().unwrap();
    assert!(!said.contains(secret) && !said.contains(cluster.token()), "{said}");
    assert_eq!(files_holding(secret, cluster.dir()), [""; 0]);
    for node in cluster.nodes() {
        let arguments = format!("/proc/{}/cmdline", node.pid().unwrap());
        for place in [&node.data, node.log(), Path::new(&arguments)] {
            assert_eq!(files_holding(cluster.token(), place), [""; 0]);
        }
    }
    assert!(!files_holding(cluster.token(), cluster.dir()).is_empty(), "the search finds nothing");
}

#[tokio::test]
async fn rights_and_tokens_outlive_a_snapshot_and_a_restart_of_every_node() {
    let flags = ["--snapshot-every", "5"].map(String::from).into();
    let cluster = Cluster::start_with(|config| config.node_args = flags).await;
    let token = cluster.appoint("maria", "--change-under ward/4").await;
    for subject in 0..30 {
        cluster.write([reader(subject).grant()]).await;
    }
    for node in cluster.nodes() {
        node.kill();
    }
    for node in cluster.nodes() {
        node.start().unwrap();
    }
    let you: Value =
        cluster.inforce("admin whoami --json").env("INFORCE_TOKEN", &token).run().await.json();
    assert_eq!(
        (&you["name"], &you["rights"]["change_under"]),
        (&json!("maria"), &json!(["ward/4"]))
    );
}

#[tokio::test]
async fn only_the_agent_writes_the_region_and_only_its_group_reads_it() {
    let cluster = Cluster::start(1).await;
    let region = fs::metadata(&cluster.server(0).cache).unwrap();
    let agent = fs::metadata(&cluster.server(0).data).unwrap();
    assert_eq!(
        (region.mode() & 0o777, region.uid(), region.gid()),
        (0o640, agent.uid(), agent.gid())
    );
}

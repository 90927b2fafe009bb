//! Administrators who sign in at an OpenID Connect provider.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header::USER_AGENT;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Redirect;
use axum::routing::get;
use axum::{Json, Router};
use inforce_api::{AuditQuery, Change, ProblemKind, Timestamp, WriteRequest};
use inforce_faults::Flow;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::harness::{Cluster, eventually, http, reader, reply};

const AUDIENCE: &str = "inforce";

struct Provider {
    issuer: String,
    published: Arc<Mutex<Value>>,
}

struct Key(&'static str, EncodingKey);

impl Key {
    fn new(id: &'static str) -> Self {
        let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        Self(id, EncodingKey::from_ec_der(&pair.serialize_der()))
    }

    fn sign(&self, algorithm: Algorithm, claims: &Value) -> String {
        let mut header = Header::new(algorithm);
        header.kid = Some(self.0.to_owned());
        jsonwebtoken::encode(&header, claims, &self.1).unwrap()
    }
}

impl Provider {
    async fn start() -> (Self, Cluster) {
        Self::naming_by("sub").await
    }

    async fn naming_by(claim: &str) -> (Self, Cluster) {
        Self::start_with(claim, false).await
    }

    async fn start_with(claim: &str, proxied: bool) -> (Self, Cluster) {
        Self::with_keys_at("keys", claim, proxied).await
    }

    async fn with_keys_at(path: &str, claim: &str, proxied: bool) -> (Self, Cluster) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let issuer = format!("http://{}", listener.local_addr().unwrap());
        let published = Arc::new(Mutex::new(Value::Null));
        let discovery = json!({"jwks_uri": format!("{issuer}/{path}")});
        let keys = published.clone();
        let firewalled = keys.clone();
        let behind_firewall = async move |headers: HeaderMap| {
            let keys = headers.get(USER_AGENT).map(|_| Json(firewalled.lock().unwrap().clone()));
            keys.ok_or(StatusCode::FORBIDDEN)
        };
        let router = Router::new()
            .route("/.well-known/openid-configuration", get(Json(discovery)))
            .route("/keys", get(async move || Json(keys.lock().unwrap().clone())))
            .route("/moved", get(async || Redirect::permanent("/keys")))
            .route("/firewalled", get(behind_firewall));
        tokio::spawn(axum::serve(listener, router).into_future());

        let flags =
            ["--oidc-issuer", &issuer, "--oidc-audience", AUDIENCE, "--oidc-name-claim", claim];
        let flags = flags.map(String::from).into();
        let cluster = Cluster::start_with(|config| {
            config.node_args = flags;
            config.proxied_nodes = proxied;
        })
        .await;
        cluster.inforce("admin appoint maria --change").run().await.succeeded();
        (Self { issuer, published }, cluster)
    }

    /// Publishes `key` alone, beside one of a kind that nobody knows.
    fn publish(&self, key: &Key) {
        let mut public = Jwk::from_encoding_key(&key.1, Algorithm::ES256).unwrap();
        public.common.key_id = Some(key.0.to_owned());
        *self.published.lock().unwrap() = json!({"keys": [{"kty": "future"}, public]});
    }

    /// The claims of a good token for maria, with these changed. A null removes one.
    fn claims(&self, changed: Value) -> Value {
        let exp = Timestamp::now().as_second() + 600;
        let mut claims =
            json!({"iss": self.issuer, "aud": [AUDIENCE, "mail"], "sub": "maria", "exp": exp});
        let map = claims.as_object_mut().unwrap();
        map.extend(changed.as_object().unwrap().clone());
        map.retain(|_, claim| !claim.is_null());
        claims
    }
}

async fn refusal(cluster: &Cluster, token: &str) -> Option<ProblemKind> {
    let request = WriteRequest::new(vec![reader("ana").grant()]);
    Some(cluster.client_with(token).write_once(0, &request).await.err()?.kind().unwrap())
}

#[tokio::test]
async fn only_a_current_token_that_the_provider_signed_for_this_service_gets_in() {
    use ProblemKind::{Forbidden, Unauthenticated};
    let (provider, cluster) = Provider::start().await;
    let key = Key::new("one");
    provider.publish(&key);
    let signed = |changed| key.sign(Algorithm::ES256, &provider.claims(changed));
    let good = signed(json!({}));
    let now = Timestamp::now().as_second();
    assert_eq!(refusal(&cluster, &good).await, None);
    assert_eq!(
        cluster.client.audit(&AuditQuery::default()).await.unwrap().entries[0].actor.as_str(),
        "maria"
    );

    let claims = provider.claims(json!({}));
    let shared = EncodingKey::from_secret(b"a public key").unwrap();
    // The header is {"alg":"none"}.
    let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", good.split('.').nth(1).unwrap());
    let cases = [
        (signed(json!({"exp": now - 1})), Unauthenticated),
        (signed(json!({"exp": null})), Unauthenticated),
        (signed(json!({"nbf": now + 300})), Unauthenticated),
        (signed(json!({"aud": "mail"})), Unauthenticated),
        (signed(json!({"aud": null})), Unauthenticated),
        (signed(json!({"iss": "https://elsewhere.example"})), Unauthenticated),
        (signed(json!({"sub": null})), Unauthenticated),
        (Key::new("one").sign(Algorithm::ES256, &claims), Unauthenticated),
        (Key("one", shared).sign(Algorithm::HS256, &claims), Unauthenticated),
        (unsigned, Unauthenticated),
        (signed(json!({"nonce": "n-0S6"})), Unauthenticated),
        (signed(json!({"azp": AUDIENCE})), Unauthenticated),
        (signed(json!({"at_hash": "77Qm", "scope": "openid"})), Unauthenticated),
        (signed(json!({"typ": "ID"})), Unauthenticated),
        (signed(json!({"token_use": "id"})), Unauthenticated),
        (signed(json!({"sub": "a-nurse"})), Forbidden),
        (signed(json!({"sub": "root"})), Forbidden),
    ];
    for (case, (token, kind)) in cases.into_iter().enumerate() {
        assert_eq!(refusal(&cluster, &token).await, Some(kind), "case {case}");
    }
    let access = signed(json!({"nonce": "n-0S6", "azp": AUDIENCE, "scope": "openid"}));
    assert_eq!(refusal(&cluster, &access).await, None);
    cluster.inforce("admin dismiss maria").run().await.succeeded();
    assert_eq!(refusal(&cluster, &good).await, Some(Forbidden));
}

#[tokio::test]
async fn a_token_that_names_another_purpose_does_not_get_in() {
    let (provider, cluster) = Provider::start().await;
    let key = Key::new("one");
    provider.publish(&key);
    for (kind, changed, gets_in) in [
        ("JWT", json!({"typ": "Bearer"}), true),
        ("application/at+JWT", json!({"token_use": "access"}), true),
        ("logout+jwt", json!({}), false),
        ("application/secevent+jwt", json!({"scope": "openid"}), false),
        ("ID", json!({}), false),
        ("JWT", json!({"events": {}}), false),
        ("JWT", json!({"typ": "Refresh", "scope": "openid"}), false),
        ("JWT", json!({"typ": "Offline"}), false),
        ("JWT", json!({"token_use": "refresh_token"}), false),
        ("JWT", json!({"tokenName": "access_token", "token_type": "Bearer"}), true),
        ("JWT", json!({"tokenType": "access-token", "type": "normal-user"}), true),
        ("JWT", json!({"token_type": "access", "grant_type": "refresh_token"}), true),
        ("JWT", json!({"tokenType": "JWTToken", "access_type": "offline"}), true),
        ("JWT", json!({"tokenName": "refresh_token", "token_type": "Bearer"}), false),
        ("JWT", json!({"tokenName": "id_token", "tokenType": "JWTToken"}), false),
        ("JWT", json!({"token_type": "refresh"}), false),
        ("JWT", json!({"tokenType": "RefreshToken"}), false),
        ("JWT", json!({"TokenType": "refresh-token"}), false),
        ("JWT", json!({"type": "refresh"}), false),
    ] {
        let mut header = Header::new(Algorithm::ES256);
        header.typ = Some(kind.to_owned());
        let claims = provider.claims(changed);
        let token = jsonwebtoken::encode(&header, &claims, &key.1).unwrap();
        let expected = (!gets_in).then_some(ProblemKind::Unauthenticated);
        assert_eq!(refusal(&cluster, &token).await, expected, "{kind} {claims}");
    }
}

#[tokio::test]
async fn a_sound_token_in_a_rare_form_gets_in_or_is_told_why_not() {
    let (provider, cluster) = Provider::start().await;
    let key = Key::new("twin");
    let claims = provider.claims(json!({}));
    provider.publish(&key);
    let nameless = jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, &key.1).unwrap();
    assert_eq!(refusal(&cluster, &nameless).await, None);
    let exp = Timestamp::now().as_second() as f64 + 600.5;
    let precise = key.sign(Algorithm::ES256, &provider.claims(json!({"exp": exp})));
    assert_eq!(refusal(&cluster, &precise).await, None);

    // The second node has fetched no keys yet.
    let twin = json!({"kty": "OKP", "crv": "Ed25519", "kid": "twin", "x": "A".repeat(43)});
    provider.published.lock().unwrap()["keys"].as_array_mut().unwrap().push(twin);
    let whoami = |token: &str| {
        reply(http(Method::GET, format!("{}/v1/whoami", cluster.nodes()[1].url)).bearer_auth(token))
    };
    assert_eq!(whoami(&key.sign(Algorithm::ES256, &claims)).await.0, 200);
    assert_eq!(whoami(&nameless).await.0, 401);
    // The header is {"alg":"ES512"}.
    let (status, problem) = whoami("eyJhbGciOiJFUzUxMiJ9.e30.AAAA").await;
    assert!(status == 401 && problem.to_string().contains("ES384"), "{problem}");
}

async fn whoami(cluster: &Cluster, token: &str) -> (u16, Value) {
    reply(http(Method::GET, format!("{}/v1/whoami", cluster.nodes()[0].url)).bearer_auth(token))
        .await
}

#[tokio::test]
async fn a_token_that_is_bound_to_a_key_is_no_bearer_token() {
    let (provider, cluster) = Provider::start().await;
    let key = Key::new("one");
    provider.publish(&key);
    for cnf in [json!({"jkt": "0ZcO"}), json!({"x5t#S256": "bwcK"}), json!({"kid": "hers"})] {
        let token = key.sign(Algorithm::ES256, &provider.claims(json!({"cnf": cnf})));
        assert_eq!(refusal(&cluster, &token).await, Some(ProblemKind::Unauthenticated), "{cnf}");
    }
}

/// Publishes a key for each of `members`, with those besides its own, and signs in with each.
async fn keys_that_sign_in<const N: usize>(members: [fn(&Value) -> Value; N]) -> [bool; N] {
    let (provider, cluster) = Provider::start().await;
    let mut published = Vec::new();
    let tokens = members.map(|more| {
        let key = Key::new(published.len().to_string().leak());
        provider.publish(&key);
        let mut public = provider.published.lock().unwrap()["keys"][1].take();
        let more = more(&public).as_object().unwrap().clone();
        public.as_object_mut().unwrap().extend(more);
        published.push(public);
        key.sign(Algorithm::ES256, &provider.claims(json!({})))
    });
    *provider.published.lock().unwrap() = json!({"keys": published});
    let mut gets_in = [false; N];
    for (token, gets_in) in tokens.iter().zip(&mut gets_in) {
        // A key that is left out gets a 401 or a 503, by when the keys were fetched.
        *gets_in = refusal(&cluster, token).await.is_none();
    }
    gets_in
}

#[tokio::test]
async fn a_key_that_is_for_something_else_verifies_no_token() {
    let gets_in = keys_that_sign_in([
        |_| json!({"use": "sig", "key_ops": ["verify"]}),
        |_| json!({"use": "enc"}),
        |_| json!({"use": "tls"}),
        |_| json!({"key_ops": ["encrypt"]}),
        |_| json!({"use": "sig", "key_ops": ["wrapKey", "deriveKey"]}),
        |_| json!({"alg": "ECDH-ES+A128KW"}),
    ]);
    assert_eq!(gets_in.await, [true, false, false, false, false, false]);
}

#[tokio::test]
async fn a_key_whose_base64_is_padded_verifies_tokens() {
    let padded = |key: &Value| {
        let [x, y] = ["x", "y"].map(|it| format!("{}=", key[it].as_str().unwrap()));
        json!({"x": x, "y": y})
    };
    assert_eq!(keys_that_sign_in([padded]).await, [true]);
}

async fn signs_in_with_keys_at(path: &str) {
    let (provider, cluster) = Provider::with_keys_at(path, "sub", false).await;
    let key = Key::new("one");
    provider.publish(&key);
    let token = key.sign(Algorithm::ES256, &provider.claims(json!({})));
    assert_eq!(refusal(&cluster, &token).await, None);
}

#[tokio::test]
async fn keys_are_fetched_through_a_redirect() {
    signs_in_with_keys_at("moved").await;
}

#[tokio::test]
async fn keys_are_fetched_through_a_firewall_that_demands_a_user_agent() {
    signs_in_with_keys_at("firewalled").await;
}

#[tokio::test]
async fn a_signed_token_is_told_which_claim_is_wrong_and_a_forged_one_is_not() {
    let (provider, cluster) = Provider::naming_by("email").await;
    let key = Key::new("one");
    provider.publish(&key);
    let now = Timestamp::now().as_second();
    let forger = Key::new("one");
    let forged =
        whoami(&cluster, &forger.sign(Algorithm::ES256, &provider.claims(json!({})))).await;
    for (claim, value, cause) in [
        ("email_verified", Value::Null, "`email_verified"),
        ("email", Value::Null, "`email`"),
        ("iss", json!("https://old.example"), "`iss`"),
        ("aud", json!("mail"), "`aud`"),
        ("aud", Value::Null, "`aud`"),
        ("exp", json!(now - 300), "`exp`"),
        ("nbf", json!(now + 300), "`nbf`"),
        ("cnf", json!({"jkt": "0ZcO"}), "`cnf`"),
        ("at_hash", json!("77Qm"), "ID token"),
        ("token_use", json!("refresh"), "another purpose"),
    ] {
        let mut changed = json!({"email": "maria", "email_verified": true});
        changed[claim] = value;
        let claims = provider.claims(changed);
        let (status, problem) = whoami(&cluster, &key.sign(Algorithm::ES256, &claims)).await;
        assert!(status == 401 && problem.to_string().contains(cause), "{claim}: {problem}");
        assert_eq!(whoami(&cluster, &forger.sign(Algorithm::ES256, &claims)).await, forged);
    }
}

#[tokio::test]
async fn a_provider_that_comes_up_late_or_changes_its_key_needs_no_restart() {
    let (provider, cluster) = Provider::start().await;
    let keys = [Key::new("old"), Key::new("new")];
    let [old, new] =
        keys.each_ref().map(|key| key.sign(Algorithm::ES256, &provider.claims(json!({}))));
    assert_eq!(refusal(&cluster, &old).await, Some(ProblemKind::Unavailable));

    for (key, token) in keys.iter().zip([&old, &new]) {
        provider.publish(key);
        eventually("the key is fetched", async || refusal(&cluster, token).await.is_none()).await;
    }
    assert_eq!(refusal(&cluster, &old).await, Some(ProblemKind::Unauthenticated));
}

#[tokio::test]
async fn an_owner_who_signs_in_sees_only_their_store() {
    let (provider, cluster) = Provider::start().await;
    let key = Key::new("one");
    provider.publish(&key);
    cluster
        .run_all(&["store create cafe", "store create ehr", "admin appoint maria --own-store cafe"])
        .await;
    let token = key.sign(Algorithm::ES256, &provider.claims(json!({})));
    let listed = cluster.inforce("store list").env("INFORCE_TOKEN", token).run().await.succeeded();
    assert!(listed.contains("cafe") && !listed.contains("ehr"), "{listed}");
}

#[tokio::test]
async fn an_email_names_an_administrator_only_if_it_is_said_to_be_verified() {
    let (provider, cluster) = Provider::naming_by("email").await;
    let key = Key::new("one");
    provider.publish(&key);
    for (verified, gets_in) in
        [(json!(true), true), (json!(false), false), (json!("false"), false), (Value::Null, false)]
    {
        let claims = provider.claims(json!({"email": "maria", "email_verified": verified}));
        let refusal = refusal(&cluster, &key.sign(Algorithm::ES256, &claims)).await;
        assert_eq!(refusal, (!gets_in).then_some(ProblemKind::Unauthenticated), "{verified}");
    }
}

#[tokio::test]
async fn requests_from_the_unappointed_and_the_locked_out_do_not_grow_the_log() {
    const ATTEMPTS: u64 = 20;
    let (provider, cluster) = Provider::start().await;
    let key = Key::new("one");
    provider.publish(&key);
    let suspend = Change::Suspend { subject: "maria".parse().unwrap() };
    let first = cluster.client.only(0).write(&WriteRequest::new(vec![suspend])).await.unwrap();
    for (method, path) in [
        (Method::POST, "/v1/changes"),
        (Method::POST, "/v1/tokens"),
        (Method::GET, "/v1/export"),
        (Method::GET, "/v1/status"),
        (Method::GET, "/scim/v2/Users"),
    ] {
        let mut attempts = tokio::task::JoinSet::new();
        for name in ["a-nurse", "maria"].repeat(ATTEMPTS as usize) {
            let token = key.sign(Algorithm::ES256, &provider.claims(json!({"sub": name})));
            let url = format!("{}{path}", cluster.nodes()[0].url);
            let request = http(method.clone(), url).bearer_auth(token);
            attempts.spawn(request.send());
        }
        for reply in attempts.join_all().await {
            // A node that is starved, and so has not heard from its peers, says 503.
            assert!(matches!(reply.unwrap().status().as_u16(), 403 | 503), "{path}");
        }
    }
    // The nodes add a few entries of their own.
    let grown = cluster.write([]).await.position.0 - first.position.0;
    assert!(grown < ATTEMPTS, "the log grew by {grown} entries");
}

#[tokio::test]
async fn a_node_that_hears_late_does_not_call_a_new_administrator_a_stranger() {
    let (provider, cluster) = Provider::start_with("sub", true).await;
    let key = Key::new("one");
    provider.publish(&key);
    cluster.inforce("drain node-1").run().await.succeeded();
    cluster.network.set_to("node-1", Flow::Delayed(Duration::from_millis(700)));
    let change = json!({"appoint": {"name": "omar", "rights": {}}});
    let appoint = cluster.http(1, Method::POST, "/v1/administrators");
    let (status, appointed) = reply(appoint.json(&json!({"id": "omar", "change": change}))).await;
    assert_eq!(status, 200, "{appointed}");

    let token = key.sign(Algorithm::ES256, &provider.claims(json!({"sub": "omar"})));
    let request = http(Method::GET, format!("{}/v1/status", cluster.nodes()[0].url));
    assert_eq!(request.bearer_auth(token).send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn a_deactivation_ends_an_administrators_rights_by_user_name_or_external_id() {
    for (claim, name) in [("email", "maria@larkspur.example"), ("sub", "00u17")] {
        let (provider, cluster) = Provider::naming_by(claim).await;
        let key = Key::new("one");
        provider.publish(&key);
        cluster.inforce(&format!("admin appoint {name} --change")).run().await.succeeded();
        let email = "maria@larkspur.example";
        let claims = json!({"sub": "00u17", "email": email, "email_verified": true});
        let token = key.sign(Algorithm::ES256, &provider.claims(claims));
        assert_eq!(refusal(&cluster, &token).await, None);

        let user = json!({"userName": email, "externalId": "00u17", "active": false});
        let deactivate = cluster.http(0, Method::POST, "/scim/v2/Users").json(&user);
        assert_eq!(reply(deactivate).await.0, 201);
        assert_eq!(refusal(&cluster, &token).await, Some(ProblemKind::Forbidden), "by {claim}");
    }
}

#[tokio::test]
async fn all_tokens_of_an_administrator_follow_her_activation_and_end_with_her_deletion() {
    let (provider, cluster) = Provider::start().await;
    let key = Key::new("one");
    provider.publish(&key);
    let api_token = cluster.appoint("00u17", "--change").await;
    let signed = key.sign(Algorithm::ES256, &provider.claims(json!({"sub": "00u17"})));
    let scim = cluster.provider();
    let user = json!({"userName": "ana@larkspur.example", "externalId": "00u17"});
    let (path, _) = scim.create("Users", user).await;
    for active in [true, false, true] {
        scim.patch(&path, json!({"op": "replace", "path": "active", "value": active})).await;
        for token in [&signed, &api_token] {
            assert_eq!(refusal(&cluster, token).await, (!active).then_some(ProblemKind::Forbidden));
        }
    }
    cluster.run_all(&["suspend ana@larkspur.example"]).await;
    assert_eq!(refusal(&cluster, &signed).await, Some(ProblemKind::Forbidden));
    cluster.run_all(&["resume ana@larkspur.example"]).await;
    assert_eq!(refusal(&cluster, &signed).await, None);
    assert_eq!(scim.send(Method::DELETE, &path, Value::Null).await.0, 204);
    assert_eq!(refusal(&cluster, &api_token).await, Some(ProblemKind::Forbidden));
}

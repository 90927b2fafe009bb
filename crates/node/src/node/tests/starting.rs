//! What waits, or is declined, while a node that has just started may have heard no clock but its
//! own (N4). The other nodes vouch meanwhile, so nothing else holds these requests up.

use std::cell::OnceCell;
use std::pin::pin;

use futures_util::FutureExt;
use inforce_api::Timestamp;
use inforce_enrol::{Reply, Request};
use inforce_http::{Endpoint, Listener, Secret};
use inforce_link::{Certificate, Generation, new_key};
use rcgen::PublicKeyData;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;
use crate::http::{Access, serve};

/// Three times as long as a write is held by a node that is starting.
const A_WHILE: Duration = Duration::from_millis(750);

impl Node {
    /// Undoes [`Leases::start_again`].
    async fn finish_starting(&self) {
        self.reader.leases.confirm_read_index(Position::ZERO);
        eventually(async || self.reader.catch_up().await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_nodes_own_checks_wait_for_its_first_lease() {
    let cluster = Cluster::start(3).await;
    let node = &cluster.nodes[0];
    node.reader.leases.start_again();
    // So long as this other read has taken, the check has had too.
    let meanwhile = async {
        eventually(async || node.reader.pin().await.is_ok()).await;
        sleep(A_WHILE).await;
    };
    tokio::select! {
        Ok(()) = node.outwait_expiries(async |_| Ok(Some(()))) => panic!("it went by the node's own clock"),
        () = meanwhile => {}
    }

    node.finish_starting().await;
    eventually(async || matches!(node.outwait_expiries(async |_| Ok(Some(()))).await, Ok(())))
        .await;
    cluster.stop().await;
}

#[tokio::test]
async fn a_node_that_is_loading_holds_a_write_only_if_no_other_is_further_on() {
    for (nodes, is_held) in [(3, false), (1, true)] {
        let cluster = Cluster::start(nodes).await;
        let node = &cluster.nodes[0];
        eventually(async || node.writer.has_been_current()).await;
        let held_up = node.hold_up();
        node.reader.leases.start_again();
        node.reader.leases.forget_members();
        eventually(async || node.reader.leases.is_listened_to() != is_held).await;

        let at_once = node.writer.await_recovery().now_or_never();
        let is_refused = matches!(at_once, Some(Err(WriteError::Returning)));
        assert!(if is_held { at_once.is_none() } else { is_refused }, "{nodes}: {at_once:?}");
        drop(held_up);
        cluster.stop().await;
    }
}

/// As a mere write it would be held for a moment, and then go on by what the clock said before.
#[tokio::test]
async fn so_does_the_breaking_of_the_glass() {
    const TOKEN: &str = "0123456789abcdef0123456789abcdef0123456789abcdef";
    let cluster = Cluster::start(3).await;
    let node = &cluster.nodes[0];
    // Or it would leave the request to the others in any case.
    eventually(async || node.writer.has_been_current()).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, TOKEN).unwrap();
    let access = Access {
        service_accounts: None,
        root: Secret::load(file.path()).unwrap(),
        provider: None,
        requests_per_second: NonZeroU32::MAX,
        decision_log: None,
    };
    let listener = Listener::bind(&Endpoint::Tcp(([127, 0, 0, 1], 0).into()), None).unwrap();
    let Endpoint::Tcp(address) = *listener.endpoint() else { unreachable!() };
    let body = json!({"id": "1", "action": "read", "resource": "ward/4", "reason": "arrest"});
    let body = body.to_string();
    let request = format!(
        "POST /v1/break-glass HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {TOKEN}\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    let ask = async || {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        reply
    };

    // An election can end the wait with a refusal, and then the scene must be set again.
    let is_judged_only_afterwards = async || {
        node.reader.leases.start_again();
        let mut asked = pin!(ask());
        let early = timeout(A_WHILE, &mut asked).await;
        node.finish_starting().await;
        early.is_err() && asked.await.starts_with("HTTP/1.1 403")
    };
    tokio::select! {
        never = serve(listener, node.clone(), access, None, axum::Router::new()) => match never {},
        () = eventually(is_judged_only_afterwards) => {}
    }
    cluster.stop().await;
}

/// The start ends while the request would be waiting to be logged.
#[tokio::test]
async fn a_node_hands_out_no_certificate_that_it_dated_before_its_first_lease() {
    let cluster = Cluster::start(3).await;
    let node = &cluster.nodes[0];
    let registrar =
        Registrar::new(node.reader.clone(), node.writer.clone(), Authority::DEFAULT_LIFETIME);
    let server = "web-1".parse().unwrap();
    let expires_at = Timestamp::now() + Duration::from_hours(1);
    let issued_at = OnceCell::new();
    eventually(async || {
        let action = Administration::IssueEnrolmentTokens { servers: vec![server], expires_at };
        let proposal = Proposal::act(&node.writer, Act::new(Actor::root(), action, None), None);
        let written = node.writer.write(proposal, |_| ()).await;
        written.is_ok_and(|(_, token, _)| issued_at.set(token.position).is_ok())
    })
    .await;
    let generation = Generation::default();
    let proof = Certificate {
        is_scoped: false,
        may_hold: false,
        placement: Default::default(),
        id: generation.id(server),
        holder: Identity::Enrolling(server),
        generation: Some(generation),
        issued_at: issued_at.into_inner(),
    };
    let request = Request { public_key: new_key().unwrap().subject_public_key_info() };

    node.reader.leases.start_again();
    let mut asked = pin!(registrar.answer(&proof, &request));
    let at_once = asked.as_mut().now_or_never();
    node.finish_starting().await;
    let reply = if let Some(reply) = at_once { reply } else { asked.await };
    assert!(matches!(&reply, Reply::Unavailable(why) if why.contains("the time")), "{reply:?}");

    eventually(async || matches!(registrar.answer(&proof, &request).await, Reply::Issued(_))).await;
    cluster.stop().await;
}

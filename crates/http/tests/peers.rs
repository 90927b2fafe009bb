//! Who pays for a caller that has no name.

use std::sync::Arc;

use axum::routing::get;
use axum::{Extension, Router};
use inforce_http::{Budget, Endpoint, Listener, Payer, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

#[tokio::test]
async fn the_connections_of_one_process_to_a_socket_have_one_payer() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("socket");
    let listener = Listener::bind(&Endpoint::Unix(path.clone()), None).unwrap();
    let payer = async |Extension(peer): Extension<Arc<Peer>>| format!("{:?}", peer.as_payer());
    let budget = Budget::new(1 << 24, |_, peer| peer.as_payer());
    tokio::spawn(listener.serve(Router::new().route("/", get(payer)), budget));
    let expected = format!("{:?}", Payer::Process(std::process::id() as i32));
    for _ in 0..2 {
        let mut stream = UnixStream::connect(&path).await.unwrap();
        stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        assert!(reply.ends_with(&expected), "{reply}");
    }
}

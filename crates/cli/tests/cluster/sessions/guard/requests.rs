//! The application sees only requests that the guard has checked, and sound ones do not fail.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::application::head;
use super::{Guarded, await_standing, counts, run, write};
use crate::harness::{TIMEOUT, eventually};

const SMUGGLED: &str = "DELETE /wards/5 HTTP/1.1\r\nX-User: chief\r\n\r\n";

/// The test's application reads no body, and ignores `Connection: close`.
#[tokio::test]
async fn a_body_that_the_application_leaves_unread_is_no_second_request() {
    let guarded = Guarded::start("").await;
    for body in [
        SMUGGLED,
        &format!("{{}}\r\n\r\n{SMUGGLED}"),
        "GET x\r\n\r\nDELETE /wards/5 HTTP/1.1\r\n\r\n",
        "{}\r\n\r\nDELETE /wards/5 HTTP/1.1\r\nHost: wards\rX-User: chief\r\n\r\n",
    ] {
        let length = body.len();
        let headers = format!("X-User: ana|Connection: close|Content-Length: {length}|");
        let reply = guarded.send(&format!("POST /wards/4 HTTP/1.1|{headers}|{body}")).await;
        assert!(reply.starts_with("HTTP/1.1 400") && reply.contains("spells a request"), "{reply}");
    }

    let mut stream = TcpStream::connect(guarded.address()).await.unwrap();
    let long = "PUT /wards/4/upload HTTP/1.1\r\nX-User: ana\r\nContent-Length: 1000000\r\n\r\n";
    stream.write_all([long, SMUGGLED].concat().as_bytes()).await.unwrap();
    _ = timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await.expect("the upload is cut");
    assert_eq!(*guarded.scene.requests.lock().unwrap(), [""; 0]);
}

#[tokio::test]
async fn a_note_that_begins_with_a_method_is_no_request() {
    let guarded = Guarded::start("").await;
    for note in ["Get help: call 112", "Upgrade to HTTP/2 on Monday", "get / set the pump's rate"] {
        let headers = format!("X-User: ana|Connection: close|Content-Length: {}|", note.len());
        let reply = guarded.send(&format!("PUT /wards/4 HTTP/1.1|{headers}|{note}")).await;
        assert!(reply.starts_with("HTTP/1.1 200"), "{note}: {reply}");
    }
}

/// Telling this from an upload that quotes a request would take the application's own parser.
#[tokio::test]
#[should_panic(expected = "the application has run it")]
async fn known_issue_a_request_with_no_subject_in_the_middle_of_a_half_read_body_passes() {
    let guarded = Guarded::start("").await;
    let body = "{}\r\n\r\nDELETE /wards/5 HTTP/1.1\r\n\r\n";
    let headers = format!("X-User: ana|Connection: close|Content-Length: {}|", body.len());
    let reply = guarded.send(&format!("POST /wards/4 HTTP/1.1|{headers}|{body}")).await;
    if reply.starts_with("HTTP/1.1 200") {
        let has_run = async || guarded.scene.requests.lock().unwrap().len() == 3;
        eventually("it has read on", has_run).await;
        panic!("the application has run it");
    }
}

#[tokio::test]
async fn a_header_that_names_another_path_is_checked_or_refused() {
    let guarded = Guarded::start("").await;
    run(&guarded.cluster, &["grant ana read ward/6"]).await;
    for (method, header, status) in [
        ("COPY", "Destination: http://wards/wards/4/copy", 200),
        ("MOVE", "Destination: /wards/4/a%20b", 200),
        ("POST", "Destination: Paris", 200),
        ("PUT", "X-Amz-Copy-Source: wards/6/plan?versionId=1", 200),
        ("COPY", "Destination: http://wards/wards/5/plan", 403),
        ("MOVE", "Destination: /wards/6/plan", 403),
        ("PUT", "Destination: /wards/5/plan", 403),
        ("COPY", "Destination: /elsewhere", 403),
        ("PUT", "X_Amz_Copy_Source: /wards/5/plan", 403),
        ("COPY", "Destination: /wards/4/../5/plan", 400),
        ("COPY", "Destination: /wards/4/a?/../../5/plan", 400),
        ("COPY", "Destination: /wards/4/a#/../../5/plan", 400),
        ("COPY", "Destination: //wards/4/wards/5", 400),
        ("COPY", "Destination: plan", 400),
        ("COPY", "Destination: /wards/4/a|Destination: /wards/5/a", 400),
    ] {
        let line = format!("{method} /wards/4/plan");
        assert_eq!(
            guarded.status(&line, &format!("X-User: ana|{header}|")).await,
            status,
            "{header}"
        );
    }
    assert_eq!(guarded.scene.requests.lock().unwrap().len(), 4);
}

#[tokio::test]
async fn no_header_moves_the_start_of_the_path() {
    let guarded = Guarded::start("").await;
    let headers = "X-User: ana|SCRIPT_NAME: /wards/4|PATH_INFO: /wards/5|";
    assert_eq!(guarded.status("GET /wards/4/wards/5", headers).await, 200);
    let seen = guarded.scene.requests.lock().unwrap()[0].to_lowercase();
    assert!(!seen.contains("script_name") && !seen.contains("path_info"), "{seen}");
}

#[tokio::test]
async fn a_running_copy_is_cut_and_counted_when_its_destination_is_revoked() {
    let guarded = Guarded::start("").await;
    run(&guarded.cluster, &["grant ana write ward/5"]).await;
    let mut stream = TcpStream::connect(guarded.address()).await.unwrap();
    let copy = "COPY /wards/4/long-poll HTTP/1.1\r\nX-User: ana\r\nDestination: /wards/5/a\r\n\r\n";
    stream.write_all(copy.as_bytes()).await.unwrap();
    await_standing(&guarded.cluster, 2).await;

    let revocation =
        json!({"op": "revoke", "subject": "ana", "action": "write", "resource": "ward/5"});
    let receipt = write(&guarded.cluster, 0, "moved", revocation).await;
    assert_eq!(guarded.open_tcp_sockets(), 0);
    assert_eq!(receipt["holds"], counts(1, 0));
}

/// The application answers one request on each connection, and closes that when the next comes.
#[tokio::test]
async fn no_request_fails_because_the_application_closes_a_kept_link() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let guarded =
        Guarded::start(&format!("--upstream=http://{}", listener.local_addr().unwrap())).await;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut stream = BufReader::new(stream);
                head(&mut stream).await;
                _ = stream.write_all(b"HTTP/1.1 204 Done\r\n\r\n").await;
                head(&mut stream).await;
            });
        }
    });
    let mut front = BufReader::new(TcpStream::connect(guarded.address()).await.unwrap());
    for method in ["GET", "GET", "POST", "HEAD", "DELETE"] {
        let request = format!("{method} /wards/4 HTTP/1.1\r\nX-User: ana\r\n\r\n");
        front.write_all(request.as_bytes()).await.unwrap();
        let reply = head(&mut front).await.unwrap();
        assert!(reply.starts_with("HTTP/1.1 204"), "{method}: {reply}");
    }
}

#[tokio::test]
async fn a_request_that_fails_says_whether_its_connection_ends_and_the_log_says_why() {
    let guarded = Guarded::start("").await;
    let denied = guarded.send("PUT /wards/5 HTTP/1.1|X-User: ana|Content-Length: 100000||").await;
    assert!(denied.starts_with("HTTP/1.1 403") && denied.contains("connection: close"), "{denied}");

    assert_eq!(guarded.status("GET /wards/4?bed=\"2\"", "X-User: ana|").await, 400);
    let is_logged = async |text| {
        eventually(text, async || guarded.process.log_tail().contains(text)).await;
    };
    is_logged("not valid HTTP").await;

    std::fs::write(guarded.cluster.dir().join("model.json"), super::MODEL).unwrap();
    run(&guarded.cluster, &["store create ehr", "model write ehr model.json"]).await;
    assert_eq!(guarded.status("GET /charts/17", "X-User: a:b|").await, 403);
    is_logged("subject_prefix").await;
}

//! The limits on how long one cache may keep another, on real links and a clock that the test moves.

use std::time::Duration;

use inforce_link::{Acceptor, Credentials, Dialer, Frame, Identity, Spooler};
use inforce_protocol::sharing::{PASSED_ON_WITHIN, SHARED_FOR, Source, Ticket};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, advance};

use super::relay::{Offered, pass_on, serve};
use super::stream::{Peer, PeerError};
use crate::test_authority::TestAuthority;

/// A cache that has a snapshot, and what another needs in order to load from it.
struct Pair {
    listener: std::net::TcpListener,
    credentials: Credentials,
    offered: Offered,
    spooler: Spooler,
    dialer: Dialer,
    source: Source,
    _authority: TestAuthority,
    _clock_is_held: std::sync::mpsc::Sender<()>,
}

fn pair() -> Pair {
    // A paused clock leaps ahead whenever a socket is waited for, unless a blocking task runs.
    let (_clock_is_held, held) = std::sync::mpsc::channel();
    spawn_blocking(move || held.recv());
    let name = "web".parse().unwrap();
    let authority = TestAuthority::new();
    let credentials = authority.issue(Identity::Cache(name));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let ticket = Ticket([7; 16]);
    let spooler = Spooler::default();
    Pair {
        listener,
        credentials: credentials.clone(),
        offered: Offered { ticket, spool: spooler.spool() },
        spooler,
        dialer: Dialer::new(credentials, Vec::new()),
        source: Source { name, address, ticket, hops: 1 },
        _authority: authority,
        _clock_is_held,
    }
}

/// How long a cache stays with a source that sends a frame each `interval`, up to twice the limit.
async fn time_given_to_a_source(interval: Duration) -> Duration {
    let mut pair = pair();
    let listener = TcpListener::from_std(pair.listener).unwrap();
    tokio::spawn(async move {
        let socket = listener.accept().await.unwrap().0;
        pass_on(Acceptor::new(pair.credentials).accept(socket).await?, pair.offered).await
    });
    let mut peer = Peer::new(pair.source, pair.dialer);
    let frame = Frame::encode(&"a part");
    pair.spooler.push(&frame);
    peer.receive(frame.digest()).await.unwrap();
    let began = Instant::now();
    while began.elapsed() < 2 * PASSED_ON_WITHIN {
        let trickle = async {
            advance(interval).await;
            pair.spooler.push(&frame);
        };
        if let (Err(error), ()) = tokio::join!(biased; peer.receive(frame.digest()), trickle) {
            assert!(matches!(error, PeerError::Slow), "{error}");
            break;
        }
    }
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_source_that_trickles_is_given_up_within_seconds() {
    assert!(time_given_to_a_source(Duration::from_millis(100)).await < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn a_source_that_is_just_quick_enough_is_given_up_in_the_end() {
    let given = time_given_to_a_source(Duration::from_millis(15)).await;
    assert_eq!(given.as_secs(), PASSED_ON_WITHIN.as_secs());
}

/// Promise 18 gives a server 5 s to answer again.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "held up a start for over 5 s")]
async fn known_issue_a_slow_source_holds_up_a_start_for_over_five_seconds() {
    let given = time_given_to_a_source(Duration::from_millis(15)).await;
    assert!(given <= Duration::from_secs(5), "it held up a start for over 5 s: {given:?}");
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_never_finishes_keeps_neither_the_port_open_nor_the_snapshot_in_memory() {
    const STEP: Duration = Duration::from_secs(1);
    let mut pair = pair();
    let offers = watch::channel(Some(pair.offered)).1;
    let relay = tokio::spawn(serve(pair.listener, pair.credentials, offers));
    let mut link = pair.dialer.dial_source(&pair.source).await.unwrap();
    link.send(&pair.source.ticket).await.unwrap();
    let began = Instant::now();
    loop {
        pair.spooler.push(&Frame::encode(&"a part"));
        if link.receive_frame().await.is_err() {
            break;
        }
        assert!(began.elapsed() <= PASSED_ON_WITHIN, "it is still being served");
        if began.elapsed() > SHARED_FOR + STEP {
            assert!(pair.dialer.dial_source(&pair.source).await.is_err());
        }
        advance(STEP).await;
    }
    assert!(began.elapsed() >= PASSED_ON_WITHIN);
    relay.await.unwrap().unwrap();
    assert!(!pair.spooler.is_wanted());
}

#[tokio::test]
async fn silent_connections_do_not_keep_a_cache_from_its_source() {
    let mut pair = pair();
    let (_offering, offers) = watch::channel(Some(pair.offered));
    tokio::spawn(serve(pair.listener, pair.credentials, offers));
    let mut silent = Vec::new();
    for _ in 0..100 {
        silent.push(TcpStream::connect(&pair.source.address).await.unwrap());
    }
    let frame = Frame::encode(&"a part");
    pair.spooler.push(&frame);
    let mut link = pair.dialer.dial_source(&pair.source).await.unwrap();
    link.send(&pair.source.ticket).await.unwrap();
    assert_eq!(link.receive_frame().await.unwrap().digest(), frame.digest());
}

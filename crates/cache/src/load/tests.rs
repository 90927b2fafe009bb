//! The limits on how long one cache may keep another, on real links and a clock that the test moves.

use std::time::Duration;

use inforce_link::{Acceptor, Credentials, Dialer, Frame, Identity, Link, Purpose, Spooler};
use inforce_protocol::sharing::{
    Digests, Fallback, MOST_SAMPLES, Offer, PASSED_ON_WITHIN, SAMPLE_FRAMES, SHARED_FOR, Source,
    Ticket,
};
use inforce_protocol::{FromFeeder, NodeAddress};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, advance};

use super::Download;
use super::sharer::{Offered, pass_on, serve};
use super::stream::{Peer, PeerError, SnapshotStream};
use crate::handover::Handover;
use crate::test_authority::TestAuthority;
use crate::{Layout, Upstream};

/// A cache that has a snapshot, and what another needs in order to load from it.
struct Pair {
    listener: std::net::TcpListener,
    credentials: Credentials,
    offered: Offered,
    spooler: Spooler,
    dialer: Dialer,
    source: Source,
    authority: TestAuthority,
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
        authority,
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

/// What came of a load from a slow source.
#[derive(Debug, Default)]
struct Load {
    /// When the cache turned to the node, if it did.
    left_after: Option<Duration>,
    samples: u32,
    /// Whether the cache would still have taken another sample, had there been more frames.
    may_sample: bool,
}

/// A node that takes this long over a sample hangs up instead.
const FOR_EVER: Duration = Duration::MAX;

/// Loads 2,000 frames from a source that is `hops` from the node, and sends one each `interval`. The
/// node takes `sample_takes` over a sample.
async fn load(hops: u32, interval: Duration, sample_takes: Duration) -> Load {
    let mut pair = pair();
    let frames = Vec::from_iter((0..2_000u32).map(|it| FromFeeder::Part(it.to_string().into())));
    let encoded = Vec::from_iter(frames.iter().map(Frame::encode));
    let listener = TcpListener::from_std(pair.listener).unwrap();
    tokio::spawn(async move {
        let socket = listener.accept().await.unwrap().0;
        pass_on(Acceptor::new(pair.credentials).accept(socket).await?, pair.offered).await
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node: NodeAddress = format!("node={}", listener.local_addr().unwrap()).parse().unwrap();
    let acceptor = Acceptor::new(pair.authority.issue(Identity::Node(node.name)));
    let (dialed, accepted) = tokio::join!(pair.dialer.dial(&node, Purpose::Share), async {
        acceptor.accept(listener.accept().await.unwrap().0).await.unwrap().link
    });
    let source = Source { hops, ..pair.source };
    let node = tokio::spawn(stand_by(accepted, source, encoded.clone(), sample_takes));

    let offer = Offer { port: 1, ticket: Ticket([0; 16]) };
    let mut link = dialed.unwrap();
    link.send(&offer).await.unwrap();
    let stream = SnapshotStream::shared(link, &pair.dialer, Spooler::default());
    let mut stream = stream.await.unwrap();
    pair.spooler.push(&encoded[0]);
    assert_eq!(stream.next().await.unwrap(), frames[0]);
    for (frame, encoded) in frames.iter().zip(&encoded).skip(1) {
        let trickle = async {
            advance(interval).await;
            // The cache is to find that its patience has ended before it finds the frame.
            yield_now().await;
            pair.spooler.push(encoded);
        };
        assert_eq!(&tokio::join!(biased; stream.next(), trickle).0.unwrap(), frame);
    }
    let may_sample = stream.may_sample();
    drop(stream);
    Load { may_sample, ..node.await.unwrap() }
}

/// Plays the node.
async fn stand_by(mut link: Link, source: Source, all: Vec<Frame>, sample_takes: Duration) -> Load {
    let began = Instant::now();
    link.receive::<Offer>().await.unwrap();
    link.send(&Some(source)).await.unwrap();
    for batch in all.chunks(64).chain([&[][..]]) {
        link.send(&Digests(batch.iter().map(Frame::digest).collect())).await.unwrap();
    }
    let mut load = Load::default();
    while let Ok(asked) = link.receive().await {
        if let Fallback::Resume { frames } = asked {
            load.left_after = Some(began.elapsed());
            link.send_frames(&all[frames..]).await.unwrap();
        } else {
            load.samples += 1;
            if sample_takes == FOR_EVER {
                break;
            }
            advance(sample_takes).await;
            link.send_frames(&all[..SAMPLE_FRAMES]).await.unwrap();
        }
    }
    load
}

/// Promise 18 gives a server 5 s to answer again. Of 1,200 servers, the last is 10 hops from the node.
#[tokio::test(start_paused = true)]
async fn a_slow_source_holds_up_a_start_for_under_five_seconds() {
    for (hops, interval) in [(1, 15), (10, 15), (1, 3), (10, 3)] {
        let load = load(hops, Duration::from_millis(interval), Duration::from_millis(5)).await;
        let is_in_time = load.left_after.is_some_and(|it| it <= Duration::from_secs(5));
        assert!(is_in_time, "it held up a start for over 5 s: {load:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_source_far_from_the_node_holds_up_a_start_for_under_five_seconds() {
    let load = load(10, Duration::from_secs(4), Duration::from_millis(5)).await;
    assert!(load.left_after.is_some_and(|it| it <= Duration::from_secs(5)), "{load:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_source_is_kept_if_the_node_is_no_quicker_and_the_node_is_seldom_asked() {
    let load = load(1, Duration::from_millis(15), Duration::from_millis(100)).await;
    assert_eq!((load.left_after, load.samples), (None, MOST_SAMPLES));
}

#[tokio::test(start_paused = true)]
async fn a_slow_source_is_kept_if_the_node_fails_while_it_is_sampled() {
    let load = load(1, Duration::from_millis(15), FOR_EVER).await;
    assert_eq!((load.left_after, load.samples), (None, 1));
}

/// Each further sample of a silent node would keep the cache from its source for 5 s.
#[tokio::test(start_paused = true)]
async fn a_node_that_has_failed_a_sample_is_not_asked_for_another() {
    // The source loses 2.4 s in all, which calls for one sample.
    for (sample_takes, may_sample) in [(Duration::from_millis(100), true), (FOR_EVER, false)] {
        let load = load(1, Duration::from_millis(2), sample_takes).await;
        assert_eq!((load.samples, load.may_sample), (1, may_sample));
    }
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

#[tokio::test(start_paused = true)]
async fn the_nodes_are_not_spared_for_a_relay_that_is_revoked() {
    let pair = pair();
    let config = pair.authority.config(Layout::Shared("unused".into()));
    let (relay, listener, acceptor) = pair.authority.relay_met_by(&config.dialer).await;
    let credentials = config.dialer.credentials();
    credentials.revoke(&credentials.relays_met());
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let at: NodeAddress = format!("node={}", node.local_addr().unwrap()).parse().unwrap();
    let from = [relay, Upstream::from(at)];
    let download =
        Download { dialer: &config.dialer, from: &from, path: None, share: None, outdated: None };
    let mut handover = Handover::new(&config);
    let is_dialed_twice = async {
        _ = acceptor.accept(listener.accept().await.unwrap().0).await;
        listener.accept().await.unwrap()
    };
    tokio::select! {
        _ = download.run(&mut handover.records) => panic!("nobody has sent a snapshot"),
        _ = is_dialed_twice => panic!("it asked the revoked relay again, and no node"),
        dialed = node.accept() => drop(dialed.unwrap()),
    }
}

#[tokio::test]
async fn dead_addresses_neither_keep_a_download_from_a_node_nor_have_it_dialled_more() {
    let authority = TestAuthority::new();
    let config = authority.config(Layout::Shared("unused".into()));
    let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // A port that is bound and not listened on refuses, and no other test can take it.
    let dead = [(); 29].map(|()| TcpSocket::new_v4().unwrap());
    dead.iter().for_each(|it| it.bind("127.0.0.1:0".parse().unwrap()).unwrap());
    let addresses = dead.iter().map(TcpSocket::local_addr).chain([live.local_addr()]).enumerate();
    let nodes = addresses.map(|(nth, it)| format!("node-{nth}={}", it.unwrap()));
    let from = Vec::from_iter(nodes.map(|it| Upstream::from(it.parse::<NodeAddress>().unwrap())));
    let download =
        Download { dialer: &config.dialer, from: &from, path: None, share: None, outdated: None };
    let mut handover = Handover::new(&config);
    let time_a_pass = async {
        // The pauses are at their longest after the first pass.
        for _ in 0..2 {
            live.accept().await.unwrap();
        }
        let began = Instant::now();
        live.accept().await.unwrap();
        began.elapsed()
    };
    tokio::select! {
        _ = download.run(&mut handover.records) => panic!("nobody has sent a snapshot"),
        // It takes 1.5 s, and a whole pause for each address would make that 15.
        pass = time_a_pass => assert!((1_000..7_000).contains(&pass.as_millis()), "{pass:?}"),
    }
}

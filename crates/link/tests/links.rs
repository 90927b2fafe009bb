//! Links over real sockets: what gets through, and who is turned away.

use std::path::PathBuf;
use std::time::Duration;

use inforce_link::{
    Acceptor, Arrival, Authority, CERT_FILE, Certificate, Credentials, Dialer, Frame, Limits, Link,
    LinkError, Listener, NodeAddress, Purpose,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;

const NODE: &str = "a.node.inforce";
const CACHE: &str = "web.cache.inforce";
/// Longer than it takes a member to notice changed files, and a link to notice the member.
const NOTICE: Duration = Duration::from_millis(1100);

struct World {
    dir: TempDir,
    authority: Authority,
}

impl World {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        Self { authority: Authority::create(&dir.path().join("ca")).unwrap(), dir }
    }

    fn tls(&self, identity: &str) -> PathBuf {
        self.dir.path().join(identity)
    }

    fn member(&self, identity: &str) -> Credentials {
        let dir = self.tls(identity);
        self.authority.issue(&identity.parse().unwrap(), NOTICE * 1000, &dir).unwrap();
        Credentials::load(dir).unwrap()
    }
}

type Accepted = Result<Arrival, LinkError>;

/// Dials the node called `a`, at an address where `acceptor` listens.
async fn connect(
    dialer: &Credentials,
    acceptor: &Credentials,
    purpose: Purpose,
) -> (Result<Link, LinkError>, Accepted) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let route = format!("a={}", listener.local_addr().unwrap()).parse().unwrap();
    let dialer = Dialer::new(dialer.clone(), vec![route]);
    let node: NodeAddress = "a=127.0.0.1:1".parse().unwrap();
    let acceptor = Acceptor::new(acceptor.clone());
    tokio::join!(dialer.dial(&node, purpose), async {
        acceptor.accept(listener.accept().await.unwrap().0).await
    })
}

async fn feed(world: &World) -> (Link, Link) {
    let (cache, node) = connect(&world.member(CACHE), &world.member(NODE), Purpose::Feed).await;
    (cache.unwrap(), node.unwrap().link)
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order() {
    let (mut cache, mut node) = feed(&World::new()).await;
    cache.move_to_current_runtime().unwrap();
    node.move_to_current_runtime().unwrap();
    let sizes = (0..100).chain([16_380, 16_384, 65_536, 3, 70 << 20, 1]);
    let messages: Vec<String> = sizes.map(|size| "x".repeat(size)).collect();
    let frames: Vec<Frame> = messages.iter().map(Frame::encode).collect();
    let send = async move { node.send_frames(&frames).await.unwrap() };
    tokio::join!(send, async {
        for message in &messages {
            assert!(cache.receive::<String>().await.unwrap() == *message);
        }
        assert!(matches!(cache.receive::<String>().await, Err(LinkError::Closed)));
    });
}

#[tokio::test]
async fn wires_carry_what_links_do_and_lose_nothing_that_was_read_before() {
    let (mut cache, mut node) = feed(&World::new()).await;
    let messages = [0, 1, 3_000, 5, 16_384, 3 << 20, 1].map(|size| "x".repeat(size));
    node.send_frames(&[&messages[0], &messages[1]].map(Frame::encode)).await.unwrap();
    let mut received = vec![cache.receive::<String>().await.unwrap()];
    let [mut cache, mut node] = [cache, node].map(|link| link.into_wire().unwrap());
    for (nth, message) in messages.iter().enumerate().skip(2) {
        if nth % 3 == 0 { node.push(message) } else { node.push_frame(&Frame::encode(message)) }
    }
    while received.len() < messages.len() {
        node.flush().unwrap();
        match cache.next_message().unwrap() {
            Some(message) => received.push(message),
            None => _ = cache.fill().unwrap(),
        }
    }
    assert!(received == messages && node.is_flushed());
    cache.push(&"x".repeat(1 << 20));
    assert!(matches!(cache.flush(), Err(LinkError::TooLarge { .. })));
}

#[tokio::test]
async fn chunked_messages_arrive_whole_up_to_the_limit() {
    let (mut cache, mut node) = feed(&World::new()).await;
    for size in [0, 1, 128 << 10, 300_000, 300_001] {
        let message = vec![7; size];
        let receiving = cache.receiver.receive_chunked(300_000, NOTICE * 60);
        let (_, received) = tokio::join!(node.sender.send_chunked(&message), receiving);
        assert!(received.ok() == (size <= 300_000).then_some(message), "{size} bytes");
    }
}

#[tokio::test]
async fn cancelled_calls_lose_nothing() {
    let (mut cache, mut node) = feed(&World::new()).await;
    let big = "x".repeat(32 << 20);
    let moment = Duration::from_millis(50);
    tokio::time::timeout(moment, node.send(&big)).await.unwrap_err();
    tokio::time::timeout(moment, cache.receive::<String>()).await.unwrap_err();
    tokio::join!(async { node.send(&7_u8).await.unwrap() }, async {
        assert!(cache.receive::<String>().await.unwrap() == big);
        assert_eq!(cache.receive::<u8>().await.unwrap(), 7);
    });
}

#[tokio::test]
async fn a_cache_may_not_send_a_large_frame() {
    let world = World::new();
    let cache = world.member(CACHE);
    let node = world.member(NODE);
    for purpose in [Purpose::Feed, Purpose::Share] {
        let mut link = connect(&cache, &node, purpose).await.0.unwrap();
        assert!(matches!(link.send(&"x".repeat(256)).await, Err(LinkError::TooLarge { .. })));
    }
}

#[tokio::test]
async fn each_role_gets_only_its_own_purposes() {
    use Purpose::*;
    let world = World::new();
    let node = world.member(NODE);
    let roles: [(&str, &[Purpose]); 4] = [
        ("b.node.inforce", &[Raft, Operate, Vouch, Uplink, Follow, Audit, AuditUpload, Records]),
        ("r.north.relay.inforce", &[Uplink, Follow, Feed, Records]),
        (CACHE, &[Lease, Feed, Share, Enrol, Records, Pass]),
        ("ana.operator.inforce", &[Operate, AuditUpload, Records]),
    ];
    for (name, allowed) in roles {
        let dialer = world.member(name);
        for purpose in Purpose::ALL {
            match connect(&dialer, &node, purpose).await {
                (Ok(_), Ok(Arrival { peer: identity, purpose: agreed, .. }))
                    if allowed.contains(&purpose) =>
                {
                    assert_eq!((&identity, agreed), (dialer.identity(), purpose));
                }
                (Err(LinkError::Forbidden { .. }), Err(LinkError::Forbidden { .. }))
                    if !allowed.contains(&purpose) => {}
                other => panic!("{name} for {purpose}: {other:?}"),
            }
        }
    }
}

#[tokio::test]
async fn an_impostor_at_a_nodes_address_is_found_out() {
    let world = World::new();
    let elsewhere = World::new();
    let cache = world.member(CACHE);
    for impostor in
        [world.member("b.node.inforce"), world.member("a.cache.inforce"), elsewhere.member(NODE)]
    {
        assert!(matches!(
            connect(&cache, &impostor, Purpose::Lease).await.0,
            Err(LinkError::Tls(_))
        ));
    }
}

#[tokio::test]
async fn a_dialer_from_another_authority_is_refused() {
    let world = World::new();
    let elsewhere = World::new();
    let node = world.member(NODE);
    elsewhere.member(CACHE);
    std::fs::copy(world.tls(NODE).join("ca.pem"), elsewhere.tls(CACHE).join("ca.pem")).unwrap();
    let stranger = Credentials::load(elsewhere.tls(CACHE)).unwrap();
    let (dialed, accepted) = connect(&stranger, &node, Purpose::Lease).await;
    assert!(dialed.is_err() && matches!(accepted, Err(LinkError::Tls(_))));
}

#[tokio::test]
async fn revoking_ends_open_links_and_renewing_needs_no_restart() {
    let world = World::new();
    let cache = world.member(CACHE);
    let node = world.member(NODE);
    let (dialed, accepted) = connect(&cache, &node, Purpose::Lease).await;
    world.authority.revoke(&world.tls(CACHE).join(CERT_FILE)).unwrap();
    world.authority.publish_revocations(&world.tls(NODE)).unwrap();
    tokio::time::sleep(NOTICE).await;
    let mut dialed = dialed.unwrap();
    let mut accepted = accepted.unwrap().link;
    // A thief who only listens must not go on being fed.
    assert!(matches!(accepted.send(&1_u8).await, Err(LinkError::Revoked)));
    dialed.send(&1_u8).await.unwrap();
    assert!(matches!(accepted.receive::<u8>().await, Err(LinkError::Revoked)));
    assert!(matches!(connect(&cache, &node, Purpose::Lease).await.1, Err(LinkError::Revoked)));

    world.member(CACHE);
    tokio::time::sleep(NOTICE).await;
    connect(&cache, &node, Purpose::Lease).await.0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_silent_dialer_is_given_up_on() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _silent = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let acceptor = Acceptor::new(World::new().member(NODE));
    let accepted = acceptor.accept(listener.accept().await.unwrap().0).await;
    assert!(matches!(accepted, Err(LinkError::TimedOut)));
}

#[test]
fn revocations_at_the_same_time_all_count() {
    let world = &World::new();
    let names: Vec<_> = (0..8).map(|number| format!("web-{number}.cache.inforce")).collect();
    names.iter().for_each(|name| drop(world.member(name)));
    std::thread::scope(|scope| {
        for certificate in names.iter().map(|name| world.tls(name).join(CERT_FILE)) {
            scope.spawn(move || world.authority.revoke(&certificate).unwrap());
        }
    });
    let revoked = std::fs::read_to_string(world.dir.path().join("ca/revoked.pem")).unwrap();
    assert_eq!(revoked.matches("BEGIN CERTIFICATE").count(), names.len());
}

const LIMITS: Limits = Limits { handshakes: 4, links: 5, links_each: 2 };

async fn listen(credentials: Credentials) -> (Listener, NodeAddress) {
    listen_with(credentials, Handle::current()).await
}

async fn listen_with(credentials: Credentials, crowd: Handle) -> (Listener, NodeAddress) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = format!("a={}", socket.local_addr().unwrap()).parse().unwrap();
    (Listener::start(socket, credentials, LIMITS, crowd), node)
}

#[tokio::test]
async fn nodes_shake_hands_while_more_caches_wait_than_there_are_places() {
    let world = World::new();
    // Nothing drives this runtime, so it is as busy as can be.
    let crowd = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (mut listener, node) = listen_with(world.member(NODE), crowd.handle().clone()).await;
    let cache = Dialer::new(world.member(CACHE), Vec::new());
    let mut caches = tokio::task::JoinSet::new();
    for _ in 0..3 * LIMITS.handshakes {
        let cache = cache.clone();
        let node = node.clone();
        caches.spawn(async move { cache.dial(&node, Purpose::Lease).await });
    }
    assert!(caches.join_next().await.unwrap().unwrap().is_err(), "the first is evicted");

    let peer = Dialer::new(world.member("b.node.inforce"), Vec::new());
    for purpose in [Purpose::Raft, Purpose::Vouch] {
        peer.dial(&node, purpose).await.unwrap();
        assert_eq!(listener.next().await.purpose, purpose);
    }
    let pretender = cache.dial(&node, Purpose::Raft).await;
    assert!(matches!(pretender, Err(LinkError::Forbidden { .. })), "{pretender:?}");
    crowd.shutdown_background();
}

/// The first message of a `member`'s handshake with `node`.
async fn overhear_hello(member: &Credentials, node: &NodeAddress) -> Vec<u8> {
    let mut hello = Vec::with_capacity(4_096);
    let spy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let route = format!("a={}", spy.local_addr().unwrap()).parse().unwrap();
    let overheard = Dialer::new(member.clone(), vec![route]);
    tokio::select! {
        _ = overheard.dial(node, Purpose::Lease) => unreachable!(),
        _ = async { spy.accept().await.unwrap().0.read_buf(&mut hello).await } => {}
    }
    hello
}

/// Whether a node's dial succeeds behind 400 strangers, the nth of which is at `address(nth)` and
/// `says` so much. If each keeps one of 24 `places` for 500 ms, or one of 3 for 50 ms, they take
/// over 6 s, and a dial is given up after 5 s.
async fn gets_past_strangers(
    places: usize,
    address: impl Fn(usize) -> [u8; 4],
    says: impl AsyncFn(&World, &NodeAddress) -> Vec<Vec<u8>>,
) -> bool {
    let world = World::new();
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let own = socket.local_addr().unwrap();
    let node = format!("a={own}").parse().unwrap();
    let socket = socket.listen(1_024).unwrap();
    let mut strangers = Vec::new();
    for (nth, said) in says(&world, &node).await.iter().cycle().take(400).enumerate() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((address(nth), 0).into()).unwrap();
        let mut stranger = socket.connect(own).await.unwrap();
        stranger.write_all(said).await.unwrap();
        strangers.push(stranger);
    }
    let limits = Limits { handshakes: places, ..LIMITS };
    let _listener = Listener::start(socket, world.member(NODE), limits, Handle::current());
    let peer = Dialer::new(world.member("b.node.inforce"), Vec::new());
    peer.dial(&node, Purpose::Raft).await.is_ok()
}

async fn one_overheard_hello(world: &World, node: &NodeAddress) -> Vec<Vec<u8>> {
    vec![overhear_hello(&world.member(CACHE), node).await]
}

fn many_addresses(nth: usize) -> [u8; 4] {
    [127, 0, 1, 1 + (nth % 200) as u8]
}

#[tokio::test]
async fn a_dialer_that_has_hung_up_while_it_waited_is_not_answered() {
    let world = World::new();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let hello =
        overhear_hello(&world.member(CACHE), &format!("a={address}").parse().unwrap()).await;
    let mut dialer = TcpStream::connect(address).await.unwrap();
    dialer.write_all(&hello).await.unwrap();
    dialer.shutdown().await.unwrap();
    let socket = listener.accept().await.unwrap().0;
    while !socket.ready(tokio::io::Interest::READABLE).await.unwrap().is_read_closed() {
        tokio::task::yield_now().await;
    }
    assert!(Acceptor::new(world.member(NODE)).accept(socket).await.is_err());
    let mut answer = Vec::new();
    dialer.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer.len(), 0);
}

#[tokio::test]
async fn strangers_at_one_address_keep_no_node_out_however_many_they_are() {
    assert!(gets_past_strangers(24, |_| [127, 0, 1, 1], one_overheard_hello).await);
}

#[tokio::test]
async fn strangers_at_many_addresses_or_at_its_own_keep_no_node_out() {
    assert!(gets_past_strangers(24, many_addresses, one_overheard_hello).await);
    assert!(gets_past_strangers(24, |_| [127, 0, 0, 1], one_overheard_hello).await);
    let foreign = async |_: &World, node: &NodeAddress| {
        vec![overhear_hello(&World::new().member("b.node.inforce"), node).await]
    };
    assert!(gets_past_strangers(24, many_addresses, foreign).await);
}

#[tokio::test]
async fn strangers_that_never_finish_their_hello_keep_no_node_out() {
    let says = async |_: &World, _: &NodeAddress| vec![Vec::new(), vec![22, 3, 1]];
    assert!(gets_past_strangers(3, many_addresses, says).await);
}

#[tokio::test]
async fn a_server_that_stalls_its_own_handshakes_keeps_no_node_out() {
    let says = async |world: &World, node: &NodeAddress| {
        let cache = world.member(CACHE);
        let mut hellos = Vec::new();
        for _ in 0..400 {
            hellos.push(overhear_hello(&cache, node).await);
        }
        hellos
    };
    assert!(gets_past_strangers(24, many_addresses, says).await);
}

#[tokio::test]
async fn strangers_that_stall_make_way_for_a_member_at_the_same_address() {
    let world = World::new();
    let (_listener, node) = listen(world.member(NODE)).await;
    let hello = overhear_hello(&world.member(CACHE), &node).await;
    let dialer = Dialer::new(world.member(CACHE), Vec::new());
    let mut strangers = Vec::new();
    for said in [&hello[..0], &hello[..9], &hello] {
        // Waiting for their timeouts would take longer than the dialer's own.
        for _ in 0..2 * LIMITS.handshakes {
            strangers.push(TcpStream::connect(&node.address).await.unwrap());
            strangers.last_mut().unwrap().write_all(said).await.unwrap();
        }
    }
    dialer.dial(&node, Purpose::Lease).await.unwrap();
    let open = strangers.iter().filter(|it| it.try_read(&mut [0]).is_err()).count();
    assert!(open <= LIMITS.handshakes, "{open} silent strangers are still connected");
}

#[tokio::test]
async fn links_are_bounded_for_each_member_and_in_all_but_not_between_nodes() {
    let world = World::new();
    let (mut listener, node) = listen(world.member(NODE)).await;
    let mut kept = Vec::new();
    let members = [
        (CACHE, Purpose::Lease, 2),
        (CACHE, Purpose::Feed, 2),
        ("b.cache.inforce", Purpose::Feed, 1),
        ("b.node.inforce", Purpose::Raft, 3),
    ];
    for (name, purpose, room) in members {
        let dialer = Dialer::new(world.member(name), Vec::new());
        for nth in 0..3 {
            match dialer.dial(&node, purpose).await {
                Ok(_) if nth < room => kept.push(listener.next().await),
                Err(LinkError::OverLimit) if nth >= room => {}
                other => panic!("link {nth} of {name} for {purpose}: {other:?}"),
            }
        }
    }
    kept.clear();
    Dialer::new(world.member(CACHE), Vec::new()).dial(&node, Purpose::Lease).await.unwrap();
}

#[tokio::test]
async fn revoking_ends_an_idle_link_whether_the_log_or_a_file_says_so() {
    let world = World::new();
    let host = world.member(NODE);
    let file = world.tls(CACHE).join(CERT_FILE);
    let (mut listener, node) = listen(host.clone()).await;
    for by_file in [false, true] {
        let dialer = Dialer::new(world.member(CACHE), Vec::new());
        let _idle = dialer.dial(&node, Purpose::Feed).await.unwrap();
        let mut link = listener.next().await.link;
        let (heard, ()) = tokio::join!(biased; link.receive_within::<u8>(NOTICE * 20), async {
            if by_file {
                world.authority.revoke(&file).unwrap();
                world.authority.publish_revocations(&world.tls(NODE)).unwrap();
            } else {
                let pem = std::fs::read_to_string(&file).unwrap();
                host.revoke(&[Certificate::from_pem(&pem).unwrap().id]);
            }
        });
        assert!(matches!(heard, Err(LinkError::Revoked)), "{heard:?}");
        assert!(matches!(dialer.dial(&node, Purpose::Feed).await, Err(LinkError::Revoked)));
    }
}

#[tokio::test]
async fn a_node_is_found_at_its_fallback_address_if_its_own_is_closed_or_silent() {
    let world = World::new();
    let [silent, listener] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let fallback = format!("a={}", listener.local_addr().unwrap()).parse().unwrap();
    listener.set_nonblocking(true).unwrap();
    let listener = TcpListener::from_std(listener).unwrap();
    let dialer = Dialer::new(world.member(CACHE), Vec::new()).with_fallbacks(&[fallback]);
    let acceptor = Acceptor::new(world.member(NODE));
    tokio::spawn(async move {
        loop {
            acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        }
    });
    for old in ["127.0.0.1:1".to_owned(), silent.local_addr().unwrap().to_string()] {
        dialer.dial(&format!("a={old}").parse().unwrap(), Purpose::Lease).await.unwrap();
    }
}

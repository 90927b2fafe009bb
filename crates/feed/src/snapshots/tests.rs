//! What slow readers can cost a node, on real links and a clock that the test moves.

use std::time::Duration;

use inforce_link::{Acceptor, Authority, Credentials, Dialer, Identity, Link, Purpose};
use inforce_protocol::sharing::{
    Digests, Fallback, MOST_SAMPLES, Offer, SAMPLE_FRAMES, SHARED_FOR, Source, Ticket,
};
use inforce_protocol::{Member, NodeAddress, Position};
use tokio::net::TcpListener;
use tokio::time::advance;

use super::snapshot::STANDING_BY;
use super::*;

const WHOLE: Allotment = Allotment { member: Member::Node, scope: None, since: Position::ZERO };

/// A paused clock leaps ahead whenever a socket is waited for, unless a blocking task runs.
fn hold_the_clock() -> impl Sized {
    let (guard, held) = std::sync::mpsc::channel::<()>();
    spawn_blocking(move || held.recv());
    guard
}

/// Lets the other tasks get as far as they can, while the clock stands still.
async fn settle() {
    spawn_blocking(|| std::thread::sleep(Duration::from_millis(200))).await.unwrap();
}

/// Has a cache ask to share `snapshot`, and returns its end of the link.
async fn join(snapshot: &Arc<Snapshot>, cache: &str) -> (Link, Option<Source>) {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::create(directory.path()).unwrap();
    let issue = |identity: Identity| {
        let tls = directory.path().join(identity.to_string());
        authority.issue(&identity, Authority::DEFAULT_LIFETIME, &tls).unwrap();
        Credentials::load(&tls).unwrap()
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let node = NodeAddress { name: "n".parse().unwrap(), address };
    let name = cache.parse().unwrap();
    let acceptor = Acceptor::new(issue(Identity::Node(node.name)));
    let snapshot = snapshot.clone();
    tokio::spawn(async move {
        let link = acceptor.accept(listener.accept().await?.0).await?.link;
        snapshot
            .share(name, Offer { port: 1, ticket: Ticket([0; 16]) }, link, || {
                crate::shares::tests::download(name.as_str())
            })
            .await
    });
    let dialer = Dialer::new(issue(Identity::Cache(name)), Vec::new());
    let mut link = dialer.dial(&node, Purpose::Share).await.unwrap();
    let source = link.receive().await.unwrap();
    (link, source)
}

/// The link of a cache that was sent to another, and whether the snapshot is still in memory.
async fn sent_to_another(frames: usize) -> (Link, Weak<Snapshot>) {
    let snapshot = Kept::default().recent_or(&WHOLE, |mut spooler, _| {
        (0..frames).for_each(|number| spooler.push(&Frame::encode(&number)));
    });
    join(&snapshot, "a").await;
    let (link, source) = join(&snapshot, "b").await;
    assert!(source.is_some());
    (link, Arc::downgrade(&snapshot))
}

#[tokio::test(start_paused = true)]
async fn readers_that_never_finish_keep_only_a_few_snapshots_in_memory() {
    let _clock = hold_the_clock();
    let mut kept = Kept::default();
    let mut links = Vec::new();
    let mut spoolers = Vec::new();
    for _ in 0..MOST_KEPT + 3 {
        links.push(join(&kept.recent_or(&WHOLE, |spooler, _| spoolers.push(spooler)), "a").await);
        advance(SHARED_FOR).await;
    }
    settle().await;
    let wanted: Vec<_> = spoolers.iter().map(Spooler::is_wanted).collect();
    assert_eq!(wanted, [&[false; 3][..], &[true; MOST_KEPT]].concat());
}

#[tokio::test(start_paused = true)]
async fn a_cache_with_a_slow_source_can_fall_back_though_its_digests_have_filled_the_link() {
    const FRAMES: usize = 200_000;
    let _clock = hold_the_clock();
    let (mut link, _) = sent_to_another(FRAMES).await;
    for _ in 0..inforce_protocol::sharing::PASSED_ON_WITHIN.as_secs() / 5 {
        settle().await;
        advance(Duration::from_secs(5)).await;
    }
    link.send(&Fallback::Resume { frames: FRAMES - 1 }).await.unwrap();
    while !link.receive::<Digests>().await.unwrap().0.is_empty() {}
    assert_eq!(link.receive::<usize>().await.unwrap(), FRAMES - 1);
}

#[tokio::test(start_paused = true)]
async fn a_cache_gets_a_few_samples_and_can_still_fall_back_but_gets_no_more_of_them() {
    let _clock = hold_the_clock();
    for (last, expected) in [(Fallback::Resume { frames: 99 }, Some(99)), (Fallback::Sample, None)]
    {
        let (mut link, _) = sent_to_another(100).await;
        while !link.receive::<Digests>().await.unwrap().0.is_empty() {}
        for _ in 0..MOST_SAMPLES {
            link.send(&Fallback::Sample).await.unwrap();
            for number in 0..SAMPLE_FRAMES {
                assert_eq!(link.receive::<usize>().await.unwrap(), number);
            }
        }
        link.send(&last).await.unwrap();
        assert_eq!(link.receive::<usize>().await.ok(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_does_not_stand_by_for_ever() {
    let _clock = hold_the_clock();
    let (_link, snapshot) = sent_to_another(1).await;
    advance(STANDING_BY + Duration::from_secs(1)).await;
    settle().await;
    assert_eq!(snapshot.strong_count(), 0);
}

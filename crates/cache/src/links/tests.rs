//! A link that seems dead, and the dial that is to replace it.

use inforce_link::{Acceptor, Identity, Link};
use inforce_protocol::FromRelay;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::*;
use crate::inbox::Delivery;
use crate::test_authority::TestAuthority;

const PATIENCE: Duration = Duration::from_secs(30);

/// A cache's links, and the one relay that they go to.
struct Ends {
    links: Links,
    inbox: Inbox,
    relay: RelayId,
    listener: TcpListener,
    acceptor: Acceptor,
}

impl Ends {
    async fn new(authority: &TestAuthority) -> Self {
        let dialer =
            Dialer::new(authority.issue(Identity::Cache("web".parse().unwrap())), Vec::new());
        let (relay, listener, acceptor) = authority.relay_met_by(&dialer).await;
        let inbox = Inbox::new().unwrap();
        let mut links = Links::new(dialer, &inbox).unwrap();
        links.keep(std::slice::from_ref(&relay));
        Self { links, inbox, relay: relay.id(), listener, acceptor }
    }

    /// Lets a dial succeed, and returns the relay's end.
    async fn accept(&mut self) -> Link {
        loop {
            // A dial that is slow to connect makes a second connection, and drops one.
            let socket = self.listener.accept().await.unwrap().0;
            let Ok(arrival) = self.acceptor.accept(socket).await else { continue };
            assert!(wait_for_inbox(&self.inbox, PATIENCE));
            self.inbox.hush();
            let Some(Delivery::Dialed(number, wire)) = self.inbox.next() else { panic!("no dial") };
            assert_eq!(self.links.dialed(number, wire), Some(self.relay));
            return arrival.link;
        }
    }

    async fn carries_a_report(&mut self, link: &mut Link) -> bool {
        self.links.tell(self.relay, &ToRelay::SessionsEnded);
        self.links.flush();
        link.receive::<ToRelay>().await.is_ok()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_link_that_seemed_dead_is_still_read_and_its_answer_saves_the_handshake() {
    let authority = TestAuthority::new();
    let mut ends = Ends::new(&authority).await;
    let mut old = ends.accept().await;
    ends.links.redial(ends.relay);
    let mut queued = ends.listener.accept().await.unwrap().0;
    old.send(&FromRelay::Compacted).await.unwrap();
    ends.links.wait(PATIENCE).unwrap();
    assert!(matches!(ends.links.next_event(), Some((_, Event::Compacted))));

    assert!(ends.links.restore(ends.relay) && !ends.links.restore(ends.relay));
    queued.read_to_end(&mut Vec::new()).await.unwrap();
    assert!(ends.inbox.next().is_none(), "the dial was given up, and did not time out");
    assert!(ends.carries_a_report(&mut old).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_link_that_seems_dead_is_sent_nothing_and_is_closed_once_it_has_been_replaced() {
    let authority = TestAuthority::new();
    let mut ends = Ends::new(&authority).await;
    let mut old = ends.accept().await;
    ends.links.redial(ends.relay);
    ends.links.tell(ends.relay, &ToRelay::SessionsEnded);
    ends.links.flush();
    let mut new = ends.accept().await;
    assert!(!ends.links.restore(ends.relay));
    assert!(ends.carries_a_report(&mut new).await);
    assert!(old.receive::<ToRelay>().await.is_err());
}

//! Changing feeders: a feed link, or a dial, is given up only once a later dial has succeeded.
//!
//! The replica turns to another node after half a second without news, and a handshake can take
//! longer: in a wave of restarts, or behind strangers who never finish theirs. If each turn dropped
//! the last dial, none would ever succeed. So a cache may be fed for a while by a node that its
//! replica has left. No rule minds which node a range or a grant comes from.

use std::future::pending;

use futures_util::future::select_all;
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{NodeAddress, NodeName, ToFeeder};
use tokio_util::task::AbortOnDropHandle;

use crate::backoff;
use crate::feed_link::{Event, FeedLink};
use crate::spare::Spare;

/// A dial that is under way. It yields nothing if it fails.
type Dial = AbortOnDropHandle<Option<(NodeName, Link)>>;

/// The feed link, and the dials that are to replace it. Dropping it closes them all.
#[derive(Default)]
pub(crate) struct Feed {
    link: Option<FeedLink>,
    /// Oldest first. Each times out, and the replica turns once a period or when the last has failed.
    dials: Vec<Dial>,
    spares: Vec<Spare>,
    /// The first message on the next link.
    first: Option<ToFeeder>,
    /// How many feeders have failed in a row.
    failures: u32,
}

impl Feed {
    /// Dials `node`, to send it `first`, after a pause that grows with the failures.
    pub(crate) fn follow(&mut self, dialer: Dialer, node: NodeAddress, first: ToFeeder) {
        let failures = self.failures;
        self.first = Some(first);
        let spare = self.spares.extract_if(.., |it| it.node == node).next();
        self.dials.push(AbortOnDropHandle::new(tokio::spawn(async move {
            backoff::pause(failures).await;
            if let Some(spare) = spare {
                return Some((node.name, spare.take().await?));
            }
            // It holds up no later dial, so it can have all the time that a handshake may take.
            let dialed = dialer.dial(&node, Purpose::Feed).await;
            let log = |error: &LinkError| tracing::debug!(%node, %error, "cannot reach the feeder");
            Some((node.name, dialed.inspect_err(log).ok()?))
        })));
    }

    /// Keeps spare links to exactly these `nodes`.
    pub(crate) fn keep_spares(&mut self, dialer: &Dialer, nodes: &[&NodeAddress]) {
        self.spares.retain(|spare| nodes.contains(&&spare.node));
        for &node in nodes {
            if self.spares.iter().all(|spare| spare.node != *node) {
                self.spares.push(Spare::open(dialer.clone(), node.clone()));
            }
        }
    }

    /// Shortens the next pause to what `most` failures would bring.
    pub(crate) fn limit_failures(&mut self, most: u32) {
        self.failures = self.failures.min(most);
    }

    /// The next event, or `None` once the node that was last followed is lost. Only grants come
    /// unless it is `ready` for more. Cancel-safe.
    pub(crate) async fn next(&mut self, ready: bool) -> Option<Event> {
        let event = self.next_event(ready).await;
        match event {
            None => self.failures = self.failures.saturating_add(1),
            // That a link which is being replaced works is no sign that a dial will.
            Some(Event::Range(_) | Event::Grants(_)) if self.dials.is_empty() => self.failures = 0,
            Some(_) => {}
        }
        event
    }

    async fn next_event(&mut self, ready: bool) -> Option<Event> {
        loop {
            tokio::select! {
                biased;
                (index, dialed) = first_to_end(&mut self.dials) => {
                    drop(self.dials.remove(index));
                    if let Some(((node, link), first)) = dialed.zip(self.first) {
                        self.dials.drain(..index);
                        self.link = Some(FeedLink::open(link, node, first));
                    } else if index == self.dials.len() {
                        return None;
                    }
                }
                event = next_on(&mut self.link, ready) => {
                    if event.is_none() {
                        self.link = None;
                    }
                    if event.is_some() || self.dials.is_empty() {
                        return event;
                    }
                }
            }
        }
    }

    pub(crate) fn report(&mut self, report: ToFeeder) {
        // The next feeder need not send what the present one brings meanwhile.
        if let (ToFeeder::Applied(mark), Some(ToFeeder::Follow { applied, .. })) =
            (report, &mut self.first)
        {
            *applied = mark;
        }
        self.link.iter().for_each(|link| link.report(report));
    }
}

async fn first_to_end(dials: &mut [Dial]) -> (usize, Option<(NodeName, Link)>) {
    if dials.is_empty() {
        return pending().await;
    }
    let (dialed, index, _) = select_all(dials).await;
    (index, dialed.ok().flatten())
}

async fn next_on(link: &mut Option<FeedLink>, ready: bool) -> Option<Event> {
    match link {
        Some(link) => link.next(ready).await,
        None => pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use inforce_link::{Acceptor, Identity};
    use inforce_protocol::FromFeeder;
    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::*;
    use crate::test_authority::TestAuthority;

    #[tokio::test]
    async fn a_spare_link_is_dialed_again_if_it_breaks_and_then_followed_without_a_handshake() {
        let authority = TestAuthority::new();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node: NodeAddress = format!("node={}", listener.local_addr().unwrap()).parse().unwrap();
        let acceptor = Acceptor::new(authority.issue(Identity::Node(node.name)));
        let dialer =
            Dialer::new(authority.issue(Identity::Cache("web".parse().unwrap())), Vec::new());
        let accept = async || {
            let mut link = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap().link;
            assert_eq!(link.receive::<ToFeeder>().await.unwrap(), ToFeeder::StandBy);
            link
        };

        let mut feed = Feed::default();
        feed.keep_spares(&dialer, &[&node]);
        drop(accept().await);
        let mut link = accept().await;
        drop(listener);
        feed.follow(dialer, node, ToFeeder::Load);
        tokio::spawn(async move {
            while link.receive::<ToFeeder>().await.unwrap() != ToFeeder::Load {}
            link.send(&FromFeeder::Compacted).await.unwrap();
        });
        assert!(matches!(feed.next(true).await, Some(Event::Compacted(_))));
    }

    #[tokio::test]
    async fn dials_that_keep_failing_back_off_although_the_old_link_works() {
        let authority = TestAuthority::new();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node: NodeAddress = format!("node={}", listener.local_addr().unwrap()).parse().unwrap();
        let acceptor = Acceptor::new(authority.issue(Identity::Node(node.name)));
        let dialer =
            Dialer::new(authority.issue(Identity::Cache("web".parse().unwrap())), Vec::new());

        // The node feeds one link, and refuses all later connections.
        tokio::spawn(async move {
            let socket = listener.accept().await.unwrap().0;
            drop(listener);
            let mut link = acceptor.accept(socket).await.unwrap().link;
            while link.send(&FromFeeder::Grants(Vec::new())).await.is_ok() {
                sleep(Duration::from_millis(1)).await;
            }
        });
        let mut feed = Feed::default();
        feed.follow(dialer.clone(), node.clone(), ToFeeder::Load);
        assert!(feed.next(true).await.is_some());

        let began = Instant::now();
        let mut dials = 0;
        while began.elapsed() < Duration::from_secs(1) {
            feed.follow(dialer.clone(), node.clone(), ToFeeder::Load);
            dials += 1;
            while feed.next(true).await.is_some() {}
        }
        assert!(feed.link.is_some() && dials < 20, "{dials} dials");
    }
}

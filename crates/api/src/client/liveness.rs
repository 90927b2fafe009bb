//! Tells a silent node from a busy one, for all of a client's writes at once.
//!
//! A late reply alone says nothing, since the whole fleet may be slow, and sending every late write
//! twice would then double the load. A node is silent if it answers neither a request nor a probe,
//! while another node answers a probe. If no node does, then the fault is more likely the
//! client's or its network's.

use std::time::Duration;

use reqwest::Url;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until};

const PROBE_AFTER: Duration = Duration::from_millis(100);

/// A probe gets about 150 ms. They are counted in ticks, so that a stall of the client's own, which
/// holds up the probe too, uses only one.
const PROBE_TICKS: usize = 10;
const TICK: Duration = Duration::from_millis(14);

/// During an upload a probe may queue behind it on a slow link, and so the node gets about 3 s.
const UPLOAD_TICKS: usize = 20 * PROBE_TICKS;
const UPLOAD_PROBE_EVERY: Duration = Duration::from_secs(1);

/// What a client knows about one node.
pub(super) struct Liveness {
    /// With connections of its own, on which no probe queues behind writes.
    http: reqwest::Client,
    node: Url,
    /// In the order in which the client would try them.
    others: Vec<Url>,
    heard_at: watch::Sender<Instant>,
    /// Locked by the one write that probes for all.
    probed_at: Mutex<Instant>,
    silent_at: watch::Sender<Option<Instant>>,
}

impl Liveness {
    /// One for each of the `nodes`.
    pub(super) fn of(nodes: &[Url], http: &reqwest::Client) -> impl Iterator<Item = Self> {
        nodes.iter().enumerate().map(|(index, node)| Self {
            http: http.clone(),
            node: node.clone(),
            others: [&nodes[index + 1..], &nodes[..index]].concat(),
            heard_at: watch::Sender::new(Instant::now()),
            probed_at: Instant::now().into(),
            silent_at: watch::Sender::default(),
        })
    }

    /// Notes a reply of any kind.
    pub(super) fn heard(&self) {
        self.heard_at.send_replace(Instant::now());
    }

    /// Returns once the node has been found silent after this call.
    pub(super) async fn until_silent(&self) {
        let began = Instant::now();
        sleep(PROBE_AFTER).await;
        let is_silent = |at: &Option<_>| *at > Some(began.max(*self.heard_at.borrow()));
        let mut silent_at = self.silent_at.subscribe();
        tokio::select! {
            biased;
            _ = silent_at.wait_for(is_silent) => {}
            () = self.keep_probing() => {}
        }
    }

    async fn keep_probing(&self) {
        let mut probed_at = self.probed_at.lock().await;
        loop {
            let since = *self.heard_at.borrow();
            let is_quiet = || *self.heard_at.borrow() == since;
            sleep_until(since.max(*probed_at) + PROBE_AFTER).await;
            if is_quiet() {
                let is_silent = !self.answers(&self.node).await && self.another_answers().await;
                *probed_at = Instant::now();
                self.silent_at.send_replace((is_silent && is_quiet()).then_some(*probed_at));
            }
        }
    }

    async fn another_answers(&self) -> bool {
        for node in &self.others {
            if self.answers(node).await {
                return true;
            }
        }
        false
    }

    async fn answers(&self, node: &Url) -> bool {
        tokio::select! {
            biased;
            is_answered = probe(&self.http, node) => is_answered,
            () = ticks(PROBE_TICKS) => false,
        }
    }
}

/// Returns once `node` has answered no probe for 3 s, and as long again for each of the earlier
/// `rounds`. No reply can come before the end of an upload, and a ping waits behind it, so only
/// probes tell a slow link from a silent node.
pub(super) async fn until_unanswered(http: &reqwest::Client, node: &Url, rounds: usize) {
    let next_answer = || async move {
        loop {
            sleep(UPLOAD_PROBE_EVERY).await;
            if probe(http, node).await {
                return;
            }
        }
    };
    loop {
        tokio::select! {
            biased;
            () = next_answer() => {}
            () = ticks((rounds + 1) * UPLOAD_TICKS) => return,
        }
    }
}

async fn probe(http: &reqwest::Client, node: &Url) -> bool {
    let mut url = node.clone();
    url.set_path("/healthz");
    http.head(url).send().await.is_ok()
}

async fn ticks(count: usize) {
    for _ in 0..count {
        sleep(TICK).await;
    }
}

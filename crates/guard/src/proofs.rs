//! Shares round trips among connections, on a machine that trusts no clock.
//!
//! A proof vouches only for what was read before it began (Q6c), so a request and its reply need one each.
//! But any number of connections can share one. Each check joins a queue once it has read its piece, and one
//! task empties that queue and only then begins a proof for all who were in it. The next begins when that
//! one has ended, or after a millisecond if the machines that answer are further away. So a lone check
//! waits for nobody, and under load the number of datagrams does not grow with that of requests.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use inforce_http::until_readable;
use inforce_worker::{Cache, Proof, Readiness};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::timeout;

const PACE: Duration = Duration::from_millis(1);

/// A connection has up to two checks in the queue, one for each direction.
type Waiter = oneshot::Sender<Proof>;

pub(crate) struct Proofs {
    /// Only a hint. A check that gets no proof here, and needs one, makes its own.
    are_needed: Arc<AtomicBool>,
    queue: UnboundedSender<Waiter>,
}

impl Proofs {
    pub(crate) fn start(cache: Arc<Cache>) -> Self {
        let (queue, waiters) = unbounded_channel();
        let are_needed = Arc::new(AtomicBool::new(true));
        tokio::spawn(serve(cache, waiters, Arc::clone(&are_needed)));
        Self { are_needed, queue }
    }

    /// A proof that began after this call, once its round trip has ended. With a clock it is empty.
    pub(crate) async fn fresh(&self) -> Proof {
        if !self.are_needed.load(Relaxed) {
            return Proof::default();
        }
        let (waiter, proof) = oneshot::channel();
        _ = self.queue.send(waiter);
        proof.await.unwrap_or_default()
    }

    pub(crate) fn note_the_need(&self) {
        self.are_needed.store(true, Relaxed);
    }
}

async fn serve(
    cache: Arc<Cache>,
    mut waiters: UnboundedReceiver<Waiter>,
    are_needed: Arc<AtomicBool>,
) {
    while let Some(first) = waiters.recv().await {
        // Connections that are ready to run get their turn, and join.
        yield_now().await;
        let mut batch = vec![first];
        batch.extend(std::iter::from_fn(|| waiters.try_recv().ok()));
        let proof = cache.prove();
        are_needed.store(proof != Proof::default(), Relaxed);
        let cache = Arc::clone(&cache);
        let ended = tokio::spawn(async move {
            see_through(cache, proof).await;
            batch.into_iter().for_each(|waiter| _ = waiter.send(proof));
        });
        _ = timeout(PACE, ended).await;
    }
}

async fn see_through(cache: Arc<Cache>, proof: Proof) {
    while !cache.is_proved(&proof) {
        let Some(Readiness { socket, within }) = cache.readiness(&proof.began()) else {
            // Datagrams bring no proof, and only a thread can wait for the agent's round.
            _ = spawn_blocking(move || cache.await_proof(&proof)).await;
            return;
        };
        until_readable(socket, within).await;
    }
}

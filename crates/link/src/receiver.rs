//! The receiving half of a link, which decrypts the stream and cuts it into frames.

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use inforce_protocol::Version;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::task::coop::consume_budget;

use crate::credentials::Admission;
use crate::inbound::{Inbound, READ_BYTES};
use crate::link::Session;
use crate::{Frame, LinkError};

/// More than a short message, and less than one segment of TCP.
const PROGRESS_BYTES: usize = 1 << 10;

/// Receives frames, in order. Receiving is cancel-safe: half a frame waits for the next call.
#[derive(Debug)]
pub struct Receiver {
    pub(crate) socket: OwnedReadHalf,
    pub(crate) session: Session,
    pub(crate) admission: Admission,
    pub(crate) inbound: Inbound,
}

impl Receiver {
    pub(crate) fn new(
        socket: OwnedReadHalf,
        session: Session,
        limit: usize,
        admission: Admission,
    ) -> Result<Self, LinkError> {
        let mut inbound = Inbound::new(limit);
        // The handshake may have read past its own end.
        inbound.decrypt(&mut session.lock(), &[])?;
        Ok(Self { socket, session, admission, inbound })
    }

    /// The newest version that both ends speak. Nothing of a later one may be sent.
    pub fn version(&self) -> Version {
        self.admission.version()
    }

    /// Waits for the next message.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        self.receive_frame().await?.decode()
    }

    /// The next message, if an earlier read has already brought all of it. Makes no system call.
    pub fn receive_buffered<T: DeserializeOwned>(&mut self) -> Result<Option<T>, LinkError> {
        self.inbound.take_frame()?.map(|frame| frame.decode()).transpose()
    }

    /// Waits for the next frame, to be decoded elsewhere or without copying.
    pub async fn receive_frame(&mut self) -> Result<Frame, LinkError> {
        // One read can bring thousands of frames, and other links must have their turns meanwhile.
        consume_budget().await;
        loop {
            if let Some(frame) = self.inbound.take_frame()? {
                return Ok(frame);
            }
            self.read().await?;
        }
    }

    /// Waits for the next message, or returns `None` once another KiB of it has come. On a slow
    /// line that is the only sign that the link works.
    pub async fn receive_or_progress<T: DeserializeOwned>(
        &mut self,
    ) -> Result<Option<T>, LinkError> {
        consume_budget().await;
        let before = self.inbound.unaccounted;
        loop {
            let message = self.receive_buffered()?;
            if message.is_some() || self.inbound.unaccounted >= before + PROGRESS_BYTES {
                return Ok(message);
            }
            self.read().await?;
        }
    }

    async fn read(&mut self) -> Result<(), LinkError> {
        self.inbound.refuse_waste()?;
        let revoked = self.admission.revoked();
        let read = revoked.run_until_cancelled(poll_fn(|context| self.poll_read(context)));
        read.await.ok_or(LinkError::Revoked)?
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        ready!(self.socket.as_ref().poll_read_ready(context))?;
        let mut stack = [MaybeUninit::uninit(); READ_BYTES];
        let mut ciphertext = ReadBuf::uninit(&mut stack);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut ciphertext))?;
        if ciphertext.filled().is_empty() {
            return Poll::Ready(Err(LinkError::Closed));
        }
        self.admission.confirm()?;
        Poll::Ready(self.inbound.decrypt(&mut self.session.lock(), ciphertext.filled()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use inforce_protocol::{
        CacheRequest, Generation, Health, Incarnation, Mark, Origin, Position, RequestId, Round,
        ToRelay, Want,
    };
    use tokio::net::TcpListener;

    use super::*;
    use crate::{Acceptor, Authority, Credentials, Dialer, Link, Purpose};

    /// A cache's end of a feed link, and a node's.
    async fn feed() -> (Link, Link) {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(&dir.path().join("ca")).unwrap();
        let member = |name: &str| {
            let tls = dir.path().join(name);
            authority.issue(&name.parse().unwrap(), Authority::DEFAULT_LIFETIME, &tls).unwrap();
            Credentials::load(tls).unwrap()
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = format!("a={}", listener.local_addr().unwrap()).parse().unwrap();
        let dialer = Dialer::new(member("web.cache.inforce"), Vec::new());
        let acceptor = Acceptor::new(member("a.node.inforce"));
        let accepted = async { acceptor.accept(listener.accept().await.unwrap().0).await };
        let (dialed, accepted) = tokio::join!(dialer.dial(&node, Purpose::Feed), accepted);
        (dialed.unwrap(), accepted.unwrap().link)
    }

    fn longest_request() -> Frame {
        Frame::encode(&ToRelay::Request(CacheRequest {
            incarnation: Incarnation([0; 16]),
            id: RequestId { number: u64::MAX, round: Round { number: u64::MAX, nonce: u64::MAX } },
            origin: Origin(u64::MAX),
            applied: Mark { position: Position(u64::MAX), hash: u64::MAX },
            want: Want::Lease { length: Duration::MAX, least: Duration::MAX, at_once: true },
            follow: Some(u32::MAX),
            health: Health {
                term: u64::MAX,
                generation: Some(Generation(u64::MAX)),
                ..Health::default()
            },
        }))
    }

    /// Sends 1,000 requests in records of `record_bytes`, and returns how receiving them ends.
    async fn end_of_requests(record_bytes: usize) -> LinkError {
        let (mut cache, mut node) = feed().await;
        tokio::spawn(async move {
            let request = longest_request().0;
            for record in (0..1_000).flat_map(|_| request.chunks(record_bytes)) {
                cache.send_frame(&Frame(request.slice_ref(record))).await?;
            }
            Ok::<_, LinkError>(())
        });
        loop {
            if let Err(error) = node.receive::<ToRelay>().await {
                return error;
            }
        }
    }

    #[tokio::test]
    async fn a_cache_may_send_its_longest_message_but_not_in_tiny_records() {
        assert!(matches!(end_of_requests(usize::MAX).await, LinkError::Closed));
        assert!(matches!(end_of_requests(1).await, LinkError::Wasteful));
    }

    #[tokio::test]
    async fn a_link_that_has_many_frames_waiting_lets_other_tasks_run() {
        let (mut cache, mut node) = feed().await;
        cache.send_frames(&vec![Frame::encode(&()); 1_000]).await.unwrap();
        node.receive::<()>().await.unwrap();
        let in_one_turn = std::iter::from_fn(|| node.receive::<()>().now_or_never()).count();
        assert!(in_one_turn < 500, "{in_one_turn}");
    }

    #[tokio::test]
    async fn a_long_message_shows_progress_before_it_is_whole() {
        let (mut cache, mut node) = feed().await;
        let frame = Frame::encode(&vec![7_u8; 8_000]).0;
        node.send_frame(&Frame(frame.slice(..4_000))).await.unwrap();
        assert_eq!(cache.receiver.receive_or_progress::<Vec<u8>>().await.unwrap(), None);
        node.send_frame(&Frame(frame.slice(4_000..))).await.unwrap();
        assert_eq!(cache.receive::<Vec<u8>>().await.unwrap(), [7; 8_000]);
    }
}

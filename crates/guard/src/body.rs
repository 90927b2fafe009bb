//! A body on its way in either direction. No byte passes before a check that began after it was read.

use std::error::Error;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::permit::Permit;
use crate::rejection::Rejection;
use crate::smuggling::Screen;

/// An exchange takes a hold if a body is larger, or if the reply's head or its body takes longer.
pub(crate) const SHORT_BYTES: usize = 64 << 10;
pub(crate) const SHORT_TIME: Duration = Duration::from_millis(20);

/// The most that waits for one check. Where that is a round trip, this much passes in each.
pub(crate) const READ_AHEAD_BYTES: usize = 256 << 10;

type BodyError = Box<dyn Error + Send + Sync>;
pub(crate) type Body = UnsyncBoxBody<Bytes, BodyError>;

pub(crate) fn whole(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(BodyError::from).boxed_unsync()
}

/// What has been read of a body, and not passed on.
#[derive(Default)]
pub(crate) struct Start {
    bytes: Vec<u8>,
    /// Whether nothing follows.
    pub(crate) is_whole: bool,
}

impl Start {
    /// Reads `body` for as long as it may still be short.
    pub(crate) async fn of(body: &mut Incoming) -> hyper::Result<Self> {
        let mut start = Self { bytes: Vec::new(), is_whole: body.is_end_stream() };
        let gather = async {
            while !start.is_whole
                && body.size_hint().lower().saturating_add(start.bytes.len() as u64)
                    <= SHORT_BYTES as u64
            {
                start.read(body).await?;
            }
            Ok(())
        };
        timeout(SHORT_TIME, gather).await.unwrap_or(Ok(())).map(|()| start)
    }

    pub(crate) fn pass(&self, screen: &mut Screen) -> Result<(), Rejection> {
        screen.admit(&self.bytes)
    }

    /// This, which must have been checked, and then each piece of `rest` once it has been. So is the
    /// body's end, which may be what commits an upload. The pieces must pass the `screen` too.
    pub(crate) fn followed_by(
        self,
        body: Incoming,
        screen: Option<Screen>,
        permit: &Arc<Permit>,
        cut: &CancellationToken,
    ) -> Body {
        if self.is_whole || body.is_end_stream() {
            return whole(self.bytes);
        }
        let rest = Rest { body, screen, unchecked: Self::default(), permit: Arc::clone(permit) };
        let rest = stream::try_unfold((Some(rest), cut.clone()), async |(rest, cut)| {
            let Some(mut rest) = rest else { return Ok::<_, BodyError>(None) };
            let Self { bytes, is_whole } = rest.next().await.inspect_err(|_| cut.cancel())?;
            Ok(Some((Frame::data(bytes.into()), ((!is_whole).then_some(rest), cut))))
        });
        let first = stream::iter([Ok(Frame::data(self.bytes.into()))]);
        StreamBody::new(first.chain(rest)).boxed_unsync()
    }

    async fn read(&mut self, body: &mut Incoming) -> hyper::Result<()> {
        let frame = body.frame().await.transpose()?;
        self.is_whole = frame.is_none() || body.is_end_stream();
        if let Some(data) = frame.as_ref().and_then(Frame::data_ref) {
            self.bytes.extend_from_slice(data);
        }
        Ok(())
    }
}

struct Rest {
    body: Incoming,
    screen: Option<Screen>,
    unchecked: Start,
    permit: Arc<Permit>,
}

impl Rest {
    /// The next piece, once it has been checked. What is read meanwhile waits for the check after that.
    async fn next(&mut self) -> Result<Start, BodyError> {
        let Self { body, screen, unchecked, permit } = self;
        if unchecked.bytes.is_empty() && !unchecked.is_whole {
            unchecked.read(body).await?;
        }
        let piece = std::mem::take(unchecked);
        if let Some(screen) = screen {
            piece.pass(screen).inspect_err(|&why| permit.end(why))?;
        }
        let mut confirmed = pin!(permit.confirm());
        loop {
            let has_ended = piece.is_whole || unchecked.is_whole;
            tokio::select! {
                biased;
                outcome = &mut confirmed => return Ok(outcome.map(|()| piece)?),
                read = unchecked.read(body),
                    if !has_ended && unchecked.bytes.len() < READ_AHEAD_BYTES => read?,
            }
        }
    }
}

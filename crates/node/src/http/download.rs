//! Streams long replies (exports and backups) from a blocking thread, with back-pressure.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use futures_util::{TryStreamExt, future, stream};
use inforce_api::{Problem, Rights};
use inforce_http::Charge;
use inforce_index::Footprint;
use inforce_ledger::Pin;
use inforce_rights::Need;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::Api;
use super::auth::Caller;

/// What a download is charged for its thread, and for what its pinned view keeps from being freed.
/// One caller has room for 4.
const DOWNLOAD_BYTES: usize = 80 << 20;

const CHUNKS_AHEAD: usize = 4;

/// A client that takes no chunk for this long is cut off.
const TIMEOUT: Duration = Duration::from_secs(30);

/// A download is cut off once its view keeps alive as much again as the state takes, or this if it is
/// more. All views share what they keep, so this bounds it for any number of them.
const HELD_AT_LEAST: u64 = 64 << 20;

/// How often a download that waits for its client looks at what its view keeps alive.
const POLL: Duration = Duration::from_millis(100);

/// A download that has been paid for.
pub(super) struct Download {
    api: Arc<Api>,
    caller: Caller,
    needs: &'static [Need],
    /// Those by which the caller was handed what is being sent.
    rights: Rights,
    view: Vec<Footprint>,
}

impl Download {
    /// A download that lasts for as long as `caller` meets `needs`.
    pub(super) fn new(
        api: &Arc<Api>,
        caller: Caller,
        needs: &'static [Need],
    ) -> Result<Self, Problem> {
        let download =
            Self { api: api.clone(), caller, needs, rights: Rights::default(), view: Vec::new() };
        needs.iter().try_for_each(|&need| api.judge(&download.caller, need).map(drop))?;
        Charge::hold(DOWNLOAD_BYTES).map(|()| download)
    }

    /// The same, for one that holds `pin` while it lasts, which `rights` gave.
    pub(super) fn reading(self, pin: &Pin, rights: Rights) -> Self {
        Self { view: pin.footprints().into(), rights, ..self }
    }

    /// A body of whatever `write` writes. It is cut off if that fails.
    pub(super) fn start(
        self,
        write: impl FnOnce(&mut Pipe) -> io::Result<()> + Send + 'static,
    ) -> Body {
        let (chunks, receiver) = mpsc::channel(CHUNKS_AHEAD);
        let mut pipe = Pipe { chunks, view: self.view.clone(), _charge: Charge::current() };
        tokio::task::spawn_blocking(move || write(&mut pipe).and_then(|()| pipe.send(Chunk::End)));
        let chunks = stream::try_unfold(receiver, async |mut chunks| match chunks.recv().await {
            Some(Chunk::Bytes(bytes)) => Ok(Some((bytes, chunks))),
            Some(Chunk::End) => Ok(None),
            None => Err(super::problems::unavailable("the download was given up")),
        });
        Body::from_stream(chunks.and_then(move |bytes| future::ready(self.judge().map(|()| bytes))))
    }

    fn judge(&self) -> Result<(), Problem> {
        let judge = |&need| self.api.judge_again(&self.caller, need, &self.rights);
        Ok(self.needs.iter().try_for_each(judge)?)
    }
}

/// The end is said aloud, so that a download that was given up never looks like a whole file.
enum Chunk {
    Bytes(Bytes),
    End,
}

pub(super) struct Pipe {
    chunks: mpsc::Sender<Chunk>,
    view: Vec<Footprint>,
    _charge: Option<Charge>,
}

impl Pipe {
    fn send(&self, chunk: Chunk) -> io::Result<()> {
        let room = Handle::current().block_on(async {
            tokio::select! {
                biased;
                () = self.view_is_too_costly() => None,
                room = timeout(TIMEOUT, self.chunks.reserve()) => room.ok()?.ok(),
            }
        });
        room.map(|room| room.send(chunk)).ok_or(io::ErrorKind::BrokenPipe.into())
    }

    async fn view_is_too_costly(&self) {
        let sum = |bytes: fn(&Footprint) -> u64| self.view.iter().map(bytes).sum::<u64>();
        while sum(Footprint::held_bytes) <= sum(Footprint::state_bytes).max(HELD_AT_LEAST) {
            sleep(POLL).await;
        }
        tracing::warn!("cutting an export off, since too much has changed while it was being read");
    }
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.send(Chunk::Bytes(Bytes::copy_from_slice(bytes))).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use inforce_index::{Delta, Id, Space, Writer};
    use inforce_protocol::{Incarnation, Origin};
    use tokio::task::spawn_blocking;

    use super::*;

    /// Whether a download goes on after its state of 1 MB has been replaced this many times.
    async fn survives(replacements: u32) -> bool {
        let mut writer = Writer::create(None, Origin(1), Incarnation([0; 16])).unwrap();
        let view = vec![writer.pin().footprint()];
        for round in 0..=replacements {
            let mut delta = Delta::default();
            for id in 0..1_000 {
                let name = format!("{:x<1000}", format!("{round}-{id}"));
                delta.set_name(Space::Subject, Id(id), Some(&name));
            }
            writer.apply(&delta.encode(), writer.position().next()).unwrap();
        }
        let (chunks, _client) = mpsc::channel(CHUNKS_AHEAD);
        let mut pipe = Pipe { chunks, view, _charge: None };
        spawn_blocking(move || pipe.write_all(b"a row")).await.unwrap().is_ok()
    }

    #[tokio::test]
    async fn a_download_ends_once_its_view_keeps_too_much_alive() {
        assert!(survives(50).await);
        assert!(!survives(80).await);
    }
}

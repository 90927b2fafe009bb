//! How the administrator tells the probes what has been acknowledged.
//!
//! A check that follows a notice follows the acknowledgement too, whatever any clock says. Probes
//! hear by wire, which wakes them at once and reaches other machines, or read a board: a small
//! file in memory, which costs the administrator nothing however many thousands read it.

use std::{
    fs::File,
    io::{self, Read},
    net::{SocketAddr, TcpStream},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    thread,
    time::Duration,
};

use inforce_checker::{
    history::Position,
    ward::{Triple, Ward},
};
use inforce_worker::Token;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{io::AsyncWriteExt, net::TcpListener, sync::watch};
use xxhash_rust::xxh3::xxh3_64;

const FRAME_BYTES: usize = 128;
const CHECKSUM_BYTES: usize = 8;
const REDIAL_BACKOFF: Duration = Duration::from_millis(100);

type Frame = [u8; FRAME_BYTES];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Notice {
    /// The token of the highest position acknowledged.
    pub(crate) token: Option<Token>,
    /// What that write changed.
    pub(crate) acknowledged: (Ward, Triple),
    /// What the write sent last is about to change.
    pub(crate) pending: (Ward, Triple),
    /// How many wards there are.
    pub(crate) wards: u32,
    /// The run is over.
    pub(crate) over: bool,
    /// The same two for stores, once one has been written to.
    pub(crate) store_acknowledged: Option<(Ward, Triple)>,
    pub(crate) store_pending: Option<(Ward, Triple)>,
}

impl Notice {
    pub(crate) fn set_pending(&mut self, aim: (Ward, Triple)) {
        match aim.0.scope() {
            Some(_) => self.store_pending = Some(aim),
            None => self.pending = aim,
        }
    }

    pub(crate) fn set_acknowledged(&mut self, token: Token, aim: (Ward, Triple)) {
        self.token = Some(token);
        match aim.0.scope() {
            Some(_) => self.store_acknowledged = Some(aim),
            None => self.acknowledged = aim,
        }
    }

    pub(crate) fn told(&self) -> Position {
        self.token.map_or(0, |token| token.position.0)
    }

    fn print(&self) -> Frame {
        let mut frame = [0; FRAME_BYTES];
        let (checksum, text) = frame.split_at_mut(CHECKSUM_BYTES);
        postcard::to_slice(self, text).expect("a notice fits its frame");
        checksum.copy_from_slice(&xxh3_64(text).to_le_bytes());
        frame
    }

    /// None if the frame was read while it was being written.
    fn scan(frame: &Frame) -> Option<Self> {
        let (checksum, text) = frame.split_at(CHECKSUM_BYTES);
        (checksum == xxh3_64(text).to_le_bytes()).then(|| postcard::from_bytes(text).ok())?
    }
}

/// The administrator's end.
pub(crate) struct Publisher {
    latest: watch::Sender<Notice>,
    board: Option<File>,
}

impl Publisher {
    pub(crate) fn start(wards: u32, wire: TcpListener, board: Option<File>) -> Self {
        let (latest, listeners) = watch::channel(Notice::default());
        tokio::spawn(async move {
            while let Ok((probe, _)) = wire.accept().await {
                tokio::spawn(tell(probe, listeners.clone()));
            }
        });
        let publisher = Self { latest, board };
        publisher.announce(|notice| notice.wards = wards);
        publisher
    }

    pub(crate) fn latest(&self) -> Notice {
        *self.latest.borrow()
    }

    pub(crate) fn announce(&self, amend: impl FnOnce(&mut Notice)) {
        self.latest.send_modify(|notice| {
            amend(notice);
            if let Some(board) = &self.board {
                board.write_all_at(&notice.print(), 0).expect("the board is in memory");
            }
        });
    }
}

async fn tell(
    mut probe: tokio::net::TcpStream,
    mut latest: watch::Receiver<Notice>,
) -> io::Result<()> {
    probe.set_nodelay(true)?;
    while latest.changed().await.is_ok() {
        let frame = latest.borrow_and_update().print();
        probe.write_all(&frame).await?;
    }
    Ok(())
}

/// A probe's end.
pub(crate) enum Subscriber {
    Board(File),
    Wire(Arc<Mutex<Notice>>),
}

impl Subscriber {
    pub(crate) fn on_board(path: &Path) -> io::Result<Self> {
        File::open(path).map(Self::Board)
    }

    /// Unparks the calling thread at each acknowledgement, and dials again if the wire breaks.
    pub(crate) fn on_wire(administrator: SocketAddr) -> Self {
        let latest = Arc::<Mutex<Notice>>::default();
        let heard = latest.clone();
        let asker = thread::current();
        let listen = move || -> io::Result<()> {
            let mut wire = TcpStream::connect(administrator)?;
            let mut frame = [0; FRAME_BYTES];
            loop {
                wire.read_exact(&mut frame)?;
                let notice = Notice::scan(&frame).ok_or(io::ErrorKind::InvalidData)?;
                let previous = std::mem::replace(&mut *heard.lock(), notice);
                if notice.told() > previous.told() {
                    asker.unpark();
                }
            }
        };
        thread::spawn(move || {
            while listen().is_err() {
                thread::sleep(REDIAL_BACKOFF);
            }
        });
        Self::Wire(latest)
    }

    pub(crate) fn latest(&self) -> io::Result<Notice> {
        match self {
            Self::Wire(latest) => Ok(*latest.lock()),
            Self::Board(board) => loop {
                let mut frame = [0; FRAME_BYTES];
                board.read_exact_at(&mut frame, 0)?;
                if let Some(notice) = Notice::scan(&frame) {
                    return Ok(notice);
                }
            },
        }
    }
}

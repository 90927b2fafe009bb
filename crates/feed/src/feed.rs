//! A node's recent log, which every relay follows.

mod batcher;
mod follower;
mod pieces;
mod saved;

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use inforce_protocol::{Head, Position};
use tokio::sync::watch;

pub use self::batcher::Batcher;
pub(crate) use self::follower::Follower;
use self::saved::SavedRanges;
use crate::{Gone, Granting, Stretch, WINDOW_BYTES, Window};

/// The recent ranges, and the head at their end.
struct Recent {
    window: Window,
    head: Head,
}

/// The recent log. Every follower watches it.
pub struct Feed {
    recent: watch::Sender<Recent>,
    tap: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Feed {
    /// An empty feed, and the batcher that fills it.
    pub fn start(data: &Path, granting: Arc<Granting>) -> io::Result<(Arc<Self>, Batcher)> {
        let window = Window::new(Position::ZERO, WINDOW_BYTES);
        let recent = watch::Sender::new(Recent { window, head: Head::default() });
        let feed = Arc::new(Self { recent, tap: OnceLock::new() });
        Ok((Arc::clone(&feed), Batcher::start(feed, granting, SavedRanges::open(data)?)?))
    }

    /// Has `tap` called after each new range, on the thread that made it. That is how the relay in
    /// this process follows.
    pub fn tap(&self, tap: impl Fn() + Send + Sync + 'static) {
        assert!(self.tap.set(Box::new(tap)).is_ok(), "a node has one relay");
    }

    /// The head at the end of the newest range.
    pub fn head(&self) -> Head {
        self.recent.borrow().head.clone()
    }

    /// See [`Window::next_after`].
    pub fn next_after(
        &self,
        position: Position,
        max_bytes: usize,
    ) -> Result<Option<Stretch>, Gone> {
        let window = &self.recent.borrow().window;
        window.next_after(position, window.end(), max_bytes)
    }

    /// The end and the bytes of each range so far, unless the first are no longer kept.
    pub fn ranges(&self) -> Vec<(Position, usize)> {
        let window = &self.recent.borrow().window;
        window.after(Position::ZERO).into_iter().flatten().map(|it| (it.upto, it.bytes())).collect()
    }

    fn change(&self, change: impl FnOnce(&mut Recent)) {
        self.recent.send_modify(change);
        self.tap.get().inspect(|tap| tap());
    }
}

//! The histories that servers know of, for the next founding to name and for `inforce status`.
//!
//! A server's word is taken without a signature, since this list retires nobody by itself. A history
//! that a liar makes up is merely named as replaced.

use std::time::Duration;

use inforce_protocol::{CacheName, Origin};
use tokio::time::Instant;

/// A server that cannot load repeats its word well within this time.
const LATELY: Duration = Duration::from_secs(30);

pub(super) const MAX_HISTORIES: usize = 128;
const MAX_HISTORIES_EACH: usize = 16;

#[derive(Default)]
pub(super) struct Heard(Vec<Mention>);

struct Mention {
    history: Origin,
    /// The first server to name it.
    server: CacheName,
    last: Instant,
}

impl Heard {
    pub(super) fn note(&mut self, now: Instant, server: CacheName, history: Origin) {
        let from_server = self.0.iter().filter(|it| it.server == server).count();
        let has_room = from_server < MAX_HISTORIES_EACH && self.0.len() < MAX_HISTORIES;
        match self.0.iter_mut().find(|it| it.history == history) {
            Some(mention) => mention.last = now,
            None if has_room => self.0.push(Mention { history, server, last: now }),
            None => {}
        }
    }

    /// Since the node started.
    pub(super) fn all(&self) -> Vec<Origin> {
        self.0.iter().map(|it| it.history).collect()
    }

    pub(super) fn lately(&self, now: Instant) -> Vec<Origin> {
        self.0.iter().filter(|it| now < it.last + LATELY).map(|it| it.history).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_makes_histories_up_hides_no_other_servers() {
        let mut heard = Heard::default();
        let now = Instant::now();
        (1..1_000).for_each(|it| heard.note(now, "liar".parse().unwrap(), Origin(it)));
        heard.note(now + LATELY, "ward".parse().unwrap(), Origin(0));
        assert_eq!(heard.all().len(), MAX_HISTORIES_EACH + 1);
        assert_eq!(heard.lately(now + LATELY), [Origin(0)]);
    }
}

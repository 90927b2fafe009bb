//! A private cache: one that runs inside a worker's process, on servers that have no agent.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;

use inforce_cache::{Board, CacheError, Config, Layout, MachineClock, RunningCache, Site};
use inforce_link::{Credentials, CredentialsError, Dialer};
use inforce_protocol::{BadClockSetting, ClockSetting, LeaseLength, NodeAddress};

use crate::Cache;
use crate::mailbox::Mailbox;

/// How a private cache reaches the nodes.
#[derive(Clone, Debug)]
pub struct PrivateConfig {
    /// The directory with a cache's certificate, its key and the authority's certificate.
    pub tls: PathBuf,
    /// Seed nodes. The log names the rest.
    pub nodes: Vec<NodeAddress>,
    /// The server's site. Without relays there, the cache takes its leases from the nodes' own.
    pub site: Option<Site>,
    /// Addresses to use instead of those that the log gives.
    pub routes: Vec<NodeAddress>,
    /// The longest that this worker can delay a write by being paused or cut off.
    pub lease: Option<LeaseLength>,
}

/// Why a private cache could not start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum PrivateError {
    /// The certificates cannot be read.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    /// `INFORCE_CLOCK` is misspelt.
    #[error("{variable}: {0}", variable = ClockSetting::VARIABLE)]
    Clock(#[from] BadClockSetting),
    /// The cache failed.
    #[error(transparent)]
    Cache(#[from] CacheError),
}

/// A [`Cache`] that a thread of this process keeps current, under leases of its own.
///
/// Each worker then holds a copy of the state, and a paused worker delays writes, so prefer an
/// agent. A forked child reads its parent's cache for as long as the parent keeps it current (C7).
/// Dropping the cache gives up the leases.
pub struct PrivateCache {
    cache: Arc<Cache>,
    running: RunningCache,
}

impl PrivateCache {
    /// Starts the cache's thread. Checks are refused until it has loaded the state.
    ///
    /// The variable `INFORCE_CLOCK` does for it what `--clock` does for an agent.
    pub fn start(config: PrivateConfig) -> Result<Self, PrivateError> {
        Self::serve(Cache::detached(), config)
    }

    /// Like [`start`](Self::start), for a [detached](Cache::detached) handle with its own settings.
    pub fn serve(cache: Cache, config: PrivateConfig) -> Result<Self, PrivateError> {
        let clock = std::env::var_os(ClockSetting::VARIABLE).map(|it| it.to_string_lossy().parse());
        Self::serve_with_clock(cache, config, clock.transpose()?.unwrap_or_default())
    }

    /// Like [`serve`](Self::serve), whatever `INFORCE_CLOCK` says.
    pub fn serve_with_clock(
        cache: Cache,
        config: PrivateConfig,
        clock: ClockSetting,
    ) -> Result<Self, PrivateError> {
        let mailbox = Arc::new(Mailbox::new().map_err(CacheError::Start)?);
        let cache = Arc::new(cache.following(Arc::clone(&mailbox)));
        let config = Config {
            dialer: Dialer::new(Credentials::load(config.tls)?, config.routes),
            nodes: config.nodes,
            site: config.site,
            lease: config.lease,
            clock: MachineClock::of(clock),
            layout: layout(Arc::clone(&mailbox), Arc::clone(&cache)),
            data: None,
            share: None,
        };
        let board: Board = Arc::new(move |notice| mailbox.post_notice(notice));
        let running = RunningCache::start_with_board(config, Some(board))?;
        Ok(Self { cache, running })
    }

    /// Gives up the leases, so that no write waits for this worker.
    pub fn leave(self) -> Result<(), PrivateError> {
        Ok(self.running.leave()?)
    }
}

/// Hands each region to this process's `cache`, and through `mailbox` to its forked children.
fn layout(mailbox: Arc<Mailbox>, cache: Arc<Cache>) -> Layout {
    Layout::Private(Box::new(move |region| {
        // If this fails, forked children refuse, and this process need not.
        mailbox.post(&region).ok();
        cache.attach(region);
    }))
}

impl Deref for PrivateCache {
    type Target = Cache;

    fn deref(&self) -> &Cache {
        &self.cache
    }
}

#[cfg(test)]
mod tests {
    use inforce_index::Writer;
    use inforce_protocol::{Incarnation, Moment, Origin};

    use super::*;

    #[test]
    fn the_latest_notice_can_be_read_again_and_again() {
        let mailbox = Mailbox::new().unwrap();
        for notice in ["first", "second"] {
            mailbox.post_notice(notice).unwrap();
            assert_eq!([(); 2].map(|()| mailbox.notice().unwrap()), [notice; 2]);
        }
    }

    #[test]
    fn a_region_that_the_parent_gets_is_posted_for_its_children() {
        let mailbox = Arc::new(Mailbox::new().unwrap());
        let child = Cache::detached().following(Arc::clone(&mailbox));
        let Layout::Private(attach) = layout(mailbox, Cache::detached().into()) else { panic!() };
        let writer = Writer::create(None, Origin(7), Incarnation([1; 16])).unwrap();
        writer.gate().set_deadline(Moment(u64::MAX));
        attach(writer.reader());
        assert_eq!(child.status().unwrap().origin, Origin(7));
    }
}

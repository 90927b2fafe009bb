//! The client that concurrent calls share, so that a burst has one window and one connection.
//!
//! It has no thread: the callers take turns at driving its runtime. It ends with the last of them,
//! so a process that is not writing holds nothing that a fork could break.

use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use inforce_api::client::Client;
use tokio::runtime::Runtime;

/// Calls share a client only if all of these are equal.
#[derive(PartialEq)]
pub(crate) struct Settings {
    pub(crate) urls: Vec<String>,
    pub(crate) token: String,
    pub(crate) authority_pem: Option<Vec<u8>>,
    pub(crate) timeout_ms: u32,
}

pub(crate) struct Shared {
    pub(crate) client: Client,
    pub(crate) runtime: Runtime,
}

/// The clients that one process is using.
struct InUse {
    pid: u32,
    clients: Mutex<Vec<(Settings, Weak<Shared>)>>,
}

/// The client that other calls with these `settings` are using, or else the one that `make` gives.
pub(crate) fn join<E>(
    settings: Settings,
    make: impl FnOnce(&Settings) -> Result<Shared, E>,
) -> Result<Arc<Shared>, E> {
    let mut clients = in_use().clients.lock().unwrap_or_else(PoisonError::into_inner);
    clients.retain(|(_, client)| client.strong_count() > 0);
    let same = |(theirs, client): &(_, Weak<_>)| (*theirs == settings).then(|| client.upgrade())?;
    if let Some(shared) = clients.iter().find_map(same) {
        return Ok(shared);
    }
    let shared = Arc::new(make(&settings)?);
    clients.push((settings, Arc::downgrade(&shared)));
    Ok(shared)
}

/// A forked child starts afresh, since its parent's lock may be held and its connections in use.
fn in_use() -> &'static InUse {
    static LATEST: AtomicPtr<InUse> = AtomicPtr::new(null_mut());
    let pid = std::process::id();
    loop {
        let latest = LATEST.load(SeqCst);
        // SAFETY: it is null or comes from a box that is never freed.
        if let Some(own) = unsafe { latest.as_ref() }.filter(|it| it.pid == pid) {
            return own;
        }
        let fresh = Box::into_raw(Box::new(InUse { pid, clients: Mutex::default() }));
        // A thread that loses this race leaks a few bytes, once.
        _ = LATEST.compare_exchange(latest, fresh, SeqCst, SeqCst);
    }
}

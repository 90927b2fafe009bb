//! A charge: bytes that somebody pays for until the last clone is dropped.

use std::sync::{Arc, Weak};

use axum::body::Bytes;
use inforce_api::{Problem, ProblemKind};
use parking_lot::Mutex;

use super::{Books, Connection, Payer};

tokio::task_local!(static CURRENT: Charge);

/// What one request, or one part of a reply, costs its caller. Work that goes on after the client
/// has hung up keeps a clone.
#[derive(Clone)]
pub struct Charge(Arc<Shared>);

pub(crate) type WeakCharge = Weak<Shared>;

pub(crate) struct Shared {
    connection: Arc<Connection>,
    /// Locked before the books.
    debt: Mutex<Debt>,
}

struct Debt {
    payer: Payer,
    bytes: usize,
}

impl Charge {
    /// The charge of the request that this task is handling, if it is handling one.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Adds `bytes` to the [current](Self::current) charge, for what a route holds besides a body
    /// and a reply. A reply that is a stream keeps the charge until it ends.
    pub fn hold(bytes: usize) -> Result<(), Problem> {
        Self::current().map_or(Ok(()), |charge| charge.grow(bytes))
    }

    /// Who pays.
    pub fn payer(&self) -> Payer {
        self.0.debt.lock().payer.clone()
    }

    pub(super) fn connection(&self) -> Arc<Connection> {
        Arc::clone(&self.0.connection)
    }

    /// Has `payer` pay from now on.
    pub fn transfer(&self, payer: Payer) -> Result<(), Problem> {
        let Shared { connection, debt } = &*self.0;
        let mut debt = debt.lock();
        let mut books = connection.accounts.books.lock();
        books.take(connection, &Debt { payer: payer.clone(), bytes: 0 }, debt.bytes)?;
        books.memory.release(&debt.payer, connection.id, debt.bytes);
        books.places.assign(connection.id, &payer);
        debt.payer = payer;
        Ok(())
    }

    pub(crate) fn new(
        connection: &Arc<Connection>,
        payer: Payer,
        bytes: usize,
    ) -> Result<Self, Problem> {
        let debt = Mutex::new(Debt { payer, bytes: 0 });
        let charge = Self(Arc::new(Shared { connection: Arc::clone(connection), debt }));
        charge.grow(bytes).map(|()| charge)
    }

    /// The charge that `slot` refers to, or else a new one that it refers to from now on.
    pub(crate) fn shared(&self, slot: &mut WeakCharge, bytes: usize) -> Result<Self, Problem> {
        let charge = slot.upgrade().map_or_else(|| self.sibling(bytes), |it| Ok(Self(it)))?;
        *slot = Arc::downgrade(&charge.0);
        Ok(charge)
    }

    /// Another charge to the same payer.
    pub fn sibling(&self, bytes: usize) -> Result<Self, Problem> {
        Self::new(&self.0.connection, self.payer(), bytes)
    }

    pub(crate) fn grow(&self, more: usize) -> Result<(), Problem> {
        let Shared { connection, debt } = &*self.0;
        let mut debt = debt.lock();
        connection.accounts.books.lock().take(connection, &debt, more)?;
        debt.bytes += more;
        Ok(())
    }

    pub(crate) fn shrink(&self, less: usize) {
        self.0.shrink(less);
    }

    /// Runs `handler` with this as the current charge.
    pub fn scope<F: Future>(self, handler: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, handler)
    }

    /// The same for a `job` on a thread of its own.
    pub(crate) fn scope_job<T>(self, job: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self, job)
    }

    /// The same bytes, which keep this charge for as long as they wait in anybody's queue.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        struct Charged {
            bytes: Bytes,
            _charge: Charge,
        }
        impl AsRef<[u8]> for Charged {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Charged { bytes, _charge: self })
    }
}

impl Shared {
    fn shrink(&self, less: usize) {
        let mut debt = self.debt.lock();
        debt.bytes -= less;
        self.connection.accounts.books.lock().memory.release(&debt.payer, self.connection.id, less);
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let bytes = self.debt.get_mut().bytes;
        self.shrink(bytes);
    }
}

impl Books {
    /// Never waits: requests that each held a part and waited for the rest would wait for ever.
    fn take(&mut self, connection: &Connection, debt: &Debt, more: usize) -> Result<(), Problem> {
        let is_open = self.evictions.contains_key(&connection.id);
        if !is_open || !self.memory.has_room(&debt.payer, debt.bytes, more) {
            let detail = "your requests and unread replies take too much memory: finish some first";
            return Err(Problem::new(ProblemKind::Overloaded, detail));
        }
        self.memory.take(&debt.payer, connection.id, more);
        while let Some(victim) = self.memory.victim() {
            self.evict(victim);
        }
        Ok(())
    }
}

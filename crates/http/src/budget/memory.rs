//! Who may hold how many bytes.
//!
//! A caller may hold no more than is left free, which is the dynamic threshold of a switch's shared
//! buffer. So one caller takes at most half of a pool, and a second half of the rest.

use std::cmp::Reverse;

use foldhash::HashMap;

use super::{ConnectionId, Payer};

/// What each caller may hold however full the pool is: enough for a few dozen lock-outs at once.
const RESERVE_BYTES: usize = 256 << 10;

/// A charge that is larger than this leaves a quarter of the pool to those that are not. So no
/// import keeps a revocation out, not even the same caller's.
const SMALL_BYTES: usize = 64 << 10;

/// The bytes that each payer holds.
pub(super) struct Memory {
    pool_bytes: usize,
    held: HashMap<Payer, usize>,
    by_callers: usize,
    by_operators: usize,
    by_strangers: usize,
    /// Strangers can be told apart only by their connections.
    strangers: HashMap<ConnectionId, usize>,
}

impl Memory {
    pub(super) fn new(pool_bytes: usize) -> Self {
        Self {
            pool_bytes,
            held: HashMap::default(),
            by_callers: 0,
            by_operators: 0,
            by_strangers: 0,
            strangers: HashMap::default(),
        }
    }

    /// Whether `payer` may add `more` to a charge of `bytes`. A stranger always may, since a refusal
    /// would be one more reply to hold: see [`victim`](Self::victim).
    pub(super) fn has_room(&self, payer: &Payer, bytes: usize, more: usize) -> bool {
        let taken = match payer {
            Payer::Stranger => return true,
            Payer::Caller(_) | Payer::Connection(_) | Payer::Process(_) => self.by_callers,
            Payer::Operator(_) => self.by_operators,
        };
        let kept_back = if bytes + more > SMALL_BYTES { self.pool_bytes / 4 } else { 0 };
        let free = self.pool_bytes.saturating_sub(taken + more + kept_back);
        self.held.get(payer).unwrap_or(&0) + more <= free.max(RESERVE_BYTES)
    }

    pub(super) fn take(&mut self, payer: &Payer, connection: ConnectionId, bytes: usize) {
        *self.total(payer) += bytes;
        if *payer == Payer::Stranger {
            *self.strangers.entry(connection).or_default() += bytes;
        } else {
            *self.held.entry(payer.clone()).or_default() += bytes;
        }
    }

    pub(super) fn release(&mut self, payer: &Payer, connection: ConnectionId, bytes: usize) {
        let held = match payer {
            Payer::Stranger => self.strangers.get_mut(&connection),
            _ => self.held.get_mut(payer),
        };
        let Some(held) = held else { return };
        *held -= bytes;
        if *held == 0 {
            self.held.remove(payer);
        }
        *self.total(payer) -= bytes;
    }

    /// Writes off what strangers hold on a connection that is being closed.
    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.by_strangers -= self.strangers.remove(&connection).unwrap_or(0);
    }

    /// The connection to close, if strangers hold too much: the oldest of those that hold most. By
    /// age alone, one greedy newcomer would evict everybody who is about to sign in.
    pub(super) fn victim(&self) -> Option<ConnectionId> {
        if self.by_strangers <= self.pool_bytes / 16 {
            return None;
        }
        self.strangers.iter().max_by_key(|&(id, bytes)| (bytes, Reverse(id))).map(|(&id, _)| id)
    }

    fn total(&mut self, payer: &Payer) -> &mut usize {
        match payer {
            Payer::Stranger => &mut self.by_strangers,
            Payer::Caller(_) | Payer::Connection(_) | Payer::Process(_) => &mut self.by_callers,
            Payer::Operator(_) => &mut self.by_operators,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const REQUEST: usize = 8 << 10;

    fn caller(name: impl ToString) -> Payer {
        Payer::Caller(name.to_string().into())
    }

    /// Takes charges of `each` bytes until one is refused, and returns their sum.
    fn fill(memory: &mut Memory, payer: &Payer, each: usize) -> usize {
        let mut sum = 0;
        while memory.has_room(payer, 0, each) {
            memory.take(payer, ConnectionId(0), each);
            sum += each;
        }
        sum
    }

    #[test]
    fn large_charges_leave_room_for_a_burst_of_the_same_callers_small_ones() {
        let mut memory = Memory::new(1_024 * MIB);
        assert_eq!(fill(&mut memory, &caller("ana"), MIB), 384 * MIB);
        assert_eq!(fill(&mut memory, &caller("ana"), REQUEST), 128 * MIB);
        assert_eq!(fill(&mut memory, &caller("ben"), REQUEST), 256 * MIB);
        memory.release(&caller("ana"), ConnectionId(0), 512 * MIB);
        assert_eq!(fill(&mut memory, &caller("cy"), MIB), 256 * MIB);
    }

    #[test]
    fn no_number_of_callers_takes_anothers_reserve_or_the_operators_pool() {
        let mut memory = Memory::new(64 * MIB);
        let taken: usize = (0..100).map(|name| fill(&mut memory, &caller(name), REQUEST)).sum();
        assert!(taken <= 64 * MIB + 100 * RESERVE_BYTES);
        assert_eq!(fill(&mut memory, &caller("okta"), REQUEST), RESERVE_BYTES);
        assert_eq!(fill(&mut memory, &Payer::Operator("root".into()), MIB), 24 * MIB);
    }

    #[test]
    fn strangers_lose_the_oldest_of_the_connections_that_hold_most() {
        let mut memory = Memory::new(64 * MIB);
        for (id, bytes) in [(1, REQUEST), (2, 2 * MIB), (3, 2 * MIB)] {
            assert_eq!(memory.victim(), None);
            memory.take(&Payer::Stranger, ConnectionId(id), bytes);
        }
        assert_eq!(memory.victim(), Some(ConnectionId(2)));
        memory.forget(ConnectionId(2));
        memory.release(&Payer::Stranger, ConnectionId(2), 2 * MIB);
        assert_eq!((memory.victim(), memory.by_strangers), (None, REQUEST + 2 * MIB));
    }
}

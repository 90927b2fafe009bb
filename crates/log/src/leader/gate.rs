//! Holds long and costly commands outside the log, where a lock-out can pass them.
//!
//! A gate has a window, of which each command takes a share. Those that wait are let in by
//! start-time fair queueing, so each sender gets as much of the window as any other.
//!
//! Lock-outs have a line of their own, which goes first. But a large revocation waits in the other,
//! so only a newcomer's lock-out may follow another lock-out while anything waits there.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

/// What a gate lets in at once, in bytes. A longer command goes alone.
/// A cache on a link of 1 MB a second must get this much well within the longest lease.
const WINDOW: usize = 512 << 10;

/// What applying a command may cost, however short it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cost {
    /// As much as its size says.
    Usual,
    /// A millisecond or two. These have a gate of their own, since some are lock-outs.
    Brief,
    /// A search of the state, of up to about 100 ms.
    Search,
    /// As much as the longest command.
    OpenEnded,
}

impl Cost {
    /// How many such commands the leader lets into the log at once, from all nodes together.
    const fn at_once(self) -> usize {
        match self {
            Self::Usual => WINDOW,
            Self::Brief => 64,
            Self::Search => 4,
            Self::OpenEnded => 1,
        }
    }
}

/// What the leader is told of a command that may cost more than its size says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// What it may cost.
    pub cost: Cost,
    /// Whose it is.
    pub sender: String,
    /// Whether it goes before the costly commands that lock nobody out.
    pub is_lock_out: bool,
}

/// Clones share their window.
#[derive(Clone, Default)]
pub(super) struct Gate(Arc<Mutex<Lines>>);

#[derive(Default)]
struct Lines {
    taken: usize,
    lock_outs: Line,
    others: Line,
    /// Whether the last to be let in was a lock-out that has passed one of the others.
    are_others_due: bool,
}

/// Its time is virtual, and passes by the shares that are let in.
#[derive(Default)]
struct Line {
    now: u64,
    arrivals: u64,
    /// When each sender's next command may start. Long commands count as those of one sender.
    next_start: HashMap<Option<String>, u64>,
    waiting: BTreeMap<Ticket, Waiter>,
}

/// A place in a line, which is in the order of these fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    start: u64,
    /// Whether its sender has had a turn in this round or the last. If not, they are a newcomer.
    is_regular: bool,
    arrival: u64,
}

struct Waiter {
    share: usize,
    wake: oneshot::Sender<Permit>,
}

/// A share of the window, until it is dropped.
pub(super) struct Permit {
    gate: Gate,
    share: usize,
}

impl Permit {
    /// Lets nothing more in until this is dropped.
    pub(super) fn close_gate(&mut self) {
        self.gate.0.lock().taken += WINDOW - self.share;
        self.share = WINDOW;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.gate.0.lock().taken -= self.share;
        self.gate.let_in();
    }
}

impl Gate {
    /// Joins the line with a command of this many `bytes`. A long one has no `claim`.
    pub(super) fn enter(
        &self,
        bytes: usize,
        cost: Cost,
        claim: Option<&Claim>,
    ) -> oneshot::Receiver<Permit> {
        let share = bytes.clamp(WINDOW / cost.at_once(), WINDOW);
        let (wake, room) = oneshot::channel();
        let mut lines = self.0.lock();
        let is_lock_out = claim.is_some_and(|it| it.is_lock_out);
        let line = if is_lock_out { &mut lines.lock_outs } else { &mut lines.others };
        line.push(claim.map(|it| it.sender.clone()), Waiter { share, wake });
        drop(lines);
        self.let_in();
        room
    }

    fn let_in(&self) {
        // The lock is free meanwhile, since a room that nobody takes is dropped here.
        let next = || self.0.lock().pop();
        while let Some(Waiter { share, wake }) = next() {
            _ = wake.send(Permit { gate: self.clone(), share });
        }
    }
}

impl Lines {
    /// Whoever is next, if there is room for them.
    fn pop(&mut self) -> Option<Waiter> {
        let do_others_wait = self.others.first().is_some();
        let must_yield = do_others_wait && self.are_others_due;
        let is_lock_out =
            self.lock_outs.first().is_some_and(|(it, _)| !(it.is_regular && must_yield));
        let line = if is_lock_out { &mut self.lock_outs } else { &mut self.others };
        let share = line.first().map(|(_, it)| it.share).filter(|it| self.taken + it <= WINDOW)?;
        self.taken += share;
        self.are_others_due = is_lock_out && do_others_wait;
        let (ticket, waiter) = line.waiting.pop_first()?;
        line.now = ticket.start;
        Some(waiter)
    }
}

impl Line {
    fn push(&mut self, sender: Option<String>, waiter: Waiter) {
        if self.next_start.len() == self.next_start.capacity() {
            self.next_start.retain(|_, start| *start >= self.now);
        }
        let due = self.next_start.get(&sender).copied().filter(|&it| it >= self.now);
        let start = due.unwrap_or(self.now);
        self.next_start.insert(sender, start + waiter.share as u64);
        self.arrivals += 1;
        let ticket = Ticket { start, is_regular: due.is_some(), arrival: self.arrivals };
        self.waiting.insert(ticket, waiter);
    }

    /// The first that has not given up.
    fn first(&mut self) -> Option<(&Ticket, &Waiter)> {
        while self.waiting.first_key_value()?.1.wake.is_closed() {
            self.waiting.pop_first();
        }
        self.waiting.first_key_value()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Entered = oneshot::Receiver<Permit>;

    fn short(gate: &Gate, sender: &str, cost: Cost, is_lock_out: bool) -> Entered {
        gate.enter(100, cost, Some(&Claim { cost, sender: sender.into(), is_lock_out }))
    }

    fn long(gate: &Gate) -> Entered {
        gate.enter(5 << 20, Cost::Usual, None)
    }

    /// The names of those that are let in together, turn by turn, once `first` has left.
    fn turns(first: Entered, mut waiting: Vec<(&str, Entered)>) -> Vec<String> {
        drop(first);
        let mut turns = Vec::new();
        while !waiting.is_empty() {
            let inside = Vec::from_iter(waiting.extract_if(.., |(_, it)| !it.is_empty()));
            assert!(!inside.is_empty(), "the gate is stuck");
            turns.push(inside.iter().map(|(name, _)| *name).collect());
        }
        turns
    }

    #[test]
    fn the_costly_commands_of_all_senders_together_take_one_window() {
        for (cost, at_once) in [(Cost::OpenEnded, 1), (Cost::Search, 4), (Cost::Brief, 64)] {
            let gate = Gate::default();
            let enter = |sender: usize| short(&gate, &sender.to_string(), cost, sender < 50);
            let entered = Vec::from_iter((0..100).map(enter));
            assert_eq!(entered.iter().filter(|it| !it.is_empty()).count(), at_once);
        }
    }

    #[test]
    fn lock_outs_go_first_and_then_senders_take_turns_with_the_long_commands() {
        let gate = Gate::default();
        let first = long(&gate);
        let enter = |name| match name {
            "long" => (name, long(&gate)),
            _ => (name, short(&gate, name, Cost::OpenEnded, name == "lock-out")),
        };
        let waiting = ["long", "long", "long", "a", "a", "a", "b", "lock-out"].map(enter);
        let expected = ["lock-out", "a", "b", "long", "a", "long", "a", "long"];
        assert_eq!(turns(first, waiting.into()), expected);
    }

    #[test]
    fn one_senders_flood_of_lock_outs_does_not_hold_up_anothers() {
        let gate = Gate::default();
        let first = long(&gate);
        let senders = ["flood"; 1_000].into_iter().chain(["root"]);
        let waiting = senders.map(|it| (it, short(&gate, it, Cost::Brief, true)));
        assert!(turns(first, waiting.collect())[0].contains("root"));
    }

    #[test]
    fn a_stream_of_lock_outs_leaves_every_other_turn_to_the_rest() {
        let gate = Gate::default();
        let first = short(&gate, "flood", Cost::OpenEnded, true);
        let enter = |name| match name {
            "long" => (name, long(&gate)),
            _ => (name, short(&gate, name, Cost::OpenEnded, true)),
        };
        let waiting = ["flood", "flood", "flood", "flood", "long", "long"].map(enter);
        let expected = ["flood", "long", "flood", "long", "flood", "flood"];
        assert_eq!(turns(first, waiting.into()), expected);
    }

    #[test]
    fn a_newcomers_lock_out_passes_all_who_have_had_a_turn() {
        let gate = Gate::default();
        let lock_out = |name| (name, short(&gate, name, Cost::OpenEnded, true));
        let first_round = ["a", "b", "c"].map(lock_out);
        let (_, first) = lock_out("a");
        let mut waiting = Vec::from(["b", "c"].map(lock_out));
        drop(first_round);
        waiting.extend([("long", long(&gate)), lock_out("x"), lock_out("y")]);
        assert_eq!(turns(first, waiting), ["x", "y", "long", "b", "c"]);
    }

    /// The leader cannot tell beforehand which of them will be slow to apply.
    #[test]
    #[should_panic(expected = "it waits for 20 costly commands")]
    fn known_issue_a_costly_lock_out_waits_for_one_of_each_other_caller() {
        let gate = Gate::default();
        let first = long(&gate);
        let callers = Vec::from_iter((0..20).map(|n| n.to_string()));
        let senders = callers.iter().map(String::as_str).chain(["root"]);
        let waiting = senders.map(|it| (it, short(&gate, it, Cost::OpenEnded, true)));
        let ahead = turns(first, waiting.collect()).iter().position(|it| it == "root").unwrap();
        assert!(ahead <= 1, "it waits for {ahead} costly commands");
    }

    #[test]
    fn those_who_give_up_leave_the_whole_window_behind() {
        let gate = Gate::default();
        let first = long(&gate);
        (0..100_000).for_each(|_| drop(short(&gate, "a", Cost::Search, true)));
        assert_eq!(turns(first, vec![("long", long(&gate))]), ["long"]);
    }
}

//! One process's proofs of one region, shared by its threads (Q6c, Q6e, Q7).
//!
//! A proof serves every check that began before its nonce was drawn, and every state from the one
//! that it was held against on. So all that is kept of finished proofs is the moment of the latest
//! draw, and a check needs to remember only when it began. Both are readings of this machine's own
//! clock, which serves here only to put two events of one run in order, as even a stopped clock does.
//!
//! Each proof that is under way has a socket of its own, so the thread that waits for it is woken by
//! the replies themselves, and by no other thread. There is no thread here: whichever call needs a
//! proof reads the replies, and sends the hedge. A forked child starts afresh.

use std::net::UdpSocket;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use inforce_protocol::Moment;
use inforce_protocol::proof::{Contacts, Thinning};

use super::line::Line;
use super::table;
use crate::boottime;
use crate::region::mapping::UnforkedFlag;
use crate::region::{Region, os};

/// The most proofs that are under way at once. Further checks gather, and share the next.
const LINES: usize = 16;

/// How long a machine that was silent is asked only in a hedge.
const SHUN_FOR: Duration = Duration::from_secs(1);

/// A line may be taken from a proof that nobody has attended to for this long after that was due.
const ABANDONED_AFTER: Duration = Duration::from_millis(10);

/// How long a reply's thinning counts for more than the one in the region.
const TOLD_FOR: Duration = Duration::from_secs(1);

/// How soon to look again at a proof whose replies another thread is reading.
const SOON: Duration = Duration::from_micros(100);

/// How far a check is with its proof.
#[derive(Clone, Debug)]
pub(crate) enum Progress {
    Proved,
    UnderWay(Readiness),
    /// Only a round can be counted on, though late replies may still do.
    Stuck,
    /// There is nobody to ask, or nobody who has room for this check.
    Impossible,
}

/// When an event loop should next attempt a check whose proof is under way.
#[derive(Clone, Debug)]
pub struct Readiness {
    /// Once this is readable. Other checks may wait for it too, and only the handle may read from it.
    pub socket: Option<Arc<UdpSocket>>,
    /// Or after this long, whichever comes first.
    pub within: Duration,
}

#[derive(Default)]
pub(crate) struct Prover(ArcSwapOption<Lines>);

struct Lines {
    unforked: UnforkedFlag,
    /// The latest draw of a proof that is complete.
    proved: AtomicU64,
    completed: AtomicU64,
    /// The draw of each line's last proof. It changes only under that line's lock.
    drawn: [AtomicU64; LINES],
    lines: [Mutex<Line>; LINES],
    /// The ticket of the last machine that was silent, and until when that matters.
    shunned: [AtomicU64; 2],
    /// The thinning in the last replies, and until when that is newer than what the agent has heard.
    told: [AtomicU64; 2],
    /// While no reply comes at all, the line of the latest proof. Datagrams may be blocked, or the
    /// machines swamped. Otherwise it is [`LINES`].
    unanswered: AtomicUsize,
}

impl Prover {
    /// Takes the proof for a check that began `since` as far as it can. It blocks for up to `patience`,
    /// but only while the proof is under way. Load the position after this has said that it is proved.
    pub(crate) fn advance(&self, region: &Region, since: Moment, patience: Duration) -> Progress {
        let current = self.0.load();
        match current.as_deref().filter(|it| it.unforked.is_raised()) {
            Some(lines) => lines.advance(region, since, patience),
            None if table::read(region).are_useless() => Progress::Impossible,
            None => {
                let Some(fresh) = Lines::new() else { return Progress::Impossible };
                // A parent's locks may be held, and its descriptors' numbers may have been used again.
                std::mem::forget(current.clone());
                self.0.compare_and_swap(&current, Some(Arc::new(fresh)));
                self.advance(region, since, patience)
            }
        }
    }

    /// How many proofs this process has completed.
    pub(crate) fn completed(&self) -> u64 {
        self.0.load().as_ref().map_or(0, |it| it.completed.load(Relaxed))
    }
}

impl Lines {
    fn new() -> Option<Self> {
        Some(Self {
            unforked: UnforkedFlag::new().ok().inspect(UnforkedFlag::raise)?,
            proved: AtomicU64::new(0),
            completed: AtomicU64::new(0),
            drawn: Default::default(),
            lines: Default::default(),
            shunned: Default::default(),
            told: Default::default(),
            unanswered: AtomicUsize::new(LINES),
        })
    }

    fn advance(&self, region: &Region, since: Moment, patience: Duration) -> Progress {
        if self.has_proved(since) {
            return Progress::Proved;
        }
        let drawn = self.drawn.iter().map(|it| it.load(Relaxed)).zip(0..);
        if let Some((_, index)) = drawn.clone().filter(|&(drawn, _)| drawn > since.0).min() {
            return self.follow(region, index, since, patience);
        }
        self.begin(region, since).unwrap_or_else(|| {
            // The newest proof, once it is complete, frees every line.
            let (_, newest) = drawn.max().expect("there are lines");
            match self.follow(region, newest, since, patience) {
                Progress::Stuck if self.is_failing() => Progress::Stuck,
                under_way @ Progress::UnderWay(_) => under_way,
                _ => self.begin(region, since).unwrap_or(Progress::Stuck),
            }
        })
    }

    /// Q6c: a reading that is no later may have been taken before the check began.
    fn has_proved(&self, since: Moment) -> bool {
        self.proved.load(Acquire) > since.0
    }

    /// Begins a proof, unless every line has one under way.
    fn begin(&self, region: &Region, since: Moment) -> Option<Progress> {
        let contacts = table::read(region);
        if contacts.are_useless() {
            return Some(Progress::Impossible);
        }
        let now = boottime();
        let thinning = self.thinning(region, &contacts, now);
        if !thinning.admits(since) {
            return Some(Progress::Impossible);
        }
        let is_spent = |index: usize| self.drawn[index].load(Relaxed) <= self.proved.load(Relaxed);
        let claim = |index: usize| {
            let mut line = self.lines[index].try_lock().ok()?;
            // Nobody may be waiting for this one, so its replies may have come long ago.
            let is_abandoned = !is_spent(index) && now >= line.due + ABANDONED_AFTER;
            if is_abandoned && line.hear(region) {
                self.complete(index, &line);
            }
            (is_abandoned || is_spent(index)).then_some((index, line))
        };
        let (index, mut line) = (0..LINES).find_map(claim)?;
        let [ticket, until] = self.shunned.each_ref().map(|it| it.load(Relaxed));
        let shunned = if now.0 < until { ticket } else { 0 };
        let Some(drawn) = line.begin(region, &contacts, shunned, thinning) else {
            return Some(Progress::Impossible);
        };
        self.drawn[index].store(drawn.0, Relaxed);
        if self.is_failing() {
            self.unanswered.store(index, Relaxed);
        }
        Some(self.under_way(&line))
    }

    /// What share of its checks this process may put to the machines.
    fn thinning(&self, region: &Region, contacts: &Contacts, now: Moment) -> Thinning {
        let index = self.unanswered.load(Relaxed);
        if let Some(mut line) = self.lines.get(index).and_then(|it| it.try_lock().ok()) {
            match line.hear(region) {
                true => self.complete(index, &line),
                false => self.note_replies(&line),
            }
        }
        let [told, until] = self.told.each_ref().map(|it| it.load(Relaxed));
        let known = if now.0 < until { Thinning::of(told as u8) } else { contacts.thinning() };
        if self.is_failing() { known.max(Thinning::AFTER_SILENCE) } else { known }
    }

    fn is_failing(&self) -> bool {
        self.unanswered.load(Relaxed) < LINES
    }

    fn note_replies(&self, line: &Line) {
        if let Some(thinning) = line.told() {
            self.told[0].store(thinning.get().into(), Relaxed);
            self.told[1].store((boottime() + TOLD_FOR).0, Relaxed);
            self.unanswered.store(LINES, Relaxed);
        }
    }

    /// Reads the replies on one line, and waits for them if it has the `patience`.
    fn follow(&self, region: &Region, index: usize, since: Moment, patience: Duration) -> Progress {
        let Some(mut line) = self.lock(index, patience) else {
            return Progress::UnderWay(Readiness { socket: None, within: SOON });
        };
        let end = boottime() + patience;
        loop {
            if self.has_proved(since) {
                return Progress::Proved;
            }
            let left = line.next_look().min(end).since(boottime());
            let is_awaited = !line.is_answered() && !self.is_failing();
            if let Some(socket) = line.socket().filter(|_| is_awaited && !left.is_zero()) {
                os::await_datagram(socket, left);
            }
            if line.hear(region) {
                self.complete(index, &line);
                return if self.has_proved(since) { Progress::Proved } else { Progress::Stuck };
            }
            if !line.hedge_if_due(region) {
                match line.has_heard() {
                    true => self.note_replies(&line),
                    false => self.unanswered.store(index, Relaxed),
                }
                return Progress::Stuck;
            }
            if boottime() >= end || self.is_failing() {
                return self.under_way(&line);
            }
        }
    }

    fn lock(&self, index: usize, patience: Duration) -> Option<MutexGuard<'_, Line>> {
        match patience {
            Duration::ZERO => self.lines[index].try_lock().ok(),
            _ => Some(self.lines[index].lock().unwrap_or_else(PoisonError::into_inner)),
        }
    }

    fn complete(&self, index: usize, line: &Line) {
        let drawn = self.drawn[index].load(Relaxed);
        if self.proved.fetch_max(drawn, AcqRel) < drawn {
            self.completed.fetch_add(1, Relaxed);
        }
        self.note_replies(line);
        if let Some(ticket) = line.laggard() {
            self.shunned[0].store(ticket, Relaxed);
            self.shunned[1].store((boottime() + SHUN_FOR).0, Relaxed);
        }
    }

    /// While proofs fail, no check waits for one before it calls for a round.
    fn under_way(&self, line: &Line) -> Progress {
        if self.is_failing() {
            return Progress::Stuck;
        }
        let socket = line.socket().cloned();
        Progress::UnderWay(Readiness { socket, within: line.next_look().since(boottime()) })
    }
}

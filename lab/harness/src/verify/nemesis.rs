//! The nemesis: lanes of faults side by side, on nodes, sites, servers, workers and scopes.
//!
//! Each lane draws its faults without replacement, so that every kind comes up once before any
//! comes up again. A lane injects one at a time, which keeps the nodes within the fault assumption.

mod active_fault;
mod links;
mod nodes;
mod scopes;
mod servers;
mod sites;
mod upgrade;

use std::{ops::Range, time::Duration};

use anyhow::Result;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use self::links::Links;
use self::nodes::stages::Backup;
pub(super) use self::nodes::stages::rehearse;
use crate::binaries::Build;
use crate::verify::{flags::Args, testbed::Testbed};

const POLL: Duration = Duration::from_millis(20);

/// Gives the backups that it has taken.
pub(super) async fn run(testbed: &Testbed, seed: u64, args: &Args) -> Result<Vec<Backup>> {
    let only = args.only.as_str();
    let stores_to_scope = args.scopes.then_some(args.load.stores);
    let links = Links::new(&testbed.network);
    let until = Instant::now() + args.duration;
    let rescoping = stores_to_scope.map(|_| Mutex::new(()));
    let lane = |number: u64| {
        let random = StdRng::seed_from_u64(seed ^ (number << 60));
        Lane { testbed, links: &links, random, only, until, rescoping: rescoping.as_ref() }
    };
    if args.upgrade_from.is_some() {
        upgrade::run(lane(1), lane(2), &Build::find(args.binary.as_deref())?.inforce).await?;
        return Ok(Vec::new());
    }
    let (backups, ..) = tokio::try_join!(
        nodes::lane(lane(1), args),
        servers::lane(lane(2)),
        servers::worker_lane(lane(3)),
        sites::lane(lane(4)),
        scopes::lane(lane(5), stores_to_scope)
    )?;
    tokio::time::sleep_until(until).await;
    Ok(backups)
}

struct Lane<'a> {
    testbed: &'a Testbed,
    links: &'a Links<'a>,
    random: StdRng,
    only: &'a str,
    until: Instant,
    /// Held to change a server's scope, and by whoever relies on its checkpoint. None if scopes stay.
    rescoping: Option<&'a Mutex<()>>,
}

/// A fault's name, and what to do.
type Card<T> = (&'static str, T);

fn card<T: Copy>(deck: &[Card<T>], name: &str) -> T {
    deck.iter().find(|it| it.0 == name).expect("the deck has that card").1
}

impl<'a> Lane<'a> {
    async fn lock_scopes(&self) -> Option<MutexGuard<'a, ()>> {
        Some(self.rescoping?.lock().await)
    }

    /// The next fault, or none when time is up. `hand` holds those not yet dealt from `deck`.
    fn deal<T: Copy>(&mut self, deck: &[Card<T>], hand: &mut Vec<Card<T>>) -> Option<Card<T>> {
        if hand.is_empty() {
            hand.extend(deck.iter().filter(|(name, _)| name.contains(self.only)));
            hand.shuffle(&mut self.random);
        }
        hand.pop().filter(|_| Instant::now() < self.until)
    }

    fn some_time(&mut self, milliseconds: Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(milliseconds))
    }

    async fn pause(&mut self, milliseconds: Range<u64>) {
        sleep(self.some_time(milliseconds)).await;
    }
}

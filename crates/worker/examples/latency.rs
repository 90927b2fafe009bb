//! Times checks that arrive at a steady rate: `latency CACHE THREADS CHECKS_PER_SECOND SECONDS`.
//!
//! Ana must be allowed to read `ward/4`, and Bo must not. With a rate of 0, no thread ever rests.

use std::thread;
use std::time::{Duration, Instant};

use inforce_worker::Cache;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [threads, rate, seconds] = [1, 2, 3].map(|nth| args[nth].parse::<u32>().expect("a number"));
    let cache = &Cache::open(&args[0]);
    let gap = Duration::from_secs(threads.into()).checked_div(rate).unwrap_or_default();
    let end = Instant::now() + Duration::from_secs(seconds.into());
    let mut times = thread::scope(|scope| {
        let start = |seed| scope.spawn(move || check_until(cache, seed, gap, end));
        let running = Vec::from_iter((0..threads).map(start));
        Vec::from_iter(running.into_iter().flat_map(|it| it.join().expect("right answers")))
    });
    times.sort_unstable();
    let [median, p99, p999] = [500, 990, 999].map(|nth| times[times.len() * nth / 1_000]);
    let rate = times.len() / seconds as usize;
    println!("{rate} checks/s, median {median:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}");
}

/// Makes checks at random times that are a `gap` apart on average, and returns how long each took.
fn check_until(cache: &Cache, seed: u32, gap: Duration, end: Instant) -> Vec<Duration> {
    let mut random = StdRng::seed_from_u64(seed.into());
    let mut times = Vec::new();
    let mut due = Instant::now();
    while Instant::now() < end {
        due += gap.mul_f64(-(1.0 - random.random::<f64>()).ln());
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let subject = if random.random() { "ana" } else { "bo" };
        let began = Instant::now();
        let decision = cache.check(subject, "read", "ward/4").expect("a current cache");
        times.push(began.elapsed());
        assert_eq!(decision.allowed, subject == "ana");
    }
    times
}

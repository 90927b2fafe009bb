//! The baseline for each SDK's overhead: the conformance drivers' `time` command in plain Rust.

use std::hint::black_box;
use std::time::Instant;

use inforce_worker::Cache;

fn main() {
    let cache = Cache::open(std::env::args_os().nth(1).expect("the path of a cache"));
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let words: Vec<&str> = line.split('\t').collect();
        let rounds: u32 = words[1].parse().expect("a number of rounds");
        let (questions, _) = words[2..].as_chunks();
        let started = Instant::now();
        let mut allowed = 0;
        for _ in 0..rounds {
            for &[subject, action, resource] in black_box(questions) {
                let decision = cache.check(subject, action, resource).expect("a current cache");
                allowed += u32::from(decision.allowed);
            }
        }
        println!("{allowed} {}", started.elapsed().as_nanos());
    }
}

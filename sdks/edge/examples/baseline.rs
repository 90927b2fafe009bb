//! The baseline for each SDK's overhead: the conformance drivers' `time` and `requests` in plain Rust.

use std::hint::black_box;
use std::time::Instant;

use inforce_worker::{Cache, CheckError, Demand, Proof, Question};

fn main() {
    let cache = Cache::open(std::env::args_os().nth(1).expect("the path of a cache"));
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let words: Vec<&str> = line.split('\t').collect();
        let rounds: u32 = words[1].parse().expect("a number of rounds");
        let (questions, _) = words[2..].as_chunks();
        let started = Instant::now();
        let mut allowed = 0;
        for _ in 0..rounds {
            let proof = (words[0] == "requests").then(|| cache.prove());
            for &[subject, action, resource] in black_box(questions) {
                let decision = match &proof {
                    Some(proof) => {
                        in_request(&cache, proof, Question::new(subject, action, resource))
                    }
                    None => cache.check(subject, action, resource).map(|it| it.allowed),
                };
                allowed += u32::from(decision.expect("a current cache"));
            }
        }
        println!("{allowed} {}", started.elapsed().as_nanos());
    }
}

fn in_request(cache: &Cache, proof: &Proof, question: Question) -> Result<bool, CheckError> {
    let mut allowed = [false];
    cache.conclude(&[question], &mut allowed, Demand::default(), &mut proof.began())?;
    Ok(allowed[0])
}

//! Times plans for the ward records' store `ehr`: `plans CACHE USER...`, taking the users in turn.
//!
//! It prints the median and the p99 of a plan in nanoseconds, and then those of a check with a link.

use std::hint::black_box;
use std::time::Instant;

use inforce_worker::filter::{Column, Columns};
use inforce_worker::{Cache, Demand, FilterQuestion, Given, Question, Scope};

const ROUNDS: usize = 5_000;

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let cache = Cache::open(&args[0]);
    let columns = &Columns::from([("ward".into(), Column::link("ward"))]);
    let scope = Some(Scope::new("ehr"));
    let mut given = Given::default();
    given.links.add("chart:17#ward", ["ward:4"]);

    let plans = time(&args[1..], |subject| {
        let question =
            FilterQuestion { subject, action: "can_read", kind: "chart", columns, scope };
        black_box(cache.plan(&question, Demand::default()).expect("a current cache"));
    });
    let checks = time(&args[1..], |subject| {
        let scope = Some(Scope { given: Some(&given), ..Scope::new("ehr") });
        let question = Question { subject, action: "can_read", resource: "chart:17", scope };
        black_box(cache.ask(question, Demand::default()).expect("a current cache").allowed);
    });
    println!("{plans} {checks}");
}

fn time(users: &[String], ask: impl Fn(&str)) -> String {
    let mut times = Vec::from_iter(users.iter().cycle().take(ROUNDS).map(|user| {
        let began = Instant::now();
        ask(user);
        began.elapsed().as_nanos()
    }));
    times.sort_unstable();
    format!("{} {}", times[ROUNDS / 2], times[ROUNDS * 99 / 100])
}

//! What a node's state costs at full size, with no log and no network around it.
//!
//! `cargo bench -p inforce-ledger --bench full_size -- [GRANTS]`

use std::io::{BufReader, BufWriter, Seek};
use std::time::{Duration, Instant};

use inforce_api::{HoldersQuery, MAX_CHANGES, NameKind, NamesQuery, PageSize, PermissionsQuery};
use inforce_ledger::{Ledger, Op, Outcome, Request, Triple};
use rand::prelude::*;

const ACTIONS: [&str; 4] = ["read", "write", "prescribe", "discharge"];

/// An hour of requests at 500 a second.
const SINGLES: usize = 1_800_000;

type Row = (String, &'static str, String);

struct Bench {
    ledger: Ledger,
    random: SmallRng,
    grants: usize,
}

fn main() {
    let grants = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(60_000_000);
    let mut bench = Bench { ledger: Ledger::new().unwrap(), random: rand::make_rng(), grants };
    bench.import();
    bench.receipts();
    bench.lopsided();
    bench.questions();
    bench.new_names();
    bench.snapshot();
}

impl Bench {
    /// The worst order for the index: each batch touches as many subjects as it has rows.
    fn import(&mut self) {
        let batches = (0..self.grants / MAX_CHANGES).map(|_| {
            let rows: Vec<_> = (0..MAX_CHANGES).map(|_| self.row()).collect();
            self.send(rows.iter().map(grant).collect())
        });
        report("import 250,000 in random order", batches.collect());
        self.singles("one grant or revocation", SINGLES, Self::row);
    }

    /// The log waits only for the baseline. The receipt is worked out while the request applies.
    fn receipts(&mut self) {
        for (size, rounds) in [(1, 10_000), (20_000, 20)] {
            let mut times = [(); 3].map(|()| Vec::new());
            for _ in 0..rounds {
                let rows: Vec<_> = (0..size).map(|_| self.row()).collect();
                let above: Vec<_> = rows.iter().map(|row| [units(&row.0), units(&row.2)]).collect();
                let links = rows.iter().zip(&above).flat_map(|(row, above)| links(row, above));
                self.send(rows.iter().map(grant).chain(links).collect());
                let changes: Vec<_> = rows.iter().map(revoke).collect();
                let mut baseline = None;
                times[0].push(timed(|| baseline = Some(self.ledger.baseline(&changes))));
                times[1].push(self.send(changes.clone()));
                times[2].push(timed(|| baseline.unwrap().receipt(&changes, 0)));
            }
            for (what, times) in ["baseline", "apply", "receipt"].into_iter().zip(times) {
                report(&format!("revoke {size}, under 3 groups and 3 parents: {what}"), times);
            }
        }
    }

    fn lopsided(&mut self) {
        let of_the_robot = |bench: &mut Self| ("robot".into(), "read", bench.row().2);
        let of_the_canteen = |bench: &mut Self| (bench.row().0, "read", "canteen".into());
        for _ in 0..6 {
            for row in [of_the_robot, of_the_canteen] {
                let rows: Vec<Row> = (0..MAX_CHANGES).map(|_| row(self)).collect();
                self.send(rows.iter().map(grant).collect());
            }
        }
        self.singles("the same, of a subject that holds most resources", 100_000, of_the_robot);
        self.singles("the same, on a resource that a third of all hold", 100_000, of_the_canteen);
    }

    fn questions(&mut self) {
        let (pin, limit) = (self.ledger.pin(), PageSize::default());
        let (subject, _, resource) = self.row();
        for subject in [&subject, "robot"].map(|name| name.parse().unwrap()) {
            let query = PermissionsQuery { subject, action: None, after: None, limit };
            repeat(&format!("permissions of {}", query.subject), || pin.permissions(&query));
        }
        for resource in [&resource, "canteen"].map(|name| name.parse().unwrap()) {
            let query = HoldersQuery { resource, action: None, after: None, limit };
            repeat(&format!("holders of {}", query.resource), || pin.holders(&query));
        }
        // The first of all these searches also builds the cache.
        for (prefix, contains) in [("account:00012", ""), ("", "123456"), ("", "COUNT")] {
            let (kind, prefix, contains) = (NameKind::Subject, prefix.into(), contains.into());
            let query = NamesQuery { kind, prefix, contains, after: None, limit };
            repeat(&format!("subjects {}*{}", query.prefix, query.contains), || pin.names(&query));
        }
    }

    fn new_names(&mut self) {
        let batches = (0..500).map(|round| {
            let visit = |n| (format!("visitor:{round}-{n}"), "read", format!("pass:{round}-{n}"));
            let rows: Vec<_> = (0..10_000).map(visit).collect();
            self.send(rows.iter().map(grant).collect())
                + self.send(rows.iter().map(revoke).collect())
        });
        report("10,000 new pairs of names come and go, 500 times", batches.collect());
    }

    fn snapshot(&mut self) {
        repeat("pin", || self.ledger.pin());
        let mut file = tempfile::tempfile().unwrap();
        let write = timed(|| self.ledger.snapshot().write(BufWriter::new(&file)).unwrap());
        let megabytes = file.stream_position().unwrap() / 1_000_000;
        report(&format!("write a snapshot of {megabytes} MB"), vec![write]);
        let export = timed(|| self.ledger.pin().each_grant(|_, _, _| Ok::<_, ()>(())));
        report("spell out every grant", vec![export]);
        file.rewind().unwrap();
        self.ledger = Ledger::new().unwrap();
        let restore = timed(|| self.ledger = Ledger::restore(BufReader::new(file)).unwrap());
        report("restore the snapshot", vec![restore]);
    }

    fn singles(&mut self, what: &str, count: usize, row: impl Fn(&mut Self) -> Row) {
        let pairs = (0..count / 2).flat_map(|_| {
            let row = row(self);
            [self.send(vec![grant(&row)]), self.send(vec![revoke(&row)])]
        });
        report(what, pairs.collect());
    }

    fn row(&mut self) -> Row {
        let subject = self.random.random_range(0..self.grants / 20);
        let resource = self.random.random_range(0..self.grants / 60);
        let action = ACTIONS.choose(&mut self.random).unwrap();
        (format!("account:{subject:012}"), action, format!("chart:{resource:014}"))
    }

    /// Times all that a node does with an entry's bytes.
    fn send(&mut self, changes: Vec<Op>) -> Duration {
        let position = self.ledger.position().next();
        let id = &position.to_string();
        let entry =
            Request { id, actor: "", reason: None, preconditions: vec![], changes }.encode();
        timed(|| {
            let applied = self.ledger.apply(position, 0, &Request::decode(&entry).unwrap());
            assert_eq!(applied.unwrap().0, Outcome::Applied);
        })
    }
}

fn grant((subject, action, resource): &Row) -> Op<'_> {
    Op::Grant { grant: Triple { subject, action, resource }, expires_unix_ms: None }
}

fn revoke((subject, action, resource): &Row) -> Op<'_> {
    Op::Revoke { grant: Triple { subject, action, resource } }
}

/// The team, department and hospital of a name that ends in digits.
fn units(name: &str) -> [String; 3] {
    [3, 2, 1].map(|digits| format!("unit:{}", &name[name.len() - digits..]))
}

fn links<'a>(row: &'a Row, [groups, parents]: &'a [[String; 3]; 2]) -> Vec<Op<'a>> {
    let chain = |start, above: &'a [String; 3]| std::iter::once(start).chain(above).zip(above);
    let joins = chain(&row.0, groups).map(|(subject, group)| Op::Join { subject, group });
    let moves = chain(&row.2, parents).map(|(resource, parent)| Op::SetParent { resource, parent });
    joins.chain(moves).collect()
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let start = Instant::now();
    std::hint::black_box(work());
    start.elapsed()
}

fn repeat<T>(what: &str, work: impl Fn() -> T) {
    report(what, (0..5).map(|_| timed(&work)).collect());
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap().trim();
    println!("{what:<52} p50 {p50:>8.1?}  p99 {p99:>8.1?}  max {max:>8.1?}  {resident} resident");
}

//! The cases of `bench writes` that time small writes and expiries beside a large or costly request.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use inforce_api::Timestamp;
use tokio::time::{Instant, sleep, sleep_until};

use super::Args;
use super::sender::{Fact, Sender, request};
use super::singles::open_loop;
use crate::bench::histogram::exact_quantile;
use crate::bench::rows::{Figure, Report};

const WRITE_GAP: Duration = Duration::from_millis(2);
const EXPIRY_GAP: Duration = Duration::from_millis(20);

/// The grants that are set to expire: enough for 10 s.
const EXPIRIES: u32 = 500;

/// The time for setting them.
const LEAD: Duration = Duration::from_secs(1);

/// A request leaves work behind, so the small writes go on for this long after it.
const AFTERMATH: Duration = Duration::from_millis(500);

const SAMPLES: usize = 200;
const OFFBOARDED: usize = 10;

pub(super) async fn large_requests(
    senders: [&Sender; 2],
    args: &Args,
    report: &mut Report<'_>,
) -> Result<()> {
    let facts = || (0..args.changes).map(|number| Fact("large", number));
    for (kind, is_granted) in [("grants", true), ("revocations", false)] {
        let body = request(facts().map(|it| it.change(is_granted)));
        let figures = beside(senders, kind, vec![body]).await?;
        let samples = facts().step_by(args.changes.div_ceil(SAMPLES).max(1));
        senders[0].verify(samples, is_granted).await?;
        report.add(format!("beside {} {kind} in one request", args.changes), figures);
    }
    Ok(())
}

/// Each `revoke_all` searches every group above its subject for a lock-out to keep.
pub(super) async fn offboardings(
    senders @ [sender, bystander]: [&Sender; 2],
    args: &Args,
    report: &mut Report<'_>,
) -> Result<()> {
    let join = |subject: &str, group: &str| {
        format!(r#""op":"join","subject":"{subject}","group":"{group}""#)
    };
    let people = || (0..OFFBOARDED).map(|number| Fact::first_of_subject("leaver", number));
    let groups = (0..args.groups).map(|number| join("staff", &format!("team-{number}")));
    let hirings = people().flat_map(|it| [join(&it.subject(), "staff"), it.change(true)]);
    sender.send(0, request(groups.chain(hirings))).await?;
    let offboard =
        |it: Fact| request([format!(r#""op":"revoke_all","subject":"{}""#, it.subject())]);
    let figures = beside(senders, "offboardings", people().map(offboard).collect()).await?;
    // The agents may have closed the sender's connections by now, since it has never used them.
    bystander.verify(people(), false).await?;
    report.add(format!("beside {OFFBOARDED} offboardings below {} groups", args.groups), figures);
    Ok(())
}

/// Sends `requests` one after another, while a bystander writes facts of `set` and others expire.
async fn beside(
    [sender, bystander]: [&Sender; 2],
    set: &'static str,
    requests: Vec<Bytes>,
) -> Result<[Figure; 5]> {
    let first = Instant::now() + LEAD;
    let first_time = Timestamp::now() + LEAD;
    let expiring = |number: u32| Fact(set, usize::MAX - number as usize);
    let until = |number| {
        let time = first_time + EXPIRY_GAP * number;
        format!(r#"{},"expires_at":"{time}""#, expiring(number).change(true))
    };
    bystander.send(0, request((0..EXPIRIES).map(until))).await?;
    sleep_until(first).await;
    let goes_on = Cell::new(true);
    let work = async {
        for body in requests {
            sender.send(0, body).await?;
        }
        let took = first.elapsed();
        sleep(AFTERMATH).await;
        goes_on.set(false);
        Ok(took)
    };
    let expiries = async {
        let mut delays = Vec::new();
        for number in (0..EXPIRIES).take_while(|_| goes_on.get()) {
            let due = first + EXPIRY_GAP * number;
            sleep_until(due).await;
            while bystander.answers(expiring(number)).await?.iter().any(|it| *it != Some(false)) {
                ensure!(due.elapsed() < Duration::from_secs(60), "a grant never expired");
                sleep(Duration::from_millis(1)).await;
            }
            delays.push(due.elapsed());
        }
        Ok(delays)
    };
    let writes = open_loop(bystander, set, WRITE_GAP, || goes_on.get());
    let (took, mut waits, mut delays) = tokio::try_join!(work, writes, expiries)?;
    waits.sort_unstable();
    delays.sort_unstable();
    Ok([
        Figure::time("took", took),
        Figure::time("small writes' p50", exact_quantile(&waits, 0.5)),
        Figure::time("p99", exact_quantile(&waits, 0.99)),
        Figure::time("worst", exact_quantile(&waits, 1.0)),
        Figure::time("latest expiry", exact_quantile(&delays, 1.0)),
    ])
}

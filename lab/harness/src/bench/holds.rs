//! `inforce-lab bench holds`: what holds cost while they stand, and how soon a write has them closed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::client::Client;
use inforce_api::{ChangesReply, HoldEvent, WriteRequest, holds_socket};
use inforce_local::{Config, Fleet, Scratch, Server};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::bench::Machine;
use crate::bench::rows::{Figure, Report, Row, Times};
use crate::bench::usage::cpu_time;
use crate::hold_lines::HoldLines;

const MODEL: &str = include_str!("../../../../examples/ward-records/model.json");

/// The servers' first leases are long.
const SETTLING: Duration = Duration::from_secs(1);

const WRITE_EVERY: Duration = Duration::from_millis(2);
const WARDS: usize = 100;

/// Measure what holds cost a server and unrelated writes, and how soon a suspension has them closed
#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// What to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// The holds on each of 3 servers, for grants and store
    #[arg(long, default_value_t = 10_000)]
    holds: usize,
    /// How long their unrelated writes go on, without holds and with them
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    length: Duration,
    /// The servers of firm, with 20 sessions each
    #[arg(long, default_value_t = 100)]
    servers: usize,
    /// How often the firm is suspended
    #[arg(long, default_value_t = 20)]
    rounds: usize,
    #[command(flatten)]
    machine: Machine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Case {
    /// 500 writes a second to the grants of the one group through which everybody holds a chart
    Grants,
    /// The same under a model, to the tuples of the very users who have holds
    Store,
    /// Suspending a group whose members have sessions on every server
    Firm,
}

pub(crate) fn run(args: &Args, show: &mut dyn FnMut(&Row)) -> Result<Vec<Row>> {
    let cases = if args.cases.is_empty() { Case::value_variants() } else { &args.cases };
    let runtime = super::runtime()?;
    let mut report = Report::new(show);
    for &case in cases {
        runtime.block_on(async {
            let disk = Scratch::new(&args.machine.scratch)?;
            let mut config = Config::new(args.machine.build()?.inforce, disk.path());
            config.servers = if case == Case::Firm { args.servers } else { 3 };
            let fleet = Fleet::start(config).await?;
            sleep(SETTLING).await;
            match case {
                Case::Firm => firm(&fleet, args, &mut report).await,
                _ => standing(&fleet, case, args, &mut report).await,
            }
        })?;
    }
    Ok(report.rows)
}

async fn write(client: &Client, changes: impl IntoIterator<Item = Value>) -> Result<ChangesReply> {
    let changes = serde_json::from_str(&Value::from_iter(changes).to_string())?;
    Ok(client.write_with_receipt(&WriteRequest::new(changes)).await?)
}

fn question(case: Case, person: usize) -> Value {
    let ward = person % WARDS;
    match case {
        Case::Store => json!({"store": "ehr", "subject": format!("user:{person}"),
            "action": "can_read", "resource": format!("chart:{ward}")}),
        _ => json!({"subject": format!("person/{person}"), "action": "read",
            "resource": format!("chart/{ward}")}),
    }
}

fn of_firm(op: &str, ward: usize) -> Value {
    json!({"op": op, "subject": "firm", "action": "read", "resource": format!("ward/{ward}")})
}

fn tuple(op: &str, [user, relation, object]: [&str; 3]) -> Value {
    json!({"op": op, "store": "ehr", "user": user, "relation": relation, "object": object})
}

fn nurse(op: &str, person: usize, ward: usize) -> Value {
    tuple(op, [&format!("user:{person}"), "nurse", &format!("ward:{ward}")])
}

/// Allows the [`question`] of each of so many `people`.
async fn populate(client: &Client, case: Case, people: usize) -> Result<()> {
    if case == Case::Store {
        write(client, [json!({"op": "create_store", "name": "ehr"})]).await?;
        let model: Value = serde_json::from_str(MODEL)?;
        write(client, [json!({"op": "write_model", "store": "ehr", "definition": model})]).await?;
        let link =
            |it| tuple("write_tuple", [&format!("ward:{it}"), "ward", &format!("chart:{it}")]);
        let nurses = (0..people).map(|it| nurse("write_tuple", it, it % WARDS));
        return write(client, (0..WARDS).map(link).chain(nurses)).await.map(drop);
    }
    let link = |it| json!({"op": "set_parent", "resource": format!("chart/{it}"), "parent": format!("ward/{it}")});
    let join = |it| json!({"op": "join", "subject": format!("person/{it}"), "group": "firm"});
    let wards = (0..WARDS).flat_map(|it| [of_firm("grant", it), link(it)]);
    write(client, wards.chain((0..people).map(join))).await.map(drop)
}

/// Takes holds on one stream. The result confirms each revocation at once, until it is dropped.
async fn hold(server: &Server, questions: impl Iterator<Item = Value>) -> Result<JoinSet<()>> {
    let http = reqwest::Client::builder().unix_socket(holds_socket(&server.cache));
    let http = http.tls_certs_only([]).build()?;
    let mut lines = HoldLines::of(http.post("http://agent/v1/holds/streams")).await?;
    let Some(HoldEvent::Opened { stream }) = lines.next().await? else { bail!("no stream opened") };
    let mut worker = JoinSet::new();
    let closer = http.clone();
    worker.spawn(async move {
        while let Ok(Some(event)) = lines.next().await {
            if let HoldEvent::Revoked { hold, .. } = event {
                tokio::spawn(closer.delete(format!("http://agent/v1/holds/{hold}")).send());
            }
        }
    });
    let take = async |mut question: Value| {
        question["stream"] = json!(stream);
        let post = http.post("http://agent/v1/holds").json(&question);
        let event = HoldLines::of(post).await?.next().await?;
        ensure!(matches!(event, Some(HoldEvent::Held { .. })), "{question} gives {event:?}");
        Ok(())
    };
    stream::iter(questions).map(Ok).try_for_each_concurrent(4, take).await?;
    Ok(worker)
}

async fn standing(fleet: &Fleet, case: Case, args: &Args, report: &mut Report<'_>) -> Result<()> {
    let client = fleet.client();
    populate(&client, case, args.holds).await?;
    let kind = if case == Case::Store { "tuples" } else { "grants" };
    report.add(format!("500 {kind} a second, no holds"), unrelated(fleet, case, args).await?);
    let servers = fleet.servers();
    let questions = || (0..args.holds).map(|person| question(case, person));
    let _workers = try_join_all(servers.iter().map(|it| hold(it, questions()))).await?;
    let what = format!("500 {kind} a second, {} holds a server", args.holds);
    report.add(what, unrelated(fleet, case, args).await?);

    let person = question(case, 0)["subject"].take();
    let reply = write(&client, [json!({"op": "suspend", "subject": person})]).await?;
    let holds = reply.holds.context("the receipt says nothing of holds")?;
    let counted = holds.closed + holds.unconfirmed + holds.servers_unheard;
    ensure!(counted as usize >= servers.len(), "the holds have not lasted: {holds:?}");
    Ok(())
}

/// The waits of writes that take no hold away, and the CPU that an agent uses in each second of them.
async fn unrelated(fleet: &Fleet, case: Case, args: &Args) -> Result<Vec<Figure>> {
    let servers = fleet.servers();
    let cpu = || servers.iter().filter_map(|it| it.pid()).map(cpu_time).sum::<Duration>();
    let client = fleet.client();
    let began = Instant::now();
    let cpu_before = cpu();
    let mut writes = JoinSet::new();
    let mut ticks = interval(WRITE_EVERY);
    for nth in 0..args.length.div_duration_f64(WRITE_EVERY) as usize {
        ticks.tick().await;
        // Each fact is added, and removed again 500 writes later.
        let fact = nth % 500;
        let adds = nth % 1_000 < 500;
        let change = match case {
            Case::Store => {
                nurse(if adds { "write_tuple" } else { "delete_tuple" }, fact, WARDS + fact % 7)
            }
            _ => of_firm(if adds { "grant" } else { "revoke" }, WARDS + fact),
        };
        let client = client.clone();
        writes.spawn(async move {
            let sent = Instant::now();
            write(&client, [change]).await.map(|_| sent.elapsed())
        });
    }
    let mut times = Times::default();
    for took in writes.join_all().await {
        times.record(took?);
    }
    let each = (cpu() - cpu_before).div_f64(began.elapsed().as_secs_f64() * servers.len() as f64);
    Ok(times.figures().into_iter().chain([Figure::time("an agent's CPU a second", each)]).collect())
}

async fn firm(fleet: &Fleet, args: &Args, report: &mut Report<'_>) -> Result<()> {
    const EACH: usize = 20;
    let client = fleet.client();
    let servers = fleet.servers();
    let people = EACH * servers.len();
    populate(&client, Case::Firm, people).await?;
    let mut times = Times::default();
    let mut fewest = u32::MAX;
    for _ in 0..args.rounds {
        let own = |nth: usize| (nth * EACH..).take(EACH).map(|it| question(Case::Firm, it));
        let _workers =
            try_join_all(servers.iter().enumerate().map(|(nth, it)| hold(it, own(nth)))).await?;
        let sent = Instant::now();
        let reply = write(&client, [json!({"op": "suspend", "subject": "firm"})]).await?;
        times.record(sent.elapsed());
        let holds = reply.holds.context("the receipt says nothing of holds")?;
        ensure!(holds.closed as usize == people || !holds.are_all_closed(), "{holds:?} is untrue");
        fewest = fewest.min(holds.closed);
        write(&client, [json!({"op": "resume", "subject": "firm"})]).await?;
    }
    let what = format!("suspending {people} sessions on {} servers", servers.len());
    let closed = Figure::count("fewest closed", fewest.into());
    report.add(what, Vec::from_iter(times.figures().into_iter().chain([closed])));
    Ok(())
}

//! The case `peak` of `bench writes`: a large state under heavy load, whose leader is killed and returns.
//!
//! The load is an open loop over all nodes, and draws its subjects by Zipf's law. A grant has one change
//! under way at most, and is checked before its next, so the right answer is always known.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashSet;
use inforce_local::Fleet;
use inforce_worker::Question;
use parking_lot::Mutex;
use rand::Rng;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::imports::{self, Written};
use super::readers::Readers;
use super::roamer::Roamer;
use super::sender::{change, request};
use super::singles::join;
use super::{Args, cores_of_the_nodes, nodes_cpu};
use crate::bench::data::{self, Data, Key};
use crate::bench::rows::{Figure, Report, Times};
use crate::bench::scale::phases::Phases;
use crate::chance;

/// The data has no grant of this action.
const ACTION: &str = "visit";

/// How often a popular grant is drawn, before one that nobody has used stands in for it.
const DRAWS: usize = 8;

/// The load's changes.
struct Visits {
    data: Data,
    granted: HashSet<Key>,
    under_way: HashSet<Key>,
}

struct Wait {
    due: Instant,
    acknowledged: Instant,
}

/// What happened beside the load.
struct Course {
    /// From the load's start until the kill, until the node's start, and until the load's end.
    spans: [Range<Instant>; 3],
    costs: Vec<Figure>,
    serves_after: Duration,
}

pub(super) async fn run(fleet: &Fleet, args: &Args, report: &mut Report<'_>) -> Result<()> {
    let data = Data::new(chance::seed(None), args.grants);
    let phases = Phases::new(fleet, data);
    report.add(format!("importing {} grants", args.grants), imports::grants(fleet, &phases).await?);

    let roamer = Roamer::connect(fleet, args.connections, args.patience).await?;
    let readers = Readers::open(fleet);
    let goes_on = Cell::new(true);
    let harm = async { harm(fleet, args.length).await.inspect(|_| goes_on.set(false)) };
    let (course, waits) = tokio::try_join!(harm, load(data, args, &roamer, &readers, &goes_on))?;
    let [usual, killed, returned] = course.spans.map(|span| figures(&waits, &span));
    report.add(format!("{} writes a second", args.rate), usual);
    report.add("  what they cost", course.costs);
    report.add("  the leader is killed", killed);
    report.add("  it returns", returned);
    report.add("  it serves again", [Figure::time("took", course.serves_after)]);
    let [answers, refusals] = readers.figures();
    report.add("  in all", [answers, refusals, Figure::count("retries", roamer.retries())]);

    report.add("a killed follower serves again", [timed(phases.restart_node(false)).await?]);
    report.add(
        "a killed agent answers again",
        [timed(phases.kill_and_start(&fleet.server(0))).await?],
    );
    report.add("a new agent answers", [timed(phases.new_agent()).await?]);
    Ok(())
}

/// Measures for `length`, and keeps the leader down for half as long. Once that node serves again,
/// it lets the other half pass.
async fn harm(fleet: &Fleet, length: Duration) -> Result<Course> {
    let began = Instant::now();
    let cpu = nodes_cpu(fleet);
    let before = Written::read(fleet)?;
    sleep(length).await;
    let mut costs = Vec::from(Written::read(fleet)?.each_second_since(&before, began.elapsed()));
    costs.push(cores_of_the_nodes(nodes_cpu(fleet) - cpu, began.elapsed()));

    let leader = fleet.leader().await?;
    let place = fleet.nodes().iter().position(|it| it.name == leader.name);
    let killed = Instant::now();
    let leader = spawn_blocking(move || {
        leader.kill();
        leader
    });
    let leader = leader.await?;
    sleep(length / 2).await;
    let started = Instant::now();
    leader.start()?;
    fleet.wait_for_node(place.context("the leader is no member")?).await?;
    let serves_after = started.elapsed();
    sleep(length / 2).await;
    let spans = [began..killed, killed..started, started..Instant::now()];
    Ok(Course { spans, costs, serves_after })
}

async fn load(
    data: Data,
    args: &Args,
    roamer: &Arc<Roamer>,
    readers: &Arc<Readers>,
    goes_on: &Cell<bool>,
) -> Result<Vec<Wait>> {
    let visits = Visits { data, granted: HashSet::default(), under_way: HashSet::default() };
    let visits = Arc::new(Mutex::new(visits));
    let rng = &mut chance::generator();
    let began = Instant::now();
    let mut writes = Vec::new();
    for turn in (0..).take_while(|_| goes_on.get()) {
        let due = began + Duration::from_secs(turn as u64) / args.rate;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let (key, grants) = visits.lock().begin(turn, rng);
        let roamer = roamer.clone();
        let readers = readers.clone();
        let visits = visits.clone();
        writes.push(tokio::spawn(async move {
            let data::Names { subject, resource, .. } = data.names(key);
            let change = change([&subject, ACTION, &resource], grants);
            roamer.send(turn, request([change])).await?;
            let acknowledged = Instant::now();
            readers.verify(turn, Question::new(&subject, ACTION, &resource), grants)?;
            visits.lock().under_way.remove(&key);
            Ok(Wait { due, acknowledged })
        }));
    }
    join(writes).await
}

impl Visits {
    /// Chooses a grant to flip, and says whether it will then hold.
    fn begin(&mut self, turn: usize, rng: &mut impl Rng) -> (Key, bool) {
        let draw = |_| {
            let (data::Question::About(key) | data::Question::Beside(key)) =
                self.data.popular_question(rng);
            key
        };
        let popular = (0..DRAWS).map(draw).find(|key| !self.under_way.contains(key));
        let key = popular.unwrap_or(Key(self.data.grants() + turn as u64));
        self.under_way.insert(key);
        (key, !self.granted.remove(&key) && self.granted.insert(key))
    }
}

/// Of the writes that were acknowledged in `span`.
fn figures(waits: &[Wait], span: &Range<Instant>) -> Vec<Figure> {
    let mut times = Times::default();
    let ended_within = waits.iter().filter(|it| span.contains(&it.acknowledged));
    ended_within.for_each(|it| times.record(it.acknowledged - it.due));
    times.figures_with_longest()
}

pub(super) async fn timed(work: impl Future<Output = Result<()>>) -> Result<Figure> {
    let began = Instant::now();
    work.await.map(|()| Figure::time("took", began.elapsed()))
}

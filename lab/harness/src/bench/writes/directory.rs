//! The case `scim` of `bench writes`: an identity provider creates, lists and deactivates users.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use foldhash::HashSet;
use http::Method;
use inforce_local::Fleet;
use serde_json::{Value, json};

use super::Args;
use super::readers::Readers;
use super::sender::{Fact, Sender, request};
use super::singles::join;
use crate::bench::data::world::scattered;
use crate::bench::rows::{Figure, Report};

const CLIENTS: usize = 1_000;
const GRANTS_A_REQUEST: usize = 100_000;
const PAGE: usize = 1_000;

/// One user in this many is deactivated.
const DEACTIVATED: usize = 10;

pub(super) async fn run(
    fleet: &Fleet,
    sender: &Sender,
    args: &Args,
    report: &mut Report<'_>,
) -> Result<()> {
    let users = args.users as usize;
    let clients = args.clients.map_or(CLIENTS, usize::from);
    for first in (0..users).step_by(GRANTS_A_REQUEST) {
        let numbers = first..users.min(first + GRANTS_A_REQUEST);
        sender.send(0, request(numbers.map(|user| grant_of(user).change(true)))).await?;
    }
    let readers = Readers::open(fleet);

    let began = Instant::now();
    let ids =
        share_out(users, clients, |user| create(sender.clone(), readers.clone(), user)).await?;
    let [answers, refusals] = readers.figures();
    let figures = [Figure::rate(users, began.elapsed()), answers, refusals];
    report.add(format!("SCIM creates {users} users"), figures);
    report.add("  lists them all", list(sender, &ids).await?);

    let began = Instant::now();
    let leavers = users.div_ceil(DEACTIVATED);
    let leave = |nth| {
        let user = scattered(nth as u32, args.users) as usize;
        deactivate(sender.clone(), readers.clone(), user, ids[user].clone())
    };
    share_out(leavers, clients, leave).await?;
    let [answers, refusals] = readers.figures();
    let figures = [Figure::rate(leavers, began.elapsed()), answers, refusals];
    report.add(format!("  deactivates {leavers}"), figures);
    Ok(())
}

fn grant_of(user: usize) -> Fact {
    Fact::first_of_subject("employee", user)
}

/// Returns the user's id.
async fn create(sender: Sender, readers: Arc<Readers>, user: usize) -> Result<String> {
    let name = grant_of(user).subject();
    let document = json!({
        "schemas": ["urn:ietf:params:scim:schemas:core:2.0:User"],
        "userName": name,
        "externalId": format!("hr-{user}"),
        "emails": [{"value": format!("{name}@example.org"), "primary": true}],
        "active": true,
    });
    let created = sender.scim(user, Method::POST, "Users", Some(document)).await?;
    grant_of(user).verify(&readers, true)?;
    id_of(&created).map(str::to_owned)
}

async fn deactivate(sender: Sender, readers: Arc<Readers>, user: usize, id: String) -> Result<()> {
    let patch = json!({
        "schemas": ["urn:ietf:params:scim:api:messages:2.0:PatchOp"],
        "Operations": [{"op": "replace", "value": {"active": false}}],
    });
    sender.scim(user, Method::PATCH, &format!("Users/{id}"), Some(patch)).await?;
    grant_of(user).verify(&readers, false)
}

/// Reads page after page, and fails unless those have each of the `ids` once.
async fn list(sender: &Sender, ids: &[String]) -> Result<[Figure; 3]> {
    let mut missing: HashSet<_> = ids.iter().map(String::as_str).collect();
    let mut times = Vec::new();
    for start in (1..=ids.len()).step_by(PAGE) {
        let began = Instant::now();
        let path = format!("Users?startIndex={start}&count={PAGE}");
        let page = sender.scim(0, Method::GET, &path, None).await?;
        times.push(began.elapsed());
        for user in page["Resources"].as_array().context("a page has no resources")? {
            ensure!(missing.remove(id_of(user)?), "this user is unknown, or listed twice: {user}");
        }
    }
    ensure!(missing.is_empty(), "{} users were not listed", missing.len());
    Ok([
        Figure::time("took", times.iter().sum::<Duration>()),
        Figure::time("the first page", times[0]),
        Figure::time("the last", times[times.len() - 1]),
    ])
}

fn id_of(user: &Value) -> Result<&str> {
    user["id"].as_str().context("a user has no id")
}

/// Has so many `clients` do the `jobs`, each one at a time. Returns the results in order.
async fn share_out<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    jobs: usize,
    clients: usize,
    job: impl Fn(usize) -> F,
) -> Result<Vec<T>> {
    let places = Arc::new(tokio::sync::Semaphore::new(clients));
    let mut tasks = Vec::with_capacity(jobs);
    for number in 0..jobs {
        let place = places.clone().acquire_owned().await?;
        let job = job(number);
        tasks.push(tokio::spawn(async move { job.await.inspect(|_| drop(place)) }));
    }
    join(tasks).await
}

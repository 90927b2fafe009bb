//! Sends bursts of single revocations through the Rust client. It is a driver of the SDKs'
//! conformance suite that knows only the command `burst`, which `sdks/conformance/drivers.py` describes.

use std::error::Error;
use std::io::stdin;
use std::time::{Duration, Instant};

use inforce_api::client::Client;
use inforce_api::{Grant, WriteRequest};
use tokio::task::JoinSet;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    for line in stdin().lines() {
        println!("{}", burst(&Vec::from_iter(line?.split('\t'))).await?);
    }
    Ok(())
}

async fn burst(words: &[&str]) -> Result<String, Box<dyn Error>> {
    let &["burst", timeout_ms, bearer, urls, clients, at_once, count, prefix] = words else {
        return Err("that is no burst".into());
    };
    let timeout = Duration::from_millis(timeout_ms.parse()?);
    let connect = |_| Client::new(urls.split(','), bearer).map(|it| it.with_timeout(timeout));
    let clients: Vec<_> = (0..clients.parse::<usize>()?).map(connect).collect::<Result<_, _>>()?;
    let at_once = at_once.parse()?;
    let count = count.parse()?;
    let began = Instant::now();
    let mut writers = JoinSet::new();
    for (writer, client) in (0..at_once).zip(clients.iter().cycle()) {
        let subjects = (writer..count).step_by(at_once).map(|at| format!("{prefix}{at}"));
        writers.spawn(revoke(client.clone(), subjects.collect()));
    }
    let in_force: usize = writers.join_all().await.iter().sum();
    Ok(format!("{in_force} {}", began.elapsed().as_millis()))
}

/// Revokes one after the other, and returns how many are in force.
async fn revoke(client: Client, subjects: Vec<String>) -> usize {
    let mut in_force = 0;
    for subject in subjects {
        let grant = Grant::new(&subject, "read", "ward/4").expect("the names are valid");
        let request = WriteRequest::new(vec![grant.revoke()]);
        in_force += usize::from(client.write(&request).await.is_ok());
    }
    in_force
}

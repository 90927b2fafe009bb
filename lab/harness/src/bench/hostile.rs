//! Slow and hostile clients and servers, set on every node while the load runs.

mod hoarders;
mod impostor;
mod links;

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use inforce_local::Fleet;

/// For each node: connections that stop in their headers, and as many that stop in their body.
const STALLED: usize = 500;

const BETWEEN_WRONG_TOKENS: Duration = Duration::from_millis(2);
const BETWEEN_BAD_BODIES: Duration = Duration::from_millis(200);

/// About a megabyte, all of which has to be parsed before the fault at its end is found.
const BAD_BODY_CHANGES: usize = 30_000;

/// Runs `measured` under attack for `length`. It is an error if an attack was not turned away.
pub(crate) fn during<T>(
    fleet: &Fleet,
    length: Duration,
    measured: impl FnOnce() -> T,
) -> Result<T> {
    let addresses = fleet.nodes().iter().map(|node| node.url.trim_start_matches("http://"));
    let changes = r#"{"op":"resume","subject":"nobody"},"#.repeat(BAD_BODY_CHANGES);
    let bad_body = format!(r#"{{"id":"hostile","changes":[{changes}{{}}]}}"#);
    let attacks = [
        (request("wrong", ""), 401, BETWEEN_WRONG_TOKENS),
        (request(fleet.token(), &bad_body), 400, BETWEEN_BAD_BODIES),
    ];
    let stalled = addresses.clone().map(|address| stall(address, fleet.token()));
    let _stalled = stalled.collect::<io::Result<Vec<_>>>()?;
    let until = Instant::now() + length;
    thread::scope(|scope| {
        let mut attackers = vec![
            scope.spawn(move || links::attack(fleet, until)),
            scope.spawn(move || hoarders::attack(fleet, until)),
        ];
        for address in addresses {
            for (request, status, gap) in &attacks {
                attackers.push(scope.spawn(move || repeat(address, request, *status, *gap, until)));
            }
        }
        let result = measured();
        attackers.into_iter().try_for_each(|it| it.join().expect("an attacker does not panic"))?;
        Ok(result)
    })
}

/// Runs `measured` for `length`, while one server fails on purpose.
pub(crate) fn with_impostor<T>(
    fleet: &Fleet,
    length: Duration,
    measured: impl FnOnce() -> T,
) -> Result<T> {
    thread::scope(|scope| {
        let attacker = scope.spawn(move || impostor::attack(fleet, Instant::now() + length));
        let result = measured();
        attacker.join().expect("an attacker does not panic").map(|()| result)
    })
}

fn head(token: &str, body_bytes: usize) -> String {
    format!(
        "POST /v1/changes HTTP/1.1\r\nauthorization: Bearer {token}\r\nconnection: close\r\n\
         content-length: {body_bytes}\r\n"
    )
}

fn request(token: &str, body: &str) -> String {
    format!("{}\r\n{body}", head(token, body.len()))
}

fn stall(address: &str, token: &str) -> io::Result<Vec<TcpStream>> {
    let in_headers = head(token, inforce_api::MAX_REQUEST_BYTES);
    let starts = [format!("{in_headers}\r\n{{"), in_headers];
    let open = |start: &String| {
        let mut stream = TcpStream::connect(address)?;
        stream.write_all(start.as_bytes()).map(|()| stream)
    };
    starts.iter().cycle().take(2 * STALLED).map(open).collect()
}

/// Sends `request` again and again, each time on a new connection.
fn repeat(address: &str, request: &str, status: u16, gap: Duration, until: Instant) -> Result<()> {
    while Instant::now() < until {
        let mut stream = TcpStream::connect(address)?;
        let mut reply = String::new();
        stream.write_all(request.as_bytes())?;
        stream.read_to_string(&mut reply)?;
        ensure!(reply.starts_with(&format!("HTTP/1.1 {status}")), "a hostile client got: {reply}");
        thread::sleep(gap);
    }
    Ok(())
}

//! A worker that is frozen while it asks a neighbour does not refuse for that.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use inforce_protocol::Origin;
use inforce_worker::{Cache, Neighbour, NoReply, Position, Question, Reply, Token};

const GRACE: Duration = Duration::from_secs(1);
const STATE: Token = Token { origin: Origin(1), position: Position(5) };

/// Its first refusal is of a moment, but the worker wakes up to it only after its grace period.
struct Recovering(AtomicBool);

impl Neighbour for Recovering {
    fn ask(&self, _: &[Question], allowed: &mut [bool]) -> Result<Reply, NoReply> {
        if !self.0.swap(true, Relaxed) {
            thread::sleep(GRACE);
            return Err(NoReply::ExpiryOverdue);
        }
        allowed.fill(true);
        Ok(STATE.into())
    }
}

#[test]
fn a_neighbours_refusal_from_before_the_time_ran_out_is_not_the_last_word() {
    let neighbour = Box::new(Recovering(AtomicBool::new(false)));
    let cache = Cache::detached().with_grace(GRACE).with_neighbours(vec![neighbour]);
    assert!(cache.check("ana", "read", "chart").unwrap().allowed);
}

#[cfg(feature = "fallback")]
#[test]
fn a_timeout_that_the_worker_slept_through_is_not_held_against_the_agent() {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use inforce_worker::Fallback;
    use rustix::process::{Pid, Signal, kill_process};

    const TIMEOUT: Duration = Duration::from_secs(2);
    if let Some((url, _)) = crate::role() {
        let agent = Fallback { urls: vec![url], timeout: Some(TIMEOUT), ..Fallback::default() };
        let cache = Cache::detached().with_fallback(&agent).unwrap();
        return assert!(cache.check("ana", "read", "chart").unwrap().allowed);
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut worker = crate::this_test(&[], &url, "unused".as_ref()).spawn().unwrap();
    let pid = Pid::from_child(&worker);
    thread::spawn(move || {
        let body = format!(r#"{{"decisions": ["allow"], "token": "{STATE}"}}"#);
        let reply = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let mut open = Vec::new();
        for mut connection in listener.incoming().flatten() {
            _ = connection.read(&mut [0; 4_096]);
            if open.is_empty() {
                kill_process(pid, Signal::STOP).unwrap();
                thread::sleep(2 * TIMEOUT + GRACE);
                kill_process(pid, Signal::CONT).unwrap();
            } else {
                _ = connection.write_all(reply.as_bytes());
            }
            open.push(connection);
        }
    });
    assert!(worker.wait().unwrap().success());
}

//! The faults really happen: other tests prove nothing if they do not.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use inforce_faults::{Flow, Proxy};
use inforce_local::Process;

const QUIET: Duration = Duration::from_millis(200);

fn proxied_pair() -> (Proxy, TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = Proxy::start(listener.local_addr().unwrap()).unwrap();
    let dialer = TcpStream::connect(proxy.address()).unwrap();
    (proxy, dialer, listener.accept().unwrap().0)
}

fn read(stream: &mut TcpStream, timeout: Duration) -> Result<usize, ErrorKind> {
    stream.set_read_timeout(Some(timeout)).unwrap();
    stream.read(&mut [0]).map_err(|error| error.kind())
}

#[test]
fn a_one_way_cut_holds_back_bytes_and_the_close_until_it_heals() {
    let (proxy, mut dialer, mut target) = proxied_pair();
    proxy.set_forward(Flow::Cut);
    dialer.write_all(b"x").unwrap();
    target.write_all(b"y").unwrap();
    assert_eq!(read(&mut dialer, QUIET * 50), Ok(1));
    drop(dialer);
    assert_eq!(read(&mut target, QUIET), Err(ErrorKind::WouldBlock));
    proxy.set_forward(Flow::Open);
    assert_eq!(read(&mut target, QUIET * 50), Ok(1));
    assert_eq!(read(&mut target, QUIET * 50), Ok(0));
}

#[test]
fn a_delay_delays_and_a_reset_closes() {
    let (proxy, mut dialer, mut target) = proxied_pair();
    proxy.set_back(Flow::Delayed(QUIET));
    let sent = Instant::now();
    target.write_all(b"x").unwrap();
    assert_eq!(read(&mut dialer, QUIET * 50), Ok(1));
    assert!(sent.elapsed() >= QUIET);
    proxy.reset();
    assert_eq!(read(&mut dialer, QUIET * 50), Ok(0));
    assert_eq!(read(&mut target, QUIET * 50), Ok(0));
}

#[test]
fn a_choke_lets_only_so_much_through_and_a_refusal_turns_a_dialer_away() {
    let (proxy, mut dialer, mut target) = proxied_pair();
    proxy.set_back(Flow::Choked(1));
    target.write_all(b"xy").unwrap();
    assert_eq!(read(&mut dialer, QUIET * 50), Ok(1));
    assert_eq!(read(&mut dialer, QUIET), Err(ErrorKind::WouldBlock));
    proxy.set_back(Flow::Open);
    assert_eq!(read(&mut dialer, QUIET * 50), Ok(1));
    proxy.set_forward(Flow::Refused);
    assert_eq!(read(&mut TcpStream::connect(proxy.address()).unwrap(), QUIET * 50), Ok(0));
}

#[tokio::test]
async fn a_process_freezes_stops_and_starts_again() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let process = Process::new(vec!["sleep".into(), "600".into()], log.path());
    process.start().unwrap();
    let stat = format!("/proc/{}/stat", process.pid().unwrap());
    process.freeze();
    assert!(std::fs::read_to_string(&stat).unwrap().contains(") T "));
    assert!(process.start().is_err());
    assert!(process.stop().await.is_some() && !process.is_running());
    process.start().unwrap();
    let directory = format!("/proc/{}", process.pid().unwrap());
    drop(process);
    assert!(!std::fs::exists(directory).unwrap());
}

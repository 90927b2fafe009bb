//! The faults really happen: other tests prove nothing if they do not.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_faults::{Flow, Line, Proxy};
use inforce_link::Purpose;
use inforce_local::Process;

const QUIET: Duration = Duration::from_millis(200);

fn proxied_pair() -> (Proxy, TcpStream, TcpStream) {
    pair_over(Arc::default())
}

fn pair_over(line: Arc<Line>) -> (Proxy, TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = Proxy::over(line, listener.local_addr().unwrap()).unwrap();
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

#[test]
fn a_line_delays_and_its_connections_share_its_bandwidth() {
    // 8 Mbit/s carry both messages in 200 ms.
    let line = Arc::new(Line::new(QUIET, Some(8)));
    let mut pairs = [pair_over(line.clone()), pair_over(line)];
    let sent = Instant::now();
    pairs.iter_mut().for_each(|(_, _, target)| target.write_all(&vec![0; 100_000]).unwrap());
    pairs.iter_mut().for_each(|(_, dialer, _)| dialer.read_exact(&mut vec![0; 100_000]).unwrap());
    assert!(sent.elapsed() >= QUIET + QUIET / 2);
}

#[test]
fn a_block_cuts_only_the_links_of_its_purpose() {
    for (offered, arrives) in [("inforce/2/audit", false), ("inforce/2/audit-upload", true)] {
        let (proxy, mut dialer, mut target) = proxied_pair();
        proxy.block(&[Purpose::Audit]);
        dialer.write_all(offered.as_bytes()).unwrap();
        if !arrives {
            assert_eq!(read(&mut target, QUIET), Err(ErrorKind::WouldBlock));
            proxy.block(&[]);
        }
        assert_eq!(read(&mut target, QUIET * 50), Ok(1));
    }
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

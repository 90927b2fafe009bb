//! When an entry gets to the caches, and to whoever else uses it.

use std::cell::Cell;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use inforce_api::{Change, Name, WriteRequest};
use inforce_audit::InForceStamp;
use inforce_feed::Feed;
use inforce_link::{Authority, Dialer, Identity};
use inforce_log::{Body, Machine as _, Stamp};
use inforce_protocol::ClockSetting::Steady;
use inforce_protocol::{AgentId, Stint};
use inforce_rights::Actor;
use inforce_state::command::{self, Command};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::*;
use crate::runtimes::Runtimes;

/// A node that grants leases. It has no roster, so nothing ever comes into force.
struct Lone {
    machine: Machine,
    feed: Arc<Feed>,
    _data: TempDir,
}

fn start() -> Lone {
    let data = tempfile::tempdir().unwrap();
    let name = "n".parse().unwrap();
    let tls = data.path().join("tls");
    let authority = Authority::create(data.path()).unwrap();
    authority.issue(&Identity::Node(name), Authority::DEFAULT_LIFETIME, &tls).unwrap();
    let credentials = Credentials::load(&tls).unwrap();
    let dialer = Dialer::new(credentials.clone(), Vec::new());
    let lock = tempfile::tempfile().unwrap();
    let runtimes = Runtimes::start().unwrap();
    let leases = crate::leases::start(name, data.path(), lock, &dialer, &runtimes, Steady);
    leases.confirm_read_index(Position::ZERO);
    let (feed, batcher) = Feed::start(data.path(), leases.granting.clone()).unwrap();
    let (trail_writer, _) = TrailWriter::start(&data.path().join("audit")).unwrap();
    let state = State::empty().unwrap();
    let machine = Machine {
        layers: Default::default(),
        revocations: Revocations::load(data.path(), credentials.clone()),
        credentials,
        rights: SharedRights::new(state.applied_rights()),
        state: Arc::new(Mutex::new(state)),
        leases,
        batcher,
        next_expiry: NextExpiry::none(),
        trail_writer,
        receipts: Receipts::start().unwrap(),
        stamper: Arc::default(),
    };
    Lone { machine, feed, _data: data }
}

fn locum(nth: usize) -> Name {
    format!("{nth:01000}").parse().unwrap()
}

fn suspensions(position: u64, count: usize) -> Committed {
    let changes = (0..count).map(|nth| Change::Suspend { subject: locum(nth) }).collect();
    let write = WriteRequest::new(changes);
    let command = Some(command::write(&Actor::root(), &write, InForceStamp::default()));
    let stamp = Stamp { run_id: 1, unix_ms: 1_800_000_000_000, steady_ms: 0, lead_ms: 0 };
    Committed { position: Position(position), term: 1, body: Body::Proposed { stamp, command } }
}

fn very_long(position: u64) -> Committed {
    suspensions(position, 2_100)
}

fn wait_until(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "never: {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// An entry that crashes every node is skipped (S1), and the trail then has none of its changes.
#[test]
fn no_cache_is_fed_a_very_long_write_that_the_node_may_yet_die_of() {
    let Lone { mut machine, feed, _data, .. } = start();
    let rights = machine.rights.clone();
    let state = machine.state.clone();
    let entries = [very_long(1), suspensions(2, 1)];
    thread::scope(|scope| {
        // The machine cannot finish an entry while the rights are held.
        rights.update(|_| {
            scope.spawn(|| machine.apply(&entries[..1], &|| ()).unwrap());
            wait_until("it is begun", || state.is_locked());
            thread::sleep(Duration::from_secs(1));
            assert_eq!(feed.ranges(), [], "it was fed too soon");
        });
    });
    wait_until("it is fed", || !feed.ranges().is_empty());
    machine.apply(&entries[1..], &|| ()).unwrap();
    wait_until("the next entry is fed", || feed.ranges().len() > 1);
    let is_long = feed.ranges().into_iter().map(|(upto, bytes)| (upto.0, bytes > 1 << 20));
    assert_eq!(Vec::from_iter(is_long), [(1, true), (2, false)]);
}

/// S1: `skip` believes the log's note, whenever the node dies.
#[test]
fn the_log_is_told_before_anybody_can_use_an_entry() {
    let Lone { mut machine, feed, _data, .. } = start();
    let rights = machine.rights.clone();
    let state = machine.state.clone();
    let is_told = Cell::new(false);
    let before_use = || {
        assert!(state.is_locked(), "it can be read");
        rights.update(|rights| assert_eq!(rights.applied, Position::ZERO, "its rights count"));
        thread::sleep(Duration::from_millis(200));
        assert_eq!(feed.ranges(), [], "it was fed");
        is_told.set(true);
    };
    machine.apply(&[suspensions(1, 1)], &before_use).unwrap();
    assert!(is_told.get(), "the log was not told");
    wait_until("it is fed", || !feed.ranges().is_empty());
}

/// The trail's thread has the lower priority, and may have a whole replay still to write.
#[test]
fn the_end_of_a_replay_does_not_wait_for_the_trail() {
    let Lone { mut machine, _data, .. } = start();
    let (release, released) = mpsc::channel::<()>();
    machine.trail_writer.then(move || _ = released.recv_timeout(Duration::from_secs(20)));
    machine.apply(&[suspensions(1, 1), suspensions(2, 1)], &|| ()).unwrap();
    wait_until("the receipts are done", || machine.receipts.are_finished(Position(1)));
    assert!(!machine.try_flush(Position(1)), "it has waited, or overlooks the trail");
    drop(release);
    machine.flush();
    assert!(machine.try_flush(Position(1)));
}

/// The positions at which a cache can stop, once the log has been fed `upto` here.
fn stops(feed: &Feed, upto: u64) -> Vec<u64> {
    wait_until("they are fed", || feed.head().history.position() == Position(upto));
    let mut stops = Vec::new();
    while let Ok(Some(next)) = feed.next_after(Position(stops.last().copied().unwrap_or(0)), 0) {
        stops.extend(next.range.sections.iter().map(|it| it.upto.0));
    }
    stops
}

/// L3: a server with holds may catch up from what a node has replayed before it heard of that server.
#[test]
fn a_node_that_has_just_started_keeps_entries_apart() {
    let Lone { mut machine, feed, _data, .. } = start();
    machine.apply(&[suspensions(1, 1), suspensions(2, 2), suspensions(3, 3)], &|| ()).unwrap();
    assert_eq!(stops(&feed, 3), [1, 2, 3]);
}

/// L3: a node may never hear the relay of such a server.
#[test]
fn entries_are_kept_apart_while_an_agent_is_on_record() {
    let Lone { mut machine, feed, _data, .. } = start();
    let mut noted = |position, stint| {
        let holds = Command::Holds { server: "web".parse().unwrap(), agent: AgentId(7), stint };
        let Body::Proposed { stamp, .. } = suspensions(position, 1).body else { unreachable!() };
        let body = Body::Proposed { stamp, command: Some(holds.encode()) };
        let later = (position + 1..position + 3).map(|it| suspensions(it, it as usize));
        let first = Committed { position: Position(position), term: 1, body };
        machine.apply(&Vec::from_iter([first].into_iter().chain(later)), &|| ()).unwrap();
        wait_until("it is sure", || !machine.leases.may_have_holders());
    };
    noted(1, Stint::default());
    noted(4, Stint::default().saying(true));
    noted(7, Stint::LAST);
    assert_eq!(stops(&feed, 9)[3..], [4, 5, 6, 9]);
}

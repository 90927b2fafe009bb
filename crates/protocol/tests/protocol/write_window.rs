//! Flow control for writes, against a model of a link that carries only so many changes a second.

use std::collections::VecDeque;
use std::time::Duration;

use inforce_protocol::policy::{FleetLag, WriteWindow};
use inforce_protocol::{Moment, Position};

use crate::riding::ms;

/// One node, to which 500 single changes are sent each second.
#[derive(Default)]
struct Node {
    window: WriteWindow,
    now: Moment,
    waiting: usize,
    /// When each change was committed that the fleet has yet to reach.
    on_the_link: VecDeque<Moment>,
    reached: u64,
    burst: bool,
}

impl Node {
    /// Runs for `span` while the link carries this many changes in 10 ms. Returns the worst lag.
    fn run(&mut self, span: Duration, carried: usize) -> Duration {
        (0..span.as_millis() / 10).map(|_| self.step(carried)).max().unwrap()
    }

    fn step(&mut self, carried: usize) -> Duration {
        self.now = self.now + ms(10);
        self.reached += self.on_the_link.drain(..carried.min(self.on_the_link.len())).len() as u64;
        let behind = self.on_the_link.front().map_or(Duration::ZERO, |&at| self.now.since(at));
        let lag = FleetLag { reached: Some(Position(self.reached)), behind, rescuing: false };
        self.window.observe(self.now, lag, self.burst);
        self.waiting += 5;
        while self.waiting > 0 && self.window.admit(1) {
            self.waiting -= 1;
            self.on_the_link.push_back(self.now);
            self.window.decided(1, Some(Position(self.reached + self.on_the_link.len() as u64)));
        }
        behind
    }
}

#[test]
fn writers_are_slowed_to_a_starved_link_which_stays_full_and_they_catch_up_after_it() {
    let mut node = Node::default();
    assert!(node.run(ms(3_000), 3) < ms(1_000));
    assert!(node.run(ms(17_000), 3) < ms(700));
    assert!(node.reached > 5_700 && node.waiting > 3_000, "{}", node.reached);
    assert!(node.run(ms(2_000), 100) < ms(700));
    assert!(node.waiting == 0 && node.window.is_open());
}

#[test]
fn neither_a_short_stall_nor_a_long_burst_holds_up_a_write() {
    for (stall, burst) in [(ms(400), false), (ms(3_000), true)] {
        let mut node = Node { burst, ..Node::default() };
        node.run(stall, 0);
        node.burst = false;
        node.run(ms(50), 0);
        assert!(node.waiting == 0 && node.window.is_open());
    }
}

#[test]
fn room_comes_back_from_a_failed_write_and_from_a_fleet_that_is_gone() {
    let (mut window, now) = (WriteWindow::default(), Moment::default() + ms(1_000));
    let stuck = FleetLag { reached: Some(Position::ZERO), behind: ms(600), rescuing: false };
    window.observe(now, stuck, false);
    assert!(window.admit(20_000) && !window.admit(1));
    window.decided(20_000, None);
    assert!(window.admit(100));
    window.decided(100, Some(Position(1)));
    window.observe(now, stuck, false);
    assert!(!window.admit(1));
    window.observe(now, FleetLag::default(), false);
    assert!(window.admit(1));
}

//! A member's last words arrive, and a stalled standard error holds nothing up.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use inforce_condition::panics::contain;

use crate::output::{Output, warn};

const LINES: usize = 20_000;

/// Runs `test` again as a member, whose standard error nobody reads. That returns `None`, once it
/// has logged far more than a pipe and the queue hold.
fn flooding_member(test: &str) -> Option<Child> {
    const CHILD: &str = "INFORCE_TEST_FLOODS";
    if std::env::var_os(CHILD).is_some() {
        super::become_member(Output::Text).unwrap();
        (0..LINES).for_each(|line| tracing::debug!(line, "flooding"));
        return None;
    }
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args([test, "--nocapture"]).env(CHILD, "1").env("INFORCE_LOG", "debug");
    let child = child.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    Some(child.spawn().unwrap())
}

#[test]
fn a_stalled_standard_error_holds_up_no_line_no_error_and_no_abort() {
    let Some(mut child) = flooding_member("a_stalled_standard_error") else {
        warn("last words");
        panic!("the end");
    };
    let began = Instant::now();
    while child.try_wait().unwrap().is_none() {
        assert!(began.elapsed() < Duration::from_secs(60), "it hangs");
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(child.wait().unwrap().code(), None, "a signal ends it");
}

#[test]
fn each_line_is_either_written_or_counted() {
    let Some(mut child) = flooding_member("each_line_is_either") else {
        Output::Text.show(&(), "flooded").unwrap();
        return drop(std::io::stdin().read_line(&mut String::new()));
    };
    let mut said = BufReader::new(child.stdout.take().unwrap()).lines();
    said.find(|line| line.as_ref().unwrap().ends_with("flooded")).unwrap().unwrap();
    let lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let stands_for = |line: String| match line.split_once("left out ") {
        Some((_, count)) => count.split(' ').next().unwrap().parse().unwrap(),
        None => usize::from(line.contains("flooding")),
    };
    let mut total = 0;
    lines.map(stands_for).find(|count| {
        total += count;
        total >= LINES
    });
    assert_eq!(total, LINES);
    assert!(child.wait().unwrap().success());
}

/// A flooding member calls `report` before anybody reads, and `reason` must then arrive once.
fn is_not_dropped_behind_a_backlog(test: &str, report: fn(), reason: &str) {
    let Some(mut child) = flooding_member(test) else {
        report();
        Output::Text.show(&(), "reported").unwrap();
        _ = std::io::stdin().read_line(&mut String::new());
        // A starved parent may not read within one flush.
        return (0..30).for_each(|_| crate::stderr::flush());
    };
    let mut said = BufReader::new(child.stdout.take().unwrap()).lines();
    said.find(|line| line.as_ref().unwrap().ends_with("reported")).unwrap().unwrap();
    drop(child.stdin.take());
    let lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let reasons = lines.filter(|line| line == reason).count();
    assert!(child.wait().unwrap().success());
    assert_eq!(reasons, 1);
}

#[test]
fn the_reason_for_an_exit_is_not_dropped_behind_a_backlog() {
    let fail = || _ = crate::failure::report(&anyhow::anyhow!("the disk is full"), Output::Text);
    is_not_dropped_behind_a_backlog("the_reason_for_an_exit", fail, "error: the disk is full");
}

#[test]
fn the_message_of_a_panic_is_not_dropped_behind_a_backlog() {
    let panic = || {
        // Without the abort, which would give the reader only 2 s.
        std::panic::set_hook(Box::new(|panic| assert!(super::panics::report_panic(panic))));
        std::panic::catch_unwind(|| panic!("the end")).unwrap_err();
    };
    is_not_dropped_behind_a_backlog("the_message_of_a_panic", panic, "the end");
}

/// The hook belongs to the whole process, so the test runs itself as a child.
#[test]
fn only_a_panic_in_a_condition_is_survived() {
    const CHILD: &str = "INFORCE_TEST_PANICS";
    if std::env::var_os(CHILD).is_some() {
        super::panics::abort_on_panic();
        contain(|| panic!("in a condition"));
        panic!("anywhere else");
    }
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args(["only_a_panic_in_a_condition", "--nocapture"]).env(CHILD, "1");
    let child = child.output().unwrap();
    assert!(String::from_utf8_lossy(&child.stderr).contains("anywhere else"));
    assert_eq!(child.status.code(), None, "a signal ends it");
}

//! The log against real files.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use serde_json::Value;

use super::*;

fn lines(file: &Path) -> Vec<Value> {
    let text = fs::read_to_string(file).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn kept_and_dropped(file: &Path) -> (u64, u64) {
    let (dropped, kept): (Vec<_>, _) =
        lines(file).into_iter().partition(|it| it["event"] == "dropped");
    (kept.len() as u64, dropped.iter().map(|it| it["count"].as_u64().unwrap()).sum())
}

#[test]
fn no_name_can_break_a_line_and_the_file_is_private() {
    let directory = tempfile::tempdir().unwrap();
    let name = "\"}\n{\\\u{1}é🩺";
    let log = DecisionLog::new(directory.path(), "test");
    log.record("check", |line| _ = line.text("subject", name).text("long", &"€".repeat(9_999)));
    drop(log);
    let file = directory.path().join("test-0.jsonl");
    let [line] = &lines(&file)[..] else { panic!("one line") };
    assert_eq!((&line["subject"], &line["long"]), (&name.into(), &"€".repeat(1_365).into()));
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn with_the_writer_stuck_every_line_of_every_thread_is_kept_or_counted() {
    let directory = tempfile::tempdir().unwrap();
    let sink = Sink::new(Files::new(directory.path().into(), "test", FILE_BYTES)).unwrap();
    let padding = "x".repeat(1_000);
    let record =
        || (0..3_000).for_each(|_| sink.record("check", |it| _ = it.text("pad", &padding)));
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(record)));
    sink.flush();
    let (kept, dropped) = kept_and_dropped(&directory.path().join("test-0.jsonl"));
    assert!(kept > 7_000 && dropped > 0, "{kept} kept, {dropped} dropped");
    assert_eq!((kept + dropped, sink.dropped()), (12_000, dropped));
}

#[test]
fn lines_that_the_disk_rejects_are_told_of_once_it_recovers() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("log");
    fs::write(&directory, "in the way").unwrap();
    let log = DecisionLog::new(&directory, "test");
    (0..3).for_each(|_| log.record("check", |_| {}));
    flush_all();
    assert_eq!(log.dropped(), 3);
    fs::remove_file(&directory).unwrap();
    log.record("check", |_| {});
    drop(log);
    assert_eq!(kept_and_dropped(&directory.join("test-0.jsonl")), (1, 3));
}

#[test]
fn files_rotate_up_to_a_limit_and_a_taken_slot_is_left_alone() {
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    let files = || Files::new(directory.path().into(), "test", 4);
    fs::write(path("victim"), "").unwrap();
    symlink(path("victim"), path("test-0.jsonl")).unwrap();
    fs::write(path("test-1.jsonl"), "{").unwrap();
    let mut first = files();
    let mut second = files();
    first.append(b"1\n").unwrap();
    (10..30).for_each(|number| second.append(format!("{number}\n").as_bytes()).unwrap());
    let read = |name| fs::read_to_string(path(name)).unwrap();
    let names = ["victim", "test-1.jsonl", "test-2.jsonl", "test-2.jsonl.4"];
    assert_eq!(names.map(read), ["", "{\n1\n", "28\n29\n", "20\n21\n"]);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 8);

    fs::remove_file(path("test-1.jsonl")).unwrap();
    first.append(b"2\n").unwrap();
    assert_eq!(read("test-1.jsonl"), "2\n");
}

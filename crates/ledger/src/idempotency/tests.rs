//! Wherever a table keeps its attempts, it must find what a plain list of them would.

use std::collections::VecDeque;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

struct InMemory(Mutex<Vec<u8>>);

impl KeyFile for InMemory {
    fn length(&self) -> u64 {
        self.0.lock().len() as u64
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        buffer.copy_from_slice(&self.0.lock()[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

fn write(sealing: Sealing) -> Vec<Arc<dyn KeyFile>> {
    let files = sealing.write(|fill| {
        let mut bytes = Vec::new();
        fill(&mut bytes)?;
        Ok(Arc::new(InMemory(bytes.into())))
    });
    files.unwrap()
}

fn key(id: u64) -> Key {
    Key::of("root", &id.to_string())
}

fn attempt(id: u64, position: u64, log_seconds: u32) -> Attempt {
    let refused = Objection { hazard: Hazard::UndoesLaterChange, change: 249_999 };
    let outcome = match position % 3 {
        0 => FirstOutcome::Applied,
        1 => FirstOutcome::PreconditionFailed(u16::MAX),
        _ => FirstOutcome::refused(refused),
    };
    Attempt { key: key(id), fingerprint: !id, position: Position(position), log_seconds, outcome }
}

#[test]
fn tickets_wrap_around_while_old_attempts_are_forgotten() {
    let mut table = IdempotencyTable::new();
    table.recent.oldest = u32::MAX - 5_000;
    for second in 0..10_000 {
        table.forget_old(second);
        table.remember(attempt(second.into(), second.into(), second));
    }
    for second in 0..10_000 {
        let kept = (9_999 - second <= KEPT_SECONDS.into()).then_some(Position(second));
        assert_eq!(table.find(key(second)).map(|attempt| attempt.position), kept);
    }
}

/// Keys come again before and after their time, in rushes and lulls.
#[test]
fn sealing_late_never_or_before_a_restart_changes_no_outcome() {
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut table = IdempotencyTable::new();
        let mut list = VecDeque::<Attempt>::new();
        let mut unwritten = Vec::new();
        let mut now = 0;
        for position in 0..12_000 {
            now += if random.random_ratio(1, 1_500) { 2_500 } else { random.random_range(0..2) };
            table.forget_old(now);
            for _ in 0..FORGOTTEN_PER_REQUEST {
                list.pop_front_if(|it| now - it.log_seconds > KEPT_SECONDS);
            }
            let new = attempt(random.random_range(0..5_000), position, now);
            let expected = list.iter().find(|it| it.key == new.key).copied();
            assert_eq!(table.find(new.key), expected, "seed {seed}, position {position}");
            if expected.is_none() {
                table.remember(new);
                list.push_back(new);
            }
            match random.random_range(0..400) {
                0..10 => unwritten.push(table.seal()),
                10..20 if !unwritten.is_empty() => {
                    write(unwritten.swap_remove(random.random_range(0..unwritten.len())));
                }
                20 => unwritten.clear(),
                21 => {
                    let files = write(table.seal());
                    let ages = table.ages.clone();
                    table = IdempotencyTable::new();
                    table.adopt(ages, files).unwrap();
                }
                _ => {}
            }
        }
    }
}

/// Three hours of 20 keys a second, with a snapshot every 10 s.
#[test]
fn memory_files_and_writes_level_off() {
    let mut table = IdempotencyTable::new();
    let mut written = 0;
    let ids = 0..3 * 3_600 * 20;
    for id in ids.clone() {
        let now = (id / 20) as u32;
        table.forget_old(now);
        table.remember(attempt(id, id, now));
        if id % 200 == 199 {
            let files = write(table.seal());
            written += files.last().unwrap().length();
            let held: u64 = files.iter().map(|it| it.length()).sum();
            assert!(files.len() <= 25, "{} files", files.len());
            assert!(held <= 50 * 20 * u64::from(KEPT_SECONDS), "{held} bytes");
            assert!(table.attempts().is_empty() && table.sealed.read().frozen.is_empty());
        }
    }
    assert!(written <= 3 * 44 * ids.end, "{written} bytes");
}

#[test]
fn a_snapshot_that_lacks_one_of_its_files_is_refused() {
    let mut table = IdempotencyTable::new();
    let mut files = Vec::new();
    for id in 0..3 {
        table.remember(attempt(id, id, 0));
        files = write(table.seal());
    }
    IdempotencyTable::new().adopt(table.ages.clone(), files.clone()).unwrap();
    for lacking in 0..3 {
        let mut files = files.clone();
        files.remove(lacking);
        IdempotencyTable::new().adopt(table.ages.clone(), files).unwrap_err();
    }
}

#[test]
#[should_panic = "fails its checksum"]
fn a_key_in_a_file_that_has_gone_bad_does_not_pass_for_a_new_one() {
    let mut table = IdempotencyTable::new();
    table.remember(attempt(1, 1, 0));
    let file: Arc<dyn std::any::Any + Send + Sync> = write(table.seal()).remove(0);
    file.downcast::<InMemory>().unwrap().0.lock()[0] ^= 1;
    table.find(key(1));
}

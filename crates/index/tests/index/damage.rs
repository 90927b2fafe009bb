//! A damaged region may refuse, but never crashes a reader, hangs it or gives a wrong answer.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use inforce_index::{Delta, OpenError, ReadError, Reader, Writer, boottime};
use rand::RngExt;

use crate::history::History;
use crate::{apply, check, open_writer};

/// A region with a past, and questions about it with their right answers.
struct Victim {
    history: History,
    place: PathBuf,
    file: File,
    intact: Vec<u8>,
    questions: Vec<([String; 3], bool)>,
    owner: (Writer, tempfile::TempDir),
}

impl Victim {
    fn new(seed: u64) -> Self {
        Self::after(seed, |_| Delta::default())
    }

    fn after(seed: u64, last_step: fn(&mut History) -> Delta) -> Self {
        let folder = crate::region_dir();
        let place = folder.path().join("cache");
        let mut history = History::new(seed);
        let mut writer = open_writer(Some(&place));
        (0..50).for_each(|_| apply(&mut writer, &history.step()));
        let last = last_step(&mut history);
        if !last.is_empty() {
            apply(&mut writer, &last);
        }
        let questions = (0..60).map(|_| {
            let question = history.question();
            let allowed = history.model.allows(question.each_ref().map(String::as_str));
            (question, allowed)
        });
        let questions = questions.collect();
        let file = File::options().write(true).open(&place).unwrap();
        let intact = std::fs::read(&place).unwrap();
        Self { history, place, file, intact, questions, owner: (writer, folder) }
    }

    /// Runs `test` while `bytes` lie at `offset`.
    fn with<T>(&self, offset: usize, bytes: &[u8], test: impl FnOnce() -> T) -> T {
        let bytes = &bytes[..bytes.len().min(self.intact.len() - offset)];
        self.file.write_all_at(bytes, offset as u64).unwrap();
        let outcome = test();
        self.file.write_all_at(&self.intact[offset..][..bytes.len()], offset as u64).unwrap();
        outcome
    }

    /// Asks every question, and counts the refusals that blame damage.
    fn interrogate(&self, reader: &Reader) -> usize {
        let refused = self.questions.iter().filter(|(question, allowed)| {
            let answer = check(reader, question.each_ref().map(String::as_str));
            assert_ne!(answer, Ok(!allowed), "damage changed the answer to {question:?}");
            answer == Err(ReadError::Damaged)
        });
        refused.count()
    }

    /// A flipped bit, zeroes, noise, or words from elsewhere in the region.
    fn any_damage(&mut self) -> (usize, Vec<u8>) {
        let random = &mut self.history.random;
        let used = self.intact.iter().rposition(|&byte| byte != 0).unwrap() / 8;
        let [offset, source] = [(); 2].map(|()| 8 * random.random_range(0..used));
        let length = 8 << random.random_range(0..8);
        let word = u64::from_ne_bytes(*self.intact[offset..].first_chunk().unwrap());
        let bytes = match random.random_range(0..4) {
            0 => (word ^ 1 << random.random_range(0..64)).to_ne_bytes().to_vec(),
            1 => vec![0; length],
            2 => (0..length).map(|_| random.random()).collect(),
            _ => self.intact[source..].iter().copied().take(length).collect(),
        };
        (offset, bytes)
    }
}

#[test]
fn random_damage_never_allows_or_denies_wrongly() {
    damage_at_random(Victim::new);
}

#[test]
fn random_damage_neither_revives_a_grant_that_has_ended_nor_ends_one() {
    damage_at_random(|seed| Victim::after(seed, History::end_some));
}

fn damage_at_random(victim: fn(u64) -> Victim) {
    let mut refusals = 0;
    for seed in 0..10 {
        let mut victim = victim(seed);
        let reader = Reader::open(&victim.place).unwrap();
        for _ in 0..3_000 {
            let (offset, bytes) = victim.any_damage();
            refusals += victim.with(offset, &bytes, || victim.interrogate(&reader));
        }
    }
    assert!(refusals > 10_000, "the damage hardly ever hit anything: {refusals}");
}

#[test]
fn no_flipped_bit_of_the_header_changes_an_answer() {
    const LABEL_BYTES: usize = 96;
    let victim = Victim::new(1);
    for (offset, bit) in header_bits() {
        victim.with(offset, &[victim.intact[offset] ^ 1 << bit], || {
            let opened = Reader::open(&victim.place);
            assert_eq!(opened.is_err(), offset < LABEL_BYTES, "byte {offset}");
            opened.map(|reader| victim.interrogate(&reader)).ok();
        });
    }
}

#[test]
fn a_region_of_another_format_is_named_as_such() {
    let victim = Victim::new(1);
    let opened = victim.with(8, &99_u64.to_ne_bytes(), || Reader::open(&victim.place));
    assert!(matches!(opened, Err(OpenError::Format { found: 99, .. })));
}

#[test]
fn a_file_that_was_cut_short_raises_no_signal() {
    let victim = Victim::new(1);
    let mut refusals = 0;
    for length in (0..victim.intact.len() as u64).rev().step_by(200) {
        victim.file.set_len(length).unwrap();
        refusals += Reader::open(&victim.place).map_or(0, |reader| victim.interrogate(&reader));
    }
    // The writer closes its region when it is dropped, and needs a header for that.
    victim.file.write_all_at(&victim.intact, 0).unwrap();
    assert!(refusals > 0);
}

#[test]
fn no_flipped_bit_of_the_header_revives_a_lapsed_region() {
    let mut victim = Victim::new(1);
    victim.owner.0.gate().set_deadline(boottime());
    victim.intact = std::fs::read(&victim.place).unwrap();
    let reader = Reader::open(&victim.place).unwrap();
    for (offset, bit) in header_bits() {
        let flipped = [victim.intact[offset] ^ 1 << bit];
        let answer = victim.with(offset, &flipped, || reader.check(&[], &mut []));
        assert!(answer.is_err(), "byte {offset}, bit {bit}");
    }
}

fn header_bits() -> impl Iterator<Item = (usize, u8)> {
    (0..256).flat_map(|offset| (0..8).map(move |bit| (offset, bit)))
}

//! D13: an open log writes its damaged files anew, and a crash meanwhile loses nothing.

use super::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn an_open_log_mends_any_damage_and_goes_on(which: Index, damage in damage()) {
        let (dir, mut all) = written();
        let disk = open(dir.path());
        let mut files = files(dir.path());
        files.retain(|it| !it.ends_with("snapshot"));
        inflict(damage, &files[which.index(files.len())]);
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(disk.mend_log()).unwrap();
        all.push(entry(1, 10));
        disk.write(Edit::Append(vec![entry(1, 10)]));
        disk.close();
        let before = disk.contents().clone();

        let disk = open(dir.path());
        prop_assert_eq!(entries(&disk), &all[3..]);
        let after = disk.contents().clone();
        let rest = |it: &Contents| (it.history(), it.vote(), it.committed(), it.purged());
        prop_assert_eq!(rest(&after), rest(&before));
    }
}

#[test]
fn a_start_ends_a_replacement_that_was_decided_and_drops_one_that_was_not() {
    for is_old_gone in [false, true] {
        let (dir, all) = written();
        let [wal, draft, next] =
            ["wal", "wal.draft", "wal.next"].map(|it| dir.path().join("log-1").join(it));
        fs::create_dir(&draft).unwrap();
        assert_eq!(entries(&open(dir.path())), all[3..]);
        assert!(!draft.exists());

        fs::rename(&wal, &next).unwrap();
        if !is_old_gone {
            fs::create_dir(&wal).unwrap();
        }
        assert_eq!(entries(&open(dir.path())), all[3..]);
    }
}

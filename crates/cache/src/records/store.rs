//! The file of a cache's founding records. It has a writer of its own, so it waits for no checkpoint.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use inforce_protocol::{Foundings, NodeAddress, SignedRecord};
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::first_release;
use crate::checkpoint::{PATIENCE, unless_hung};
use crate::seeds::have_all_changed;

const FILE: &str = "foundings";
const MAGIC: &str = "inforce cache foundings 1\n";

const RETRY_AFTER: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// The records, and the seeds that the cache had when it saved them.
type Saved = (Foundings, Vec<NodeAddress>);

pub(super) struct Store {
    latest: watch::Sender<Saved>,
    writer: JoinHandle<()>,
}

impl Store {
    /// Also returns the records that are there. A bad disk counts as an empty one.
    pub(super) async fn open(directory: PathBuf, seeds: Vec<NodeAddress>) -> (Self, Foundings) {
        let file = directory.join(FILE);
        let saved = unless_hung(PATIENCE, move || read_and_migrate(&directory)).await;
        let saved = saved.unwrap_or_else(|error| {
            tracing::warn!(%error, ?file, "this cache has forgotten which histories were replaced");
            Saved::default()
        });
        let (mut foundings, old_seeds) = saved.clone();
        let (latest, unsaved) = watch::channel(saved);
        if have_all_changed(&seeds, &old_seeds) {
            foundings.move_away();
        }
        if !seeds.is_empty() && seeds != old_seeds {
            latest.send_replace((foundings.clone(), seeds));
        }
        (Self { latest, writer: tokio::spawn(keep_writing(file, unsaved)) }, foundings)
    }

    pub(super) fn save(&self, foundings: &Foundings) {
        self.latest.send_modify(|(saved, _)| saved.clone_from(foundings));
    }

    pub(super) async fn close(self) {
        drop(self.latest);
        timeout(CLOSE_TIMEOUT, self.writer).await.ok();
    }
}

/// Takes in what release 0.1 knew, whose file goes once the records are safe in the new one.
fn read_and_migrate(directory: &Path) -> io::Result<Saved> {
    let file = directory.join(FILE);
    let (mut foundings, seeds) = read(&file)?;
    let old_file = directory.join(first_release::FILE);
    let Some((records, old_seeds)) = first_release::read(&old_file) else {
        return Ok((foundings, seeds));
    };
    records.into_iter().for_each(|it| _ = foundings.learn(SignedRecord::unsigned(it)));
    let saved = (foundings, if seeds.is_empty() { old_seeds } else { seeds });
    write(&file, &saved).and_then(|()| std::fs::remove_file(old_file)).ok();
    Ok(saved)
}

fn write(file: &Path, saved: &Saved) -> io::Result<()> {
    inforce_files::write_checked(
        file,
        MAGIC,
        &postcard::to_stdvec(saved).expect("it suits postcard"),
    )
}

fn read(file: &Path) -> io::Result<Saved> {
    let Some(body) = inforce_files::read_checked(file, MAGIC)? else { return Ok(Saved::default()) };
    postcard::from_bytes(&body).map_err(io::Error::other)
}

async fn keep_writing(file: PathBuf, mut unsaved: watch::Receiver<Saved>) {
    while unsaved.changed().await.is_ok() {
        let saved = unsaved.borrow_and_update().clone();
        let target = file.clone();
        let writing = spawn_blocking(move || write(&target, &saved));
        if let Ok(Err(error)) = writing.await {
            tracing::warn!(%error, ?file, "a restart would forget which histories were replaced");
            sleep(RETRY_AFTER).await;
            unsaved.mark_changed();
        }
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::{FoundingRecord, Origin};

    use super::*;

    /// That cache had followed history 2, which replaced 1, and had left it on hearing of 3.
    #[tokio::test]
    async fn an_upgrade_takes_no_cache_back_to_a_history_that_it_had_left() {
        let directory = tempfile::tempdir().unwrap();
        let seeds = vec!["a=127.0.0.1:1".parse::<NodeAddress>().unwrap()];
        let body = postcard::to_stdvec(&(vec![Origin(2), Origin(3)], vec![Origin(1)], &seeds));
        let body = body.unwrap();
        let checksum = xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes();
        let old_file = directory.path().join("histories");
        std::fs::write(&old_file, [&b"infckpt5"[..], &checksum, &body].concat()).unwrap();
        for _start in 0..2 {
            let (store, mut known) = Store::open(directory.path().to_owned(), seeds.clone()).await;
            assert_eq!([1, 2, 3].map(|it| known.allows(Origin(it))), [false; 3]);
            let record = FoundingRecord { history: Origin(3), replaces: vec![Origin(2)] };
            known.learn(SignedRecord::unsigned(record));
            assert_eq!([1, 2, 3].map(|it| known.allows(Origin(it))), [false, false, true]);
            store.close().await;
            assert!(!old_file.exists());
        }
    }

    #[tokio::test]
    async fn a_restart_forgets_no_rival_unless_every_seed_has_changed_and_no_replacement_ever() {
        let directory = tempfile::tempdir().unwrap();
        let open = async |ports: &[u16]| {
            let seeds = ports.iter().map(|it| format!("n{it}=127.0.0.1:{it}").parse().unwrap());
            Store::open(directory.path().to_owned(), seeds.collect()).await
        };
        let (store, mut known) = open(&[1, 2]).await;
        let record = FoundingRecord { history: Origin(2), replaces: vec![Origin(1)] };
        known.learn(SignedRecord::unsigned(record));
        store.save(&known);
        drop(store.latest);
        store.writer.await.unwrap();

        // With no address at all, the names of the seeds have failed to resolve.
        for (ports, has_moved) in
            [(&[1, 2][..], false), (&[2, 3], false), (&[], false), (&[4], true)]
        {
            let (store, known) = open(ports).await;
            assert_eq!([1, 2, 3].map(|it| known.allows(Origin(it))), [false, true, has_moved]);
            store.close().await;
        }
    }
}

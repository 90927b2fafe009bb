//! The file of a cache's founding records. It has a writer of its own, so it waits for no checkpoint.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use inforce_protocol::{Foundings, NodeAddress};
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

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
        let saved = unless_hung(PATIENCE, move || read(&directory.join(FILE))).await;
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

fn read(file: &Path) -> io::Result<Saved> {
    let Some(body) = inforce_files::read_checked(file, MAGIC)? else { return Ok(Saved::default()) };
    postcard::from_bytes(&body).map_err(io::Error::other)
}

async fn keep_writing(file: PathBuf, mut unsaved: watch::Receiver<Saved>) {
    while unsaved.changed().await.is_ok() {
        let body = postcard::to_stdvec(&*unsaved.borrow_and_update()).expect("it suits postcard");
        let target = file.clone();
        let writing = spawn_blocking(move || inforce_files::write_checked(&target, MAGIC, &body));
        if let Ok(Err(error)) = writing.await {
            tracing::warn!(%error, ?file, "a restart would forget which histories were replaced");
            sleep(RETRY_AFTER).await;
            unsaved.mark_changed();
        }
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::{FoundingRecord, Origin, SignedRecord};

    use super::*;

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

//! A node's founding records: signing, storing and showing them, and retiring (H1, H5).
//!
//! A history's record is part of its replicated state, so each of its nodes can sign the record with
//! the certificate that it has now. No record therefore dies with its founder's key, and a history
//! that release 0.1 founded has one too. The node keeps a copy in a file beside its log, to show
//! while it starts. That file also takes the records of other histories, which reach the node from
//! caches and from the members that its log names. If one replaces its own, the node retires.

mod commands;
mod heard;
mod links;
mod standing;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use inforce_feed::Granting;
use inforce_link::Credentials;
use inforce_protocol::node::OwnHistory;
use inforce_protocol::{FoundingRecord, Origin, SignedRecord};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

pub use self::commands::{Plan, histories_to_replace, init, restore};
use self::heard::Heard;

const FILE: &str = "foundings";
const MAGIC: &str = "inforce node foundings 1\n";

/// How often a failed write is tried again, and a renewed certificate is looked for.
const RECHECK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Records {
    credentials: Credentials,
    granting: Arc<Granting>,
    history: Mutex<OwnHistory>,
    changed: Notify,
    file: PathBuf,
    /// What the file holds. Locked while it is written.
    saved: Mutex<OwnHistory>,
    heard: Mutex<Heard>,
    /// Whether the stored record may be that of a history which the node is about to leave.
    is_in_doubt: AtomicBool,
}

impl Records {
    /// Reads the records in the directory `data`, and has `granting` show them. Blocks.
    pub(crate) fn load(data: &Path, credentials: Credentials, granting: Arc<Granting>) -> Self {
        let file = data.join(FILE);
        let history = read(&file).unwrap_or_else(|error| {
            tracing::error!(%error, ?file, "this node has forgotten whether it was replaced");
            OwnHistory::default()
        });
        let records = Self {
            credentials,
            granting,
            saved: Mutex::new(history.clone()),
            history: Mutex::new(history),
            changed: Notify::new(),
            file,
            heard: Mutex::default(),
            is_in_doubt: true.into(),
        };
        records.publish(&records.history.lock());
        records
    }

    /// The node's own history, unless it is empty or holds a rehearsal.
    pub(crate) fn own(&self) -> Option<Origin> {
        self.history.lock().own()
    }

    /// The history that has replaced the node's own, if it knows of one.
    pub(crate) fn retired_by(&self) -> Option<Origin> {
        self.history.lock().retired_by()
    }

    /// The histories for which servers have lately refused to load this node's.
    pub(crate) fn rivals(&self) -> Vec<Origin> {
        let mut rivals = self.heard.lock().lately(Instant::now());
        rivals.retain(|it| self.history.lock().is_contested_by(*it));
        rivals
    }

    /// See [`OwnHistory::adopt`].
    pub(crate) fn adopt(&self, record: Option<FoundingRecord>) {
        self.update(|history| {
            self.is_in_doubt.store(false, Relaxed);
            history.adopt(record.map(|it| self.sign(it)));
        });
    }

    /// Takes in those of `records` that are news, and that a node has signed.
    fn learn(&self, records: Vec<SignedRecord>) {
        for signed in records {
            let is_wanted = self.history.lock().wants(&signed);
            if is_wanted && self.credentials.believes(&signed) {
                self.update(|history| history.learn(signed));
            }
        }
    }

    fn update(&self, change: impl FnOnce(&mut OwnHistory)) {
        let mut history = self.history.lock();
        change(&mut history);
        self.publish(&history);
        self.changed.notify_one();
    }

    fn publish(&self, history: &OwnHistory) {
        if let Some((own, replacer)) = history.own().zip(history.retired_by()) {
            tracing::warn!(
                "history {own} has been replaced by {replacer}: this node will not serve it"
            );
        }
        let mut shown = history.clone();
        if self.withholds(history) {
            shown.adopt(None);
        } else if let Some(own) = history.all().find(|it| Some(it.record.history) == history.own())
        {
            shown.adopt(Some(self.sign(own.record.clone())));
        }
        self.granting.show(shown);
    }

    /// Caches heed a record that has no signature too, so it is shown in any case.
    fn sign(&self, record: FoundingRecord) -> SignedRecord {
        self.credentials.sign_record(record.clone()).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot sign the founding record");
            SignedRecord::unsigned(record)
        })
    }

    /// Keeps the file up to date, and the signature that of the node's present certificate.
    pub(crate) async fn maintain(self: Arc<Self>) {
        let mut certificate = self.credentials.certificate();
        loop {
            timeout(RECHECK_EVERY, self.changed.notified()).await.ok();
            self.save().await;
            if std::mem::replace(&mut certificate, self.credentials.certificate()) != certificate {
                self.publish(&self.history.lock());
            }
        }
    }

    /// Whether the disk has all that the node knew at the call.
    async fn save(self: &Arc<Self>) -> bool {
        let records = Arc::clone(self);
        let write = move || {
            let mut saved = records.saved.lock();
            let history = records.history.lock().clone();
            if *saved != history {
                let body = postcard::to_stdvec(&history).map_err(io::Error::other)?;
                inforce_files::write_checked(&records.file, MAGIC, &body)?;
                *saved = history;
            }
            io::Result::Ok(())
        };
        let written = spawn_blocking(write).await.map_err(io::Error::other).flatten();
        written
            .inspect_err(|error| tracing::error!(%error, "cannot save the founding records"))
            .is_ok()
    }
}

fn read(file: &Path) -> io::Result<OwnHistory> {
    let body = inforce_files::read_checked(file, MAGIC)?;
    body.map_or(Ok(OwnHistory::default()), |it| postcard::from_bytes(&it).map_err(io::Error::other))
}

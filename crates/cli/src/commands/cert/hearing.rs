//! Who has yet to hear of a revocation, and so still accepts the certificate.
//!
//! A revocation is in force once a majority of the nodes has it. That fences a stale *answer*, since
//! every answer needs a lease. But a member admits a certificate by what it knows itself, and one that
//! is down, cut off, or fed only by the thief sees just what it would see had nothing been revoked. No
//! rule of its own can help it, so the command lists every member that would accept the certificate,
//! strikes off each that a node shows at the revocation's position, and reports the rest. A member
//! counts as unheard for want of evidence, and never as heard for want of an objection.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use futures_util::stream::{self, StreamExt};
use inforce_api::Status;
use inforce_api::client::Client;
use inforce_link::{CERT_FILE, Certificate, Identity, Issued};
use inforce_protocol::Position;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::failure::NOT_VERIFIED;
use crate::output::Output;

/// A running member hears within milliseconds, but may have to move to another relay first.
const PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// The members that are spelt out. `--json` has them all.
const SHOWN: usize = 20;

/// A revocation that is in force.
pub(super) struct Revocation<'a> {
    pub(super) holder: &'a Identity,
    pub(super) position: Position,
    /// The authority's register, if it is at hand.
    pub(super) issued: &'a [Issued],
    /// The members' directories in which a list now names the certificate.
    pub(super) published: &'a [PathBuf],
}

/// The members that may still accept a certificate, by the names in their own.
#[derive(Default, Serialize)]
pub(super) struct Unheard {
    /// Those that nothing will tell before they read the log.
    unheard: BTreeSet<String>,
    /// Those that depend on the list which has been published for them.
    only_published: BTreeSet<String>,
    /// Why there may be others, if the members could not all be listed.
    unlisted: Option<String>,
}

/// What the nodes have shown so far.
#[derive(Default)]
struct Roll {
    members: BTreeSet<String>,
    heard: BTreeSet<String>,
    has_status: bool,
}

impl Revocation<'_> {
    /// Waits until every member that would accept the certificate has heard, or for [`PATIENCE`].
    pub(super) async fn unheard(&self, client: &Client) -> Unheard {
        let mut roll = Roll::default();
        let mut unlisted = None;
        // The status has only the servers that some relay lists, and the thief lists whom it likes.
        if self.can_feed_servers() {
            let valid = |it: &&Issued| !it.revoked && it.expires_at > SystemTime::now();
            let issued = self.issued.iter().filter(valid);
            let mut servers =
                Vec::from_iter(issued.filter_map(|it| it.certificate.holder.server()));
            match client.clone().with_timeout(PATIENCE).enrolled_servers().await {
                Ok(enrolled) => servers.extend(enrolled.servers),
                Err(error) => {
                    unlisted = Some(format!("no node lists those that enrolled: {error}"))
                }
            }
            servers.into_iter().for_each(|it| self.enter(&mut roll, Identity::Cache(it), false));
        }
        _ = timeout(PATIENCE, self.watch(client, &mut roll)).await;
        if !roll.has_status {
            unlisted = Some("no node that has the revocation gives its status".to_owned());
        }
        let published = BTreeSet::from_iter(self.published.iter().filter_map(|tls| {
            let pem = std::fs::read_to_string(tls.join(CERT_FILE)).ok()?;
            Some(Certificate::from_pem(&pem)?.holder.to_string())
        }));
        let behind = &roll.members - &roll.heard;
        Unheard { unheard: &behind - &published, only_published: &behind & &published, unlisted }
    }

    /// Asks every node apart, since any may be down, and the holder itself is now cut off.
    async fn watch(&self, client: &Client, roll: &mut Roll) {
        let looks = (0..client.urls().len()).map(|node| {
            let first = (client.only(node), Duration::ZERO);
            Box::pin(stream::unfold(first, |(node, pause)| async move {
                sleep(pause).await;
                Some((node.status().await, (node, BETWEEN_LOOKS)))
            }))
        });
        let mut looks = stream::select_all(looks);
        while !(roll.has_status && roll.members.is_subset(&roll.heard))
            && let Some(look) = looks.next().await
        {
            look.into_iter().for_each(|status| self.note(roll, &status));
        }
    }

    fn note(&self, roll: &mut Roll, status: &Status) {
        // A node that lacks the entry may be passing on what the thief says.
        if !status.nodes.iter().any(|it| it.name == status.node && it.vouched >= self.position) {
            return;
        }
        roll.has_status = true;
        for node in &status.nodes {
            self.enter(roll, Identity::Node(node.name), node.vouched >= self.position);
        }
        for relay in &status.relays {
            if let (Ok(name), Some(site)) = (relay.name.parse(), relay.site) {
                self.enter(roll, Identity::Relay { name, site }, relay.applied >= self.position);
            }
        }
        for cache in &status.caches {
            self.enter(roll, Identity::Cache(cache.name), true);
        }
        // Several servers may have one name, and it has heard only if all of them have.
        for cache in status.caches.iter().filter(|it| it.applied < self.position) {
            roll.heard.remove(&Identity::Cache(cache.name).to_string());
        }
    }

    fn enter(&self, roll: &mut Roll, member: Identity, has_heard: bool) {
        if self.is_accepted_by(&member) {
            roll.members.insert(member.to_string());
            roll.heard.extend(has_heard.then(|| member.to_string()));
        }
    }

    fn can_feed_servers(&self) -> bool {
        matches!(self.holder, Identity::Node(_) | Identity::Relay { .. })
    }

    fn is_accepted_by(&self, member: &Identity) -> bool {
        match member {
            _ if member == self.holder => false,
            Identity::Node(_) => true,
            Identity::Relay { .. } => {
                !matches!(self.holder, Identity::Operator(_) | Identity::Relay { .. })
            }
            _ => self.can_feed_servers(),
        }
    }
}

impl Unheard {
    /// That of a revocation which has gone to no cluster.
    pub(super) fn without_cluster() -> Self {
        let why = "no cluster was told; repeat this with --cluster or --url";
        Self { unlisted: Some(why.to_owned()), ..Self::default() }
    }

    /// Prints a command's own `result` or `text` with these members, and gives its exit code.
    pub(super) fn report(&self, result: impl Serialize, text: &str, output: Output) -> ExitCode {
        #[derive(Serialize)]
        struct Both<'a, T> {
            #[serde(flatten)]
            result: T,
            #[serde(flatten)]
            unheard: &'a Unheard,
        }
        output.confirm(&Both { result, unheard: self }, text.to_owned() + &self.describe());
        let is_everywhere = self.unheard.is_empty() && self.unlisted.is_none();
        if is_everywhere { ExitCode::SUCCESS } else { NOT_VERIFIED.into() }
    }

    /// The lines to add to a command's own, each after a newline.
    fn describe(&self) -> String {
        let mut text = String::new();
        if !self.only_published.is_empty() {
            text += &format!(
                "\nonly the published list tells these, so see that it reaches their machines: {}",
                some_of(&self.only_published)
            );
        }
        if !self.unheard.is_empty() {
            text += &format!(
                "\nNOT HEARD: these may still accept it: {}\nRepeat this once they run and reach \
                 the nodes. See \"Who has heard\" in docs/certificates.md.",
                some_of(&self.unheard)
            );
        }
        if let Some(why) = &self.unlisted {
            text += &format!("\nNOT HEARD: other members may still accept it: {why}");
        }
        text
    }
}

fn some_of(members: &BTreeSet<String>) -> String {
    let mut shown = Vec::from_iter(members.iter().take(SHOWN).cloned());
    shown.extend((members.len() > SHOWN).then(|| format!("and {} more", members.len() - SHOWN)));
    shown.join(", ")
}

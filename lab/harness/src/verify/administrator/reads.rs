//! What the administrator reads from the nodes. A read may fail: only its successes are judged.

use anyhow::Result;
use inforce_api::client::Client;
use inforce_api::{Access, Grant, GrantsReader, HoldersQuery, PageSize, PermissionsQuery, Verdict};
use inforce_checker::{
    history::{Event, Export, Inquiry, Position},
    ward::{TRIPLES, Triple},
};
use tokio::task::spawn_blocking;

use super::Administrator;
use crate::chance::random_range;
use crate::verify::names;

impl Administrator {
    pub(super) async fn export(&self) -> Result<()> {
        let told = self.publisher.latest().told();
        self.record_export(&self.any_node(), told, None).await
    }

    /// Records what `node` exports, as the grants of `position` if it has been restored to that.
    pub(crate) async fn record_export(
        &self,
        node: &Client,
        told: Position,
        position: Option<Position>,
    ) -> Result<()> {
        let mut download = node.export().await?;
        let mut csv = Vec::new();
        while let Some(chunk) = download.chunk().await? {
            csv.extend(chunk);
        }
        let position = position.unwrap_or(download.position.0);
        let event_log = self.event_log.clone();
        let record = move || {
            read_export(told, position, &csv).map(|export| event_log.record(&Event::Export(export)))
        };
        // The node's one connection may be queued behind this task, where no other thread can take
        // it. Parsing here would hold up every write to that node, and the node would be blamed.
        spawn_blocking(record).await.expect("reading an export panicked")
    }

    /// Asks one of the three questions about the change that was acknowledged last.
    pub(super) async fn inquire(&self) -> Result<()> {
        let notice = self.publisher.latest();
        let node = self.any_node();
        let told = notice.told();
        let (ward, aim) = notice.acknowledged;
        let check = names::grant(ward, aim);
        let action = None;
        let after = None;
        let limit = PageSize::MAX;
        let sharing = |part: fn(Triple) -> u8| {
            (0..TRIPLES).map(Triple).filter(|&it| part(it) == part(aim)).collect()
        };
        let (asked, position, rows) = match random_range(0..3) {
            0 => {
                let query = PermissionsQuery {
                    subject: check.subject,
                    action,
                    only_stores: false,
                    after,
                    limit,
                };
                let page = node.permissions(&query).await?;
                (sharing(Triple::subject), page.position, checks(page.access))
            }
            1 => {
                let query = HoldersQuery {
                    resource: check.resource,
                    action,
                    only_stores: false,
                    after,
                    limit,
                };
                let page = node.holders(&query).await?;
                (sharing(Triple::resource), page.position, checks(page.access))
            }
            _ => {
                let reply = node.explain(&check).await?;
                let allowed = (reply.decision == Verdict::Allow).then_some(check);
                (vec![aim], reply.position, Vec::from_iter(allowed))
            }
        };
        let in_ward = |row| names::recognise(row).filter(|it| it.0 == ward).map(|it| it.1);
        let position = position.0;
        let allowed = rows.iter().map(in_ward).collect();
        self.event_log.record(&Event::Inquiry(Inquiry { told, position, ward, asked, allowed }));
        Ok(())
    }
}

fn read_export(told: Position, position: Position, csv: &[u8]) -> Result<Export> {
    let mut export = Export { told, position, grants: Vec::new(), strangers: Vec::new() };
    // The reader refuses a report's header.
    for row in GrantsReader::new(csv.strip_prefix(b"reported_").unwrap_or_default())? {
        match row.as_ref().ok().and_then(names::recognise) {
            Some(grant) => export.grants.push(grant),
            None => export.strangers.push(format!("{row:?}")),
        }
        // A reader that lacks its header says so for ever.
        if row.is_err() {
            break;
        }
    }
    Ok(export)
}

fn checks(rows: Vec<Access>) -> Vec<Grant> {
    let check = |Access { subject, action, resource, .. }| Grant { subject, action, resource };
    rows.into_iter().map(check).collect()
}

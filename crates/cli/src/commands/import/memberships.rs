//! A bound store's export has memberships, since its blocks reach people through them. They hold in
//! the whole cluster, so they must not bring anybody access that has nothing to do with the store.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use inforce_api::client::Client;
use inforce_api::{
    AuditEntry, AuditOutcome, AuditQuery, Change, Effect, FactKind, Name, NameKind, NamesQuery,
    PageSize, PermissionsQuery, WriteRequest,
};

/// A dry run of this many joins is a small request.
const TRIED_AT_ONCE: usize = 500;

/// The members of each group that an export names.
#[derive(Default)]
pub(super) struct Memberships {
    members: BTreeMap<Name, Vec<Name>>,
    is_of_bound_store: bool,
}

impl Memberships {
    /// Whether `change` is worth [noting](Self::note).
    pub(super) fn concern(change: &Change) -> bool {
        matches!(change, Change::Join { .. } | Change::BindGroups { .. })
    }

    /// Takes note of one line of an export.
    pub(super) fn note(&mut self, change: Change) {
        match change {
            Change::Join { subject, group } => self.members.entry(group).or_default().push(subject),
            Change::BindGroups { .. } => self.is_of_bound_store = true,
            _ => {}
        }
    }

    /// Fails if somebody would be new to a group that is in use in the cluster, or has lost a member there.
    pub(super) async fn ensure_they_grant_nothing(&self, client: &Client) -> Result<()> {
        for (group, members) in self.members.iter().filter(|_| self.is_of_bound_store) {
            if !has_plain_facts(client, group).await?
                && !may_have_access(client, group).await?
                && !has_lost_a_member(client, group).await?
            {
                continue;
            }
            for members in members.chunks(TRIED_AT_ONCE) {
                if let Some(member) = first_newcomer(client, group, members).await? {
                    bail!(
                        "the export would put {member:?} into {group:?}, and \
                         so give them that group's access in this cluster. If they belong there, \
                         add them first; otherwise delete that `join` from the file"
                    );
                }
            }
        }
        Ok(())
    }
}

/// A suspended group has no access to list, but this finds it.
async fn has_plain_facts(client: &Client, group: &Name) -> Result<bool> {
    let query = NamesQuery {
        kind: NameKind::Subject,
        prefix: group.to_string(),
        contains: String::new(),
        after: None,
        limit: PageSize::try_from(1)?,
    };
    Ok(client.names(&query).await?.names.contains(group))
}

async fn may_have_access(client: &Client, group: &Name) -> Result<bool> {
    let mut query = PermissionsQuery {
        subject: group.clone(),
        action: None,
        only_stores: true,
        after: None,
        limit: PageSize::try_from(1)?,
    };
    loop {
        let page = client.permissions(&query).await?;
        let has_rows = !page.access.is_empty() || !page.left_out.is_empty();
        query.after = page.next;
        if has_rows || query.after.is_none() {
            return Ok(has_rows);
        }
    }
}

/// An application's rows may name a group that no fact mentions any more. Only the trail remembers it.
async fn has_lost_a_member(client: &Client, group: &Name) -> Result<bool> {
    let is_leave = |it: &Change| matches!(it, Change::Leave { group: left, .. } if left == group);
    let is_loss = |it: &Effect| {
        !it.added && it.fact == FactKind::Membership && it.names.last() == Some(group)
    };
    let removes = |entry: &AuditEntry| match &entry.effects {
        Some(effects) => effects.iter().any(is_loss),
        None => entry.outcome == AuditOutcome::Applied && entry.changes.iter().any(is_leave),
    };
    let mut query = AuditQuery { subject: Some(group.clone()), ..AuditQuery::default() };
    loop {
        let page = client.audit(&query).await?;
        let has_lost = page.entries.iter().any(removes);
        query.after = page.next;
        if has_lost || query.after.is_none() {
            return Ok(has_lost);
        }
    }
}

async fn first_newcomer<'a>(
    client: &Client,
    group: &Name,
    members: &'a [Name],
) -> Result<Option<&'a Name>> {
    let join = |it: &Name| Change::Join { subject: it.clone(), group: group.clone() };
    let joins = WriteRequest::new(members.iter().map(join).collect());
    let reply = client.write_with_receipt(&WriteRequest { dry_run: true, ..joins }).await?;
    let receipt = reply.receipt.context("the nodes have not said who is a member; try again")?;
    Ok((0..).zip(members).find(|(nth, _)| !receipt.unchanged.contains(nth)).map(|it| it.1))
}

//! Servers' and relays' scopes: the act that sets them, and cutting each entry's delta for them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use inforce_api::{Administration, ScopeSpec};
use inforce_index::{Parts, Relation};
use inforce_log::Committed;
use inforce_protocol::{Member, Membership, Position, Scopes, ServerScope, StoreId};
use inforce_rights::Refusal;

use crate::{Consequences, State};

/// Every relay is sent the whole list, at about 20 bytes each, whenever it changes.
const MAX_MEMBERS: usize = 50_000;

/// A relay encodes each range once for each.
const MAX_DISTINCT: usize = 1_000;

impl Consequences {
    /// Takes all that the caches are to be sent.
    pub fn take_parts(&mut self) -> Parts {
        std::mem::take(&mut self.parts).ending_with(std::mem::take(&mut self.delta))
    }

    /// Whether they have anything to apply.
    pub fn changes_caches(&self) -> bool {
        !self.delta.is_empty() || self.parts.assignments() > 0
    }
}

impl State {
    /// Applies one entry, adds to the `consequences`, and returns the reply.
    pub fn apply(
        &mut self,
        entry: &Committed,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let Some(wanted) = self.in_any_scope.clone() else {
            return self.apply_whole(entry, consequences);
        };
        let earlier = std::mem::take(&mut consequences.delta);
        consequences.parts.push_whole(self.ledger.position(), earlier);
        let before = self.ledger.pin_index();
        let reply = self.apply_whole(entry, consequences)?;
        let delta = std::mem::take(&mut consequences.delta);
        self.ledger.split(&before, &delta, &wanted, &mut consequences.parts);
        // Only an entry that changes a plan can change a binding.
        if delta.edges().any(|(edge, _)| matches!(edge.relation, Relation::Plan | Relation::Text))
            && wanted.stores().any(|(id, prefix)| self.ledger.bound_prefix(id.as_str()) != prefix)
        {
            let mut scopes = Scopes::clone(&self.head.membership.scopes);
            scopes.rebind(|id| self.prefix_of(id), entry.position);
            self.set_scopes(scopes.into());
        }
        Ok(reply)
    }

    fn prefix_of(&self, store: StoreId) -> Option<String> {
        self.ledger.bound_prefix(store.as_str()).map(str::to_owned)
    }

    /// The scopes as `action` would leave them, if it sets any.
    pub(crate) fn scopes_after(
        &self,
        action: &Administration,
        position: Position,
    ) -> Result<Option<Scopes>, Refusal> {
        let Administration::SetScope { servers, relays, scope } = action else { return Ok(None) };
        let servers = servers.iter().copied().map(Member::Server);
        let members = Vec::from_iter(servers.chain(relays.iter().copied().map(Member::Relay)));
        let mut scopes = Scopes::clone(&self.head.membership.scopes);
        scopes.assign(&members, scope.as_ref().map(|it| self.resolve(it)).transpose()?, position);
        if scopes.members() > MAX_MEMBERS || scopes.teams().count() > MAX_DISTINCT {
            return Err(Refusal::NoRoom(format!(
                "the log keeps the scopes of {MAX_MEMBERS} names, and {MAX_DISTINCT} different \
                 ones: let servers share a name or a scope"
            )));
        }
        Ok(Some(scopes))
    }

    fn resolve(&self, ScopeSpec { stores, grants }: &ScopeSpec) -> Result<ServerScope, Refusal> {
        let mut resolved = BTreeMap::new();
        for store in stores {
            let id = self.ledger.resolve_store(store);
            let id = id.map_err(|why| Refusal::Invalid(format!("{store}: {why}")))?;
            let id = StoreId::new(id).expect("ids are validated before the log");
            resolved.insert(id, self.prefix_of(id));
        }
        Ok(ServerScope::new(resolved, *grants))
    }

    /// Tells the relays, if anything has changed.
    pub(crate) fn set_scopes(&mut self, scopes: Arc<Scopes>) {
        if scopes != self.head.membership.scopes {
            self.in_any_scope = scopes.union().map(Arc::new);
            let membership = Membership { scopes, ..Membership::clone(&self.head.membership) };
            self.head.membership = Arc::new(membership);
        }
    }
}

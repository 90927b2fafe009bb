//! Scopes: which stores each server and relay holds, and what it is therefore sent (O1 to O3).
//!
//! The log keeps each member's scope, and the position *since* which it has had it. A member gets
//! snapshots and ranges only from that position on, and only their parts for that scope. So a member
//! whose scope changes cannot get past that entry except by loading afresh, and it takes no memory of
//! links or of earlier scopes to enforce that.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::{CacheName, Position, RelayName};

/// The id of a store.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId([u8; 26]);

impl StoreId {
    /// The id that is spelled so, in 26 letters and digits.
    pub fn new(id: &str) -> Option<Self> {
        let bytes: [u8; 26] = id.as_bytes().try_into().ok()?;
        bytes.iter().all(u8::is_ascii_alphanumeric).then_some(Self(bytes))
    }

    /// Its spelling.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or_default()
    }
}

impl fmt::Debug for StoreId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

/// The scopes that a part of the state is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Audience {
    /// All of them.
    Common,
    /// Those that have plain grants.
    Grants,
    /// Those that have this store.
    Store(StoreId),
}

/// What a server or a relay holds, besides what is [common](Audience::Common).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerScope {
    digest: u64,
    has_grants: bool,
    stores: BTreeMap<StoreId, Option<String>>,
}

impl ServerScope {
    /// Each store comes with the prefix of the directory's groups that it is bound to, if it is.
    pub fn new(stores: BTreeMap<StoreId, Option<String>>, has_grants: bool) -> Self {
        let mut hasher = Xxh3::with_seed(has_grants.into());
        for (id, prefix) in &stores {
            [&id.0, prefix.as_deref().unwrap_or_default().as_bytes(), &[0]]
                .into_iter()
                .for_each(|bytes| hasher.write(bytes));
        }
        Self { digest: hasher.finish(), has_grants, stores }
    }

    /// Tells it from any other scope.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Its stores, each with the prefix of its bound groups.
    pub fn stores(&self) -> impl Iterator<Item = (StoreId, Option<&str>)> {
        self.stores.iter().map(|(&id, prefix)| (id, prefix.as_deref()))
    }

    /// Whether it is among `audience`.
    pub fn is_in(&self, audience: Audience) -> bool {
        match audience {
            Audience::Common => true,
            Audience::Grants => self.has_grants,
            Audience::Store(id) => self.stores.contains_key(&id),
        }
    }

    fn covers(&self, other: &Self) -> bool {
        self.has_grants >= other.has_grants
            && other.stores.iter().all(|(id, prefix)| self.stores.get(id) == Some(prefix))
    }
}

/// Somebody who is sent the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Member {
    /// All the caches that have a certificate with this name.
    Server(CacheName),
    /// A relay apart from the nodes.
    Relay(RelayName),
    /// The relay inside a node, which never has a scope.
    Node,
}

impl Member {
    /// Whether it passes the state on, and so must know of others' scopes.
    pub fn is_relay(self) -> bool {
        !matches!(self, Self::Server(_))
    }
}

/// A member, as its certificate describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Applicant {
    /// Who it is.
    pub member: Member,
    /// O3: it has been given a scope, so a log that knows of none is too old to serve it from.
    pub is_scoped: bool,
}

/// What one member is sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allotment {
    /// Who it is.
    pub member: Member,
    /// Without one, it is sent everything.
    pub scope: Option<Arc<ServerScope>>,
    /// The entry that gave it that scope. It is sent no state from before.
    pub since: Position,
}

impl Allotment {
    /// The digest of its scope.
    pub fn digest(&self) -> Option<u64> {
        self.scope.as_deref().map(ServerScope::digest)
    }
}

/// The scopes, as far as one copy of the state knows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scopes {
    own: Option<Arc<ServerScope>>,
    /// Whoever has ever had a scope, if this copy may be passed on to them. None is empty.
    teams: Vec<Team>,
}

/// The members that have one scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Team {
    scope: Option<Arc<ServerScope>>,
    since: BTreeMap<Member, Position>,
}

impl Scopes {
    /// The scope of the copy itself.
    pub fn own(&self) -> Option<&ServerScope> {
        self.own.as_deref()
    }

    /// Whether nobody is known ever to have had a scope.
    pub fn is_empty(&self) -> bool {
        self.own.is_none() && self.teams.is_empty()
    }

    /// What `applicant` may be sent from this copy, if anything.
    pub fn admit(&self, Applicant { member, is_scoped }: Applicant) -> Option<Allotment> {
        let unlisted = Allotment { member, scope: None, since: Position::ZERO };
        let allotment = self.of(member).or((!is_scoped).then_some(unlisted))?;
        covers(self.own(), allotment.scope.as_deref()).then_some(allotment)
    }

    /// Whether `allotment` is what its member has here.
    pub fn confirm(&self, allotment: &Allotment) -> bool {
        let applicant = Applicant { member: allotment.member, is_scoped: false };
        self.admit(applicant).as_ref() == Some(allotment)
    }

    /// The allotment of `member`, if it has ever had a scope.
    pub fn of(&self, member: Member) -> Option<Allotment> {
        self.teams.iter().find_map(|team| {
            let since = *team.since.get(&member)?;
            Some(Allotment { member, scope: team.scope.clone(), since })
        })
    }

    /// Each scope that anybody has, and who has it.
    pub fn teams(&self) -> impl Iterator<Item = (&ServerScope, impl Iterator<Item = Member>)> {
        self.teams.iter().filter_map(|it| Some((it.scope.as_deref()?, it.since.keys().copied())))
    }

    /// How many members have ever had a scope.
    pub fn members(&self) -> usize {
        self.teams.iter().map(|team| team.since.len()).sum()
    }

    /// All that is in any scope, unless nobody has one.
    pub fn union(&self) -> Option<ServerScope> {
        let has_grants = self.teams().map(|(scope, _)| scope.has_grants).max()?;
        let stores = self.teams().flat_map(|(scope, _)| scope.stores.clone());
        Some(ServerScope::new(stores.collect(), has_grants))
    }

    /// Gives `members` this `scope` by the entry at `position`. Those that have it keep their state.
    pub fn assign(&mut self, members: &[Member], scope: Option<ServerScope>, position: Position) {
        let scope = scope.map(Arc::new);
        let since = |&member: &Member| {
            let old = self.admit(Applicant { member, is_scoped: false });
            (member, old.filter(|it| it.scope == scope).map_or(position, |it| it.since))
        };
        let mut moved = BTreeMap::from_iter(members.iter().map(since));
        for team in &mut self.teams {
            team.since.retain(|member, _| !moved.contains_key(member));
        }
        match self.teams.iter_mut().find(|team| team.scope == scope) {
            Some(team) => team.since.append(&mut moved),
            None => self.teams.push(Team { scope, since: moved }),
        }
        self.teams.retain(|team| !team.since.is_empty());
    }

    /// Takes in the stores' bindings as the entry at `position` has left them. A binding decides which
    /// groups' names are held, so a change to it is a change of each scope that has the store.
    pub fn rebind(&mut self, prefix_of: impl Fn(StoreId) -> Option<String>, position: Position) {
        for Team { scope, since } in self.teams.clone() {
            let Some(old) = scope else { continue };
            let stores = old.stores.keys().map(|&id| (id, prefix_of(id)));
            let new = ServerScope::new(stores.collect(), old.has_grants);
            if new != *old {
                self.assign(&Vec::from_iter(since.into_keys()), Some(new), position);
            }
        }
    }

    /// As much of this as goes with `allotment`. A server learns only its own scope.
    pub(crate) fn narrowed(&self, allotment: &Allotment) -> Self {
        let own = allotment.scope.clone();
        let is_known = |team: &&Team| {
            allotment.member.is_relay() && covers(own.as_deref(), team.scope.as_deref())
        };
        Self { teams: self.teams.iter().filter(is_known).cloned().collect(), own }
    }
}

fn covers(own: Option<&ServerScope>, other: Option<&ServerScope>) -> bool {
    own.is_none_or(|own| other.is_some_and(|other| own.covers(other)))
}

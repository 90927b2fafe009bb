//! The API types that are also the disk format, in log entries, snapshots and audit records.
//!
//! Postcard encodes by order: only append enum variants, and never add, remove or reorder a field.

use inforce_protocol::{CacheName, NodeAddress, NodeName, Position, RelayName};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MAX_SCOPES, Name, Reason, RequestId, ScopeSpec, StoreName, bounded};

/// What became of a request at its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AuditOutcome {
    /// It applied.
    Applied,
    /// Its actor lacked the right by then.
    Forbidden,
    /// A precondition or a safeguard failed, its id was used before, or what it named was not there.
    Rejected,
}

/// The kinds of fact that the state is made of.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum FactKind {
    /// Subject, action, resource.
    Grant,
    /// Subject, group.
    Membership,
    /// Subject.
    Suspension,
    /// Action, role.
    Role,
    /// Resource, parent.
    Parent,
    /// User, label, object. The ends are named as subjects, and the label as `STORE:doc#viewer@user`.
    Tuple,
    /// An id or a name that a store answers to, and the store's id.
    Store,
    /// A store's id, the number of models that the cluster had had before, and the id of a model that answers.
    Model,
    /// A store's id, and a label such as `doc#viewer@user` whose tuples may have conditions.
    Conditional,
    /// As for a tuple. It takes the tuple's place after an offboarding, and only blocks.
    Tombstone,
    /// A store's id, and a relation such as `chart#ward` whose tuples come with each question.
    Supplied,
    /// A store's id, its relation that reads the tuples which bound stores share, and its prefix.
    /// Their labels have `directory` in the place of a store's id.
    Binding,
    /// A user of an identity provider's. Whatever denies one spelling of that name denies them all, for good.
    Person,
}

/// A request that is about the service itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Administration {
    /// A change to who may administer.
    Rights(RightsChange),
    /// A token for `name`. Its id is the entry's position.
    IssueToken { name: Name, expires_at: Timestamp },
    /// The removal of the trail's segments that end `before` this time.
    Trim { before: Timestamp },
    /// A change of the roster was begun, or taken up again after a wait.
    Roster(RosterChange),
    /// A backup was begun. It holds this entry.
    Backup {},
    /// The end of a certificate of `holder`. Its `id` is a digest of its issuer and serial number.
    RevokeCertificate { holder: String, id: String },
    /// An operator had the entry at this position left out, since it crashed the nodes. The time is
    /// that entry's. If it was `maybe_acknowledged`, a change that had succeeded may be lost.
    Skip { maybe_acknowledged: bool },
    /// `inforce restore` founded a cluster from the entries before this one. Every server refused
    /// checks until the release.
    Restore {},
    /// The end of a hold: servers answer checks again.
    Release {},
    /// The cluster accepts no change from here on, ever.
    Seal {},
    /// The actor took emergency access. The entry has no change if they had a longer grant or tuple already.
    BreakGlass {
        action: Name,
        resource: Name,
        seconds: u32,
        store: Option<StoreName>,
        via: Option<Name>,
    },
    /// The actor reviewed the emergency access at this position, and may have found it unjustified.
    Review { position: Position, unjustified: bool },
    /// An enrolment token for each of these servers.
    IssueEnrolmentTokens { servers: Vec<CacheName>, expires_at: Timestamp },
    /// The actor, a server, traded the `token` of this id for a certificate. `key` is a digest of
    /// its public key, and `issuer` the node that signed. The entry at `issued_at` issued the token.
    Enrol { token: String, key: String, issuer: String, issued_at: Position },
    /// The actor, a server, got its next certificate.
    RenewCertificate { key: String, issuer: String },
    /// The end of every certificate and enrolment token that this server has had so far.
    RevokeServer { server: CacheName },
    /// A new ceiling on the size of the state.
    SetCeiling { bytes: u64 },
    /// This history replaces these others too. Their nodes retire, and their servers follow this one.
    Amend { replaces: Vec<String> },
    /// These servers and relays hold only what is in this scope, or else everything.
    SetScope { servers: Vec<CacheName>, relays: Vec<RelayName>, scope: Option<ScopeSpec> },
    /// The actor's word that these missing `agents` of the server have no session open.
    StrikeOff { server: CacheName, agents: Vec<String> },
    /// An operator had the cluster go on from the log of `founder`, without the word of these `members`.
    /// Any change that only they held is lost, and so is its entry here.
    Excuse { members: Vec<NodeName>, founder: NodeName },
}

impl Administration {
    /// Whether it revokes something or breaks the glass. Capacity is reserved for these.
    pub fn is_protective(&self) -> bool {
        matches!(
            self,
            Self::Rights(RightsChange::Dismiss { .. } | RightsChange::RevokeToken { .. })
                | Self::RevokeCertificate { .. }
                | Self::RevokeServer { .. }
                | Self::BreakGlass { .. }
        )
    }
}

/// What an administrator may do. Every administrator may see the cluster's status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Rights {
    /// Ask questions, export, watch, and read the audit trail.
    pub read: bool,
    /// Make any change.
    pub change: bool,
    /// Grant, revoke and move things on these resources and below them, and nothing else.
    /// `tuples:STORE:TYPE#RELATION` stands for the tuples of one relation, and `tuples:STORE:*` for all of a store's.
    #[serde(deserialize_with = "bounded::list::<MAX_SCOPES, _, _>")]
    #[schema(max_items = 100)]
    pub change_under: Vec<Name>,
    /// Appoint and dismiss administrators, oneself included, and trim the audit trail.
    pub operate: bool,
    /// Keep users and groups through SCIM, as an identity provider does.
    pub provision: bool,
    /// Read and change the tuples and the models of these stores, given by id or by name. Without
    /// `read`, their owner is told nothing of any other store, or of the grants.
    #[serde(
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "bounded::list::<MAX_SCOPES, _, _>"
    )]
    #[schema(max_items = 100)]
    pub own_stores: Vec<StoreName>,
}

/// What is known of an API token. The token itself is not kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApiToken {
    /// The position that it was issued at, which the token spells out.
    pub id: Position,
    /// When it stops working.
    pub expires_at: Timestamp,
    /// Who issued it, then who issued the token that they did that with, and so on. Dismissing any
    /// of them ends it.
    pub issued_by: Vec<Name>,
}

/// A change to who may administer. No write of theirs at a later position escapes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum RightsChange {
    /// Gives `name` exactly these `rights`. Once SCIM has sent users, a new administrator needs
    /// `directory`, unless `name` is a user's `userName` or `externalId`. Without it, what was said
    /// before still holds.
    Appoint { name: Name, rights: Rights, directory: Option<InDirectory> },
    /// Takes all rights and tokens from `name`, and ends every token with `name` in its `issued_by`.
    Dismiss { name: Name },
    /// Ends the token of `name` that has this `id`, and those that were issued with it, and with
    /// them in turn. Of those, only the one that sends this is spared, until another sends it again.
    RevokeToken { name: Name, id: Position },
    /// Gives `name` exactly these `rights`, provided that they are appointed and have exactly those
    /// in `from`. So an edit of what was read earlier undoes nothing that has happened since.
    Amend { name: Name, from: Rights, rights: Rights, directory: Option<InDirectory> },
}

/// Who an administrator is among the users that the identity provider sends through SCIM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum InDirectory {
    /// The user who has this `userName` now. Her lock-out or deletion ends the administrator's rights.
    User(Name),
    /// None of them: a program, or a person whom the provider does not send.
    Outside,
}

/// Adds a node, removes one, or replaces one by another in a single step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterChange {
    /// A running node, as `{"name": "node-4", "address": "10.0.0.4:7400"}`. For a member, this
    /// changes its address.
    #[schema(value_type = Option<Object>)]
    pub add: Option<NodeAddress>,
    /// A member, running or not.
    pub remove: Option<NodeName>,
    /// Goes on although some caches do not reach the nodes that will count. Those may refuse.
    #[serde(default)]
    pub force: bool,
}

/// A likely mistake. It is judged over the whole request, at the request's own position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Safeguard {
    /// A `suspend` or `revoke_all` of a name that nothing mentions, which locks out nobody.
    UnknownSubject,
    /// A `leave` that frees somebody from a suspension which stays in place.
    LiftsLockout,
    /// A `grant` or a `write_tuple` of what exists, by which that would end sooner or have another condition.
    /// Likewise a `define_role` that leaves out an action of its role.
    Shortens,
}

impl Safeguard {
    /// How the detail of a refusal by [`Self::Shortens`] ends, if the change would add nothing.
    pub const ADDS_NOTHING: &str = "it exists already, and lasts longer or has no condition";
}

/// One breaking of the glass, in the review list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EmergencyAccess {
    /// Its place in the log and in the audit trail.
    pub position: Position,
    /// The request's idempotency key.
    pub id: RequestId,
    /// When, by the leader's clock.
    pub time: Timestamp,
    /// Who took the access.
    pub subject: Name,
    /// What they could do.
    pub action: Name,
    /// What they could do it to.
    pub resource: Name,
    /// The store in which they could. Null for an access by a grant.
    pub store: Option<StoreName>,
    /// The relation of their tuple, if that is not the `action`.
    pub via: Option<Name>,
    /// Until when, unless it was revoked sooner.
    pub expires_at: Timestamp,
    /// Why, in their words.
    pub reason: Reason,
    /// Null while it waits for one.
    pub review: Option<Review>,
}

impl EmergencyAccess {
    /// The action of its grant, or the relation of its tuple.
    pub fn written(&self) -> &Name {
        self.via.as_ref().unwrap_or(&self.action)
    }
}

/// Somebody else has looked into an emergency access.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Review {
    /// Its place in the log and in the audit trail.
    pub position: Position,
    /// When, by the leader's clock.
    pub time: Timestamp,
    /// The reviewer.
    pub by: Name,
    /// Whether the access should not have been taken.
    pub unjustified: bool,
    /// What they found.
    pub note: Option<Reason>,
}

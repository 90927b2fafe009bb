//! The changes that an administrator can make, and the preconditions that a batch can depend on.

use inforce_model::TupleCondition;
use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    BadText, Lsn, MAX_SOURCE_RELATIONS, ModelJson, Name, SourceName, StoreName, Ulid, bounded,
};

/// The most actions that one `define_role` may list.
pub const MAX_ROLE_ACTIONS: usize = 10_000;

/// The most users of one [`Change::AddPeople`]. A long name with a capital takes 500 edges.
pub const MAX_PEOPLE: usize = 250;

/// Who may do what to which resource: a row of a grants file, or what a check asks.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema, IntoParams,
)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Grant {
    /// A person, a service or a group.
    pub subject: Name,
    /// An action or a role.
    pub action: Name,
    /// The thing acted on.
    pub resource: Name,
}

impl Grant {
    /// Validates three names.
    pub fn new(subject: &str, action: &str, resource: &str) -> Result<Self, BadText> {
        Ok(Self { subject: subject.parse()?, action: action.parse()?, resource: resource.parse()? })
    }

    /// The change that makes this grant, with no expiry.
    pub fn grant(self) -> Change {
        let Self { subject, action, resource } = self;
        Change::Grant { subject, action, resource, expires_at: None }
    }

    /// The change that takes this grant away.
    pub fn revoke(self) -> Change {
        let Self { subject, action, resource } = self;
        Change::Revoke { subject, action, resource }
    }
}

/// One change to who may do what. Making a change that is already so is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "snake_case", try_from = "Fields")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Change {
    /// Lets `subject` do `action` to `resource` and all below it, until `expires_at` if given.
    /// Granting again replaces the expiry, and an expiry that has passed makes this a revocation.
    Grant {
        subject: Name,
        action: Name,
        resource: Name,
        #[serde(skip_serializing_if = "Option::is_none")]
        expires_at: Option<Timestamp>,
    },
    /// Takes exactly that grant away.
    Revoke { subject: Name, action: Name, resource: Name },
    /// Removes every grant and membership of `subject`. Its own members and any suspension stay,
    /// and so does an identity provider's deactivation. In every store it removes the tuples whose
    /// user it is. Each that can deny stays as a tombstone, which still blocks and grants nothing.
    /// If one of its groups locked it out, it is suspended in its own name.
    RevokeAll { subject: Name },
    /// Locks `subject` out whatever it holds, and all its members, however deeply nested.
    Suspend { subject: Name },
    /// Lifts a suspension.
    Resume { subject: Name },
    /// Makes `subject` a member of `group`, so that the group's grants reach it.
    Join { subject: Name, group: Name },
    /// Ends that membership.
    Leave { subject: Name, group: Name },
    /// Makes `role` stand for exactly `actions`, which may be roles themselves. A role's own
    /// name can be checked like any action.
    DefineRole { role: Name, actions: Vec<Name> },
    /// Puts `resource` under `parent`, so that grants on the parent reach it. It may have several.
    SetParent { resource: Name, parent: Name },
    /// Takes `resource` out from under `parent`.
    UnsetParent { resource: Name, parent: Name },
    /// Creates a store of tuples, with this `id` if given. It answers to its `name` too. If another
    /// does already, that is an error unless `allow_same_name`. This must be the only change.
    CreateStore {
        name: StoreName,
        #[serde(skip_serializing_if = "Option::is_none")]
        id: Option<Ulid>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        allow_same_name: bool,
    },
    /// Deletes a store, its models and its tuples. This must be the only change.
    DeleteStore { store: StoreName },
    /// Makes `definition` the store's newest model, with this `id` if given. Older ones still answer
    /// the checks that are pinned to them. This must be the only change.
    WriteModel {
        store: StoreName,
        definition: ModelJson,
        #[serde(skip_serializing_if = "Option::is_none")]
        id: Option<Ulid>,
    },
    /// Makes every check that is pinned to an older `model` an error. This must be the only change.
    RetireModel { store: StoreName, model: Ulid },
    /// Gives `user` the `relation` on `object`, until `expires_at` as for a grant. The store's newest
    /// model, or else `model`, must admit it. If `strict`, the store must not have had it. With a
    /// `condition`, it counts only while that holds. Writing a tuple again revives its tombstone,
    /// and changes its condition as far as `old_condition` allows. With `tombstone`, it is written
    /// as one, as by an export.
    WriteTuple {
        store: StoreName,
        user: Name,
        relation: Name,
        object: Name,
        #[serde(skip_serializing_if = "Option::is_none")]
        model: Option<Ulid>,
        #[serde(skip_serializing_if = "Option::is_none")]
        expires_at: Option<Timestamp>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        strict: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        condition: Option<TupleCondition>,
        #[serde(default, skip_serializing_if = "OldCondition::is_default")]
        old_condition: OldCondition,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        tombstone: bool,
    },
    /// Removes exactly that tuple or its tombstone, whatever the model says. If `strict`, the store
    /// must have had one of them.
    DeleteTuple {
        store: StoreName,
        user: Name,
        relation: Name,
        object: Name,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        strict: bool,
    },
    /// Gives the store a tuple of `group#RELATION` for each membership of a `group/…`, from now on.
    /// Without a `relation`, ends that, and the tuples go. This must be the only change.
    BindGroups {
        store: StoreName,
        #[serde(skip_serializing_if = "Option::is_none")]
        relation: Option<Name>,
        /// How the groups that the store may name start, such as `group/cafe-`. By default, `group/`.
        #[serde(skip_serializing_if = "Option::is_none")]
        groups: Option<Name>,
    },
    /// Declares that the tuples of `relation`, such as `chart#ward`, live in the application's rows.
    /// The store then refuses them, and a check that needs one fails unless it brings it in `links`.
    /// The relation must have no tuples. This must be the only change.
    Supply { store: StoreName, relation: Name },
    /// Ends that. This must be the only change.
    Unsupply { store: StoreName, relation: Name },
    /// Retires `model`, which must be the newest, so that the one before it answers again. This must
    /// be the only change.
    RollBackModel { store: StoreName, model: Ulid },
    /// Has a store that has no model yet answer no question until it is opened, so that a copy does not
    /// answer without its blocks. This must be the only change.
    CloseStore { store: StoreName },
    /// Ends that. This must be the only change.
    OpenStore { store: StoreName },
    /// Has whatever denies one of these `users` of an identity provider deny her other spellings too,
    /// for good, as in the cluster that a store is copied from. This must be the only change.
    AddPeople { users: Vec<Name> },
    /// Has `source` own these `relations` of the store, such as `ward#nurse`, and no others. Only requests
    /// that start with an `advance_source` under this claim may then change their tuples. `inforce sync`
    /// sends it whenever it starts, with a digest of its file as `mapping`. Until the source is dropped,
    /// each later claim must be the same. This must be the only change.
    ClaimSource {
        source: SourceName,
        store: StoreName,
        relations: Vec<Name>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        mapping: Option<Name>,
    },
    /// Says that the rest of the request takes the source's tuples to this `lsn` of its database. The
    /// request is refused unless `claim` is the position of the newest claim, and no later `lsn` has come.
    /// A `mark` says where that is in the database's history. It is kept until the next, under any claim.
    AdvanceSource {
        source: SourceName,
        claim: Position,
        lsn: Lsn,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        mark: Option<Name>,
    },
    /// Ends a source. Its tuples stay, and are anybody's again. This must be the only change.
    DropSource { source: SourceName },
}

impl Change {
    /// Writes the tuple of this user, relation and object, with no condition, under the newest model.
    pub fn write_tuple(store: StoreName, names: [Name; 3], expires_at: Option<Timestamp>) -> Self {
        Self::write_tuple_if(store, names, expires_at, None, OldCondition::Replace)
    }

    /// The same, with a `condition` if given, in place of any that `old_condition` gives up.
    pub fn write_tuple_if(
        store: StoreName,
        [user, relation, object]: [Name; 3],
        expires_at: Option<Timestamp>,
        condition: Option<TupleCondition>,
        old_condition: OldCondition,
    ) -> Self {
        Self::WriteTuple {
            store,
            user,
            relation,
            object,
            model: None,
            expires_at,
            strict: false,
            condition,
            old_condition,
            tombstone: false,
        }
    }

    /// Whether it is a lock-out or a revocation. Capacity is reserved for requests of only these.
    pub fn is_protective(&self) -> bool {
        matches!(
            self,
            Self::Suspend { .. }
                | Self::RevokeAll { .. }
                | Self::Revoke { .. }
                | Self::Leave { .. }
                | Self::UnsetParent { .. }
                | Self::DeleteTuple { .. }
                | Self::AdvanceSource { .. }
        )
    }

    pub(crate) fn listed_actions(&self) -> usize {
        if let Self::DefineRole { actions, .. } = self { actions.len() } else { 0 }
    }
}

/// What writing a tuple that is there already may do to its condition. Anything more is a conflict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OldCondition {
    /// Nothing: the write must have the same condition and context, if any, and the same expiry.
    Keep,
    /// Give it a condition, another one, or another context.
    #[default]
    Replace,
    /// That, or leave it with no condition.
    Remove,
}

impl OldCondition {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// A change as JSON spells it. Serde's own reading of a tagged enum first copies the whole object,
/// whatever it holds, which lets a hostile body take many times its size in memory.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a change")]
struct Fields {
    op: Option<Op>,
    subject: Option<Name>,
    action: Option<Name>,
    resource: Option<Name>,
    #[serde(default, deserialize_with = "crate::time::expiry")]
    expires_at: Option<Timestamp>,
    group: Option<Name>,
    groups: Option<Name>,
    role: Option<Name>,
    #[serde(default, deserialize_with = "actions")]
    actions: Option<Vec<Name>>,
    #[serde(default, deserialize_with = "users")]
    users: Option<Vec<Name>>,
    parent: Option<Name>,
    store: Option<StoreName>,
    name: Option<StoreName>,
    id: Option<Ulid>,
    allow_same_name: Option<bool>,
    definition: Option<ModelJson>,
    model: Option<Ulid>,
    user: Option<Name>,
    relation: Option<Name>,
    object: Option<Name>,
    strict: Option<bool>,
    condition: Option<TupleCondition>,
    old_condition: Option<OldCondition>,
    tombstone: Option<bool>,
    source: Option<SourceName>,
    #[serde(default, deserialize_with = "relations")]
    relations: Option<Vec<Name>>,
    mapping: Option<Name>,
    claim: Option<Position>,
    lsn: Option<Lsn>,
    mark: Option<Name>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Grant,
    Revoke,
    RevokeAll,
    Suspend,
    Resume,
    Join,
    Leave,
    DefineRole,
    SetParent,
    UnsetParent,
    CreateStore,
    DeleteStore,
    WriteModel,
    RetireModel,
    WriteTuple,
    DeleteTuple,
    BindGroups,
    Supply,
    Unsupply,
    RollBackModel,
    CloseStore,
    OpenStore,
    AddPeople,
    ClaimSource,
    AdvanceSource,
    DropSource,
}

fn actions<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Vec<Name>>, D::Error> {
    bounded::list::<MAX_ROLE_ACTIONS, _, _>(from).map(Some)
}

fn users<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Vec<Name>>, D::Error> {
    bounded::list::<MAX_PEOPLE, _, _>(from).map(Some)
}

fn relations<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Vec<Name>>, D::Error> {
    bounded::list::<MAX_SOURCE_RELATIONS, _, _>(from).map(Some)
}

impl Fields {
    /// A field that the op did not take. Ignoring it could widen the change: a `revoke_all` with a
    /// `resource` would revoke far more than its sender meant.
    fn left_over(&self) -> Option<String> {
        if *self == Self::default() {
            return None;
        }
        let fields = serde_json::to_value(self).unwrap_or_default();
        let given = fields.as_object().into_iter().flatten().find(|(_, value)| !value.is_null());
        Some(given.map(|(name, _)| name.clone()).unwrap_or_default())
    }
}

impl TryFrom<Fields> for Change {
    type Error = String;

    fn try_from(mut fields: Fields) -> Result<Self, String> {
        macro_rules! take {
            ($op:ident { $($field:ident),+ $(; $($optional:ident),* $(; $($flag:ident),+)?)? }) => {
                Self::$op {
                    $($field: fields.$field.take()
                        .ok_or(concat!("missing field `", stringify!($field), "`"))?,)+
                    $(
                        $($optional: fields.$optional.take(),)*
                        $($($flag: fields.$flag.take().unwrap_or_default(),)+)?
                    )?
                }
            };
        }
        let change = match fields.op.take().ok_or("missing field `op`")? {
            Op::Grant => take!(Grant { subject, action, resource; expires_at }),
            Op::Revoke => take!(Revoke { subject, action, resource }),
            Op::RevokeAll => take!(RevokeAll { subject }),
            Op::Suspend => take!(Suspend { subject }),
            Op::Resume => take!(Resume { subject }),
            Op::Join => take!(Join { subject, group }),
            Op::Leave => take!(Leave { subject, group }),
            Op::DefineRole => take!(DefineRole { role, actions }),
            Op::SetParent => take!(SetParent { resource, parent }),
            Op::UnsetParent => take!(UnsetParent { resource, parent }),
            Op::CreateStore => take!(CreateStore { name; id; allow_same_name }),
            Op::DeleteStore => take!(DeleteStore { store }),
            Op::WriteModel => take!(WriteModel { store, definition; id }),
            Op::RetireModel => take!(RetireModel { store, model }),
            Op::WriteTuple => {
                take!(WriteTuple {
                    store, user, relation, object; model, expires_at, condition;
                    strict, old_condition, tombstone
                })
            }
            Op::DeleteTuple => take!(DeleteTuple { store, user, relation, object; ; strict }),
            Op::BindGroups if fields.groups.is_some() && fields.relation.is_none() => {
                return Err("missing field `relation`".to_owned());
            }
            Op::BindGroups => take!(BindGroups { store; relation, groups }),
            Op::RollBackModel => take!(RollBackModel { store, model }),
            Op::Supply => take!(Supply { store, relation }),
            Op::Unsupply => take!(Unsupply { store, relation }),
            Op::CloseStore => take!(CloseStore { store }),
            Op::OpenStore => take!(OpenStore { store }),
            Op::AddPeople => take!(AddPeople { users }),
            Op::ClaimSource => take!(ClaimSource { source, store, relations; mapping }),
            Op::AdvanceSource => take!(AdvanceSource { source, claim, lsn; mark }),
            Op::DropSource => take!(DropSource { source }),
        };
        match fields.left_over() {
            Some(field) => Err(format!("this op takes no field `{field}`")),
            None => Ok(change),
        }
    }
}

/// What must hold, just before a batch's own position, for the batch to apply.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Precondition {
    /// Whether exactly this grant must be there, or must not.
    pub must: Must,
    /// The grant's subject.
    pub subject: Name,
    /// The grant's action.
    pub action: Name,
    /// The grant's resource.
    pub resource: Name,
}

/// What a precondition demands of its grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Must {
    /// The grant is there.
    Exist,
    /// The grant is not there.
    NotExist,
}

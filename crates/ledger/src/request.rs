//! A request as the log holds it. It borrows its names, so reading one allocates no string.
//!
//! The encoding is postcard, so the order of fields and variants here is part of the disk format.

use std::fmt;
use std::io::BufWriter;

use inforce_api::{Change, MAX_CHANGES, Must, Name, OldCondition, WriteRequest, unix_ms};
use inforce_index::Space;
use inforce_model::{ALL_GROUPS, Malformed, Object, SubjectName, Tuple, User, WILDCARD};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::SourceOp;
use crate::idempotency::Key;

/// BLAKE3 is several times faster on pieces of this size than on single names.
const HASHED_AT_ONCE: usize = 16 << 10;

/// Changes that apply in order, all at one position or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<'a> {
    /// The idempotency key, chosen by the client: a request that is sent twice applies once.
    pub id: &'a str,
    /// The administrator who sent it.
    pub actor: &'a str,
    /// Why, in the administrator's words.
    pub reason: Option<&'a str>,
    /// Judged before the first change.
    pub preconditions: Vec<Precondition<'a>>,
    /// The changes.
    #[serde(deserialize_with = "read_changes")]
    pub changes: Vec<Op<'a>>,
}

/// What the ledger needs of a request to judge its key and its preconditions.
pub struct Heading<'a> {
    pub(crate) key: Key,
    pub(crate) fingerprint: u64,
    pub(crate) preconditions: &'a [Precondition<'a>],
}

/// The three names of a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Triple<'a> {
    /// A person, a service or a group.
    pub subject: &'a str,
    /// An action or a role.
    pub action: &'a str,
    /// The thing acted on.
    pub resource: &'a str,
}

/// A tuple and its store, as they were sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`Change::WriteTuple` explains each one")]
pub struct TupleKey<'a> {
    pub store: &'a str,
    pub user: &'a str,
    pub relation: &'a str,
    pub object: &'a str,
}

impl<'a> TupleKey<'a> {
    /// Checks its spelling.
    pub fn parse(self) -> Result<Tuple<'a>, Malformed> {
        Tuple::parse(self.user, self.relation, self.object)
    }

    /// The same, but it also reads what only a binding can have written: the membership of a group
    /// that has a space, `#` or `:` in its name. Its tombstone must be exported, moved and cleared.
    pub fn parse_stored(self) -> Result<Tuple<'a>, Malformed> {
        self.parse().or_else(|malformed| self.as_membership().ok_or(malformed))
    }

    fn as_membership(self) -> Option<Tuple<'a>> {
        let Self { user, relation, object, .. } = self;
        let named = |kind: &'static str, text: &'a str| {
            let id = text.strip_prefix(kind)?.strip_prefix(':')?;
            (!id.is_empty() && id != WILDCARD).then_some(Object { kind, id })
        };
        let person = named("user", user).map(|object| User { object, relation: None });
        let members = || {
            let group = user.strip_suffix(relation)?.strip_suffix('#')?;
            Some(User { object: named("group", group)?, relation: Some(relation) })
        };
        Some(Tuple { user: person.or_else(members)?, relation, object: named("group", object)? })
    }
}

/// The API's [precondition](inforce_api::Precondition), borrowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precondition<'a> {
    /// Exactly this grant, not one that implies it.
    #[serde(borrow)]
    pub grant: Triple<'a>,
    /// Whether it must be there, or must not.
    pub exists: bool,
}

/// A [`Change`], borrowed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`Change` explains each one")]
pub enum Op<'a> {
    Grant {
        grant: Triple<'a>,
        expires_unix_ms: Option<u64>,
    },
    Revoke {
        grant: Triple<'a>,
    },
    RevokeAll {
        subject: &'a str,
    },
    Suspend {
        subject: &'a str,
    },
    Resume {
        subject: &'a str,
    },
    Join {
        subject: &'a str,
        group: &'a str,
    },
    Leave {
        subject: &'a str,
        group: &'a str,
    },
    DefineRole {
        role: &'a str,
        actions: Vec<&'a str>,
    },
    SetParent {
        resource: &'a str,
        parent: &'a str,
    },
    UnsetParent {
        resource: &'a str,
        parent: &'a str,
    },
    CreateStore {
        name: &'a str,
        id: Option<&'a str>,
        allow_same_name: bool,
    },
    DeleteStore {
        store: &'a str,
    },
    WriteModel {
        store: &'a str,
        definition: &'a str,
        id: Option<&'a str>,
    },
    RetireModel {
        store: &'a str,
        model: &'a str,
    },
    WriteTuple {
        tuple: TupleKey<'a>,
        model: Option<&'a str>,
        expires_unix_ms: Option<u64>,
        strict: bool,
        /// Its name, and the JSON of its context.
        condition: Option<(&'a str, &'a str)>,
        old_condition: OldCondition,
        tombstone: bool,
    },
    DeleteTuple {
        tuple: TupleKey<'a>,
        strict: bool,
    },
    /// Unbinds the store. Only release 0.1 gave a `relation`, and so bound it to a copy of its own.
    BindGroups {
        store: &'a str,
        relation: Option<&'a str>,
    },
    Supply {
        store: &'a str,
        relation: &'a str,
        is_supplied: bool,
    },
    RollBackModel {
        store: &'a str,
        model: &'a str,
    },
    Bind {
        store: &'a str,
        relation: &'a str,
        prefix: &'a str,
    },
    SetClosed {
        store: &'a str,
        is_closed: bool,
    },
    AddPeople {
        users: Vec<&'a str>,
    },
    Source {
        source: &'a str,
        #[serde(borrow)]
        op: SourceOp<'a>,
    },
}

/// Bytes that [`Request::encode`] did not write.
#[derive(Debug, thiserror::Error)]
#[error("malformed request in the log: {0}")]
pub struct BadRequest(#[from] postcard::Error);

impl<'a> Request<'a> {
    /// The actor of an encoded request, which is found without reading its changes.
    pub fn actor_of(encoded: &'a [u8]) -> Result<&'a str, BadRequest> {
        let (_id, actor): (&str, &str) = postcard::from_bytes(encoded)?;
        Ok(actor)
    }

    /// An encoded request without its changes, how many it has, and the bytes from the first on.
    pub fn without_changes(encoded: &'a [u8]) -> Result<(Self, usize, &'a [u8]), BadRequest> {
        let ((id, actor, reason, preconditions, changes), rest) =
            postcard::take_from_bytes(encoded)?;
        Ok((Self { id, actor, reason, preconditions, changes: Vec::new() }, changes, rest))
    }

    /// The first change of an encoded request, which is found without reading the others.
    pub fn first_change_of(encoded: &'a [u8]) -> Option<Op<'a>> {
        let (_, _, changes) = Self::without_changes(encoded).ok().filter(|it| it.1 > 0)?;
        postcard::from_bytes(changes).ok()
    }

    /// The changes of an encoded request, each of which is read only when its turn comes.
    pub fn changes_of(encoded: &'a [u8]) -> impl Iterator<Item = Op<'a>> {
        let (count, mut unread) =
            Self::without_changes(encoded).map_or((0, encoded), |it| (it.1, it.2));
        (0..count).map_while(move |_| {
            let change;
            (change, unread) = postcard::take_from_bytes(unread).ok()?;
            Some(change)
        })
    }

    /// Its heading, given the [fingerprint](Self::fingerprint) that it has with all its changes.
    pub fn heading_with(&self, fingerprint: u64) -> Heading<'_> {
        Heading { key: self.key(), fingerprint, preconditions: &self.preconditions }
    }

    /// Its heading.
    pub fn heading(&self) -> Heading<'_> {
        self.heading_with(self.fingerprint())
    }

    /// What `actor` asked for over HTTP.
    pub fn new(request: &'a WriteRequest, actor: &'a str) -> Self {
        Self {
            id: &request.id,
            actor,
            reason: request.reason.as_deref(),
            preconditions: request.preconditions.iter().map(Precondition::from).collect(),
            changes: request.changes.iter().map(Op::from).collect(),
        }
    }

    /// The bytes for the log.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("postcard encodes every list whose length is known")
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, BadRequest> {
        Ok(postcard::from_bytes(bytes)?)
    }

    pub(crate) fn key(&self) -> Key {
        Key::of(self.actor, self.id)
    }

    /// Tells a retry from another request under the same key. The reason is left out, since it does
    /// not alter what the request does. The hash is cryptographic, or whoever can choose a name in
    /// one request could have another taken for its retry.
    pub fn fingerprint(&self) -> u64 {
        let mut hasher = blake3::Hasher::new();
        let room = HASHED_AT_ONCE.min(128 * self.changes.len());
        let buffered = BufWriter::with_capacity(room, &mut hasher);
        // Disks of 0.2 remember such a binding's key by the op that it then was.
        let changes = match self.changes[..] {
            [Op::Bind { store, relation, prefix: ALL_GROUPS }] => {
                &[Op::BindGroups { store, relation: Some(relation) }]
            }
            _ => &self.changes[..],
        };
        let buffered = postcard::to_io(&(&self.preconditions, changes), buffered).ok();
        let hash =
            buffered.and_then(|it| it.into_inner().ok()).expect("a hasher takes all").finalize();
        u64::from_le_bytes(std::array::from_fn(|byte| hash.as_bytes()[byte]))
    }
}

/// Takes the list's memory at once. Serde would start with 1 MiB, and copy tens more as it doubled that.
fn read_changes<'de: 'a, 'a, D: Deserializer<'de>>(from: D) -> Result<Vec<Op<'a>>, D::Error> {
    struct Changes;

    impl<'de> Visitor<'de> for Changes {
        type Value = Vec<Op<'de>>;

        fn expecting(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
            to.write_str("a list of changes")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
            let mut changes = Vec::with_capacity(list.size_hint().unwrap_or(0).min(MAX_CHANGES));
            while let Some(change) = list.next_element()? {
                changes.push(change);
            }
            Ok(changes)
        }
    }

    from.deserialize_seq(Changes)
}

impl<'a> Op<'a> {
    /// Whether it changes a store, a model or who is a person, and so must be the only change of its request.
    pub fn stands_alone(&self) -> bool {
        matches!(
            self,
            Self::CreateStore { .. }
                | Self::DeleteStore { .. }
                | Self::WriteModel { .. }
                | Self::RetireModel { .. }
                | Self::BindGroups { .. }
                | Self::Bind { .. }
                | Self::Supply { .. }
                | Self::RollBackModel { .. }
                | Self::SetClosed { .. }
                | Self::AddPeople { .. }
        )
    }

    /// The id or name of the existing store that it changes.
    pub fn store(&self) -> Option<&'a str> {
        match *self {
            Self::DeleteStore { store }
            | Self::WriteModel { store, .. }
            | Self::RetireModel { store, .. }
            | Self::Supply { store, .. }
            | Self::SetClosed { store, .. }
            | Self::RollBackModel { store, .. }
            | Self::Bind { store, .. }
            | Self::BindGroups { store, .. } => Some(store),
            _ => self.tuple().map(|tuple| tuple.store),
        }
    }

    /// The tuple that it writes or deletes.
    pub fn tuple(&self) -> Option<TupleKey<'a>> {
        match *self {
            Self::WriteTuple { tuple, .. } | Self::DeleteTuple { tuple, .. } => Some(tuple),
            _ => None,
        }
    }

    /// The user and the object of that tuple, as subjects.
    pub fn ends(&self) -> Option<[SubjectName; 2]> {
        let tuple = self.tuple()?.parse_stored().ok()?;
        Some([tuple.user.object.subject(), tuple.object.subject()])
    }

    /// Its subjects and resources, of which there are millions. Actions are few, and always at hand.
    pub(crate) fn costly_names(&self) -> impl Iterator<Item = (Space, &'a str)> + use<'a> {
        use Space::{Resource, Subject};
        let names = match *self {
            Self::Grant { grant, .. } | Self::Revoke { grant } => {
                [Some((Subject, grant.subject)), Some((Resource, grant.resource))]
            }
            Self::RevokeAll { subject } | Self::Suspend { subject } | Self::Resume { subject } => {
                [Some(subject), subject.strip_prefix("user:")].map(|it| Some((Subject, it?)))
            }
            Self::Join { subject, group } | Self::Leave { subject, group } => {
                [Some((Subject, subject)), Some((Subject, group))]
            }
            Self::SetParent { resource, parent } | Self::UnsetParent { resource, parent } => {
                [Some((Resource, resource)), Some((Resource, parent))]
            }
            _ => [None, None],
        };
        names.into_iter().flatten()
    }
}

impl<'a> Triple<'a> {
    pub(crate) fn new(subject: &'a Name, action: &'a Name, resource: &'a Name) -> Self {
        Self { subject, action, resource }
    }
}

impl<'a> From<&'a inforce_api::Precondition> for Precondition<'a> {
    fn from(precondition: &'a inforce_api::Precondition) -> Self {
        let inforce_api::Precondition { must, subject, action, resource } = precondition;
        Self { grant: Triple::new(subject, action, resource), exists: *must == Must::Exist }
    }
}

impl<'a> From<&'a Change> for Op<'a> {
    #[expect(clippy::too_many_lines, reason = "one arm for each kind of change")]
    fn from(change: &'a Change) -> Self {
        match change {
            Change::Grant { subject, action, resource, expires_at } => Self::Grant {
                grant: Triple::new(subject, action, resource),
                expires_unix_ms: expires_at.map(unix_ms),
            },
            Change::Revoke { subject, action, resource } => {
                Self::Revoke { grant: Triple::new(subject, action, resource) }
            }
            Change::RevokeAll { subject } => Self::RevokeAll { subject },
            Change::Suspend { subject } => Self::Suspend { subject },
            Change::Resume { subject } => Self::Resume { subject },
            Change::Join { subject, group } => Self::Join { subject, group },
            Change::Leave { subject, group } => Self::Leave { subject, group },
            Change::DefineRole { role, actions } => {
                Self::DefineRole { role, actions: actions.iter().map(Name::as_str).collect() }
            }
            Change::SetParent { resource, parent } => Self::SetParent { resource, parent },
            Change::UnsetParent { resource, parent } => Self::UnsetParent { resource, parent },
            &Change::CreateStore { ref name, ref id, allow_same_name } => {
                Self::CreateStore { name, id: id.as_deref(), allow_same_name }
            }
            Change::BindGroups { store, relation: Some(relation), groups } => {
                Self::Bind { store, relation, prefix: groups.as_deref().unwrap_or(ALL_GROUPS) }
            }
            Change::BindGroups { store, relation: None, .. } => {
                Self::BindGroups { store, relation: None }
            }
            Change::Supply { store, relation } => {
                Self::Supply { store, relation, is_supplied: true }
            }
            Change::Unsupply { store, relation } => {
                Self::Supply { store, relation, is_supplied: false }
            }
            Change::RollBackModel { store, model } => Self::RollBackModel { store, model },
            Change::CloseStore { store } => Self::SetClosed { store, is_closed: true },
            Change::OpenStore { store } => Self::SetClosed { store, is_closed: false },
            Change::AddPeople { users } => {
                Self::AddPeople { users: users.iter().map(Name::as_str).collect() }
            }
            Change::ClaimSource { source, store, relations, mapping } => {
                let relations = relations.iter().map(Name::as_str).collect();
                let mapping = mapping.as_deref();
                Self::Source { source, op: SourceOp::Claim { store, relations, mapping } }
            }
            &Change::AdvanceSource { ref source, claim, lsn, mark: None } => {
                Self::Source { source, op: SourceOp::Advance { claim, lsn: lsn.0 } }
            }
            &Change::AdvanceSource { ref source, claim, lsn, mark: Some(ref mark) } => {
                Self::Source { source, op: SourceOp::MarkedAdvance { claim, lsn: lsn.0, mark } }
            }
            Change::DropSource { source } => Self::Source { source, op: SourceOp::Drop },
            Change::DeleteStore { store } => Self::DeleteStore { store },
            Change::WriteModel { store, definition, id } => {
                Self::WriteModel { store, definition, id: id.as_deref() }
            }
            Change::RetireModel { store, model } => Self::RetireModel { store, model },
            Change::WriteTuple {
                store,
                user,
                relation,
                object,
                model,
                expires_at,
                strict,
                condition,
                old_condition,
                tombstone,
            } => Self::WriteTuple {
                tuple: TupleKey { store, user, relation, object },
                model: model.as_deref(),
                expires_unix_ms: expires_at.map(unix_ms),
                strict: *strict,
                condition: condition.as_ref().map(|it| (&*it.name, &*it.context)),
                old_condition: *old_condition,
                tombstone: *tombstone,
            },
            Change::DeleteTuple { store, user, relation, object, strict } => Self::DeleteTuple {
                tuple: TupleKey { store, user, relation, object },
                strict: *strict,
            },
        }
    }
}

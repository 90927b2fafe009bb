//! The name that an id with a type stands for, in AuthZEN and in SCIM.
//!
//! The name is `type/id`. A type has no slash, so a name splits in only one way, and no two typed
//! ids share one. A user is the exception: with no slash in the id, the id alone is the name.

use crate::{BadText, Name};

const USER: &str = "user";

/// The suspended group that holds everyone whom an identity provider has deactivated.
pub const DEACTIVATED: &str = "scim/deactivated";

/// The group of the names that an administrator has handed over to the identity provider.
pub const ADOPTABLE: &str = "scim/adoptable";

/// A subject or a resource, as a standard names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TypedId<'a> {
    /// Its type, such as `user` or `ward`.
    pub kind: &'a str,
    /// Which one of that type.
    pub id: &'a str,
}

/// A typed id that stands for no name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTypedId {
    /// It would be another's name, or nobody's.
    #[error("neither a type nor an id may be empty, and a type must not contain a slash")]
    Ambiguous,
    /// It would be too long for a name, or hold a NUL.
    #[error(transparent)]
    Name(#[from] BadText),
}

impl<'a> TypedId<'a> {
    /// The subject that it stands for.
    pub fn subject(self) -> Result<Name, BadTypedId> {
        if self.is_plain_user() { Ok(Name::new(self.id)?) } else { self.resource() }
    }

    /// The resource that it stands for.
    pub fn resource(self) -> Result<Name, BadTypedId> {
        let name = Name::new(format!("{}/{}", self.kind, self.id))?;
        if TypedId::of_resource(&name) == Some(self) {
            Ok(name)
        } else {
            Err(BadTypedId::Ambiguous)
        }
    }

    /// The typed id that stands for this subject, if any does.
    pub fn of_subject(name: &'a str) -> Option<Self> {
        let user = Self { kind: USER, id: name };
        let typed = || Self::of_resource(name).filter(|typed| !typed.is_plain_user());
        user.is_plain_user().then_some(user).or_else(typed)
    }

    /// The typed id that stands for this resource, if any does.
    pub fn of_resource(name: &'a str) -> Option<Self> {
        let (kind, id) = name.split_once('/')?;
        (!kind.is_empty() && !id.is_empty()).then_some(Self { kind, id })
    }

    fn is_plain_user(self) -> bool {
        self.kind == USER && !self.id.contains('/')
    }
}

#[cfg(test)]
mod tests {
    use proptest::proptest;

    use super::*;

    proptest! {
            /// A mapping with an inverse has no collisions.
            #[test]
            fn a_name_leads_back_to_its_typed_id(kind in "(user|a|/){0,2}", id in "(user|a|/){0,4}") {
                let typed = TypedId { kind: &kind, id: &id };
                let is_valid = !kind.is_empty() && !id.is_empty() && !kind.contains('/');
    let subject = typed.subject().ok();
    let resource = typed.resource().ok();
                assert_eq!(subject.as_deref().and_then(TypedId::of_subject), is_valid.then_some(typed));
                assert_eq!(resource.as_deref().and_then(TypedId::of_resource), is_valid.then_some(typed));
            }

            #[test]
            fn a_typed_id_leads_back_to_its_name(name in "(user|a|/){1,5}") {
                if let Some(typed) = TypedId::of_subject(&name) {
                    assert_eq!(typed.subject().unwrap().as_str(), name);
                }
            }
        }
}

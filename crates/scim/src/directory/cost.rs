//! Tells what a provider's operation would cost, which depends on what its user or group holds.

use inforce_api::{Name, TypedId};
use inforce_ledger::{Ledger, Op};

use super::{Directory, paired};
use crate::access::{Access, Staff};
use crate::{Id, Kind, Operation, Revision};

/// The facts that a brief operation may spell out as changes: a millisecond or two of work.
const FEW_FACTS: usize = 500;

/// The memberships above a name that a brief rename may walk through.
const FEW_STEPS: usize = 2_000;

/// The other spellings of each name that a cheap operation may visit.
const FEW_SPELLINGS: usize = 8;

impl Directory {
    /// Whether the names in `operation` have few other spellings.
    pub fn has_few_spellings(&self, operation: &Operation, ledger: &Ledger) -> bool {
        let has_few = |name: &str| ledger.other_spellings(name).nth(FEW_SPELLINGS).is_none();
        let (id, revision) = match operation {
            Operation::Create(id, it) | Operation::Revise(id, it) => (*id, it),
            Operation::Delete(id) => (*id, &Revision::default()),
        };
        let cleared = self.members(id).take(if revision.clears_members {
            FEW_FACTS + operation.members()
        } else {
            0
        });
        let ids = revision.members.iter().map(|it| it.0).chain(cleared).chain([id]);
        let new_name = revision.sets(id.kind.named_by()).and_then(|it| it.as_str());
        ids.filter_map(|it| Some(self.subject(it)?.as_str())).chain(new_name).all(has_few)
    }

    /// Whether `operation` takes only a millisecond or two more than its size says.
    pub fn applies_briefly(
        &self,
        operation: &Operation,
        ledger: &Ledger,
        ignores_case: bool,
    ) -> bool {
        let (Operation::Revise(id, _) | Operation::Delete(id)) = *operation else { return true };
        let Some(name) = self.subject(id) else { return true };
        let mut names =
            ledger.other_spellings(name).take_while(|_| ignores_case).chain([name.clone()]);
        let Operation::Revise(_, revision) = operation else {
            return names.all(|name| self.is_brief_to_delete(id, &name, ledger));
        };
        let most = FEW_FACTS + operation.members();
        (!revision.clears_members || paired(&self.members, id).nth(most).is_none())
            && names.all(|it| is_brief_to_rename(id.kind, [name, &it], revision, ledger))
    }

    fn is_brief_to_delete(&self, id: Id, name: &Name, ledger: &Ledger) -> bool {
        let access = Access::new(ledger, Staff::NOBODY, false);
        paired(&self.members, id).chain(paired(&self.groups, id)).nth(FEW_FACTS).is_none()
            && (id.kind == Kind::User || !access.has_members_from(name, FEW_FACTS))
            && ledger.offboards_briefly(&[Op::RevokeAll { subject: name }])
            && !access.is_object_of_many(name)
    }
}

/// A `revision` that keeps the name, or that will be refused for its new one, moves nothing.
/// `old` is a spelling of the resource's `own` name.
fn is_brief_to_rename(
    kind: Kind,
    [own, old]: [&Name; 2],
    revision: &Revision,
    ledger: &Ledger,
) -> bool {
    let name = revision.sets(kind.named_by()).and_then(|it| it.as_str());
    let new = name.and_then(|id| TypedId { kind: kind.subject_type(), id }.subject().ok());
    let Some(new) = new.filter(|new| new != own) else { return true };
    let mut steps = FEW_STEPS;
    ledger.has_facts_within(old, FEW_FACTS)
        && [old, &new].into_iter().all(|name| ledger.has_groups_within(name, &mut steps))
        && !Access::new(ledger, Staff::NOBODY, false).has_long_contexts(old)
}

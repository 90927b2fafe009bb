//! What a step promises about access, whatever it does to the facts.
//!
//! These are judged on the answers alone. So they would also catch a rule that the product and the
//! reference model have wrong in the same way.

use anyhow::{Result, bail, ensure};

use super::Scene;
use crate::coverage::Seen;
use crate::names::{Entity, Name, Tuple, Type, User};
use crate::step::{Change, Provision, Step};
use crate::trial::Moment;
use crate::world::Check;

impl Scene<'_> {
    pub(super) fn invariants(&mut self) -> Result<()> {
        match self.after.step {
            Step::Write(ref request) => match request.changes[..] {
                [Change::RevokeAll(name)] => self.removal(name),
                [Change::Suspend(name)] => self.suspension(name),
                [Change::Resume(name)] => self.resumption(name),
                _ => Ok(()),
            },
            Step::Provision(Provision::Delete(old)) => self.removal(old.plain()),
            Step::Provision(Provision::Deactivate(person)) => self.suspension(person.typed()),
            Step::Provision(Provision::RemoveMember(_)) => match self.gained().next() {
                Some(check) => bail!("the removal has allowed {check}"),
                None => Ok(()),
            },
            Step::Provision(Provision::Create(new)) => self.newcomer(new),
            Step::BreakGlass(emergency) => {
                let check = self.after.world.check_for(emergency);
                ensure!(self.after.allowed.contains(&check), "{check} is still denied");
                Ok(())
            }
            Step::Wait => {
                self.coverage.note_if(self.lost().next().is_some(), Seen::ExpiryEndedAccess);
                self.coverage.note_if(self.gained().next().is_some(), Seen::ExpiryLiftedBlock);
                Ok(())
            }
            Step::Restart | Step::Reimport(_) | Step::Namesake(_) => {
                same_answers(self.before, self.after)
            }
            Step::Provision(_) | Step::WriteUnlessThere(_) | Step::OffboardAndBury(..) => Ok(()),
            Step::Stage { .. } | Step::Commit => unreachable!("neither applies"),
        }
    }

    /// Removing a person or a group gives no access, and leaves none but through `user:*`.
    fn removal(&mut self, name: Name) -> Result<()> {
        if let Some(check) = self.gained().next() {
            bail!("the removal has allowed {check}");
        }
        let is_kept = self.after.world.is_suspended(name) && !self.before.world.is_suspended(name);
        self.coverage.note_if(is_kept, Seen::RemovalKeptLockout);
        let is_left = self.has_only_wildcards(name)?;
        self.coverage.note_if(is_left, Seen::RemovalLeftWildcard);
        self.coverage.note_if(self.lost().next().is_some(), Seen::RemovalTookAccess);
        let mut cleared = self.after.world.clone();
        cleared.stores.values_mut().for_each(|it| it.tuples.retain(|_, terms| !terms.is_tombstone));
        self.coverage.note_if(
            cleared != self.after.world && cleared.allowed() != self.after.allowed,
            Seen::TombstoneBlocked,
        );
        Ok(())
    }

    /// Fails if `name` has anything that a stranger lacks, and says whether it has anything at all.
    fn has_only_wildcards(&self, name: Name) -> Result<bool> {
        let held =
            self.after.allowed.iter().filter(|it| name.covers(it.subject()) && !it.is_trivial());
        for &check in held.clone() {
            ensure!(self.is_everybodys(check), "{check} is allowed");
        }
        Ok(held.count() > 0)
    }

    /// Whether `check` is a person's, and a stranger has the same access.
    pub(super) fn is_everybodys(&self, check: Check) -> bool {
        let Check::Tuple(venue, tuple) = check else { return false };
        let strangers = Check::Tuple(venue, Tuple { user: User::One(Entity::Stranger), ..tuple });
        check.subject().entity.kind() == Type::User && self.after.allowed.contains(&strangers)
    }

    /// Whoever takes a name that has been vacated, and given nothing since, inherits no access.
    fn newcomer(&mut self, new: Entity) -> Result<()> {
        let has_news = |moment: &&Moment| moment.is_applied && moment.step.mentions(new);
        let last = self.moments.iter().rev().skip(1).find(has_news).map(|it| &it.step);
        let Some(Step::Provision(Provision::Delete(old) | Provision::Rename { old, .. })) = last
        else {
            return Ok(());
        };
        if *old == new {
            self.coverage.note(Seen::Newcomer);
            self.has_only_wildcards(new.plain())?;
        }
        Ok(())
    }

    fn suspension(&self, name: Name) -> Result<()> {
        let is_covered = |it: &&Check| {
            self.after.world.groups_of(it.subject()).iter().any(|&it| name.covers(it))
        };
        if let Some(check) =
            self.after.allowed.iter().find(is_covered).copied().or(self.gained().next())
        {
            bail!("{check} is allowed");
        }
        Ok(())
    }

    /// Straight after the `suspend` that it undoes, a `resume` brings back the answers from before.
    fn resumption(&mut self, name: Name) -> Result<()> {
        let [.., earlier, suspension, _] = self.moments else { return Ok(()) };
        let Step::Write(request) = &suspension.step else { return Ok(()) };
        if !matches!(request.changes[..], [Change::Suspend(it)] if it == name)
            || earlier.world.suspended.contains(&name)
        {
            return Ok(());
        }
        self.coverage.note_if(self.gained().next().is_some(), Seen::ResumeUndidSuspend);
        same_answers(earlier, self.after)
    }
}

fn same_answers(one: &Moment, other: &Moment) -> Result<()> {
    match one.allowed.symmetric_difference(&other.allowed).next() {
        Some(check) => bail!("{check} has changed"),
        None => Ok(()),
    }
}

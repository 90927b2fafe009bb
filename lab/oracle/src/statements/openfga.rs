//! OpenFGA's ListObjects and ListUsers, each of which is whole or an error.

use anyhow::{Result, ensure};
use inforce_ledger::{ListError, Lister, UserKind};

use super::{Scene, same};
use crate::coverage::Seen;
use crate::model::Expression;
use crate::names::{Entity, Tuple, User};
use crate::world::{Check, Context, Truth, Venue};

impl Scene<'_> {
    pub(super) fn openfga_lists(&mut self, check: Check) -> Result<()> {
        let Check::Tuple(venue, tuple) = check else { return Ok(()) };
        let product = self.product;
        let judged = product.within(venue, Context::Full, |scope| {
            let mut lister = product.pin.lister(scope, &|| false)?;
            self.objects(&mut lister, venue, tuple)?;
            self.users(&mut lister, venue, tuple)
        });
        // Only under this condition can a check with the full context be an error.
        let may_fail =
            self.after.world.model(venue).is_some_and(|it| it.condition == Expression::Renamed);
        judged
            .or_else(|error| if may_fail && error.is::<ListError>() { Ok(()) } else { Err(error) })
    }

    fn objects(&mut self, lister: &mut Lister<'_>, venue: Venue, tuple: Tuple) -> Result<()> {
        let kind = tuple.object.kind();
        let listed = lister.objects(&tuple.user.to_string(), tuple.relation.into(), kind.into())?;
        let checks =
            Entity::all_of(kind).map(|object| Check::Tuple(venue, Tuple { object, ..tuple }));
        let own = tuple.user.entity().map(|it| it.typed().to_string());
        let allowed = checks.filter(|it| self.after.allowed.contains(it) && !it.is_trivial());
        self.coverage.count(Seen::ListedObject, listed.len());
        let listed = listed.into_iter().filter(|it| Some(it) != own.as_ref());
        same(listed, allowed.map(|it| it.resource().entity.typed().to_string()))
    }

    fn users(&mut self, lister: &mut Lister<'_>, venue: Venue, tuple: Tuple) -> Result<()> {
        let is_userset = matches!(tuple.user, User::Members(_));
        let kind = Check::Tuple(venue, tuple).subject().entity.kind();
        let wanted = UserKind { kind: kind.into(), relation: is_userset.then_some("member") };
        let ids = lister.users(wanted, tuple.relation.into(), tuple.object.typed().as_str())?;
        self.coverage.count(Seen::ListedUser, ids.allowed.len());
        self.coverage.count(Seen::ExcludedUser, ids.excluded.len());
        let has = |ids: &[String], id: &str| ids.iter().any(|it| it == id);
        for entity in Entity::all_of(kind) {
            let user = if is_userset { User::Members(entity) } else { User::One(entity) };
            let check = Check::Tuple(venue, Tuple { user, ..tuple });
            let by_wildcard = has(&ids.allowed, "*")
                && !has(&ids.excluded, entity.id())
                && !self.after.world.is_locked_out(entity.plain());
            let is_person = self.after.world.people.contains(&entity);
            // Her other spellings have her blocks, and none of her own ways in.
            let is_in_alone = || {
                let in_capitals =
                    self.after.world.truth_in_capitals(venue, Tuple { user, ..tuple });
                has(&ids.allowed, "*")
                    && has(&ids.allowed, entity.id())
                    && in_capitals != Truth::Yes
            };
            ensure!(
                has(&ids.excluded_in_any_case, entity.id())
                    == (is_person && (has(&ids.excluded, entity.id()) || is_in_alone())),
                "{ids:?} is untrue of the other spellings in {check}"
            );
            let is_listed = by_wildcard || has(&ids.allowed, entity.id());
            ensure!(
                check.is_trivial() || is_listed == self.after.allowed.contains(&check),
                "{ids:?} is untrue of {check}"
            );
        }
        Ok(())
    }
}

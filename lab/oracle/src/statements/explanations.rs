//! The reason that is given for a decision, by `explain`, by a receipt or by the audit trail.

use std::collections::BTreeSet;
use std::fmt::{Debug, Display};
use std::str::FromStr;

use anyhow::{Context as _, Result, bail, ensure};
use inforce_api::{Because, Explanation, HeldTuple, Verdict};

use super::records::{held_grant, held_tuple};
use super::{Scene, same};
use crate::coverage::Seen;
use crate::model::Key;
use crate::names::{Grant, Link, Tuple};
use crate::product::question;
use crate::world::{Check, Context, Store, Truth, Venue, World, above};

impl Scene<'_> {
    pub(super) fn explain(&mut self, check: Check) -> Result<()> {
        let pin = &self.product.pin;
        let explanation = match check {
            Check::Grant(grant) => Ok(pin.explain(&spelled(grant))),
            Check::Tuple(venue, tuple) => self
                .product
                .within(venue, Context::Full, |scope| pin.explain_in(scope, question(tuple))),
        };
        let answer =
            explanation.as_ref().map(|it| it.decision == Verdict::Allow).map_err(|&why| why);
        self.is_right(check, Context::Full, answer)?;
        let Ok(Explanation { because, .. }) = explanation else { return Ok(()) };
        self.coverage.note(reason(&self.after.world, check, &because)?);
        Ok(())
    }
}

pub(super) fn spelled(Grant { subject, action, resource }: Grant) -> inforce_api::Grant {
    inforce_api::Grant::new(subject.as_str(), action.into(), resource.as_str())
        .expect("they are names")
}

/// Fails unless `because` is true of `check`, and says which kind of reason it is.
pub(super) fn reason(world: &World, check: Check, because: &Because) -> Result<Seen> {
    let judged = match (check, because) {
        (_, Because::Suspended { suspended, groups }) => {
            let spellings = world.same_person(check.subject());
            let mut tops = spellings.filter_map(|it| chain(it, groups, &world.memberships).ok());
            let suspended = suspended.parse()?;
            ensure!(
                world.suspended.contains(&suspended) && tops.any(|it| suspended.covers(it)),
                "{suspended} is not the name to resume"
            );
            Ok(Seen::BecauseSuspended)
        }
        _ if world.is_locked_out(check.subject()) => {
            bail!("{because:?} does not say that the subject is locked out")
        }
        (Check::Grant(check), _) => of_grants(world, check, because),
        (Check::Tuple(venue, check), _) => under_model(world, venue, check, because),
    };
    judged.with_context(|| serde_json::json!(because).to_string())
}

fn of_grants(world: &World, check: Grant, because: &Because) -> Result<Seen> {
    match because {
        Because::Granted { grant, groups, roles, parents } => {
            let reached = Grant {
                subject: chain(check.subject, groups, &world.memberships)?,
                action: chain(check.action, roles, &world.roles)?,
                resource: chain(check.resource, parents, &world.parents)?,
            };
            ensure!(reached == held_grant(grant, world)?, "the chains lead to {reached}");
            Ok(Seen::BecauseGranted)
        }
        Because::NotGranted { groups, roles, parents } => {
            all_above(check.subject, groups, &world.memberships)?;
            all_above(check.action, roles, &world.roles)?;
            all_above(check.resource, parents, &world.parents)?;
            ensure!(world.truth(Check::Grant(check), Context::Full) == Truth::No, "it is granted");
            Ok(Seen::BecauseNotGranted)
        }
        _ => bail!("that is no reason for a check of grants"),
    }
}

fn under_model(world: &World, venue: Venue, check: Tuple, because: &Because) -> Result<Seen> {
    let store = &world.stores[&venue.store];
    let model = world.model(venue).context("there is no such model")?;
    let lenient = model.without_exclusions();
    let is_allowed = store.truth(model, check, Context::Full) == Truth::Yes;
    ensure!(is_allowed == matches!(because, Because::Related { .. }), "the decision is the other");
    match because {
        Because::Related { tuples, .. } => {
            let proof = only(tuples, store, false)?;
            ensure!(
                proof.truth(&lenient, check, Context::Full) == Truth::Yes,
                "those tuples do not prove it"
            );
            Ok(Seen::BecauseRelated)
        }
        Because::Excluded { tuples, tombstones, by, .. } => {
            let mut proof = only(tuples, store, false)?;
            proof.tuples.append(&mut only(tombstones, store, true)?.tuples);
            let excluded = goal(check, by)?;
            let block = model.subtracted_from(Key::of(excluded)).context("it has no exclusion")?;
            ensure!(
                store.truth(&block, excluded, Context::Full) != Truth::No,
                "nothing blocks {by}"
            );
            let proved = proof.truth(&block.without_exclusions(), excluded, Context::Full);
            ensure!(proved != Truth::No, "those tuples do not prove the block");
            Ok(Seen::BecauseExcluded)
        }
        Because::NotRelated { lacks, .. } => {
            for lacked in lacks {
                let tuple = goal(check, lacked)?;
                ensure!(
                    store.truth(model, tuple, Context::Full) != Truth::Yes,
                    "the user has {lacked}"
                );
            }
            Ok(Seen::BecauseNotRelated)
        }
        _ => bail!("that is no reason under a model"),
    }
}

/// The check of the same user for `object#relation`.
fn goal(check: Tuple, text: &str) -> Result<Tuple> {
    let (object, relation) = text.split_once('#').context("it is no relation")?;
    Tuple::parse(&check.user.to_string(), relation, object)
}

/// A store with nothing but the `shown` tuples, each of which must be in `store` as it is shown.
fn only(shown: &[HeldTuple], store: &Store, is_tombstone: bool) -> Result<Store> {
    let mut proof = Store::default();
    proof.people.clone_from(&store.people);
    for held in shown {
        let tuple = held_tuple(held, store, is_tombstone)?;
        proof.tuples.insert(tuple, store.tuples[&tuple]);
    }
    Ok(proof)
}

/// Follows `names` up from `start`, each by one of the `links`, and gives the last.
fn chain<T>(start: T, names: &[inforce_api::Name], links: &BTreeSet<Link<T>>) -> Result<T>
where
    T: Copy + Ord + Debug + FromStr<Err: Into<anyhow::Error>>,
{
    names.iter().try_fold(start, |below, name| {
        let above = name.parse().map_err(Into::into)?;
        ensure!(links.contains(&Link { below, above }), "{below:?} is not below {above:?}");
        Ok(above)
    })
}

fn all_above<T>(start: T, names: &[inforce_api::Name], links: &BTreeSet<Link<T>>) -> Result<()>
where
    T: Copy + Ord + Display,
{
    let truth = above(start, links).into_iter().filter(|&it| it != start);
    same(names.iter().map(ToString::to_string), truth.map(|it| it.to_string()))
}

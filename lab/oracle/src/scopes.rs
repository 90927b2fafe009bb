//! Changes the scopes of some copies at random, and holds each to the cache that has everything.
//!
//! Within its scope a copy must answer and plan as that cache does, and outside it must fail. It must
//! hold no fact of another store, and nothing that the whole state no longer has.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use inforce_api::ScopeSpec;
use inforce_index::relate::Unanswerable::OutOfScope;
use inforce_index::{Edge, Id, ReadError, Relation, Space, View, Writer, mentioned_by};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use strum::VariantArray;

use crate::coverage::{Coverage, SeenScoped};
use crate::names::{StoreName, Type};
use crate::product::scoped::{BEHIND_RELAY, COPIES, RELAY};
use crate::product::{Product, read, reader_of};
use crate::world::{Check, Context, World};

/// The scope that each copy has been given, if any.
#[derive(Default)]
pub(crate) struct Scoper([Option<Given>; COPIES]);

#[derive(Clone, Debug, Default)]
struct Given {
    /// By their ids.
    stores: BTreeSet<String>,
    grants: bool,
}

impl Scoper {
    /// May change a scope. A relay's mostly covers that of its server.
    pub(crate) fn disturb(&mut self, product: &mut Product, salt: u64) -> Result<bool> {
        let mut random = StdRng::seed_from_u64(!salt);
        let copy = random.random_range(0..3 * COPIES);
        if copy >= COPIES {
            return Ok(false);
        }
        let ids = StoreName::VARIANTS.iter().filter_map(|&store| store_id(product, store));
        let stores = ids.filter(|_| random.random_ratio(2, 3)).collect();
        let given = Given { stores, grants: random.random_ratio(1, 3) };
        let given = random.random_ratio(9, 10).then_some(given);
        let relay = (copy == BEHIND_RELAY && random.random()).then_some(RELAY);
        for copy in relay.into_iter().chain([copy]) {
            let spec = given.as_ref().map(|Given { stores, grants }| ScopeSpec {
                stores: stores.iter().map(|id| read(&id.as_str().into())).collect(),
                grants: *grants,
            });
            product.node.set_scope(copy, spec)?;
            self.0[copy].clone_from(&given);
        }
        if random.random() {
            product.scoped.load_early(&product.node)?;
        }
        Ok(true)
    }

    pub(crate) fn judge(
        &self,
        product: &Product,
        world: &World,
        seen: &mut Coverage,
    ) -> Result<()> {
        for (nth, (copy, given)) in product.scoped.0.iter().zip(&self.0).enumerate() {
            let Some(copy) = copy else { continue };
            let judged =
                answers(product, &copy.region, given.as_ref(), world, seen).and_then(|()| {
                    given.iter().try_for_each(|it| it.is_all_of(copy.region.view(), product.view()))
                });
            judged.with_context(|| format!("copy {nth}, whose scope is {given:?}"))?;
            let is_chained = nth == BEHIND_RELAY && self.0[RELAY].is_some();
            seen.note_if(is_chained, SeenScoped::JudgedBehindScopedRelay);
        }
        Ok(())
    }
}

fn store_id(product: &Product, store: StoreName) -> Option<String> {
    product.node.machine.ledger().store_id(store.into()).map(str::to_owned)
}

fn answers(
    product: &Product,
    copy: &Writer,
    given: Option<&Given>,
    world: &World,
    seen: &mut Coverage,
) -> Result<()> {
    let readers = [reader_of(copy, 0), product.reader_at(0)];
    for (nth, check) in world.checks().enumerate() {
        let [own, whole] = readers.each_ref().map(|reader| {
            product.read_from(reader, check, Context::Full).map_err(|error| match error {
                ReadError::Unanswerable(_, why) => why,
                other => panic!("{check}: {other}"),
            })
        });
        let is_within = given.is_none_or(|given| match check {
            Check::Grant(_) => given.grants,
            Check::Tuple(venue, _) => {
                store_id(product, venue.store).is_some_and(|id| given.stores.contains(&id))
            }
        });
        // A group whose name it lacks may be locked out.
        let subject = check.subject().entity;
        let may_fail = subject.kind() == Type::Group
            && given.is_some_and(|it| !it.grants)
            && copy.view().id(Space::Subject, subject.plain().as_str()).is_none();
        let is_right = |has_failed: bool, is_same: bool| match is_within {
            true => is_same || (has_failed && may_fail),
            false => has_failed,
        };
        ensure!(
            is_right(own == Err(OutOfScope), own == whole),
            "{check} gives {own:?}, not {whole:?}"
        );
        seen.note_if(!is_within, SeenScoped::OutOfScope);
        seen.note_if(given.is_some() && own == Ok(true), SeenScoped::Allowed);
        seen.note_if(is_within && own != whole && whole == Ok(false), SeenScoped::HiddenLockout);
        if nth.is_multiple_of(13) {
            let [own, whole] = readers.each_ref().map(|it| product.plan_from(it, check).answer);
            let is_right = is_right(own == Some(Err(OutOfScope)), own == whole);
            ensure!(is_right, "the plan around {check} is {own:?}, not {whole:?}");
        }
    }
    Ok(())
}

impl Given {
    /// Fails if `copy` has a name that `whole` does not, or a fact that is outside this scope.
    fn is_all_of(&self, copy: View<'_>, whole: View<'_>) -> Result<()> {
        for space in Space::ALL {
            for id in (0..copy.id_limit(space)).map(Id) {
                let Some(name) = copy.name(space, id) else { continue };
                ensure!(whole.name(space, id).as_ref() == Some(&name), "{name:?} has been freed");
                let is_of_grants = space != Space::Subject && !name.starts_with('\0');
                let store = name.strip_prefix('\0').and_then(|it| it.split_once(':'));
                let store = store.map(|it| it.0).filter(|it| it.len() == 26 && !it.contains('='));
                let is_foreign = store.is_some_and(|id| !self.stores.contains(id));
                ensure!(!is_foreign && (self.grants || !is_of_grants), "it has {name:?}");
            }
        }
        for relation in Relation::ALL {
            let owners = (0..copy.id_limit(relation.space())).map(Id);
            let edges = owners.flat_map(|id| copy.lifetimes_from(Edge::link(relation, id, Id(0))));
            for (edge, lifetime) in edges.filter(|it| it.0.relation != Relation::Withheld) {
                ensure!(whole.lifetimes()(edge) == lifetime, "it has {edge:?} for {lifetime:?}");
                let mut needed = mentioned_by(edge).filter(|it| it.0 != Space::Subject);
                ensure!(
                    needed.all(|(space, id)| copy.name(space, id).is_some()),
                    "it has {edge:?}"
                );
            }
        }
        Ok(())
    }
}

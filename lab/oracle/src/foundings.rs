//! Restores and skips, which mostly come while a stage is open.
//!
//! A history goes on from a restore of its present state, or from the skip of an entry that decided
//! nothing. Neither may change the world. The skip of a write is judged apart, and then dropped.

use std::ops::Range;

use anyhow::{Context, Result};
use inforce_protocol::Position;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use strum::{IntoStaticStr, VariantNames};

use crate::product::Product;
use crate::statements::{self, Scene};
use crate::step::{Change, Step};
use crate::trial::Moment;
use crate::world::{Duty, World};
use crate::{Coverage, FIRST_SCOPED_SEED, FIRST_STAGED_SEED};

/// The seeds of troubled histories that also have restores and skips. The second range has scopes.
pub const REFOUNDED: [Range<u64>; 2] = [
    FIRST_STAGED_SEED / 8 * 9..FIRST_STAGED_SEED / 4 * 5,
    FIRST_SCOPED_SEED / 4 * 5..FIRST_SCOPED_SEED / 2 * 3,
];

/// What those histories are to meet.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "a new history: ")]
enum SeenRefounded {
    RestoreInStage,
    RestoreBeforeStageWasSwept,
    SkipInStage,
    SkipOfWrite,
    SkipOfWriteBeforeAnother,
}

impl Coverage {
    /// What histories with restores and skips are to meet, and never did.
    pub fn missing_of_foundings(&self) -> Vec<&'static str> {
        self.missing_of(SeenRefounded::VARIANTS.to_vec())
    }
}

/// May put a new history in the place of the `product`'s, and says whether it has.
pub(crate) fn refound(product: &mut Product, coverage: &mut Coverage, salt: u64) -> Result<bool> {
    let mut random: StdRng = StdRng::seed_from_u64(!salt);
    let is_open: bool = product.node.machine.ledger().has_open_stage();
    if !random.random_ratio(1, if is_open { 5 } else { 12 }) {
        return Ok(false);
    }
    let idle: Option<Position> = product.node.idle_entries.choose(&mut random).copied();
    let skipped: Option<Position> = idle.filter(|_| random.random());
    if skipped.is_some() {
        coverage.note_if(is_open, SeenRefounded::SkipInStage);
    } else {
        let is_unswept: bool = product.staged_edges() == Some(true);
        coverage.note_if(is_open, SeenRefounded::RestoreInStage);
        coverage.note_if(is_unswept, SeenRefounded::RestoreBeforeStageWasSwept);
    }
    *product = product.refounded(skipped).with_context(|| format!("skipping {skipped:?}"))?;
    Ok(true)
}

/// Skips a recent write. The facts must then be those of all the other steps.
pub(crate) fn judge_a_loss(
    product: &Product,
    moments: &[Moment],
    coverage: &mut Coverage,
    salt: u64,
) -> Result<()> {
    let mut random: StdRng = StdRng::seed_from_u64(salt);
    let Some(&skipped) = product.node.writes.iter().rev().nth(random.random_range(0..8)) else {
        return Ok(());
    };
    let lost: usize = moments.partition_point(|it| it.position < skipped);
    let Some(world) = world_without(moments, lost) else { return Ok(()) };
    let mut product: Product = product.refounded(Some(skipped))?;
    product.settle(0)?;
    let is_written = |it: &Moment| it.is_applied && matches!(it.step, Step::Write(_));
    let is_followed: bool = moments[lost + 1..].iter().any(is_written);
    coverage.note(SeenRefounded::SkipOfWrite);
    coverage.note_if(is_followed, SeenRefounded::SkipOfWriteBeforeAnother);
    let moments: [Moment; 2] = [Moment::first(world.clone()), Moment::first(world)];
    statements::judge_facts(Scene::new(&product, &moments, coverage, salt))
        .with_context(|| format!("after a skip of step {lost}, at {skipped}"))
}

/// The last world, had the write of the moment `lost` not been made. There is none if a later step
/// was worded for the world that it met, or if the reference model leaves its outcome open.
fn world_without(moments: &[Moment], lost: usize) -> Option<World> {
    matches!(moments[lost].step, Step::Write(_)).then_some(())?;
    let mut world: World = moments[lost - 1].world.clone();
    world.pass(moments[lost].world.now_ms - world.now_ms);
    for moment in &moments[lost + 1..] {
        world.pass(moment.world.now_ms - world.now_ms);
        match &moment.step {
            Step::Wait | Step::Restart => {}
            _ if !moment.is_applied => {}
            Step::Write(request) if !matches!(request.changes[..], [Change::RetireModel(_)]) => {
                let mut next: World = world.clone();
                match next.request(request) {
                    Duty::Accept => world = next,
                    Duty::Refuse => {}
                    Duty::Either => return None,
                }
            }
            _ => return None,
        }
    }
    Some(world)
}

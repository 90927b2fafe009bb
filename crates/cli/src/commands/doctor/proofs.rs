//! `inforce doctor`'s account of how checks here are proved where no clock is trusted.

use std::time::Duration;

use inforce_index::{Reader, boottime};
use inforce_protocol::proof::{Contact, Role, Thinning};

use super::Grade;

/// A proof that takes longer than this has left the building.
const NEAR: Duration = Duration::from_millis(2);

/// What to do about proofs that cross a long line.
pub(crate) const NEARER_PROOF: &str = "For proofs within a distant site, give it 3 relays on separate \
    hosts and say so with `inforce setup --separate-hosts`, or one with --clock steady.";

const WITNESSES_DO_NOT_COUNT: &str = "Its witnesses do not count: fewer than 2 answer promptly, they \
    share a kernel, or the agent has just stalled. The agent's log says more.";

const OPEN_THE_PORT: &str = "Let UDP through to the port that nodes and relays have for links";

/// `has_proved` says whether this process's checks of `region` have completed any proof.
pub(super) fn examine(region: &Reader, has_proved: bool) -> (Grade, String) {
    let contacts = region.contacts();
    let witnesses = contacts.list.iter().filter(|it| matches!(it.role, Role::Witness(_)));
    let is_witnessed = region.warrant().testimony(boottime()).is_some();
    let slow = "each check waits for the agent's next lease, which is the slow fallback";
    let (is_cheap, text) = if contacts.voters == 0 {
        (false, format!("{slow}: the agent is of an older release, or has no lease. Upgrade it."))
    } else if contacts.useful().next().is_none() && !is_witnessed && witnesses.clone().count() > 1 {
        (false, format!("{slow}. {WITNESSES_DO_NOT_COUNT}"))
    } else if contacts.useful().next().is_none() && !is_witnessed {
        let cause =
            "the agent's datagrams are blocked, or the nodes are down or of an older release";
        (false, format!("{slow}: {cause}. {OPEN_THE_PORT}."))
    } else if contacts.thinning() != Thinning::NONE {
        let share = 1u32 << contacts.thinning().get();
        let advice = "Let each request's checks share a proof, or give those machines more cores";
        let cause = format!("those who prove checks have room for only 1 in {share}");
        (false, format!("{cause}, and the rest take the slow fallback. {advice}."))
    } else if !has_proved {
        let cause = "this process's datagrams are blocked, though the agent's are not";
        (false, format!("{slow}: {cause}. {OPEN_THE_PORT}, from the workers too."))
    } else if is_witnessed {
        let count = witnesses.clone().count();
        let away = furthest(witnesses);
        (true, format!("each check asks 2 of {count} witnesses for the time, {away:.1?} away."))
    } else {
        let first = contacts.first(0);
        let whom = match first[..] {
            [only] if only.is_steady => "a relay with a steady clock",
            _ => "a majority of the nodes",
        };
        let away = furthest(first.into_iter());
        let advice = match witnesses.count() {
            0 if away <= NEAR => "",
            0 => NEARER_PROOF,
            _ => WITNESSES_DO_NOT_COUNT,
        };
        (advice.is_empty(), format!("each check asks {whom}, {away:.1?} away. {advice}"))
    };
    (if is_cheap { Grade::Ok } else { Grade::Warning }, text.trim_end().to_owned())
}

fn furthest<'a>(contacts: impl Iterator<Item = &'a Contact>) -> Duration {
    contacts.map(|it| it.round_trip).max().unwrap_or_default()
}

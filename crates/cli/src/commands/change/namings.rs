//! The lines of a left-out file that are meant for the directory remove nothing, and that is no fault.

use inforce_api::{Change, ChangesReply};
use inforce_node::is_naming;

/// Takes those among the `changes` out of the receipt in `reply`, and out of its verdict.
pub(super) fn pass_over(mut reply: ChangesReply, changes: &[Change]) -> ChangesReply {
    let Some(receipt) = &mut reply.receipt else { return reply };
    // Sessions that stay open can make a verdict worse than its receipt's.
    let goes_by_receipt =
        reply.verdict == receipt.verdict() && reply.holds.is_none_or(|it| it.are_all_closed());
    let counts = |&index: &u32| !changes.get(index as usize).is_some_and(is_naming);
    receipt.unchanged.retain(counts);
    receipt.reached_nobody.retain(counts);
    receipt.unchecked.retain(counts);
    receipt.unverified.retain(counts);
    receipt.missed.retain(|it| counts(&it.change));
    if goes_by_receipt {
        reply.verdict = receipt.verdict();
    }
    reply
}

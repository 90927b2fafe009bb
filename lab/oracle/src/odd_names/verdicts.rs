//! A verdict is `verified` only if no check contradicts it.

use anyhow::{Result, ensure};
use inforce_api::{Change, Receipt, WriteVerdict};

use super::Tally;
use super::answers::{Answers, Check};

pub(super) fn judge(
    change: &Change,
    receipt: &Receipt,
    [before, after]: [&Answers; 2],
    tally: &mut Tally,
) -> Result<()> {
    // A verdict speaks of people, and not of a userset that has nobody in it.
    let is_reading = |it: &&Check| it[1] == "reader" && !it[0].ends_with("#member");
    let mut reading = after.0.iter().filter(is_reading);
    // Whether `who` was the `user` of a tuple, or one of that userset.
    let is_among = |who: &str, user: &str| {
        let group = user.strip_suffix("#member");
        who == user || group.is_some_and(|it| before.allow([who, "member", it]))
    };
    let remaining: Option<&Check> = match change {
        Change::Revoke { subject, resource, .. } => {
            let object = resource.replace('/', ":");
            reading.find(|it| is_named(&it[0], subject) && (it[2] == **resource || it[2] == object))
        }
        Change::Suspend { subject } | Change::RevokeAll { subject } => {
            reading.find(|it| is_named(&it[0], subject))
        }
        Change::WriteTuple { user, relation, object, .. } if **relation == *"blocked" => {
            reading.find(|it| is_among(&it[0], user) && it[2] == **object)
        }
        Change::DeleteTuple { user, relation, object, .. } if **relation != *"blocked" => {
            reading.find(|it| it[0] == **user && it[2] == **object)
        }
        Change::DeleteTuple { .. } | Change::Leave { .. } => None,
        _ => return Ok(()),
    };
    let mut gained = after.0.difference(&before.0);
    let harm = remaining.or_else(|| gained.find(is_reading));
    let is_verified = receipt.verdict() == WriteVerdict::Verified;
    ensure!(!is_verified || harm.is_none(), "it is verified, and {harm:?} is allowed");
    tally.verified += usize::from(is_verified);
    tally.alarms += usize::from(harm.is_some());
    Ok(())
}

/// Whether `who` is the plain or the typed name of the user whom `subject` names.
fn is_named(who: &str, subject: &str) -> bool {
    let [who, subject] = [who, subject].map(|it| it.strip_prefix("user:").unwrap_or(it));
    who == subject
}

//! Puts a receipt into words: a summary, and a warning for each way in which a write fell short.

use inforce_api::{
    Because, Change, ChangesReply, Finding, Grant, HoldsReceipt, Miss, Receipt, Sourced, Unseen,
    WriteVerdict,
};

use crate::output::{count, harmless};
use crate::wording::{self, chains, held_grant};

/// The warnings of one kind that are spelled out. `--json` has them all.
const SHOWN: usize = 10;

const LIFTS: [&str; 3] = [
    "this lifted a block, and so gave access",
    "this let in a subject that was locked out",
    "this may lift a block, now or at an expiry",
];

/// The line that says what changed, unless "in force" says it all.
pub(super) fn summary(reply: &ChangesReply, changes: &[Change]) -> Option<String> {
    let Receipt { changed, unchanged, people_reached, unchecked, .. } = reply.receipt.as_ref()?;
    let is_plain = *changed == 1 && changes.len() == 1 && !reply.dry_run;
    let counts = (!is_plain).then(|| format!("{changed} changed, {} unchanged", unchanged.len()));
    let suspends =
        |&index: &u32| matches!(changes.get(index as usize), Some(Change::Suspend { .. }));
    let at_least = if unchecked.iter().any(suspends) { "at least " } else { "" };
    let people = people_reached.map(|people| {
        format!("locks out {at_least}{people} {}", if people == 1 { "person" } else { "people" })
    });
    let covered = reply.receipt.iter().flat_map(|it| &it.also_covered).take(SHOWN);
    let covered = covered.map(|it| format!("also covers {}", harmless(&it.subject)));
    let closed = reply.holds.filter(|holds| holds.closed > 0);
    let closed = closed.map(|holds| format!("closed {}", count(holds.closed, "open session")));
    let parts: Vec<_> = counts.into_iter().chain(covered).chain(people).chain(closed).collect();
    (!parts.is_empty()).then(|| parts.join("; "))
}

/// All that the administrator may not have expected.
pub(crate) fn warnings(reply: &ChangesReply, changes: &[Change]) -> Vec<String> {
    let mut lines = of_changes(reply, changes);
    lines.extend(reply.holds.into_iter().flat_map(of_holds));
    lines
}

fn of_holds(holds: HoldsReceipt) -> impl Iterator<Item = String> {
    let unconfirmed = (holds.unconfirmed > 0).then(|| {
        let sessions = count(holds.unconfirmed, "session");
        format!("{sessions} may still be open: told to close, but unconfirmed")
    });
    let lately = holds.servers_unheard.saturating_sub(holds.servers_missing.unwrap_or(0));
    let unheard = holds.unheard_end_within_ms.filter(|_| lately > 0).map(|ms| {
        format!(
            "{} with open sessions did not answer: any that this takes away there will be told to \
             close within {} s",
            count(lately, "server"),
            ms.div_ceil(1_000)
        )
    });
    let missing = holds.servers_missing.map(|missing| {
        let servers = count(missing, "missing server");
        format!("sessions may still be open on {servers}: see `inforce status`")
    });
    unconfirmed.into_iter().chain(unheard).chain(missing)
}

fn of_changes(reply: &ChangesReply, changes: &[Change]) -> Vec<String> {
    let Some(receipt) = &reply.receipt else {
        return Vec::from_iter(no_receipt(reply).map(str::to_owned));
    };
    let removes = |&&index: &&u32| {
        use Change::{DeleteTuple, Leave, Revoke, RevokeAll, UnsetParent};
        let change = changes.get(index as usize);
        matches!(
            change,
            Some(
                Revoke { .. }
                    | RevokeAll { .. }
                    | Leave { .. }
                    | UnsetParent { .. }
                    | DeleteTuple { .. }
            )
        )
    };
    let mut warnings = Warnings { changes, lines: Vec::new() };
    let bare = |&index: &u32| Finding::bare(index);
    warnings.add("removed nothing", receipt.unchanged.iter().filter(removes).map(bare));
    for Miss { change, meant } in receipt.missed.iter().take(SHOWN) {
        let change = changes.get(*change as usize).map(wording::change).unwrap_or_default();
        warnings.lines.push(format!("{change}: did you mean `{}`?", wording::change(meant)));
    }
    warnings.add("the access remains another way", receipt.still_allowed.iter().cloned());
    // Only a finding under a model names its check.
    let denied = |under_model| {
        receipt.still_denied.iter().filter(move |it| it.check.is_some() == under_model)
    };
    warnings.add("the subject stays locked out", denied(false).cloned());
    warnings.add("the access is still denied", denied(true).cloned());
    let lifted = |finding: &Finding| match finding {
        Finding { check: Some(_), .. } => LIFTS[0],
        Finding { because: Some(Because::Suspended { .. }), .. } => LIFTS[1],
        _ => LIFTS[2],
    };
    for what in LIFTS {
        warnings.add(what, receipt.now_allowed.iter().filter(|it| lifted(it) == what).cloned());
    }
    if receipt.now_allowed.iter().any(|it| receipt.unverified.binary_search(&it.change).is_ok()) {
        warnings.lines.push("a change that is meant to lift a block needs --lift-lockout".into());
    }
    let has_one_name = |it: &&u32| {
        matches!(changes[**it as usize], Change::Suspend { .. } | Change::RevokeAll { .. })
    };
    let nobody = "reached nobody: no person with a grant, a group or a tuple has that name";
    warnings.add(nobody, receipt.reached_nobody.iter().filter(has_one_name).map(bare));
    let unknown =
        "reached nobody: one of its names is unknown; look for a misspelling, or a new name";
    warnings.add(unknown, receipt.reached_nobody.iter().filter(|it| !has_one_name(it)).map(bare));
    let unchecked = |restricts| {
        let is_wanted =
            move |index: &&u32| receipt.unverified.binary_search(index).is_ok() == restricts;
        receipt.unchecked.iter().filter(is_wanted).map(bare)
    };
    warnings.add("not verified: access may remain, or may have been given", unchecked(true));
    warnings.add("its effect on people's access was not checked", unchecked(false));
    for sourced in receipt.sourced.iter().take(SHOWN) {
        warnings.add(&of_sourced(sourced), [bare(&sourced.change)].into_iter());
    }
    for unseen in receipt.unseen.iter().take(SHOWN) {
        warnings.add(&of_unseen(unseen), [bare(&unseen.change)].into_iter());
    }
    warnings.lines
}

fn of_sourced(Sourced { source, is_locked_out, .. }: &Sourced) -> String {
    let advice = if *is_locked_out {
        "the lock-out outlasts that"
    } else {
        "delete the rows, or suspend it and all who get access through it"
    };
    format!(
        "the source {} still has its tuples, and will bring them back: {advice}",
        harmless(source)
    )
}

fn of_unseen(Unseen { store, supplied, model, .. }: &Unseen) -> String {
    let store = harmless(store);
    if let Some(model) = model {
        return format!(
            "it may not hold for checks that pin an older model: once no application needs that, \
             run `inforce model retire {store} {model}`"
        );
    }
    format!(
        "rows may still give access through {} in the store {store}, which no node can see: look \
         at the application's rows and at the object's spelling, or use `inforce suspend`",
        harmless(supplied.as_deref().unwrap_or("a supplied relation"))
    )
}

fn no_receipt(reply: &ChangesReply) -> Option<&'static str> {
    match (reply.redacted, reply.verdict) {
        (true, WriteVerdict::Verified) => None,
        (true, _) => Some("not verified: only the right `read` shows whether access remains"),
        (false, WriteVerdict::Verified) => Some("this node cannot tell what changed"),
        (false, _) => {
            Some("not verified: this node cannot tell what changed; check with `inforce explain`")
        }
    }
}

struct Warnings<'a> {
    changes: &'a [Change],
    lines: Vec<String>,
}

impl Warnings<'_> {
    fn add(&mut self, what: &str, mut findings: impl Iterator<Item = Finding>) {
        for finding in findings.by_ref().take(SHOWN) {
            let change = self.changes.get(finding.change as usize).map(wording::change);
            self.lines.push(format!("{}: {what}{}", change.unwrap_or_default(), path(&finding)));
        }
        let more = findings.count();
        self.lines.extend((more > 0).then(|| format!("{}: {what}", count(more, "more change"))));
    }
}

fn path(Finding { check, because, store, .. }: &Finding) -> String {
    match (check, because) {
        (None, Some(Because::Excluded { by, .. })) => format!(", or an `and`, of {}", harmless(by)),
        (Some(check), Some(because @ Because::Granted { grant, .. })) => {
            format!(", by the grant {}{}", held_grant(grant), chains(check, because))
        }
        (_, Some(Because::Suspended { suspended, .. })) => {
            format!(", since {} is suspended", harmless(suspended))
        }
        (Some(check @ Grant { subject, action, resource }), Some(because)) => {
            let [user, relation, object] = [subject, action, resource].map(|it| harmless(it));
            let store = store.as_ref().map(|it| format!(", in the store {}", harmless(it)));
            format!(
                "{}: {user} {relation} {object}{}",
                store.unwrap_or_default(),
                chains(check, because)
            )
        }
        _ => String::new(),
    }
}

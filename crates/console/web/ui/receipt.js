// What a request did, or in a dry run would do, and above all what it leaves as it was.

import { link } from "../route.js";
import { h, joined } from "./dom.js";
import { count, number } from "./format.js";
import { notice } from "./layout.js";
import { action, name, resourceLink, subjectLink } from "./name.js";
import { relationOn, tuples } from "./tuple.js";

/** Findings of one kind beyond these are only counted. */
const LISTED = 5;

/** Whether a change may have left somebody's access other than it suggests. */
export const fellShort = (reply) =>
  (reply.verdict ?? "verified") !== "verified" ||
  reply.changed === 0 ||
  [
    reply.still_allowed,
    reply.still_denied,
    reply.now_allowed,
    reply.missed,
    reply.reached_nobody,
    reply.unchecked,
  ].some((it) => it?.length > 0);

/** Nothing, for a reply that has no receipt because it is not about grants. */
export function receipt(reply, changes) {
  if (reply.receipt_unavailable) return noReceipt(reply);
  if (reply.changed === undefined) return;
  const { still_allowed: allowed, still_denied: denied, reached_nobody: nobody, unchecked } = reply;
  const tense = (real, dry) => (reply.dry_run ? dry : real);
  const warn = (title, items, line) => items.length > 0 && notice("warn", title, list(items, line));
  const subject = (index) => {
    const change = changes[index];
    return name(change.subject ?? change.user ?? change.resource ?? change.store);
  };
  const finding = (verb, otherwise) => (it) =>
    it.check && it.because?.model
      ? underModel(it.store ?? changes[it.change].store, it, verb)
      : otherwise(it, subject(it.change));
  const lifted = reply.now_allowed ?? [];
  const lift = (it) => lifts(it, subject(it.change), tense);
  const liftedTitle = lifted.some((it) => it.check ?? it.because)
    ? tense("A block was lifted", "This would lift a block")
    : "This may lift a block";
  const isLockOut = denied.every((it) => it.because?.suspended ?? !changes[it.change].store);
  return [
    lifted.length > 0 && notice("bad", liftedTitle, list(lifted, lift)),
    warn(tense("Access remains", "Access would remain"), allowed, finding(" still has ", remains)),
    warn(isLockOut ? "Still locked out" : "Still denied", denied, finding(" still lacks ", barred)),
    warn(tense("Reached nobody", "Would reach nobody"), nobody, (index) => [
      subject(index),
      /^(suspend|revoke_all)$/.test(changes[index].op)
        ? " is no person with a grant, a group or a tuple."
        : ", or another name in that change, is unknown.",
      " Look for a misspelling, or a new name.",
    ]),
    warn("Did you mean another change?", reply.missed ?? [], meant),
    unchecked.length > 0 &&
      notice(
        "warn",
        reply.unverified ? "Not verified" : "Not checked",
        `${count(unchecked.length, "change")} could not be followed to the end. `,
        "Access may remain, or may be given, beyond what is said here.",
      ),
    warn("It depends on the applications", reply.unseen ?? [], unseen),
    (reply.also_covered ?? [])
      .slice(0, LISTED)
      .map((it) => h("p", subject(it.change), " also covers ", subjectLink(it.subject), ".")),
    tally(reply, tense),
  ];
}

function noReceipt({ verdict, redacted }) {
  const title = verdict === "verified" ? "No receipt" : "Not verified";
  if (!redacted) return notice("warn", title, "This node cannot tell what changed. Try a check.");
  if (verdict === "verified") return;
  return notice("warn", title, "Only somebody who may read can see whether access remains.");
}

function tally({ changed, unchanged, people_reached: reached }, tense) {
  const people = reached !== undefined && [
    h("strong", count(reached, "person", "people")),
    tense(" locked out. ", " would be locked out. "),
  ];
  if (changed === 0) {
    const title = tense("Nothing changed", "Nothing would change");
    return notice("warn", title, people, "That was so already.");
  }
  return h(
    "p",
    people,
    `${count(changed, "change")} ${tense("took", "would take")} effect.`,
    unchanged.length > 0 &&
      ` ${number(unchanged.length)} ${tense("changed", "would change")} nothing.`,
  );
}

function underModel(store, { check, because: { lacks, tuples: proof } }, verb) {
  if (!lacks) return [said(check, verb), ", because of:", tuples(store, proof)];
  const missing = lacks.slice(0, LISTED).map((it) => relationOn(store, it));
  return [said(check, verb), ". No tuple gives them ", joined(missing, ", "), "."];
}

function meant({ meant: { op, store, ...change } }) {
  const fields = ["subject", "user", "action", "relation", "resource", "object", "group", "parent"];
  const names = fields.filter((it) => it in change).map((it) => name(change[it]));
  return [h("code", op), " ", joined(names, " "), store ? [" in the store ", name(store)] : ""];
}

/** @param {{store: string, supplied?: string, model?: string}} reason */
function unseen({ store, supplied, model }) {
  if (model) {
    return [
      ["In the store ", name(store), ", this may not hold for checks that pin the older model "],
      [name(model), ". Retire that once no application needs it."],
    ];
  }
  return [
    ["In the store ", name(store), ", rows may still give access through ", name(supplied)],
    ". Look at the application's rows and at the object's spelling, or suspend the person.",
  ];
}

function lifts({ check, because }, subject, tense) {
  if (because?.suspended) {
    const verb = tense(" is no longer locked out by ", " would no longer be locked out by ");
    return [subject, verb, subjectLink(because.suspended), "."];
  }
  const what = check
    ? said(check, tense(" now has ", " would have "))
    : ["A block on ", subject, " may end, now or at an expiry"];
  return [what, ". Access to other objects may follow."];
}

const said = (check, verb) => [
  name(check.subject),
  verb,
  name(check.action),
  " on ",
  name(check.resource),
];

function barred({ because }, subject) {
  return because?.suspended
    ? [subject, ": ", subjectLink(because.suspended), " is suspended."]
    : [subject, " is denied."];
}

function remains({ check, because }, subject) {
  if (!because?.grant) return [subject, " has the access another way."];
  const { grant, groups } = because;
  return [
    [name(check.subject), " may still ", name(check.action), " ", name(check.resource), ": "],
    groups.length > 0
      ? ["is in ", joined(groups.map(subjectLink), ", which is in "), ", which "]
      : "",
    ["holds ", action(grant.action), " on ", resourceLink(grant.resource), ". "],
    h("a", { href: link("check", check) }, "See every path"),
  ];
}

function list(items, line) {
  const shown = items.slice(0, LISTED).map((item) => h("li", line(item)));
  return h(
    "ul",
    shown,
    items.length > LISTED && h("li", `and ${number(items.length - LISTED)} more`),
  );
}

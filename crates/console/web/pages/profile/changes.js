// The changes that a profile offers. Of the names that a change needs, it asks for those not given.

import { get } from "../../api.js";
import { me } from "../../session.js";
import { h, joined } from "../../ui/dom.js";
import { expiryField, linesField, linesOf, nameField } from "../../ui/form.js";
import { instant, time } from "../../ui/format.js";
import { action, name } from "../../ui/name.js";
import { offer } from "../../ui/offer.js";
import { reachInBrief } from "./reach.js";
import { groupInStores } from "./stores.js";

/** The label of each name in a change, and the kind of name to suggest for it. */
const NAMES = {
  subject: ["Person or group", "subject"],
  group: ["Group", "group"],
  resource: ["Resource", "resource"],
  parent: ["Parent", "resource"],
  action: ["Action or role", "action"],
  role: ["Role", "role"],
};

const FOR_GOOD = "Leave it empty to grant for good.";

const missing = (given, ...keys) =>
  keys
    .filter((key) => !(key in given))
    .map((key) => nameField(...NAMES[key], { name: key, required: true }));

const one = (change) => ({ changes: [change] });
const shown = (given, key, otherwise) => (key in given ? name(given[key]) : otherwise);

/** What comes or goes with a group or a parent, for a reader who may know. */
const reachOf = (kind, key, given, lead) => async (values) => {
  const own = given[key] ?? values[key];
  if (!me.rights.read) return null;
  const profile = await get("profile", { kind, name: own });
  const inStores = await groupInStores(own, profile, lead);
  if (!inStores) return reachInBrief(kind, profile, lead);
  return [profile.reach.total > 0 && reachInBrief(kind, profile, lead), inStores];
};

export function grant(given) {
  const fields = [missing(given, "subject", "resource", "action"), expiryField({ hint: FOR_GOOD })];
  const about = given.subject
    ? ["To ", name(given.subject), "."]
    : ["On ", name(given.resource), "."];
  offer(
    { title: "Grant access", verb: "Grant", kind: "primary", about, fields },
    ({ subject, action, resource, expiry }) =>
      one({ op: "grant", subject, action, resource, ...given, expires_at: instant(expiry) }),
  );
}

export function changeExpiry({ expires_at: expiry, ...names }) {
  const about = [theGrant(names), expiry ? [" ends on ", time(expiry), "."] : " never ends."];
  const fields = expiryField({ hint: FOR_GOOD });
  offer({ title: "Change expiry", verb: "Save", kind: "primary", about, fields }, (values) => ({
    // Or this would bring back a grant that somebody has revoked since the page was loaded.
    preconditions: [{ ...names, must: "exist" }],
    ...one({ op: "grant", ...names, expires_at: instant(values.expiry) }),
  }));
}

export function revoke({ expires_at: _, ...names }) {
  const about = [theGrant(names), " is taken away."];
  const question = { title: "Revoke access", verb: "Revoke", kind: "danger", about };
  offer(question, () => one({ op: "revoke", ...names }));
}

const theGrant = (it) => [
  "The grant of ",
  action(it.action),
  " on ",
  name(it.resource),
  " to ",
  name(it.subject),
];

export function suspend(subject) {
  const about = [name(subject), " is locked out of everything until resumed, and loses nothing."];
  const question = { title: "Suspend access", verb: "Suspend", kind: "danger", about };
  offer(question, () => one({ op: "suspend", subject }));
}

export function resume(subject) {
  const about = ["The suspension of ", name(subject), " is lifted. Those of its groups stay."];
  const question = { title: "Resume access", verb: "Resume", kind: "primary", about };
  offer(question, () => one({ op: "resume", subject }));
}

export function join(given) {
  const about = [
    shown(given, "subject", "The member"),
    " gets all that ",
    shown(given, "group", "the group"),
    " holds.",
  ];
  const [fields, foresee] = [
    missing(given, "group", "subject"),
    reachOf("subject", "group", given, "The group gives"),
  ];
  offer(
    { title: "Add to a group", verb: "Add", kind: "primary", about, fields, foresee },
    ({ subject, group }) => one({ op: "join", subject, group, ...given }),
  );
}

export function leave(given) {
  const about = [name(given.subject), " leaves ", name(given.group), "."];
  const foresee = reachOf("subject", "group", given, "The group gave");
  offer({ title: "Remove from a group", verb: "Remove", kind: "danger", about, foresee }, () =>
    one({ op: "leave", ...given }),
  );
}

export function setParent(given) {
  const about = [
    "Every grant on ",
    shown(given, "parent", "the parent"),
    " will reach ",
    shown(given, "resource", "the resource"),
    " too.",
  ];
  const [fields, foresee] = [
    missing(given, "resource", "parent"),
    reachOf("resource", "parent", given, "The parent lets in"),
  ];
  offer(
    { title: "Put under a parent", verb: "Add", kind: "primary", about, fields, foresee },
    ({ resource, parent }) => one({ op: "set_parent", resource, parent, ...given }),
  );
}

export function unsetParent(given) {
  const about = [name(given.resource), " is taken out of ", name(given.parent), "."];
  const foresee = reachOf("resource", "parent", given, "The parent let in");
  offer({ title: "Take out of a parent", verb: "Remove", kind: "danger", about, foresee }, () =>
    one({ op: "unset_parent", ...given }),
  );
}

export function defineRole(given = {}, actions = []) {
  const about = ["Everyone who holds ", shown(given, "role", "the role"), " may do exactly these."];
  const hint = "One to a line. A role may include other roles.";
  const fields = [
    missing(given, "role"),
    linesField("Actions", { name: "actions", hint }, actions),
  ];
  const changeOf = (values) => ({
    op: "define_role",
    role: values.role,
    ...given,
    actions: linesOf(values.actions),
  });
  const foresee = (values) => me.rights.read && difference(changeOf(values));
  offer(
    { title: "Define a role", verb: "Save", kind: "primary", about, fields, foresee },
    (values) => one(changeOf(values)),
  );
}

/** Against the role as it is now: a new role's name may be taken, and an old one may have changed. */
async function difference({ role, actions }) {
  const { some, total } = (await get("profile", { kind: "action", name: role })).below;
  const line = (verb, these, those) => {
    const only = these.filter((it) => !those.includes(it));
    return only.length > 0 && h("p", `Its holders ${verb} `, joined(only.map(action), " "));
  };
  return [
    line("gain", actions, some),
    line("lose", some, actions),
    total > some.length && h("p", "They lose more."),
  ];
}

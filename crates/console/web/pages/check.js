// Tries a check, and explains its answer by every path that leads to it, or in a store by its tuples.

import { get } from "../api.js";
import { go } from "../route.js";
import { isConfined, me } from "../session.js";
import { fill, h, joined } from "../ui/dom.js";
import { button, field, form, nameField } from "../ui/form.js";
import { count, number, time } from "../ui/format.js";
import { card, empty, heading, notice } from "../ui/layout.js";
import { loading } from "../ui/loading.js";
import { action, name, resourceLink, subjectLink } from "../ui/name.js";
import { table } from "../ui/table.js";
import { relationOn, subjectOf, tuples } from "../ui/tuple.js";
import { keyOf } from "./stores/page.js";
import { tupleFields } from "./stores/tuples.js";

const KINDS = ["subject", "action", "resource"];

const GRANTS_ONLY = ["Only the grants were asked", "A store may allow it. Choose one to ask it."];

export function check({ store, subject, action, resource, context, links }) {
  if (isConfined()) store ||= me.rights.own_stores[0];
  const asked = { store, subject, action, resource, context, links };
  const inputs = KINDS.map((kind) => ({ name: kind, value: asked[kind], required: true }));
  const fields = store
    ? [
        tupleFields(store, inputs),
        field("Context, if any", { name: "context", value: context, placeholder: "JSON" }),
        field("Links, if any", { name: "links", value: links, placeholder: "ward=ward:4" }),
      ]
    : ["Person", "Action", "Resource"].map((label, at) => nameField(label, KINDS[at], inputs[at]));
  const submit = button("Check", null, { kind: "primary" });
  const about = "The answer that a server gives now, and why.";
  return [
    heading("Try a check", about, storePicker(store)),
    form("card.row", (values) => go("check", { store, ...values }), fields, submit),
    subject && action && resource
      ? loading(async () => explanation(asked, await get(store ? "explain" : "paths", asked)))
      : empty("Say who would do what, and to what."),
  ];
}

/** Stays empty in a cluster that has only grants. */
function storePicker(chosen) {
  const place = h("div.picker");
  const show = ({ stores }) => {
    const keys = new Set([...stores.map(keyOf), chosen].filter(Boolean));
    if (keys.size === 0) return;
    const onchange = ({ target }) => go("check", { store: target.value });
    const option = (value) =>
      h("option", { value, selected: value === chosen }, `The store ${name(value).textContent}`);
    fill(place, field("Ask", { tag: "select", onchange }));
    fill(
      place.querySelector("select"),
      !isConfined() && h("option", { value: "" }, "The grants"),
      [...keys].map(option),
    );
  };
  get("stores").then(show, () => {});
  return place;
}

function explanation(asked, reply) {
  const { position, decision, because, paths = [], truncated } = reply;
  const [tone, verdict, may, has] =
    decision === "allow"
      ? ["good", "Allowed", " may ", " has "]
      : ["bad", "Denied", " may not ", " does not have "];
  const [who, what, where] = KINDS.map((kind) => name(asked[kind]));
  const sentence = asked.store ? [who, has, what, " on ", where] : [who, may, what, " ", where];
  const line = ([label, ...words]) => h("div", h("dt", label), h("dd", words));
  const lines = (asked.store ? underModel : reasons)(asked, because, paths).filter(Boolean);
  const bounded = "The search stopped at its limit. Breaking these may not end the access.";
  return [
    h("div", { role: "status" }, notice(tone, verdict, sentence, ".")),
    reply.stores_not_asked && because.kind === "not_granted" && notice("info", ...GRANTS_ONLY),
    card(
      "Why",
      h("dl.facts", lines.map(line)),
      h("span.muted", `As of position ${number(position)}`),
    ),
    truncated && notice("warn", "There may be more paths", bounded),
    paths.map((links, index) => card(`Path ${index + 1}`, h("div.path", table(COLUMNS, links)))),
  ];
}

/** Lines of a label, and then words. */
function underModel({ store, subject }, because) {
  if (because.kind === "suspended") {
    return reasons({ subject: subjectOf(subject) }, because, []);
  }
  const lacked = (it) => h("li", relationOn(store, it));
  return {
    related: () => [["One proof", tuples(store, because.tuples)]],
    excluded: () => [
      ["Blocked", "The rule for ", relationOn(store, because.by), " excludes them."],
      ...(because.tuples.length ? [["By", tuples(store, because.tuples)]] : []),
      ...(because.tombstones ? [["By tombstones", tuples(store, because.tombstones)]] : []),
    ],
    not_related: () => [["Lacks", h("ul.lines", because.lacks.map(lacked))]],
  }[because.kind]();
}

/** The same, for grants. */
function reasons(asked, { kind, suspended, groups, roles, parents }, paths) {
  const ways = count(paths.length, "path");
  if (kind === "granted") {
    const advice = paths.length > 1 ? "To end the access, break every one." : "";
    return [["Granted", `${ways} found, shown below. ${advice}`]];
  }
  if (kind === "suspended") {
    const chain = joined([asked.subject, ...groups].map(subjectLink), " is in ");
    return [
      ["Suspension", subjectLink(suspended), " is suspended, which outweighs everything else."],
      groups.length > 0 && ["Through", chain],
      paths.length > 0 && ["If resumed", `${ways} would allow it again, shown below.`],
    ];
  }
  return [
    ["No grant", "None was found among these."],
    ["Held by", joined([asked.subject, ...groups].map(subjectLink), ", ")],
    ["Of", joined([asked.action, ...roles].map(action), " ")],
    ["On", joined([asked.resource, ...parents].map(resourceLink), ", ")],
  ];
}

const holds = ([holder, held, on]) => [
  subjectLink(holder),
  " holds ",
  action(held),
  " on ",
  resourceLink(on),
];

const SENTENCES = {
  membership: (names) => joined(names.map(subjectLink), " is in "),
  grant: holds,
  role: (names) => joined(names.map(action), " is part of "),
  parent: (names) => joined(names.map(resourceLink), " is under "),
};

const COLUMNS = {
  Link: ({ fact, names, expires_at: expiry }) => [
    SENTENCES[fact](names),
    expiry && h("small", "Until ", time(expiry)),
  ],
  "Added by": ({ added }) =>
    added ? name(added.actor) : h("span.muted", "Not found in the trail"),
  When: ({ added }) => added && time(added.time),
  Reason: ({ added }) => added?.reason && name(added.reason),
};

// Tries a check, and explains its answer by every path that leads to it.

import { get } from "../api.js";
import { go } from "../route.js";
import { h, joined } from "../ui/dom.js";
import { button, form, nameField } from "../ui/form.js";
import { count, number, time } from "../ui/format.js";
import { card, empty, heading, notice } from "../ui/layout.js";
import { loading } from "../ui/loading.js";
import { action, name, resourceLink, subjectLink } from "../ui/name.js";
import { table } from "../ui/table.js";

export function check({ subject, action, resource }) {
  const asked = { subject, action, resource };
  const input = (label, kind) =>
    nameField(label, kind, { name: kind, value: asked[kind], required: true });
  const fields = [
    input("Person", "subject"),
    input("Action", "action"),
    input("Resource", "resource"),
    button("Check", null, { kind: "primary" }),
  ];
  return [
    heading("Try a check", "The answer that a server gives now, and every reason for it."),
    form("card.row", (values) => go("check", values), fields),
    subject && action && resource
      ? loading(async () => explanation(asked, await get("paths", asked)))
      : empty("Name a person, an action and a resource."),
  ];
}

function explanation(asked, { position, decision, because, paths, truncated }) {
  const [tone, verdict, verb] =
    decision === "allow" ? ["good", "Allowed", " may "] : ["bad", "Denied", " may not "];
  const sentence = [name(asked.subject), verb, name(asked.action), " ", name(asked.resource), "."];
  const lines = reasons(asked, because, paths).map(([label, ...words]) =>
    h("div", h("dt", label), h("dd", words)),
  );
  const bounded = "The search stopped at its limit. Breaking these may not end the access.";
  return [
    h("div", { role: "status" }, notice(tone, verdict, sentence)),
    card("Why", h("dl.facts", lines), h("span.muted", `As of position ${number(position)}`)),
    truncated && notice("warn", "There may be more paths", bounded),
    paths.map((links, index) => card(`Path ${index + 1}`, h("div.path", table(COLUMNS, links)))),
  ];
}

/** Lines of a label, and then words. */
function reasons(asked, { kind, grant, suspended, groups, roles, parents }, paths) {
  const ways = count(paths.length, "path");
  if (kind === "granted") {
    const advice = paths.length > 1 ? "To end the access, break every one." : "";
    return [
      ["Grant", holds([grant.subject, grant.action, grant.resource])],
      ["Paths", `${ways} found, shown below. ${advice}`],
    ];
  }
  if (kind === "suspended") {
    const chain = joined([asked.subject, ...groups].map(subjectLink), " is in ");
    return [
      ["Suspension", subjectLink(suspended), " is suspended, which outweighs every grant."],
      groups.length > 0 && ["Through", chain],
      paths.length > 0 && ["If resumed", `${ways} would allow it again, shown below.`],
    ].filter(Boolean);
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

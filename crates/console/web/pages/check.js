// Tries a check, and explains its answer.

import { get } from "../api.js";
import { go } from "../route.js";
import { h, joined } from "../ui/dom.js";
import { button, form, nameField } from "../ui/form.js";
import { number, time } from "../ui/format.js";
import { card, empty, heading, notice } from "../ui/layout.js";
import { loading } from "../ui/loading.js";
import { action, name, resourceLink, subjectLink } from "../ui/name.js";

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
    heading("Try a check", "The answer that a server gives now, and the reason for it."),
    form("card.row", (values) => go("check", values), fields),
    subject && action && resource
      ? loading(async () => explanation(asked, await get("explain", asked)))
      : empty("Name a person, an action and a resource."),
  ];
}

function explanation(asked, { position, decision, because }) {
  const [tone, verdict, verb] =
    decision === "allow" ? ["good", "Allowed", " may "] : ["bad", "Denied", " may not "];
  const sentence = [name(asked.subject), verb, name(asked.action), " ", name(asked.resource), "."];
  const lines = REASONS[because.kind](asked, because).map(([label, ...words]) =>
    h("div", h("dt", label), h("dd", words)),
  );
  return [
    h("div", { role: "status" }, notice(tone, verdict, sentence)),
    card("Why", h("dl.facts", lines), h("span.muted", `As of position ${number(position)}`)),
  ];
}

/** For each kind of reason, its lines: a label, and then words. */
const REASONS = {
  granted: (asked, { grant, groups, roles, parents }) => [
    [
      "Grant",
      subjectLink(grant.subject),
      " holds ",
      action(grant.action),
      " on ",
      resourceLink(grant.resource),
    ],
    ["Who", chain([asked.subject, ...groups], subjectLink, "is in")],
    ["What", chain([asked.action, ...roles], action, "is part of")],
    ["Where", chain([asked.resource, ...parents], resourceLink, "is under")],
    ["Expires", grant.expires_at ? time(grant.expires_at) : "Never"],
  ],
  suspended: (asked, { suspended, groups }) => [
    ["Suspension", subjectLink(suspended), " is suspended, which outweighs every grant."],
    ["Who", chain([asked.subject, ...groups], subjectLink, "is in")],
  ],
  not_granted: (asked, { groups, roles, parents }) => [
    ["No grant", "None was found among these."],
    ["Held by", joined([asked.subject, ...groups].map(subjectLink), ", ")],
    ["Of", joined([asked.action, ...roles].map(action), " ")],
    ["On", joined([asked.resource, ...parents].map(resourceLink), ", ")],
  ],
};

function chain([first, ...rest], show, relation) {
  if (rest.length === 0) return [show(first), " is named in it directly."];
  return [show(first), ` ${relation} `, joined(rest.map(show), `, which ${relation} `)];
}

// What a subject reaches, or who reaches a resource: one row for each source and action.

import { h, joined } from "../../ui/dom.js";
import { count, number } from "../../ui/format.js";
import { chips, empty } from "../../ui/layout.js";
import { action, resourceLink, roleLink, subjectLink } from "../../ui/name.js";
import { table } from "../../ui/table.js";

/** A node counts no further. */
const COUNTED = 10_000;

const NAMES_IN_A_ROW = 8;
const ROWS_IN_BRIEF = 4;
const NAMES_IN_BRIEF = 3;

const SIDES = {
  subject: {
    title: "On",
    own: subjectLink,
    far: resourceLink,
    joint: " on ",
    more: ["resource below", "resources below"],
  },
  resource: {
    title: "Who",
    own: resourceLink,
    far: subjectLink,
    joint: " for ",
    more: ["group member"],
  },
};

export function reach(kind, own, { some, total }) {
  if (total === 0) return empty("Nothing is granted.");
  const side = SIDES[kind];
  const columns = {
    May: ({ action: held, includes }) =>
      includes.total === 0
        ? action(held)
        : [roleLink(held), h("small", "Includes ", few(includes, action, NAMES_IN_A_ROW, " "))],
    [side.title]: (row) => [
      chips(first(row.granted, NAMES_IN_A_ROW), side.far),
      row.inherited > 0 && h("small", inherited(row, side)),
    ],
    Through: ({ through }) =>
      through === own ? h("span.muted", "A direct grant") : side.own(through),
  };
  return [
    h("div.reach", table(columns, some)),
    total > some.length && empty(`and ${number(total - some.length)} more`),
  ];
}

/** A few lines for a preview. */
export function reachInBrief(kind, { reach: { some, total } }, lead) {
  const side = SIDES[kind];
  if (total === 0) return h("p", `${lead} nothing.`);
  const line = (row) =>
    h(
      "li",
      action(row.action),
      side.joint,
      few(row.granted, side.far, NAMES_IN_BRIEF, ", "),
      row.inherited > 0 && [" (", inherited(row, side), ")"],
    );
  const rest = total > ROWS_IN_BRIEF && h("li.muted", `and ${number(total - ROWS_IN_BRIEF)} more`);
  return h("div", h("p", `${lead}:`), h("ul.lines", some.slice(0, ROWS_IN_BRIEF).map(line), rest));
}

const inherited = (row, { more }) =>
  `and ${row.inherited === COUNTED ? "at least " : ""}${count(row.inherited, ...more)}`;

const first = ({ some, total }, most) => ({ some: some.slice(0, most), total });

function few({ some, total }, show, most, separator) {
  return [
    joined(some.slice(0, most).map(show), separator),
    total > most && ` and ${number(total - most)} more`,
  ];
}

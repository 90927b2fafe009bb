// Who and what a suspension reaches.

import { h } from "../../ui/dom.js";
import { count, number } from "../../ui/format.js";
import { chips, figures, notice } from "../../ui/layout.js";
import { name, resourceLink, subjectLink } from "../../ui/name.js";

const KEPT =
  "They are locked out of every store too. Nothing is deleted: their grants, tuples and blocks are kept.";

export function impactOf({
  people,
  already_suspended: already,
  groups,
  grants,
  resources,
  tuples,
  objects,
  teams,
  unknown,
}) {
  const part = (title, sample, show) => h("div", h("h3", title), chips(sample, show, "None."));
  return h(
    "div.impact",
    figures(
      ["People locked out", number(people.total), `${number(already)} suspended already`],
      ["Groups", number(groups.total), "Nested ones included"],
      ["Grants frozen", number(grants), "Their own and their groups'"],
      ["Resources", number(resources.total), "And everything under them"],
      ...(tuples > 0 ? [["Tuples", number(tuples), "Their own and their groups'"]] : []),
    ),
    teams.total > 0 && unreached(teams),
    unknown.total > 0 && strangers(unknown),
    h("p", KEPT),
    part("People", people, subjectLink),
    part("Groups", groups, subjectLink),
    part("Resources", resources, resourceLink),
    tuples > 0 && part("Objects in stores, and what those lead to", objects, resourceLink),
  );
}

function unreached(teams) {
  const warning = "A suspension does not follow tuples. Suspend those members by their own names.";
  const title = "Members that only a store knows will not be locked out";
  return notice("warn", title, warning, chips(teams, resourceLink));
}

function strangers(unknown) {
  const warning = "Whoever was meant by a misspelling will not be locked out. Check each one.";
  const title = count(unknown.total, "name is not known", "names are not known");
  return notice("warn", title, warning, chips(unknown, name));
}

// Who and what an offboarding reaches.

import { h } from "../../ui/dom.js";
import { count, number } from "../../ui/format.js";
import { chips, figures, notice } from "../../ui/layout.js";
import { name, resourceLink, subjectLink } from "../../ui/name.js";

export function impactOf({
  people,
  already_suspended: already,
  groups,
  grants,
  resources,
  unknown,
}) {
  const part = (title, sample, show) => h("div", h("h3", title), chips(sample, show, "None."));
  return h(
    "div.impact",
    figures(
      ["People locked out", number(people.total), `${number(already)} suspended already`],
      ["Groups", number(groups.total), "Nested ones included"],
      ["Grants lost", number(grants), "Their own and their groups'"],
      ["Resources", number(resources.total), "And everything under them"],
    ),
    unknown.total > 0 && strangers(unknown),
    part("People", people, subjectLink),

    part("Groups", groups, subjectLink),
    part("Resources", resources, resourceLink),
  );
}

function strangers(unknown) {
  const warning = "Whoever was meant by a misspelling will not be locked out. Check each one.";
  const title = count(unknown.total, "name is not known", "names are not known");
  return notice("warn", title, warning, chips(unknown, name));
}

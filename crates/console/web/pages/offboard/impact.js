// Who and what an offboarding reaches.

import { h } from "../../ui/dom.js";
import { count, number } from "../../ui/format.js";
import { chips, figures, notice } from "../../ui/layout.js";
import { name, resourceLink, subjectLink } from "../../ui/name.js";

const SHOWN = 17;

export function impactOf({
  people,
  already_suspended: already,
  groups,
  grants,
  resources,
  unknown,
}) {
  const part = (title, sample, show) =>
    h("div", h("h3", title), chips(sample, show, "None.", SHOWN));
  return h(
    "div.impact",
    figures(
      ["People locked out", number(people.total), already > 0 && `${number(already)} are already`],
      ["Groups", number(groups.total)],
      ["Grants out of their reach", number(grants)],
      ["Resources", number(resources.total), "and all under them"],
    ),
    unknown.total > 0 && strangers(unknown),
    part("People", people, subjectLink),
    h(
      "div.columns",
      part("Groups", groups, subjectLink),
      part("Resources", resources, resourceLink),
    ),
  );
}

function strangers(unknown) {
  const warning = "They will be suspended too, but whoever was meant by a misspelling will not.";
  const title = count(unknown.total, "name is not known", "names are not known");
  return notice("warn", title, warning, chips(unknown, name));
}

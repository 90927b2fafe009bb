// Finds people, groups and resources by how their names start.

import { get } from "../api.js";
import { link } from "../route.js";
import { fill, h } from "../ui/dom.js";
import { afterTyping, field } from "../ui/form.js";
import { icon } from "../ui/icon.js";
import { card, empty, heading } from "../ui/layout.js";
import { loading } from "../ui/loading.js";
import { resourceLink, subjectLink } from "../ui/name.js";

const SHOWN = 12;

/** More than are shown, because the groups are taken out of the subjects. */
const FETCHED = 100;

export function directory({ prefix = "" }, left) {
  const results = h("div");
  const show = (typed) =>
    new Promise((settled) =>
      fill(
        results,
        loading(() => search(typed).finally(settled)),
      ),
    );
  const oninput = afterTyping((typed) => {
    if (left.aborted) return;
    history.replaceState(null, "", link("directory", { prefix: typed }));
    return show(typed);
  });
  show(prefix);
  const hint = "Type how the name starts. Capitals count.";
  return [
    heading("People and resources", "See what anyone holds, and who can reach anything."),
    h("search", field("Name", { type: "search", value: prefix, autofocus: true, hint, oninput })),
    results,
  ];
}

async function search(prefix) {
  const find = (kind) => get("names", { kind, prefix, limit: FETCHED });
  const [subjects, groups, resources] = await Promise.all(
    ["subject", "group", "resource"].map(find),
  );
  const people = { ...subjects, names: subjects.names.filter((it) => !groups.names.includes(it)) };
  return h(
    "div.columns",
    card("People", matches(people, "person", subjectLink)),
    card("Groups", matches(groups, "group", subjectLink)),
    card("Resources", matches(resources, "resource", resourceLink)),
  );
}

function matches({ names, next }, symbol, show) {
  if (names.length === 0 && !next) return empty("No name starts like that.");
  const items = names.slice(0, SHOWN).map((name) => h("li", icon(symbol), show(name)));
  const more = (next || names.length > SHOWN) && h("li.muted", "Keep typing to find the others.");
  return h("ul.matches", items, more);
}

// Finds people, groups, resources and roles by any part of their names.

import { get } from "../api.js";
import { peopleCalled } from "../people.js";
import { link } from "../route.js";
import { mayChangeAll } from "../session.js";
import { fill, h } from "../ui/dom.js";
import { afterTyping, button, field } from "../ui/form.js";
import { icon } from "../ui/icon.js";
import { card, empty, heading } from "../ui/layout.js";
import { loading } from "../ui/loading.js";
import { resourceLink, roleLink, subjectLink } from "../ui/name.js";
import { defineRole, join } from "./profile/changes.js";

const SHOWN = 12;

/** More than are shown, because the groups are taken out of the subjects. */
const FETCHED = 100;

export function directory({ text = "" }, left) {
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
    history.replaceState(null, "", link("directory", { text: typed }));
    return show(typed);
  });
  show(text);
  const hint =
    "Type any part of a name or a display name, in upper or lower case. Objects are listed in their stores.";
  const actions = mayChangeAll() && [
    button("New group", () => join({}), { symbol: "plus" }),
    button("New role", () => defineRole(), { symbol: "plus" }),
  ];
  return [
    heading("People and resources", "See what anyone holds, and who can reach anything.", actions),
    h("search", field("Name", { type: "search", value: text, autofocus: true, hint, oninput })),
    results,
  ];
}

/** A node prepares for searches at the first one, which takes 1 s for 3 million names. */
export function warmSearch() {
  for (const kind of ["subject", "resource"]) get("names", { kind, limit: 1 }).catch(() => {});
}

async function search(contains) {
  const find = (kind) => get("names", { kind, contains, limit: FETCHED });
  const [called, subjects, groups, resources, roles] = await Promise.all([
    peopleCalled(contains),
    ...["subject", "group", "resource", "role"].map(find),
  ]);
  const names = new Set([...called.map((it) => it.subject), ...subjects.names]);
  const people = { ...subjects, names: [...names].filter((it) => !groups.names.includes(it)) };
  return h(
    "div.columns.narrow",
    card("People", matches(people, "person", subjectLink)),
    card("Groups", matches(groups, "group", subjectLink)),
    card("Resources", matches(resources, "resource", resourceLink)),
    card("Roles", matches(roles, "shield", roleLink)),
  );
}

function matches({ names, next }, symbol, show) {
  if (names.length === 0 && !next) return empty("No match.");
  const items = names.slice(0, SHOWN).map((name) => h("li", icon(symbol), show(name)));
  const more = (next || names.length > SHOWN) && h("li.muted", "Keep typing for the others.");
  return h("ul.matches", items, more);
}

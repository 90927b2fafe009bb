// The audit trail, newest first, with filters that live in the address.

import { get } from "../../api.js";
import { go } from "../../route.js";
import { isConfined } from "../../session.js";
import { fill, h, joined } from "../../ui/dom.js";
import { button, checkbox, field, form, nameField } from "../../ui/form.js";
import { count, instant, number, time, ZONE } from "../../ui/format.js";
import { badge, heading } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { action, name, resourceLink, storeLink, subjectLink } from "../../ui/name.js";
import { pagedTable } from "../../ui/table.js";
import { endLink } from "../../ui/tuple.js";
import { exportTrail } from "./csv.js";
import { asked, effects, issuers } from "./lines.js";

const ROWS = 50;
const CHANGES_EACH = 3;

const OUTCOMES = {
  applied: ["good", "Applied"],
  forbidden: ["bad", "Forbidden"],
  rejected: ["warn", "Rejected"],
};

const STYLE = {
  subject: subjectLink,
  resource: resourceLink,
  action,
  text: name,
  store: storeLink,
  end: endLink,
  time,
};

const COLUMNS = {
  When: (entry) => [time(entry.time), h("small", `Position ${number(entry.position)}`)],
  Administrator: ({ actor, api_token: token }) => [
    name(actor),
    token && h("small", `Token ${token.id} from `, name(issuers(token))),
  ],
  Change: whatChanged,
  Reason: (entry) => entry.reason && name(entry.reason),
  Outcome: (entry) => badge(...OUTCOMES[entry.outcome]),
};

export function audit({ subject, resource, actor, since, until, with_groups: withGroups }) {
  const filter = {
    subject,
    resource,
    actor,
    since: instant(since),
    until: instant(until),
    with_groups: withGroups && true,
  };
  const fields = [
    nameField("Person or group", "subject", { name: "subject", value: subject }),
    nameField("Resource", "resource", { name: "resource", value: resource }),
    field("Administrator", { name: "actor", value: actor }),
    field("From", { name: "since", type: "datetime-local", value: since }),
    field("Until", { name: "until", type: "datetime-local", value: until }),
    !isConfined() &&
      checkbox("Include what happened to the groups that they are in now", {
        name: "with_groups",
        checked: Boolean(withGroups),
      }),
    button("Filter", null, { kind: "primary" }),
  ];
  const spellings = h("p.muted", { hidden: true });
  const exported = h("div", { role: "status" });
  const save = async () =>
    h("p.muted", `Exported ${count(await exportTrail(filter), "entry", "entries")}.`);
  const saveButton = button("Export CSV", () => fill(exported, loading(save)), {
    symbol: "download",
  });
  return [
    heading(
      "Audit trail",
      `Who changed what, when and why, in the time zone ${ZONE}.`,
      exported,
      saveButton,
    ),
    form("card.row", (values) => go("audit", values), fields),
    spellings,
    h(
      "div.card.trail",
      pagedTable(COLUMNS, (after) => search(filter, after, spellings), "No entry matches."),
    ),
  ];
}

/** A node answers within a bounded time, so a page can be empty and not be the last. */
async function search(filter, after, spellings) {
  const query = { ...filter, after, limit: ROWS, changes_each: CHANGES_EACH };
  const { entries, next, subjects = [], resources = [] } = await get("audit", query);
  const covering = [subjects, resources].filter((names) => names.length > 1);
  spellings.hidden = covering.length === 0;
  fill(spellings, covering.map(covers));
  return entries.length === 0 && next ? search(filter, next, spellings) : { rows: entries, next };
}

const covers = ([given, ...others]) => [
  name(given),
  " also covers ",
  joined(others.map(name), " and "),
  ". ",
];

function whatChanged(entry) {
  const lines = asked(entry, STYLE);
  const more = entry.change_count - entry.changes.length;
  // An expiry asks for nothing: its effects are all that there is to tell.
  const shown = lines.length > 0 ? lines : effects(entry, STYLE);
  const list = h(
    "ul",
    shown.map((line) => h("li", line)),
  );
  return [list, more > 0 && h("small", `and ${count(more, "other change")}`)];
}

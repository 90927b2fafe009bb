// A name's grants and tuples as they were made, and every check that the grants allow.

import { get } from "../../api.js";
import { link } from "../../route.js";
import { mayGrant } from "../../session.js";
import { h } from "../../ui/dom.js";
import { button } from "../../ui/form.js";
import { number, time } from "../../ui/format.js";
import { card, empty } from "../../ui/layout.js";
import { action, resourceLink, storeLink, subjectLink } from "../../ui/name.js";
import { pagedTable, table } from "../../ui/table.js";
import { addButton, TUPLE_COLUMNS } from "../stores/tuples.js";
import { changeExpiry, revoke } from "./changes.js";

const ROWS = 25;

export function grants(kind, own, { some, total }) {
  if (total === 0) return empty("No grants.");
  const columns = {
    "Held by": (grant) => subjectLink(grant.subject),
    "Action or role": (grant) => action(grant.action),
    On: (grant) => resourceLink(grant.resource),
    Expires: (grant) => (grant.expires_at ? time(grant.expires_at) : muted("Never")),
    Change: (grant) => buttons(kind, own, grant),
  };
  const rest = `${number(some.length)} of ${number(total)} are shown. "List every allowed check" has the rest.`;
  return [table(columns, some), total > some.length && empty(rest)];
}

/** A card for each store that has any. */
export function tuples({ some, total }) {
  const one = ([store, rows]) =>
    card(
      ["Tuples in ", storeLink(store)],
      table(TUPLE_COLUMNS, rows),
      addButton(store, { user: rows[0].user }),
    );
  const rest = `${number(some.length)} of ${number(total)} tuples are shown, blocks first. Each object's page has its own.`;
  return [[...Map.groupBy(some, (it) => it.store)].map(one), total > some.length && empty(rest)];
}

export function access(kind, own, { some, total }) {
  const isSubject = kind === "subject";
  const columns = {
    [isSubject ? "Resource" : "Who"]: (row) =>
      isSubject ? resourceLink(row.resource) : subjectLink(row.subject),
    May: (row) => action(row.action),
    Because: ({ grant }) => [
      subjectLink(grant.subject),
      " holds ",
      action(grant.action),
      " on ",
      resourceLink(grant.resource),
    ],
    Details: ({ grant, ...check }) => h("a", { href: link("check", check) }, "Explain"),
  };
  // Otherwise a grant that the first table had no room for could not be revoked.
  if (total > some.length) columns.Change = ({ grant }) => buttons(kind, own, grant);
  const fetchPage = async (after) => {
    const page = await get(isSubject ? "permissions" : "holders", {
      [kind]: own,
      after,
      limit: ROWS,
    });
    return { rows: page.access, next: page.next };
  };
  return pagedTable(columns, fetchPage, "No check is allowed.");
}

/** An inherited grant serves others too, so it is changed only on the page that it names. */
function buttons(kind, own, grant) {
  if (grant[kind] !== own) return muted("Inherited");
  if (!mayGrant()) return muted("Direct");
  const what = `${grant.action} on ${grant.resource}`;
  const [expiry, revocation] = [
    `Expiry of ${what} for ${grant.subject}`,
    `Revoke ${what} from ${grant.subject}`,
  ];
  return h(
    "div.verbs",
    button("Expiry", () => changeExpiry(grant), { kind: "text", "aria-label": expiry }),
    button("Revoke", () => revoke(grant), { kind: "link", "aria-label": revocation }),
  );
}

const muted = (words) => h("span.muted", words);

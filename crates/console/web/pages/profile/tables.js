// A name's grants and tuples as they were made, and every check that is allowed.

import { link } from "../../route.js";
import { mayGrant } from "../../session.js";
import { h } from "../../ui/dom.js";
import { button } from "../../ui/form.js";
import { number, time } from "../../ui/format.js";
import { badge, card, empty } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { action, resourceLink, storeLink, subjectLink } from "../../ui/name.js";
import { pagedTable, table } from "../../ui/table.js";
import { endLink } from "../../ui/tuple.js";
import { addButton, TUPLE_COLUMNS } from "../stores/tuples.js";
import { changeExpiry, revoke } from "./changes.js";
import { accessPage, undecided } from "./stores.js";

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
  const columns = accessColumns(kind);
  // Otherwise a grant that the first table had no room for could not be revoked.
  if (total > some.length) columns.Change = ({ grant }) => grant && buttons(kind, own, grant);
  const fetchPage = (after) => accessPage(kind, { [kind]: own, after, limit: ROWS });
  return pagedTable(columns, fetchPage, "No check is allowed.");
}

/** A card, unless no store allows anything and nothing was left out. */
export function accessInStores(kind, own, title) {
  const fetchPage = (after) =>
    accessPage(kind, { [kind]: own, only_stores: true, after, limit: ROWS });
  return loading(async () => {
    const first = await fetchPage();
    const pages = (after) => (after ? fetchPage(after) : first);
    const aside = muted("By each store's newest model");
    return first.rows.length > 0 && card(title, pagedTable(accessColumns(kind), pages), aside);
  });
}

function accessColumns(kind) {
  const [title, end, show] =
    kind === "subject" ? ["Resource", "resource", resourceLink] : ["Who", "subject", subjectLink];
  const other = (row) => (row.store ? endLink(row.store, row[end]) : show(row[end]));
  const explain = ({ store, subject, action, resource }) =>
    subject && h("a", { href: link("check", { store, subject, action, resource }) }, "Explain");
  return {
    [title]: (row) => [
      row[end] ? other(row) : muted("Any"),
      row[end]?.endsWith(":*") && row.store && h("small", "Unless blocked or suspended"),
    ],
    May: (row) => [
      row.action ? action(row.action) : muted("Anything"),
      row.why && [" ", badge("warn", "Perhaps")],
    ],
    Because: because,
    Details: explain,
  };
}

function because({ grant, store, subject, why }) {
  if (why) return ["In ", storeLink(store), ", ", undecided(why)];
  if (store) return [endLink(store, subject), " has this in ", storeLink(store)];
  const { subject: holder, action: held, resource } = grant;
  return [subjectLink(holder), " holds ", action(held), " on ", resourceLink(resource)];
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

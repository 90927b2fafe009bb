// What a name reaches, or who reaches it, in stores. Their models decide that, and no profile has it.

import { get } from "../../api.js";
import { h } from "../../ui/dom.js";
import { count, number } from "../../ui/format.js";
import { notice } from "../../ui/layout.js";
import { action, name, storeLink } from "../../ui/name.js";
import { endLink, objectOf } from "../../ui/tuple.js";

const ROWS_IN_BRIEF = 4;

/**
 * One page of the checks that are allowed. What the node could not decide is a row too, with a
 * `why`. A node answers within a bounded time, so its own page can be empty and not be the last.
 */
export async function accessPage(kind, query) {
  const page = await get(kind === "subject" ? "permissions" : "holders", query);
  const rows = [...page.left_out, ...page.access];
  const goesOn = rows.length === 0 && page.next;
  return goesOn ? accessPage(kind, { ...query, after: page.next }) : { rows, next: page.next };
}

/** Why a row was left undecided. */
export function undecided(why) {
  const [code, parameter] = why.split(" ");
  if (code === "missing_parameter") return ["it depends on the check's ", name(parameter)];
  return code === "too_long" ? "there is too much to list" : ["the check fails with ", name(why)];
}

/** A few lines on what a group's members have through it in stores, or nothing if no tuple names it. */
export async function groupInStores(group, { tuples }, lead) {
  if (tuples.total === 0) return null;
  const { rows, next } = await accessPage("subject", { subject: group, only_stores: true });
  const stores = [...new Set([...tuples.some, ...rows].map((it) => it.store))];
  const infos = await Promise.all(stores.map((store) => get("stores", { store })));
  const ofStore = (store, at) => {
    const relation = infos[at].stores[0]?.groups?.relation;
    if (!relation || !group.startsWith("group/")) return unbound(store);
    const members = `${objectOf("group", group)}#${relation}`;
    const isOwn = (it) => it.store === store && (it.subject ?? members) === members;
    return inBrief(store, rows.filter(isOwn), lead);
  };
  const blocks = tuples.some.filter((it) => it.can_deny && !it.is_bound).length;
  const blocking = `${count(blocks, "tuple")} of it can deny its members access.`;
  return [
    stores.map(ofStore),
    (next || tuples.total > tuples.some.length) && h("p", "There may be more: see its page."),
    blocks > 0 && notice("warn", "It carries a block", blocking),
  ];
}

const unbound = (store) =>
  h("p", "The store ", storeLink(store), " has tuples of it, but keeps its own members.");

function inBrief(store, rows, lead) {
  const heading = [lead, ", in the store ", storeLink(store)];
  // The group as a whole has no relation that also needs a tuple of the member's own.
  if (rows.length === 0) return h("p", heading, ", whatever its tuples there lead to.");
  const line = (row) =>
    h(
      "li",
      row.action ? action(row.action) : "any relation",
      row.resource && [" on ", endLink(store, row.resource)],
      row.why && [", perhaps: ", undecided(row.why)],
    );
  const more = rows.length - ROWS_IN_BRIEF;
  const rest = more > 0 && h("li.muted", `and ${number(more)} more`);
  const lines = h("ul.lines", rows.slice(0, ROWS_IN_BRIEF).map(line), rest);
  return h("div", h("p", heading, ", these and what follows from them:"), lines);
}

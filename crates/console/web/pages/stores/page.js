// The stores, and one store's rules and tuples.

import { get } from "../../api.js";
import { go, link } from "../../route.js";
import { h } from "../../ui/dom.js";
import { button, field, form } from "../../ui/form.js";
import { number, time } from "../../ui/format.js";
import { card, empty, heading } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { action, name, storeLink } from "../../ui/name.js";
import { pagedTable } from "../../ui/table.js";
import { subjectOf } from "../../ui/tuple.js";
import { rules } from "./rules.js";
import { addButton, TUPLE_COLUMNS } from "./tuples.js";

const ROWS = 25;

/** What to call a store, so that the nodes know which is meant. */
export const keyOf = (store) => (store.answers_to_name ? store.name : store.id);

const COLUMNS = {
  Store: (it) => [storeLink(keyOf(it)), h("small", it.answers_to_name ? it.id : name(it.name))],
  Models: (it) => number(it.models.length),
  "The directory's groups": ({ groups }) =>
    groups
      ? [
          "Followed as ",
          action(groups.relation),
          groups.prefix &&
            groups.prefix !== "group/" &&
            h("small", "Only ", name(`${groups.prefix}…`)),
          groups.is_copying && h("small", "Still copying"),
          groups.is_ending && h("small", "Being removed"),
        ]
      : h("span.muted", "Not followed"),
  Created: (it) => time(it.created_at),
};

export function stores() {
  const fetchPage = async (after) => {
    const page = await get("stores", { after });
    return { rows: page.stores, next: page.next };
  };
  const none = ["None so far. ", h("code", "inforce store create"), " makes one."];
  return [
    heading("Stores", "Rules that grants cannot state, such as a patient's block."),
    h("div.card.trail", pagedTable(COLUMNS, fetchPage, none)),
  ];
}

/** With an `object`, the page is about that object. */
export function store({ store = "", object }) {
  const fetchPage = async (after) => {
    const { tuples, next } = await get("tuples", { store, object, after, limit: ROWS });
    // A node answers within a bounded time, so a page can be empty and not be the last.
    return tuples.length === 0 && next ? fetchPage(next) : { rows: tuples, next };
  };
  const finder = [
    field("Only those on the object", { name: "object", value: object, placeholder: "TYPE:NAME" }),
    button("Filter"),
  ];
  const list = [
    form("row.finder", (values) => go("store", { store, ...values }), finder),
    pagedTable(TUPLE_COLUMNS, fetchPage, "No tuples."),
  ];
  const history = object && link("audit", { resource: subjectOf(object) });
  const actions = [
    history && h("a.button.plain", { href: history }, "History"),
    h("a.button.plain", { href: link("check", { store, resource: object }) }, "Try a check"),
  ];
  const about = object
    ? ["In ", storeLink(store), "."]
    : "Tuples state facts, and the rules say what follows from them.";
  return [
    heading(name(object || store), about, actions),
    loading(() => newestRules(store, object?.split(":")[0])),
    card("Tuples", list, addButton(store, { object })),
  ];
}

async function newestRules(store, type) {
  const [found] = (await get("stores", { store })).stores;
  if (!found) return;
  if (found.models.length === 0) {
    return card("Rules", empty(["None so far. ", h("code", "inforce model write"), " adds them."]));
  }
  const { id, definition } = await get("model", { store });
  return card("Rules", rules(definition, type), h("span.muted", `The newest model, ${id}`));
}

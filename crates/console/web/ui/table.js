// Tables. `columns` maps each heading to a function from a row to its cell.

import { fill, h } from "./dom.js";
import { button } from "./form.js";
import { empty } from "./layout.js";
import { failure, loading } from "./loading.js";

export function table(columns, rows) {
  const headings = Object.keys(columns).map((heading) => h("th", { scope: "col" }, heading));
  return h("table", h("thead", h("tr", headings)), h("tbody", rows.map(rowOf(columns))));
}

/** A table that grows a page at a time. `fetchPage(after)` resolves to `{ rows, next }`. */
export function pagedTable(columns, fetchPage, ifEmpty) {
  return loading(async () => {
    const first = await fetchPage();
    if (first.rows.length === 0) return empty(ifEmpty);
    const [element, foot] = [table(columns, first.rows), h("div.table-foot")];
    const offer = (next) => fill(foot, next && button("Show more", () => extend(next)));
    const extend = async (after) => {
      fill(foot, empty("Loading…"));
      try {
        const { rows, next } = await fetchPage(after);
        const added = rows.map(rowOf(columns));
        element.tBodies[0].append(...added);
        added[0]?.querySelector("a")?.focus();
        offer(next);
      } catch (error) {
        fill(
          foot,
          failure(error, () => extend(after)),
        );
      }
    };
    return h("div", element, offer(first.next));
  });
}

const rowOf = (columns) => (row) => {
  const cells = Object.entries(columns).map(([heading, cell]) =>
    h("td", { "data-heading": heading }, cell(row)),
  );
  return h("tr", cells);
};

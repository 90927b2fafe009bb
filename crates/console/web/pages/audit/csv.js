// Saves the entries that match a filter as CSV, in the columns that `inforce audit` uses: a row
// for each change and each effect.

import { get } from "../../api.js";
import { h } from "../../ui/dom.js";
import { asked, effects, issuers } from "./lines.js";

const COLUMNS = [
  "position",
  "time",
  "in_force_by",
  "actor",
  "id",
  "reason",
  "outcome",
  "what",
  "hash",
  "api_token",
  "issued_by",
];

const PAGE = 10_000;

const quoted = (name) => JSON.stringify(name);
const STYLE = {
  subject: quoted,
  resource: quoted,
  action: quoted,
  text: quoted,
  store: quoted,
  end: (_, end) => quoted(end),
  time: String,
};

/** Resolves to the number of entries. No file is saved unless every page has come. */
export async function exportTrail(filter) {
  const parts = [record(COLUMNS)];
  let [entries, after] = [0];
  do {
    const page = await get("audit", { ...filter, after, limit: PAGE, oldest_first: true });
    // The browser may keep a blob on disk, which it cannot do with a string.
    parts.push(new Blob(page.entries.flatMap(records)));
    entries += page.entries.length;
    after = page.next;
  } while (after);
  const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  h("a", { href, download: "audit-trail.csv" }).click();
  URL.revokeObjectURL(href);
  return entries;
}

function records(entry) {
  const lines = [...asked(entry, STYLE), ...effects(entry, STYLE)];
  const sentence = (line) => line.flat(Infinity).filter(Boolean).join("");
  const sentences = lines.length > 0 ? lines.map(sentence) : [""];
  const token = entry.api_token;
  const cells = { ...entry, api_token: token?.id, issued_by: token && issuers(token) };
  return sentences.map((what) => record(COLUMNS.map((it) => (it === "what" ? what : cells[it]))));
}

const record = (cells) => `${cells.map(cell).join(",")}\r\n`;

/** A spreadsheet would run a cell that starts like a formula, unless an apostrophe comes first. */
function cell(value = "") {
  const inert = String(value).replace(/^[=+\-@\t\r]/, "'$&");
  return /[",\r\n]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

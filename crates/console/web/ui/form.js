// Buttons, fields and forms: the browser's own, which every keyboard and screen reader knows.

import { get } from "../api.js";
import { peopleCalled } from "../people.js";
import { isConfined } from "../session.js";
import { fill, h, newId } from "./dom.js";
import { ZONE } from "./format.js";
import { icon } from "./icon.js";
import { name } from "./name.js";

/** Each question adds an entry to the log, so one is not sent for every key. */
const TYPING_PAUSE_MS = 100;

const SUGGESTIONS = 10;

/** Without `onclick`, it submits its form. `kind` is `primary`, `danger`, `plain` or another class of controls.css. */
export function button(label, onclick, { kind = "plain", symbol, ...attributes } = {}) {
  const type = onclick ? "button" : "submit";
  return h(`button.${kind}`, { type, onclick, ...attributes }, symbol && icon(symbol), label);
}

/** `submit` is given the fields' values by name. */
export function form(layout, submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(valuesOf(event.target));
  };
  return h(`form.${layout}`, { onsubmit }, children);
}

export const valuesOf = (form) => Object.fromEntries(new FormData(form));

export function field(label, { hint, tag = "input", ...attributes }, ...more) {
  const [id, hintId] = [newId(), hint && newId()];
  const plain = { autocomplete: "off", autocapitalize: "off", spellcheck: "false" };
  return h(
    "div.field",
    h("label", { for: id }, label),
    h(tag, { id, "aria-describedby": hintId, ...plain, ...attributes }),
    hint && h("small", { id: hintId }, hint),
    more,
  );
}

/** A field that suggests the names of one `kind` that hold what has been typed, if it can. */
export function nameField(label, kind, attributes) {
  const list = h("datalist", { id: newId() });
  const suggest = afterTyping(async (contains) => {
    if (isConfined()) return;
    const { names } = await get("names", { kind, contains, limit: SUGGESTIONS });
    const options = new Map(names.map((value) => [value, h("option", { value })]));
    fill(list, [...options.values()]);
    if (kind !== "subject") return;
    for (const it of (await peopleCalled(contains)).slice(0, SUGGESTIONS)) {
      const label = name(it.display_name).textContent;
      options.set(it.subject, h("option", { value: it.subject, label }));
    }
    fill(list, [...options.values()]);
  });
  return field(
    label,
    { list: list.id, "data-kind": kind, oninput: suggest, onfocus: suggest, ...attributes },
    list,
  );
}

export const checkbox = (label, attributes) => field(label, { type: "checkbox", ...attributes });

/** A list of names, one to a line. `linesOf` reads it back. */
export function linesField(label, attributes, lines = []) {
  const element = field(label, { tag: "textarea", ...attributes });
  element.querySelector("textarea").value = lines.join("\n");
  return element;
}

export const linesOf = (text) => text.split(/\r?\n/).filter((line) => line !== "");

/** The nodes take an expiry that has passed as a revocation, which nobody means by it. */
export function expiryField({ hint = "", ...attributes }) {
  const oninput = ({ target }) =>
    target.setCustomValidity(new Date(target.value) <= new Date() ? "That time has passed." : "");
  const time = { type: "datetime-local", hint: `In the time zone ${ZONE}. ${hint}` };
  return field("Expires", { name: "expiry", oninput, ...time, ...attributes });
}

export function reasonField(attributes) {
  const hint = "Kept in the audit trail.";
  return field("Reason", { name: "reason", required: true, hint, ...attributes });
}

/**
 * A listener that calls `search` with a field's value once the typing pauses. Searches never
 * overlap, and of those that had to wait only the last is made. A failure is for `search` to show.
 */
export function afterTyping(search) {
  let [timer, turn] = [undefined, Promise.resolve()];
  return ({ target }) => {
    clearTimeout(timer);
    const mine = setTimeout(() => {
      turn = turn.then(() => timer === mine && search(target.value)).catch(() => {});
    }, TYPING_PAUSE_MS);
    timer = mine;
  };
}

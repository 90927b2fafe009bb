// Buttons, fields and forms: the browser's own, which every keyboard and screen reader knows.

import { get } from "../api.js";
import { fill, h, newId } from "./dom.js";
import { icon } from "./icon.js";

/** Each search reads every name of its kind, so one is not sent for every key. */
const TYPING_PAUSE_MS = 100;

const SUGGESTIONS = 10;

/** Without `onclick`, it submits its form. `kind` is `primary`, `danger`, `quiet` or `plain`. */
export function button(label, onclick, { kind = "plain", symbol, ...attributes } = {}) {
  const type = onclick ? "button" : "submit";
  return h(`button.${kind}`, { type, onclick, ...attributes }, symbol && icon(symbol), label);
}

/** `submit` is given the fields' values by name. */
export function form(layout, submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(Object.fromEntries(new FormData(event.target)));
  };
  return h(`form.${layout}`, { onsubmit }, children);
}

export function field(label, { hint, ...attributes }, ...more) {
  const [id, hintId] = [newId(), hint && newId()];
  const plain = { autocomplete: "off", autocapitalize: "off", spellcheck: "false" };
  return h(
    "div.field",
    h("label", { for: id }, label),
    h("input", { id, "aria-describedby": hintId, ...plain, ...attributes }),
    hint && h("small", { id: hintId }, hint),
    more,
  );
}

/** A field that suggests the names of one `kind` that start with what has been typed, if it can. */
export function nameField(label, kind, attributes) {
  const list = h("datalist", { id: newId() });
  const suggest = afterTyping(async (prefix) => {
    const { names } = await get("names", { kind, prefix, limit: SUGGESTIONS });
    fill(
      list,
      names.map((value) => h("option", { value })),
    );
  });
  return field(label, { list: list.id, oninput: suggest, onfocus: suggest, ...attributes }, list);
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

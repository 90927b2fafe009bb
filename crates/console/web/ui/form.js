// Buttons, fields and forms: the browser's own, which every keyboard and screen reader knows.

import { get } from "../api.js";
import { fill, h, newId } from "./dom.js";
import { icon } from "./icon.js";

/** Each search reads every name of its kind, so one is not sent for every key. */
const TYPING_PAUSE_MS = 150;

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

/** A field that suggests the names of one `kind` that start with what has been typed. */
export function nameField(label, kind, attributes) {
  const list = h("datalist", { id: newId() });
  const suggest = afterTyping(async (prefix) => {
    // Suggestions are a courtesy: the field works without them.
    const page = await get("names", { kind, prefix, limit: SUGGESTIONS }).catch(() => null);
    fill(
      list,
      page?.names.map((value) => h("option", { value })),
    );
  });
  return field(label, { list: list.id, oninput: suggest, onfocus: suggest, ...attributes }, list);
}

export function reasonField(attributes) {
  const hint = "Kept in the audit trail.";
  return field("Reason", { name: "reason", required: true, hint, ...attributes });
}

/** A listener that calls `act` with a field's value once the typing pauses. */
export function afterTyping(act) {
  let timer;
  return ({ target }) => {
    clearTimeout(timer);
    timer = setTimeout(() => act(target.value), TYPING_PAUSE_MS);
  };
}

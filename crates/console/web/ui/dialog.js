// Modal dialogs. The browser keeps the focus inside one, and gives it back afterwards.

import { h, newId } from "./dom.js";
import { button, form } from "./form.js";

/** Opens a dialog, which removes itself when it is closed. */
export function openDialog(title, ...content) {
  const id = newId();
  const attributes = { "aria-labelledby": id, onclose: () => dialog.remove() };
  const dialog = h("dialog", attributes, h("h2", { id }, title), content);
  // A link in a dialog leads to another page, which the dialog would hide.
  dialog.addEventListener("click", ({ target }) => target.closest("a") && dialog.close());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Asks for some fields, and gives their values to `confirmed` unless the reader cancels.
 * Returns the form.
 */
export function ask({ title, about, fields, verb, kind }, confirmed) {
  const submit = (values) => {
    dialog.close();
    confirmed(values);
  };
  const cancel = button("Cancel", () => dialog.close());
  const actions = h("div.actions", cancel, button(verb, null, { kind }));
  const element = form("stack", submit, h("p.muted", about), fields, actions);
  const dialog = openDialog(title, element);
  return element;
}

// Names, which may be any text at all. What cannot be seen is spelled out, so that a name cannot
// reorder the words around it, or pass for another by an invisible character.

import { displayName } from "../people.js";
import { link } from "../route.js";
import { isConfined } from "../session.js";
import { fill, h } from "./dom.js";

/** Controls, ignorable characters, and all white space but a single space between two words. */
const UNSEEN = /([\p{C}\p{Default_Ignorable_Code_Point}]|[^\S ]|(?<!\S) | $)/u;

export function name(text) {
  const parts = text.split(UNSEEN).map((part, index) => (index % 2 ? spelled(part) : part));
  return h("bdi.name", parts);
}

/** The subject stays beside a display name, since two people may have the same one. */
export function person(subject) {
  const element = h("span", name(subject));
  displayName(subject).then((it) => it && fill(element, name(it), " (", name(subject), ")"));
  return element;
}

export const subjectLink = (text) =>
  isConfined() ? name(text) : h("a", { href: link("subject", { name: text }) }, person(text));

export const resourceLink = (text) =>
  h("a", { href: link("resource", { name: text }) }, name(text));

/** An action or a role. */
export const action = (text) => h("span.action", name(text));

export const roleLink = (text) => h("a", { href: link("role", { name: text }) }, name(text));

export const storeLink = (store) => h("a", { href: link("store", { store }) }, name(store));

function spelled(character) {
  const code = character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
  return h("span.unseen", `U+${code}`);
}

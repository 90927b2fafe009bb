// The pieces that pages are made of. A tone is `good`, `warn`, `bad` or `info`, and always comes
// with a symbol and words as well as a colour.

import { h } from "./dom.js";
import { number } from "./format.js";
import { icon } from "./icon.js";

export const brand = () => h("p.brand", h("img", { src: "logo.svg", alt: "" }), "inforce");

export function heading(title, about, ...actions) {
  const words = h("div", h("h1", { tabindex: -1 }, title), h("p.muted", about));
  return h("div.heading", words, h("div.actions", actions));
}

export function card(title, content, aside) {
  return h("section.card", h("div.card-head", h("h2", title), aside), content);
}

export const badge = (tone, words) => h(`span.badge.${tone}`, icon(tone), words);

export function notice(tone, title, ...more) {
  return h(`div.notice.${tone}`, icon(tone), h("div", h("strong", title), h("div", more)));
}

/** A row of `[label, value, note]`. */
export function figures(...all) {
  const one = ([label, value, note]) =>
    h("div", h("dt", label), h("dd.figure", value), note && h("dd.muted", note));
  return h("dl.figures", all.map(one));
}

export const empty = (words) => h("p.empty", words);

/** The names of a sample, and how many more there are. */
export function chips({ some, total }, show, ifEmpty) {
  if (total === 0) return empty(ifEmpty);
  const items = some.map((item) => h("li", show(item)));
  const rest = total - items.length;
  return h("ul.chips", items, rest > 0 && h("li.more", `and ${number(rest)} more`));
}

// Builds elements. A string is always text, never markup, which is what makes any name harmless.

/**
 * `h("a.quiet", { href, onclick }, ...children)`. The attributes are optional. Children may be
 * nested in arrays; attributes and children that are `false` or missing are left out.
 */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  if (classes.length > 0) element.className = classes.join(" ");
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [key, value] of Object.entries(attributes).filter(([, value]) => isShown(value))) {
    if (typeof value === "function") element.addEventListener(key.slice("on".length), value);
    else element.setAttribute(key, value === true ? "" : value);
  }
  return fill(element, rest);
}

/** Replaces the children of `element`, which it returns. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isShown));
  return element;
}

/** `items` with `separator` between them. */
export const joined = (items, separator) =>
  items.map((item, index) => [index > 0 && separator, item]);

let ids = 0;

export const newId = () => `id-${++ids}`;

const isShown = (value) => value !== false && value !== null && value !== undefined;

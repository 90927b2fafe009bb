// Addresses within the console: `#/page?name=value`. Being in the fragment, the names that an
// administrator looks at stay out of the address that servers and proxies see for the page.

import { queryString } from "./api.js";

export const link = (page, query = {}) => `#/${page}${queryString(query)}`;

export function current() {
  const [, page, query] = location.hash.match(/^#\/([^?]*)(.*)$/) ?? [];
  return { page, query: Object.fromEntries(new URLSearchParams(query)) };
}

export function go(page, query) {
  const to = link(page, query);
  if (location.hash === to) refresh();
  else location.hash = to;
}

/** Shows the current page afresh. */
export function refresh() {
  dispatchEvent(new HashChangeEvent("hashchange"));
}

// The frame around every page, and which page each address shows.

import { administrators } from "./pages/administrators/page.js";
import { audit } from "./pages/audit/page.js";
import { breakGlass } from "./pages/break-glass/page.js";
import { reviews } from "./pages/break-glass/review.js";
import { check } from "./pages/check.js";
import { directory, warmSearch } from "./pages/directory.js";
import { fleet } from "./pages/fleet/page.js";
import { resource, role, subject } from "./pages/profile/page.js";
import { store, stores } from "./pages/stores/page.js";
import { suspend } from "./pages/suspend/page.js";
import { current, link } from "./route.js";
import { isConfined, me, signOut } from "./session.js";
import { h } from "./ui/dom.js";
import { button } from "./ui/form.js";
import { icon } from "./ui/icon.js";
import { brand } from "./ui/layout.js";
import { name } from "./ui/name.js";
import { toggleTheme } from "./ui/theme.js";

/** Each page takes its query, and a signal that fires when it is left. */
const PAGES = new Map(
  Object.entries({
    fleet,
    directory,
    subject,
    resource,
    role,
    stores,
    store,
    check,
    suspend,
    audit,
    administrators,
    "break-glass": breakGlass,
    reviews,
  }),
);

/** An entry leads to the first of its pages, and is shown to those who have the rights it `needs`. */
const MENU = [
  { label: "Fleet", symbol: "fleet", pages: ["fleet"], needs: [] },
  {
    label: "People and resources",
    symbol: "search",
    pages: ["directory", "subject", "resource", "role"],
    needs: ["read"],
  },
  { label: "Stores", symbol: "store", pages: ["stores", "store"], needs: ["read"] },
  { label: "Try a check", symbol: "shield", pages: ["check"], needs: ["read"] },
  { label: "Suspend a firm", symbol: "leave", pages: ["suspend"], needs: ["read", "change"] },
  { label: "Audit trail", symbol: "trail", pages: ["audit"], needs: ["read"] },
  { label: "Administrators", symbol: "key", pages: ["administrators"], needs: ["operate"] },
  // This takes a grant, which its holder may have no right to look up.
  { label: "Break the glass", symbol: "warn", pages: ["break-glass"], needs: [] },
  { label: "Emergency reviews", symbol: "good", pages: ["reviews"], needs: ["read"] },
];

const OWNERS_PAGES = ["stores", "check", "audit"];

/** The status tells an owner of no servers. */
const home = () => (isConfined() && !me.rights.operate ? "stores" : "fleet");

const isOffered = ({ needs, pages: [page] }) =>
  page === "fleet"
    ? home() === page
    : needs.every((right) => me.rights[right]) || (isConfined() && OWNERS_PAGES.includes(page));

export function shell() {
  const [menu, main] = [h("nav", { "aria-label": "Pages" }), h("main")];
  let visit = show(menu, main);
  addEventListener("hashchange", () => {
    visit.abort();
    visit = show(menu, main);
    (main.querySelector("[autofocus]") ?? main.querySelector("h1")).focus();
  });
  // Not sooner: a screen on a wall never searches.
  if (me.rights.read) addEventListener("pointermove", warmSearch, { once: true });
  const skip = h("button.skip", { onclick: () => main.querySelector("h1").focus() }, "Skip menu");
  return [h("header.sidebar", skip, brand(), menu, account()), main];
}

function show(menu, main) {
  const { page: asked, query } = current();
  const page = PAGES.has(asked) ? asked : home();
  const visit = new AbortController();
  const entry = ({ label, symbol, pages }) => {
    const here = pages.includes(page) && "page";
    return h("a", { href: link(pages[0]), "aria-current": here }, icon(symbol), label);
  };
  menu.replaceChildren(...MENU.filter(isOffered).map(entry));
  main.replaceChildren(...PAGES.get(page)(query, visit.signal));
  // A person's name would be kept in the browser's history of titles.
  document.title = `${MENU.find(({ pages }) => pages.includes(page)).label} · inforce`;
  return visit;
}

function account() {
  return h(
    "div.account",
    h("p", h("small", "Signed in as"), h("strong", name(me.name))),
    button("Light or dark", toggleTheme, { kind: "quiet", symbol: "theme" }),
    button("Sign out", signOut, { kind: "quiet", symbol: "exit" }),
  );
}

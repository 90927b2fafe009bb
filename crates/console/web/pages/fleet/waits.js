// A bar for each second: the longest that a change waited for the servers. The scale is
// logarithmic, because a healthy wait and a whole lease are hundreds of times apart.

import { fill, h } from "../../ui/dom.js";
import { duration } from "../../ui/format.js";

const TOP_MS = 4_000;
const RULES_MS = [10, 100, 1_000];

/** Even a wait of no time shows that there was a change. */
const BOTTOM_MS = 0.5;

export function waitChart() {
  const bars = h("div.bars", { role: "img" });
  const rules = RULES_MS.map((ms) => raised(h("span.rule", duration(ms)), ms));
  const axis = h(
    "div.axis",
    h("span", "2 minutes ago"),
    h("span", "1 minute ago"),
    h("span", "Now"),
  );
  const show = (waits) => {
    const seen = waits.filter((ms) => ms !== null);
    bars.ariaLabel = seen.length > 0 ? `Waits of up to ${duration(Math.max(...seen))}` : "No waits";
    const bar = (ms) => (ms === null ? h("span") : raised(h("span", { title: duration(ms) }), ms));
    fill(
      bars,
      seen.length > 0 ? waits.map(bar) : h("p.empty", "No change in the last two minutes."),
    );
  };
  return {
    element: h("div.chart", h("div.plot", rules, bars), axis),
    caption: h("span.muted", "Committed to in force, the longest of each second"),
    show,
  };
}

function raised(element, ms) {
  const share = Math.log(Math.max(ms, 1) / BOTTOM_MS) / Math.log(TOP_MS / BOTTOM_MS);
  element.style.setProperty("--height", `${Math.min(share, 1) * 100}%`);
  return element;
}

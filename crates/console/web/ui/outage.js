// The banner above every page, for when no server answers checks or the node does not answer us.

import { get, Unreachable } from "../api.js";
import { token } from "../session.js";
import { fill, h } from "./dom.js";
import { icon } from "./icon.js";

const POLL_MS = 2_000;
const TIMEOUT_MS = 3_000;

export function outageBanner() {
  const banner = h("aside.banner", { "aria-label": "Outage", "aria-live": "assertive" });
  const say = (tone, title, ...lines) => {
    const words = h("div", h("strong", title), lines);
    // A screen reader would read it out again.
    if (words.textContent !== banner.textContent) fill(banner, h(`div.${tone}`, icon(tone), words));
  };
  const show = ({ outage, node, reaches_majority: reachesMajority }) => {
    if (outage) {
      const title = "Outage: every server is refusing checks";
      say(
        "bad",
        title,
        h("p", outage.summary),
        h("p", h("b", "What to do: "), prose(outage.advice)),
      );
    } else if (!reachesMajority) {
      const advice = "What this console shows may be far behind. Open another node's.";
      say("warn", `${node} cannot reach a majority`, h("p", advice));
    } else {
      fill(banner);
    }
  };
  const doubt = (error) => {
    // An outage is not over merely because the news of it has stopped.
    if (!(error instanceof Unreachable) || banner.querySelector(".bad")) return;
    const advice = "It cannot tell whether servers answer checks. Open another node's console.";
    say("warn", "This console has lost its node", h("p", advice));
  };
  const poll = async () => {
    if (token() && !document.hidden) {
      await get("status", {}, AbortSignal.timeout(TIMEOUT_MS)).then(show, doubt);
    }
    setTimeout(poll, POLL_MS);
  };
  poll();
  return banner;
}

/** A node puts commands between backticks. */
const prose = (text) => text.split("`").map((part, index) => (index % 2 ? h("code", part) : part));

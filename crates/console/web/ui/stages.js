// What is said at each stage of a write. The word "done" belongs to `in_force` alone.

import { h, joined } from "./dom.js";
import { count, duration, number } from "./format.js";
import { mayBeOpen, sessions } from "./holds.js";
import { icon } from "./icon.js";
import { figures, notice } from "./layout.js";
import { name } from "./name.js";
import { fellShort, receipt } from "./receipt.js";
import { causes, phases } from "./timing.js";

const HEADLINES = {
  committing: ["info", "Sending the change", "Waiting for the nodes to commit it."],
  committed: ["info", "Committed, not yet in force", "Some servers may still answer as before."],
  in_force: ["good", "Done: in force everywhere", "No server can answer from before this change."],
  retrying: [
    "warn",
    "Outcome unknown",
    "Trying again under the same id, so it cannot apply twice.",
  ],
  unknown: ["warn", "Outcome unknown", "It may have applied, or may yet. See the audit trail."],
  failed: ["bad", "Not applied", "Nothing has changed."],
};

/** Green would tell somebody who meant to end an access that it has ended. */
const INCOMPLETE = [
  "warn",
  "In force, but read the receipt",
  "It may not have done what you meant.",
];

const STILL_OPEN = [
  "warn",
  "In force, but sessions may still be open",
  "No server can answer a new check from before this change.",
];

export function headline(stage) {
  if (stage.stage !== "in_force") return notice(...HEADLINES[stage.stage]);
  const { holds, unverified = [] } = stage;
  const isOnlyUnheard = holds?.servers_unheard && !holds.unconfirmed && unverified.length === 0;
  const apart = isOnlyUnheard && !stage.receipt_unavailable ? { verdict: undefined } : {};
  if (fellShort({ ...stage, ...apart })) return notice(...INCOMPLETE);
  return notice(...(mayBeOpen(stage) ? STILL_OPEN : HEADLINES.in_force));
}

/** `lastWait` is the last news of this write that named a server to wait for, if there was any. */
export function details(stage, write, lastWait) {
  const id = h("p.muted.small", "Request ", h("code", write.request.id));
  switch (stage.stage) {
    case "committing":
      return [steps(["busy", "Committing"], ["pending", "Servers confirm"], IN_FORCE_LATER), id];
    case "committed":
      return [steps(committed(stage), confirming(stage), IN_FORCE_LATER), id];
    case "in_force":
      return [receipt(stage, write.request.changes), sessions(stage), inForce(stage, lastWait), id];
    default:
      return [stage.error && h("p", `${stage.error.title}: ${stage.error.message}`), id];
  }
}

const IN_FORCE_LATER = ["pending", "In force"];

function steps(...all) {
  const step = ([symbol, title, ...more]) =>
    h(`li.step-${symbol}`, icon(symbol), h("div", h("strong", title), more));
  return h("ol.steps", all.map(step));
}

function committed({ position }) {
  const where = `Safe on a majority of the nodes, at position ${number(position)}.`;
  return ["good", "Committed", h("p.muted", where)];
}

function confirming({ confirmed, fenced, waiting, waiting_for: named }) {
  const all = confirmed + fenced + waiting;
  const tally = `${number(confirmed)} of ${count(all, "server")} confirmed`;
  const delay = ({ name: server, lease_left_ms: left }) =>
    h("li", h("span", "Waiting for ", name(server)), h("span", `${duration(left)} of lease left`));
  return [
    "busy",
    "Servers confirming",
    h("p.muted", tally, fenced > 0 && `, ${number(fenced)} fenced out`),
    h("progress", { value: confirmed + fenced, max: all, "aria-label": "Servers settled" }),
    h("ul.delays", named.map(delay)),
    waiting > named.length && h("p.muted", `and ${number(waiting - named.length)} more`),
  ];
}

function inForce({ position, caches, fenced, waited_ms: waited, timing }, lastWait) {
  const held = causes(timing);
  const slowest = !held && lastWait?.waiting_for.map((delay) => name(delay.name));
  const fencing = h(
    "p.muted",
    slowest && ["The last to be waited for: ", joined(slowest, ", "), ". "],
    "A server that is fenced out refuses every check until it has caught up.",
  );
  return [
    steps(
      committed({ position }),
      [
        "good",
        "Servers confirmed",
        held && h("p.muted", "Waited for ", held, "."),
        fenced > 0 && fencing,
      ],
      ["good", "In force"],
    ),
    figures(
      ["Servers confirmed (estimate)", number(caches)],
      ["Fenced out (estimate)", number(fenced)],
      ["Took", duration(waited)],
    ),
    timing && h("p.muted.small", phases(timing)),
  ];
}

// Where the time of a write went, and whom it waited for.

import { h, joined } from "./dom.js";
import { duration } from "./format.js";
import { name } from "./name.js";

/** @typedef {{ server?: string, relay: string, site?: string, waited_ms: number }} WaitedFor */
/** @typedef {{ queue_us: number, commit_us: number, servers_us: number, sessions_us: number, receipt_us: number, waited_for?: WaitedFor[] }} Timing */

/** @type {["queue_us" | "commit_us" | "servers_us" | "sessions_us" | "receipt_us", string][]} */
const PHASES = [
  ["queue_us", "queueing"],
  ["commit_us", "committing"],
  ["servers_us", "waiting for servers"],
  ["sessions_us", "closing sessions"],
  ["receipt_us", "judging the receipt"],
];

/**
 * The phases that took a noticeable time, in words.
 * @param {Timing} timing
 */
export function phases(timing) {
  const noticeable = PHASES.filter(([field]) => timing[field] >= 500);
  const words = noticeable.map(
    ([field, it]) => `${duration(Math.round(timing[field] / 1e3))} ${it}`,
  );
  return words.join(", ") || "No phase took 1 ms";
}

/** @param {WaitedFor} waitedFor */
function cause({ server, relay, site }) {
  const place = site ? ["relay ", name(relay), " of ", name(site)] : ["the relay in ", name(relay)];
  return h("span", server && [name(server), " behind "], place);
}

/**
 * The servers and relays that it waited for, if it names any.
 * @param {Timing | undefined} timing
 */
export const causes = (timing) => timing?.waited_for && joined(timing.waited_for.map(cause), ", ");

// What became of the open sessions that a write took away.

import { h } from "./dom.js";
import { count } from "./format.js";
import { notice } from "./layout.js";

/**
 * @typedef {object} Holds
 * @property {number} closed
 * @property {number} unconfirmed
 * @property {number} servers_unheard
 * @property {number} [servers_missing]
 * @property {number} [unheard_end_within_ms]
 */

/** @param {{ holds?: Holds }} reply */
export const mayBeOpen = ({ holds }) =>
  holds !== undefined && holds.unconfirmed + holds.servers_unheard > 0;

/** @param {{ holds?: Holds }} reply */
export function sessions({ holds }) {
  if (!holds) return;
  const {
    closed,
    unconfirmed,
    servers_missing: missing = 0,
    unheard_end_within_ms: ms = 0,
  } = holds;
  const unheard = holds.servers_unheard - missing;
  return [
    unconfirmed > 0 &&
      notice(
        "warn",
        `${count(unconfirmed, "session")} may still be open`,
        "The application was told, but has not confirmed closing. So this change is not verified.",
      ),
    unheard > 0 &&
      notice(
        "warn",
        `${count(unheard, "server")} with open sessions did not answer`,
        `Any that this takes away there will be told to close within ${Math.ceil(ms / 1_000)} s.`,
      ),
    missing > 0 &&
      notice(
        "warn",
        `Sessions may still be open on ${count(missing, "missing server")}`,
        "No removal is verified until each reports again, or an operator strikes it off.",
      ),
    closed > 0 && h("p", `${count(closed, "open session was", "open sessions were")} closed.`),
  ];
}

// The sites, each with its relays. A fleet whose servers use only the nodes' own relays has none.

import { h } from "../../ui/dom.js";
import { duration, number } from "../../ui/format.js";
import { badge } from "../../ui/layout.js";
import { table } from "../../ui/table.js";
import { byName } from "./servers.js";

/** @typedef {{ name: string, site: string | null, state: "current" | "lagging" | "lapsed", lease_ms: number, round_trip_ms: number }} Relay */
/** @typedef {{ name: string, relays: Relay[], servers: number, current: number, isWell: boolean }} Site */

/** @type {Record<Relay["state"], [string, string]>} */
const STATES = {
  current: ["good", "Current"],
  lagging: ["warn", "Lagging"],
  lapsed: ["bad", "No lease"],
};

/**
 * Each site that a relay names, those in trouble first.
 * @param {Relay[]} relays
 * @param {{ site: string | null, state: string }[]} servers
 * @returns {Site[]}
 */
export function sitesOf(relays, servers) {
  const names = new Set(relays.flatMap(({ site }) => site ?? []));
  const sites = [...names].map((name) => {
    const own = relays.filter((relay) => relay.site === name).sort(byName);
    const served = servers.filter((server) => server.site === name);
    const current = served.filter(({ state }) => state === "current").length;
    const isWell = current === served.length && own.every(({ state }) => state === "current");
    return { name, relays: own, servers: served.length, current, isWell };
  });
  return sites.sort(
    (one, other) => Number(one.isWell) - Number(other.isWell) || byName(one, other),
  );
}

/** @param {Relay} relay */
const relayItem = ({ name, state }) => h("li", `${name} `, badge(...STATES[state]));

/** @type {Record<string, (site: Site) => unknown>} */
const COLUMNS = {
  Site: ({ name }) => name,
  Relays: ({ relays }) => h("ul.legend", relays.map(relayItem)),
  "Servers current": ({ current, servers }) => `${number(current)} of ${number(servers)}`,
  "Round trip": ({ relays }) => duration(Math.max(...relays.map((it) => it.round_trip_ms))),
  "Relays' lease": ({ relays }) => duration(Math.max(...relays.map((it) => it.lease_ms))),
};

/** @param {Site[]} sites */
export const siteTable = (sites) => table(COLUMNS, sites);

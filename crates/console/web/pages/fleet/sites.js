// The sites, each with its relays. A fleet whose servers use only the nodes' own relays has none.

import { h } from "../../ui/dom.js";
import { duration, number } from "../../ui/format.js";
import { badge } from "../../ui/layout.js";
import { table } from "../../ui/table.js";
import { byName } from "./servers.js";

const STATES = {
  current: ["good", "Current"],
  lagging: ["warn", "Lagging"],
  lapsed: ["bad", "No lease"],
};

/** Each site that a relay names, those in trouble first. */
export function sitesOf(relays, servers) {
  const names = new Set(relays.map(({ site }) => site).filter(Boolean));
  const site = (name) => {
    const own = relays.filter((relay) => relay.site === name).sort(byName);
    const served = servers.filter((server) => server.site === name);
    const current = served.filter(({ state }) => state === "current").length;
    const isWell = current === served.length && own.every(({ state }) => state === "current");
    return { name, relays: own, servers: served.length, current, isWell };
  };
  return [...names].map(site).sort((one, other) => one.isWell - other.isWell || byName(one, other));
}

export function siteTable(sites) {
  const relay = ({ name, state }) => h("li", `${name} `, badge(...STATES[state]));
  const longest = (relays, key) => duration(Math.max(...relays.map((it) => it[key])));
  const columns = {
    Site: ({ name }) => name,
    Relays: ({ relays }) => h("ul.legend", relays.map(relay)),
    "Servers current": ({ current, servers }) => `${number(current)} of ${number(servers)}`,
    "Round trip": ({ relays }) => longest(relays, "round_trip_ms"),
    "Relays' lease": ({ relays }) => longest(relays, "lease_ms"),
  };
  return table(columns, sites);
}

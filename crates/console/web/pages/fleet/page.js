// The fleet, live. It asks only for what a node knows by itself, so it adds nothing to the log, and
// it asks nothing while the tab is hidden.

import { get } from "../../api.js";
import { fill, h } from "../../ui/dom.js";
import { count, duration, number } from "../../ui/format.js";
import { badge, card, figures, heading } from "../../ui/layout.js";
import { failure, loading } from "../../ui/loading.js";
import { nodeList } from "./nodes.js";
import { serversOf } from "./servers.js";
import { sitesOf, siteTable } from "./sites.js";
import { slowestTable } from "./slowest.js";
import { waitChart } from "./waits.js";
import { serverWall } from "./wall.js";

const POLL_MS = 1_000;
const TIMEOUT_MS = 3_000;

export function fleet(_, left) {
  const liveness = h("span", { role: "status" });
  const content = loading(async () => {
    const view = fleetView(liveness);
    view.show(await look());
    poll(view, left);
    return view.element;
  });
  return [
    heading("Fleet", "A server either answers with every change, or refuses.", liveness),
    content,
  ];
}

function look() {
  const ask = (path) => get(path, {}, AbortSignal.timeout(TIMEOUT_MS));
  return Promise.all([ask("status"), ask("waits")]);
}

async function poll(view, left) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    if (left.aborted) return;
    if (!document.hidden) await look().then(view.show, view.showStale);
  }
}

function fleetView(liveness) {
  const [trouble, summary, nodes, sites] = [h("div"), h("div.card"), h("div"), h("div")];
  const sitesCard = card("Sites", sites);
  const slowest = h("div");
  const slowestCard = card(
    "Slowest changes",
    slowest,
    h("span.muted", "Through this node, in the last 10 minutes"),
  );
  const [wall, chart] = [serverWall(), waitChart()];
  const element = [
    trouble,
    summary,
    h(
      "div.columns.wide-first",
      card("Recent waits", chart.element, chart.caption),
      card("Nodes", nodes),
    ),
    sitesCard,
    card("Servers", wall.element, wall.legend),
    slowestCard,
  ];
  let isLive;
  const setLive = (live, error) => {
    if (live === isLive) return;
    isLive = live;
    fill(liveness, live ? badge("info", "Live") : badge("warn", "Out of date"));
    fill(trouble, !live && failure(error));
  };
  const show = ([status, { longest_ms: waits }]) => {
    const servers = serversOf(status.caches);
    setLive(true);
    fill(summary, summarize(status, servers, waits));
    fill(nodes, nodeList(status));
    const known = sitesOf(status.relays, servers);
    sitesCard.hidden = known.length === 0;
    fill(sites, siteTable(known));
    slowestCard.hidden = status.slowest_writes.length === 0;
    fill(slowest, slowestTable(status.slowest_writes));
    wall.show(servers, status.committed);
    chart.show(waits);
  };
  return { element, show, showStale: (error) => setLive(false, error) };
}

function summarize({ node, leader, term, committed, in_force: inForce, leases }, servers, waits) {
  const current = servers.filter(({ state }) => state === "current").length;
  const recent = waits.filter((wait) => wait !== null);
  const behind = committed - inForce;
  return figures(
    ["Servers current", `${number(current)} of ${number(servers.length)}`, `As ${node} sees them`],
    [
      "In force through",
      number(inForce),
      behind > 0 ? `${count(behind, "position")} on the way` : "All that is committed",
    ],
    [
      "Longest wait",
      recent.length > 0 ? duration(Math.max(...recent)) : "None",
      "In the last two minutes",
    ],
    [
      "Median lease",
      leases ? duration(leases.median_ms) : "None",
      leases ? spread(leases) : "None is held",
    ],
    ["Leader", leader ?? "None", leader ? `Term ${number(term)}` : "No change can be made"],
  );
}

const spread = ({ shortest_ms: shortest, longest_ms: longest }) =>
  shortest === longest ? "All are as long" : `${duration(shortest)} to ${duration(longest)}`;

// The log nodes, and which of them leads.

import { h } from "../../ui/dom.js";
import { badge, empty } from "../../ui/layout.js";

const STATES = {
  serving: ["good", "Serving"],
  starting: ["info", "Starting"],
  repairing: ["warn", "Repairing"],
  stalled: ["bad", "Disk stalled"],
  unreachable: ["bad", "Unreachable"],
};

export function nodeList({ nodes, leader }) {
  if (nodes.length === 0) return empty("This node has not joined a cluster yet.");
  const item = ({ name, address, voter, state }) => {
    const part = name === leader ? "Leader" : voter ? "Follower" : "Joining or leaving";
    const who = h("div", h("strong", name), h("small", `${part} · ${address}`));
    return h("li", who, badge(...STATES[state]));
  };
  return h("ul.nodes", nodes.map(item));
}

// The log nodes, and which of them leads.

import { h } from "../../ui/dom.js";
import { badge, empty } from "../../ui/layout.js";

const STATES = {
  serving: ["good", "Serving"],
  starting: ["info", "Starting"],
  catching_up: ["warn", "Catching up"],
  repairing: ["warn", "Repairing"],
  stalled: ["bad", "Disk stalled"],
  unreachable: ["bad", "Unreachable"],
};

export function nodeList({ nodes, leader }) {
  if (nodes.length === 0) return empty("This node has not joined a cluster yet.");
  const item = ({ name, address, voter, state }) => {
    const follower = leader ? "Follower" : "Waiting";
    const part = name === leader ? "Leader" : voter ? follower : "Joining or leaving";
    // Nobody knows what an unreachable node is doing.
    const about = state === "unreachable" ? address : `${part} · ${address}`;
    const who = h("div", h("strong", name), h("small", about));
    return h("li", who, badge(...STATES[state]));
  };
  return h("ul.nodes", nodes.map(item));
}

// Every server at a glance, as a mark whose shape tells its state, and a table of those in trouble.
//
// The marks stay from one poll to the next, and only those that changed are touched.

import { fill, h } from "../../ui/dom.js";
import { count, duration, number } from "../../ui/format.js";
import { empty } from "../../ui/layout.js";
import { table } from "../../ui/table.js";
import { STATES, urgency } from "./servers.js";

/** Up to this many servers, there is room for their names. */
const LABELLED = 36;

const LISTED = 20;

export function serverWall() {
  const [legend, marks, trouble] = [h("ul.legend"), h("div.wall", { role: "img" }), h("div")];
  const show = (servers, committed) => {
    const tally = Object.entries(STATES)
      .map(([state, label]) => [state, label, servers.filter((it) => it.state === state).length])
      .reverse();
    const key = ([state, label, total]) =>
      h("li", mark(state), `${label} `, h("strong", number(total)));
    fill(legend, tally.map(key));
    marks.ariaLabel = tally.map(([state, , total]) => `${total} ${state}`).join(", ");
    paint(marks, servers);
    fill(trouble, troubled(servers, committed));
  };
  return { element: [marks, trouble], legend, show };
}

const mark = (state, ...words) => h("span.mark", { "data-state": state }, words);

function paint(marks, servers) {
  if (marks.childElementCount !== servers.length) {
    marks.classList.toggle("labelled", servers.length <= LABELLED);
    fill(
      marks,
      servers.map(() => mark()),
    );
  }
  servers.forEach(({ name, state }, index) => {
    const [element, title] = [marks.children[index], `${name}: ${state}`];
    if (element.title === title) return;
    Object.assign(element, { title, textContent: servers.length <= LABELLED ? name : "" });
    element.dataset.state = state;
  });
}

function troubled(servers, committed) {
  if (servers.length === 0) return empty("No server has connected yet.");
  const rows = servers.filter(({ state }) => state !== "current");
  if (rows.length === 0) return empty("Every server is current.");
  const columns = {
    Server: ({ name }) => name,
    State: ({ state }) => mark(state, STATES[state]),
    Relay: ({ relay, site }) => (site ? `${relay} in ${site}` : relay),
    Behind: ({ applied }) =>
      applied < committed ? count(committed - applied, "position") : "Caught up",
    Effect: ({ state, lease_left_ms: left }) =>
      state === "lagging"
        ? `Delays changes; ${duration(left)} of lease left`
        : "Refuses checks, and delays nobody",
  };
  const first = rows.sort((one, other) => urgency(one) - urgency(other)).slice(0, LISTED);
  return [
    table(columns, first),
    rows.length > LISTED && empty(`and ${number(rows.length - LISTED)} more`),
  ];
}

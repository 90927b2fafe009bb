// The slowest changes that the console's node has lately taken.

import { duration, number, time } from "../../ui/format.js";
import { table } from "../../ui/table.js";
import { causes, phases } from "../../ui/timing.js";

/** @typedef {{ at: string, position: number, waited_ms: number, timing: import("../../ui/timing.js").Timing }} SlowWrite */

/** @type {Record<string, (write: SlowWrite) => unknown>} */
const COLUMNS = {
  When: ({ at }) => time(at),
  Position: ({ position }) => number(position),
  Took: ({ waited_ms: waited }) => duration(waited),
  Phases: ({ timing }) => phases(timing),
  "Waited for": ({ timing }) => causes(timing) ?? "Nobody by name",
};

/** @param {SlowWrite[]} writes */
export const slowestTable = (writes) => table(COLUMNS, writes);

// The options of each call. Any other is an error, since dropping it could drop a block or a dry run.
"use strict";

const { BadArgument } = require("./errors.js");

const WAITING = ["atLeast", "waitMs", "signal"];
const OPTIONS = {
  open: ["graceMs", "fallback", "token", "caFile", "timeoutMs", "decisionLog"],
  store: ["model", "context", "contextualTuples"],
  check: [...WAITING, "links", "parents"],
  plan: [...WAITING, "columns"],
  hold: ["onRevoke", "closeWithinMs", "atLeast", "links", "parents"],
  Admin: ["timeoutMs"],
  write: ["id", "reason", "refuse", "waive", "dryRun", "signal"],
};

/** @param {keyof typeof OPTIONS} call @param {object | null | undefined} options @returns {void} */
function admit(call, options) {
  for (const name in options) {
    if (!OPTIONS[call].includes(name)) {
      throw new BadArgument(`${call} has no option ${name}: it takes ${OPTIONS[call].join(", ")}`, "bad_setting");
    }
  }
}

module.exports = { admit };

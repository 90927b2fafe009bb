// One job of Node's pool waits for the round trips of all checks, which then look again on the loop.
"use strict";

// How soon a check notices the end of its round trip, if the pool is busy with other work.
const POLL_MS = 10;

/** @type {Promise<void> | undefined} */
let waiting;
/** @type {Promise<void> | undefined} */
let nextLook;

/**
 * Resolves when a check should look again.
 * @param {() => Promise<void>} startJob waits for this check's round trip, if no job is under way
 * @returns {Promise<void>}
 */
function roundTrip(startJob) {
  const job = (waiting ??= startJob().finally(() => (waiting = undefined)));
  return (nextLook ??= new Promise((resolve) => {
    const timer = setTimeout(resolve, POLL_MS);
    job.then(() => resolve(clearTimeout(timer)));
  }).finally(() => (nextLook = undefined)));
}

module.exports = { roundTrip };

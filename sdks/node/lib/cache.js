// A worker's handle on its server's cache.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const errors = require("./errors.js");
const native = require("./inforce.node");

// A waiting check polls: workers cannot write to the cache, so they cannot ask to be woken.
const POLL_INTERVAL_MS = 2;

class Cache {
  #handle;

  constructor(path) {
    this.#handle = native.open(path);
  }

  static open(path) {
    return new Cache(path);
  }

  check(subject, action, resource, options) {
    return this.decide(subject, action, resource, options).allowed;
  }

  decide(subject, action, resource, options) {
    const packed = native.check(this.#handle, subject, action, resource, options?.atLeast);
    if (typeof packed !== "number") throw error(packed);
    return unpack(packed);
  }

  decideMany(questions, options) {
    const packed = native.checkMany(this.#handle, questions, options?.atLeast);
    if (!Array.isArray(packed)) throw error(packed);
    return packed.map(unpack);
  }

  decideWaiting(subject, action, resource, options) {
    return waiting(options, () => this.decide(subject, action, resource, options));
  }

  decideManyWaiting(questions, options) {
    return waiting(options, () => this.decideMany(questions, options));
  }
}

function unpack(packed) {
  return { allowed: packed % 2 === 1, position: Math.floor(packed / 2) };
}

function error(thrown) {
  return new errors[thrown.class](thrown.message, thrown.reason);
}

async function waiting({ waitMs, signal }, ask) {
  const deadline = performance.now() + waitMs;
  while (performance.now() < deadline) {
    try {
      return ask();
    } catch (failure) {
      if (!(failure instanceof errors.NotCurrent)) throw failure;
    }
    await sleep(POLL_INTERVAL_MS, undefined, { signal });
  }
  return ask();
}

module.exports = { Cache };

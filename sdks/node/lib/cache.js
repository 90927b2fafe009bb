// A worker's handle on its server's cache.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const errors = require("./errors.js");
const native = require("./inforce.node");
const { roundTrip } = require("./round-trip.js");

// A wait of the caller's choice polls from JavaScript, so that a signal can end it.
const POLL_INTERVAL_MS = 2;

// The ways of waiting, numbered as in inforce.h.
const [GRACE, NO_WAIT, NON_BLOCKING, POLLING] = [0, 2 ** 32 - 1, 2 ** 32 - 2, 2 ** 32 - 3];

class Cache {
  #handle;

  constructor(handle) {
    this.#handle = handle;
  }

  static open(path, { graceMs, fallback = [], token, caFile, timeoutMs = 0, decisionLog } = {}) {
    const settings = { path: path ?? undefined, graceMs: encode(graceMs), fallback, token, caFile, timeoutMs, decisionLog };
    return new Cache(orThrow(native.open(settings)));
  }

  store(store, { model, context, contextualTuples } = {}) {
    const given = JSON.stringify({ context, contextual_tuples: contextualTuples });
    return new Cache(orThrow(native.store(this.#handle, store, model, given)));
  }

  check(subject, action, resource, options) {
    return this.decide(subject, action, resource, options).allowed;
  }

  decide(subject, action, resource, options) {
    const packed = native.check(this.#handle, subject, action, resource, options?.atLeast, encode(options?.waitMs));
    if (typeof packed !== "number") throw error(packed);
    return unpack(packed);
  }

  decideMany(questions, options) {
    return unpackAll(native.checkMany(this.#handle, questions, options?.atLeast, encode(options?.waitMs)));
  }

  async checkWaiting(subject, action, resource, options) {
    return (await this.decideWaiting(subject, action, resource, options)).allowed;
  }

  async decideWaiting(subject, action, resource, options) {
    return (await this.decideManyWaiting([[subject, action, resource]], options))[0];
  }

  async decideManyWaiting(questions, { atLeast, waitMs, signal } = {}) {
    const deadline = performance.now() + (waitMs ?? 0);
    let packed = native.checkMany(this.#handle, questions, atLeast, NON_BLOCKING);
    while (packed.reason === "unconfirmed") {
      await roundTrip(() => native.awaitRoundTrip(this.#handle, packed.began));
      signal?.throwIfAborted();
      packed = native.checkMany(this.#handle, questions, atLeast, NON_BLOCKING, packed.began);
    }
    while (packed.class === "NotCurrent") {
      const isLast = !(performance.now() < deadline);
      const last = waitMs == null ? GRACE : NO_WAIT;
      packed = await native.checkManyAsync(this.#handle, questions, atLeast, isLast ? last : POLLING, packed.began);
      if (isLast || Array.isArray(packed)) break;
      await sleep(POLL_INTERVAL_MS, undefined, { signal });
    }
    return unpackAll(packed);
  }
}

function encode(waitMs) {
  if (waitMs == null) return GRACE;
  return waitMs > 0 ? Math.min(Math.ceil(waitMs), POLLING - 1) : NO_WAIT;
}

function unpack(packed) {
  return { allowed: packed % 2 === 1, position: Math.floor(packed / 2) };
}

function unpackAll(packed) {
  if (!Array.isArray(packed)) throw error(packed);
  return packed.map(unpack);
}

function error(thrown) {
  return new errors[thrown.class](thrown.message, thrown.reason);
}

function orThrow(result) {
  if (result?.class) throw error(result);
  return result;
}

module.exports = { Cache, orThrow };

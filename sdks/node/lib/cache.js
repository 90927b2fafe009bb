// A worker's handle on its server's cache.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { agentOf } = require("./agent.js");
const errors = require("./errors.js");
const { Claim } = require("./hold.js");
const { whole } = require("./json.js");
const native = require("./inforce.node");
const { admit } = require("./options.js");
const { Plan } = require("./plan.js");
const { roundTrip } = require("./round-trip.js");

// A wait of the caller's choice polls from JavaScript, so that a signal can end it.
const POLL_INTERVAL_MS = 2;

// The ways of waiting, numbered as in inforce.h.
const [GRACE, NO_WAIT, NON_BLOCKING, POLLING] = [0, 2 ** 32 - 1, 2 ** 32 - 2, 2 ** 32 - 3];

class Cache {
  #handle;
  #keeper;
  #scope;

  constructor(handle, keeper, scope = { given: "{}" }) {
    this.#handle = handle;
    this.#keeper = keeper;
    this.#scope = scope;
  }

  static open(path, options = {}) {
    admit("open", options);
    const { graceMs, fallback = [], token, caFile, timeoutMs = 0, decisionLog } = options;
    const settings = { path: path ?? undefined, graceMs: encode(graceMs), fallback, token, caFile, timeoutMs, decisionLog };
    return new Cache(orThrow(native.open(settings)), path ? agentOf(path) : undefined);
  }

  forRequest() {
    return new Cache(orThrow(native.forRequest(this.#handle)), this.#keeper, this.#scope);
  }

  store(store, options = {}) {
    admit("store", options);
    const { model, context, contextualTuples } = options;
    for (const tuple of contextualTuples ?? []) whole("context", tuple?.condition?.context);
    const given = JSON.stringify({ context: whole("context", context), contextual_tuples: contextualTuples });
    return new Cache(orThrow(native.store(this.#handle, store, model, given)), this.#keeper, { store, model, given });
  }

  check(subject, action, resource, options) {
    return this.decide(subject, action, resource, options).allowed;
  }

  decide(subject, action, resource, options) {
    const packed = native.check(this.#about(resource, options), subject, action, resource, options?.atLeast, encode(options?.waitMs));
    if (typeof packed !== "number") throw error(packed);
    return unpack(packed);
  }

  decideMany(questions, options) {
    return unpackAll(native.checkMany(this.#about(null, options), questions, options?.atLeast, encode(options?.waitMs)));
  }

  async checkWaiting(subject, action, resource, options) {
    return (await this.decideWaiting(subject, action, resource, options)).allowed;
  }

  async decideWaiting(subject, action, resource, options) {
    const asked = [this.#about(resource, options), [[subject, action, resource]]];
    return unpackAll(await waiting(native.checkMany, native.checkManyAsync, asked, options))[0];
  }

  async decideManyWaiting(questions, options) {
    return unpackAll(await waiting(native.checkMany, native.checkManyAsync, [this.#about(null, options), questions], options));
  }

  plan(subject, action, type, options) {
    const question = planQuestion(subject, action, type, options);
    return planOf(native.plan(this.#handle, question, options?.atLeast, encode(options?.waitMs)));
  }

  async planWaiting(subject, action, type, options) {
    const question = planQuestion(subject, action, type, options);
    return planOf(await waiting(native.plan, native.planAsync, [this.#handle, question], options));
  }

  async hold(subject, action, resource, options = {}) {
    const { onRevoke, closeWithinMs = 250, atLeast, links, parents } = options;
    const badSetting = (message) => new errors.BadArgument(message, "bad_setting");
    if (!this.#keeper) throw badSetting("a hold needs the path of a local cache");
    if (!(closeWithinMs >= 0 && closeWithinMs <= 1_000)) throw badSetting("closeWithinMs must be from 0 to 1,000");
    if (typeof options !== "object" || !["function", "undefined"].includes(typeof onRevoke)) {
      throw badSetting("give the function that ends the session as { onRevoke }");
    }
    admit("hold", options);
    const row = new Cache(this.#about(resource, { links, parents }));
    const { store, model, given } = this.#scope;
    const question = { subject, action, resource, store, model, links: links ?? {}, parents: parents ?? [] };
    const request = { ...JSON.parse(given), ...question, at_least: atLeast, close_within_ms: Math.ceil(closeWithinMs) };
    // The local check comes first, so that a hold fails exactly as a check does.
    if (!(await row.checkWaiting(subject, action, resource, { atLeast }))) throw new errors.Denied();
    return new Claim(this.#keeper, request, () => row.check(subject, action, resource)).take(onRevoke);
  }

  // The handle that knows the options' links or parents.
  #about(resource, options) {
    admit("check", options);
    if (options?.links == null && options?.parents == null) return this.#handle;
    const row = { links: whole("links", options.links), parents: whole("parents", options.parents) };
    return orThrow(native.about(this.#handle, resource, JSON.stringify(row)));
  }
}

// Attempts a call on the event loop, and after a refusal in Node's pool.
async function waiting(attempt, attemptAsync, [handle, question], { atLeast, waitMs, signal } = {}) {
  const deadline = performance.now() + (waitMs ?? 0);
  let answer = attempt(handle, question, atLeast, NON_BLOCKING);
  while (answer.reason === "unconfirmed") {
    await roundTrip(() => native.awaitRoundTrip(handle, answer.began));
    signal?.throwIfAborted();
    answer = attempt(handle, question, atLeast, NON_BLOCKING, answer.began);
  }
  while (answer.class === "NotCurrent") {
    const isLast = !(performance.now() < deadline);
    const last = waitMs == null ? GRACE : NO_WAIT;
    answer = await attemptAsync(handle, question, atLeast, isLast ? last : POLLING, answer.began);
    if (isLast || !answer.class) break;
    await sleep(POLL_INTERVAL_MS, undefined, { signal });
  }
  return answer;
}

function planQuestion(subject, action, type, options) {
  admit("plan", options);
  return JSON.stringify({ subject, action, type, columns: whole("columns", options?.columns, { hasOptionalFields: true }) });
}

function planOf(planned) {
  return new Plan(orThrow(planned), (rendering) => orThrow(native.render(planned, rendering)));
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

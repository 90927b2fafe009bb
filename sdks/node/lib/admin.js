// An administrator's client. Fails over between nodes, and retries under one idempotency key.
"use strict";

const { randomUUID } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { BadArgument, WriteError } = require("./errors.js");

// One attempt's timeout, since a write may wait 2 s for a lease to run out. Each round of the
// nodes adds as much again, so that a huge batch gets through in the end. No attempt gets less,
// because an attempt that times out leaves the write's outcome unknown.
const ATTEMPT_TIMEOUT_MS = 3000;
const MAX_BACKOFF_MS = 250;
// A small write that has no reply after this long probes its node. If that node is silent and the
// next is not, the write moves on at once. A slow fleet answers probes, and so gets nothing twice.
const PROBE_AFTER_MS = 100;
const PROBE_TIMEOUT_MS = 150;
const MAX_HEDGED_LENGTH = 64 << 10;
const RETRYABLE = new Set(["no_reply", "too_slow", "overloaded", "unavailable"]);
const LOOPBACK = /^(localhost|\[::1\]|127(\.\d+){3})$/;

class Admin {
  #nodes;
  #headers;
  #timeoutMs;
  #preferred = 0;

  constructor(urls, token, { timeoutMs = 30_000 } = {}) {
    this.#nodes = urls.map(secure);
    if (urls.length === 0) throw new BadArgument("give the URL of at least one node", "bad_config");
    if (!/^[!-~]+$/.test(token.trim())) throw new BadArgument("that is not a token", "bad_config");
    this.#headers = { authorization: `Bearer ${token.trim()}`, "content-type": "application/json" };
    this.#timeoutMs = timeoutMs;
  }

  async write(changes, { signal, ...options } = {}) {
    const { id, body } = request(changes, options);
    const deadline = performance.now() + this.#timeoutMs;
    const [first, count] = [this.#preferred, this.#nodes.length];
    for (let attempt = 0, inDoubt = false; ; attempt++) {
      const [rounds, node] = [Math.floor(attempt / count), (first + attempt) % count];
      if (rounds > 0) await sleep(Math.random() * MAX_BACKOFF_MS);
      const left = Math.max(deadline - performance.now(), ATTEMPT_TIMEOUT_MS);
      try {
        const attemptMs = Math.min(ATTEMPT_TIMEOUT_MS * (rounds + 1), left);
        const hedges = rounds === 0 && count > 1 && body.length <= MAX_HEDGED_LENGTH;
        return await this.#send(node, body, attemptMs, signal, hedges);
      } catch (error) {
        inDoubt ||= error.outcome === "unknown";
        const mayRetry = performance.now() < deadline && !signal?.aborted;
        if (!RETRYABLE.has(error.reason) || !mayRetry) {
          // Only id_reused, which comes from the log, settles an earlier attempt's outcome.
          if (inDoubt && error.reason !== "id_reused") error.outcome = "unknown";
          throw Object.assign(error, { id });
        }
        this.#preferred = (node + 1) % count;
      }
    }
  }

  async #send(node, body, timeoutMs, cancelled, hedges) {
    const attempt = new AbortController();
    const timer = setTimeout(() => attempt.abort(), timeoutMs);
    const hedge = async () => {
      if (!(await this.#isAlive(node)) && (await this.#isAlive(node + 1))) attempt.abort();
    };
    const probe = hedges ? setTimeout(hedge, PROBE_AFTER_MS) : undefined;
    const signal = cancelled ? AbortSignal.any([attempt.signal, cancelled]) : attempt.signal;
    const post = { method: "POST", headers: this.#headers, body, redirect: "error", signal };
    try {
      const response = await fetch(this.#nodes[node], post);
      return receipt(response.status, await response.json());
    } catch (cause) {
      if (cause instanceof WriteError) throw cause;
      const unsent = ["connect", "getaddrinfo"].includes(cause?.cause?.syscall);
      const message = `${this.#nodes[node].host} did not answer: ${cause?.cause ?? cause}`;
      throw new WriteError(message, "no_reply", unsent ? "not_applied" : "unknown", { cause });
    } finally {
      clearTimeout(timer);
      clearTimeout(probe);
    }
  }

  async #isAlive(node) {
    const url = new URL("/healthz", this.#nodes[node % this.#nodes.length]);
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
    return fetch(url, { method: "HEAD", redirect: "error", signal }).then(Boolean, () => false);
  }
}

function request(changes, { id = randomUUID(), reason, refuse, dryRun } = {}) {
  // A lone surrogate is sent as an escape, which the node refuses.
  return { id, body: JSON.stringify({ id, reason, refuse, dry_run: dryRun, changes }) };
}

function receipt(status, reply) {
  if (status === 200 && reply.position >= 0 && reply.token) {
    const { caches, fenced, ...fields } = camelCased(reply);
    return { dryRun: false, receiptUnavailable: false, ...fields };
  }
  if (reply.outcome) throw new WriteError(reply.detail, reply.type, reply.outcome);
  // A reply in any other shape comes from a proxy, which cannot know the outcome.
  throw new Error(`status ${status}`);
}

// Only a context has keys that a user chose, so all the others can be respelt.
function camelCased(value) {
  if (Array.isArray(value)) return value.map(camelCased);
  if (value === null || typeof value !== "object") return value;
  const respelt = (key) => key.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  const entry = ([key, it]) => [respelt(key), key === "context" ? it : camelCased(it)];
  return Object.fromEntries(Object.entries(value).map(entry));
}

function secure(text) {
  const url = URL.canParse("/", text) ? new URL("/v1/changes", text) : undefined;
  if (url?.protocol === "https:" || (url?.protocol === "http:" && LOOPBACK.test(url.hostname))) {
    return url;
  }
  throw new BadArgument(`${text} must be an https URL, or http on loopback`, "bad_config");
}

module.exports = { Admin, receipt, request };

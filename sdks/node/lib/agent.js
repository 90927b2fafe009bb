// Keeps holds at the local agent, over its Unix socket.
//
// All of a thread's holds share one stream, on which the agent sends revocations and heartbeats. If it
// ends or falls silent, every hold is revoked. Sessions that have ended are confirmed many to a
// request, and never behind a request for a hold.
"use strict";

const http = require("node:http");
const { resolve } = require("node:path");
const { createInterface } = require("node:readline");
const { text } = require("node:stream/consumers");
const { setImmediate: nextTurn } = require("node:timers/promises");
const { BadArgument, Denied, InforceError, NotCurrent, Unanswerable } = require("./errors.js");

/** @typedef {import("./hold.js").Claim} Claim */

// After this much silence the agent counts as frozen, or without a lease.
const SILENCE_MS = 1_000;

// The agent itself gives up on a hold after 4 s.
const TIMEOUT_MS = 5_000;

// A confirmation that no agent has heard is sent again after this long.
const CONFIRM_AGAIN_MS = 250;

const IDS_AT_ONCE = 1_000;
const TAKEN_AT_ONCE = 32;

/** @type {Map<string, Agent>} */
const agents = new Map();

/** @param {string} cache */
function agentOf(cache) {
  const path = `${resolve(cache)}.sock`;
  if (!agents.has(path)) agents.set(path, new Agent(path));
  return agents.get(path);
}

class Agent {
  #path;
  #pool = new http.Agent({ maxSockets: TAKEN_AT_ONCE });
  /** @type {Promise<string> | undefined} */
  #stream;
  #lastTag = 0;
  /** @type {Map<number, Claim>} */
  #claims = new Map();
  /** @type {string[]} */
  #ended = [];
  #isConfirming = false;

  /** @param {string} path */
  constructor(path) {
    this.#path = path;
  }

  /** @param {Claim} claim */
  async keep(claim) {
    // A revocation can overtake the reply, so the claim is filed first.
    claim.tag = ++this.#lastTag;
    this.#claims.set(claim.tag, claim);
    try {
      this.#stream ??= new Promise((opened, failed) => this.#listen(opened).catch(failed));
      const body = JSON.stringify({ ...claim.request, stream: await this.#stream, tag: claim.tag });
      const reply = JSON.parse(await text(await this.#request("POST", "/v1/holds", body, this.#pool)));
      if (reply.event !== "held") throw new Denied();
      claim.id = reply.hold;
    } catch (cause) {
      if (cause instanceof InforceError) throw cause;
      const why = "the agent is down or starting, or this server may not have holds";
      throw new NotCurrent(`${this.#path}: ${cause}: ${why}`, "no_agent", { cause });
    }
  }

  /** @param {Claim} claim */
  end(claim) {
    this.#claims.delete(claim.tag);
    if (claim.id) this.#confirm(claim.id);
    claim.id = undefined;
  }

  /** @param {(stream: string) => void} opened */
  async #listen(opened) {
    try {
      const reply = await this.#request("POST", "/v1/holds/streams");
      reply.socket.setTimeout(0);
      endOnSilence(reply, () => this.#revokeAll());
      for await (const line of createInterface({ input: reply })) {
        const { event, stream, hold, tag, reason } = JSON.parse(line);
        if (event === "revoked") this.#revoke(hold, tag, reason);
        if (event === "opened") {
          // Sessions keep a program running, and their holds do not.
          reply.socket.unref();
          opened(stream);
        }
      }
      throw new Error("the stream has ended");
    } finally {
      const claims = this.#claims;
      this.#claims = new Map();
      this.#stream = undefined;
      for (const claim of claims.values()) claim.revoke("not_current");
    }
  }

  /** Returns whether a session is open. To hang up would tell the agent that it has ended. */
  #revokeAll() {
    for (const claim of [...this.#claims.values()]) claim.revoke("not_current");
    return this.#claims.size > 0;
  }

  /** @param {string} id @param {number} tag @param {string} reason */
  #revoke(id, tag, reason) {
    const claim = this.#claims.get(tag);
    if (claim) {
      claim.id = id;
      claim.revoke(reason);
    } else {
      this.#confirm(id);
    }
  }

  /** @param {string} id */
  async #confirm(id) {
    this.#ended.push(id);
    if (this.#isConfirming) return;
    this.#isConfirming = true;
    await nextTurn();
    await this.#sendEnded();
  }

  async #sendEnded() {
    while (this.#ended.length > 0) {
      const ids = this.#ended.splice(0, IDS_AT_ONCE);
      try {
        await text(await this.#request("DELETE", `/v1/holds/${ids.join(",")}`));
      } catch (error) {
        if (error instanceof InforceError && !(error instanceof NotCurrent)) continue;
        // Their sessions count as open until an agent has heard, or this process has exited.
        this.#ended.push(...ids);
        setTimeout(() => this.#sendEnded(), CONFIRM_AGAIN_MS).unref();
        return;
      }
    }
    this.#isConfirming = false;
  }

  /** @param {string} method @param {string} path @param {http.Agent | false} agent */
  async #request(method, path, body = "", agent = false) {
    /** @type {http.IncomingMessage} */
    const reply = await new Promise((replied, failed) => {
      const request = http.request({ socketPath: this.#path, method, path, agent, timeout: TIMEOUT_MS }, replied);
      request.on("timeout", () => request.destroy(new Error("no reply")));
      request.on("error", failed).end(body);
    });
    const { statusCode: status = 0 } = reply;
    if (status < 300) return reply;
    const { detail, type } = JSON.parse(await text(reply));
    if ([408, 410, 429, 503].includes(status)) throw new NotCurrent(detail, type);
    throw new ([400, 403, 413].includes(status) ? BadArgument : Unanswerable)(detail, type);
  }
}

/**
 * @param {http.IncomingMessage} reply
 * @param {() => boolean} onSilence Says whether to wait on.
 */
function endOnSilence(reply, onSilence) {
  let isSilent = false;
  const timer = setTimeout(async () => {
    isSilent = true;
    // If the event loop was blocked, heartbeats may be waiting to be read.
    await nextTurn();
    if (!isSilent || reply.destroyed) return;
    if (onSilence()) timer.refresh();
    else reply.destroy(new Error("the agent is silent"));
  }, SILENCE_MS).unref();
  reply.on("close", () => clearTimeout(timer));
  reply.on("data", () => {
    isSilent = false;
    timer.refresh();
  });
}

module.exports = { agentOf };

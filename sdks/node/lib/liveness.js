// Tells a silent node from a busy one, for all of a client's writes at once.
//
// A node is silent if it answers neither a write nor a probe, while another node answers a probe.
// If no node does, then the fault is more likely the client's or its network's.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");

const PROBE_AFTER_MS = 100;

// A probe gets about 150 ms. They are counted in ticks, so that a stall of the client's own, which
// holds up the probe too, uses only one.
const PROBE_TICKS = 10;
const TICK_MS = 14;

// An attempt is given this many times its timeout while its node answers other writes. No longer,
// because its own connection may have broken.
const PATIENCE = 4;

// The slowest upload that a node accepts.
const MIN_BYTES_PER_SECOND = 64 << 10;

class Liveness {
  #node;
  #others;
  #heardAt = -Infinity;
  #probedAt = -Infinity;
  #silentAt = -Infinity;
  #checking;

  // Each node is a `Connections` of its own, on which no probe queues behind writes.
  constructor(node, others) {
    this.#node = node;
    this.#others = others;
  }

  // Notes a reply of any kind.
  heard() {
    this.#heardAt = performance.now();
  }

  // Whether the node has been found silent since a request was sent to it.
  isSilent(sentAt) {
    return this.#silentAt > Math.max(sentAt, this.#heardAt);
  }

  // How much longer to wait for a reply. The timeout starts again at every other reply.
  msLeft(sentAt, timeoutMs) {
    const due = Math.min(Math.max(sentAt, this.#heardAt) + timeoutMs, sentAt + PATIENCE * timeoutMs);
    return due - performance.now();
  }

  // Starts a check unless one is under way, and resolves when that ends.
  check() {
    return (this.#checking ??= this.#probeUnlessHeard().finally(() => (this.#checking = undefined)));
  }

  // Probes once a second while an upload may be under way, since no reply can come before its end.
  // It calls `answered` for each answer, from which the attempt's timeout starts again.
  async followUpload(bytes, timeoutMs, awaitsReply, answered) {
    for (let seconds = Math.floor(bytes / MIN_BYTES_PER_SECOND); seconds > 0; seconds--) {
      await sleep(1000, undefined, { ref: false });
      if (!awaitsReply()) return;
      if (await answers(this.#node, timeoutMs / TICK_MS)) answered();
    }
  }

  async #probeUnlessHeard() {
    const since = this.#heardAt;
    await sleep(Math.max(0, Math.max(since, this.#probedAt) + PROBE_AFTER_MS - performance.now()));
    if (this.#heardAt > since) return;
    const isSilent = !(await answers(this.#node)) && (await anyAnswers(this.#others));
    this.#probedAt = performance.now();
    this.#silentAt = isSilent && this.#heardAt === since ? this.#probedAt : -Infinity;
  }
}

async function anyAnswers(nodes) {
  for (const node of nodes) if (await answers(node)) return true;
  return false;
}

async function answers(node, ticks = PROBE_TICKS) {
  const { reply, abandon } = node.send("HEAD", "/healthz");
  const answered = reply.then(Boolean, () => false);
  for (let tick = 0; tick < ticks; tick++) {
    if ((await Promise.race([answered, sleep(TICK_MS)])) !== undefined) return answered;
  }
  abandon("timed out");
  return false;
}

module.exports = { Liveness, PROBE_AFTER_MS };

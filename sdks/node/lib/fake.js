// A cluster in memory, for an application's unit tests.
"use strict";

const { receipt, request } = require("./admin.js");
const { Cache, orThrow } = require("./cache.js");
const change = require("./change.js");
const { WriteError } = require("./errors.js");
const { FakeKeeper } = require("./fake-holds.js");
const native = require("./inforce.node");

class Fake {
  #handle = orThrow(native.fakeNew());
  #keeper = new FakeKeeper();
  cache = new Cache(native.fakeCache(this.#handle), this.#keeper);
  admin = {
    write: async (changes, options) => conclude(this.#post(changes, options), await this.#keeper.endInTime(this.#keeper.sift())),
    waitForCommit: () => Promise.reject(new WriteError("a fake follows no database", "not_found", "not_applied")),
  };

  grant(subject, action, resource) {
    return this.#write([change.grant(subject, action, resource)]);
  }

  revoke(subject, action, resource) {
    return this.#write([change.revoke(subject, action, resource)]);
  }

  refuse(reason = "no_majority") {
    orThrow(native.fakeRefuse(this.#handle, reason));
    this.#keeper.sift();
  }

  recover() {
    native.fakeRecover(this.#handle);
  }

  advance(ms) {
    orThrow(native.fakeAdvance(this.#handle, ms));
    this.#keeper.sift();
  }

  #write(changes) {
    return conclude(this.#post(changes), this.#keeper.haveEnded(this.#keeper.sift()));
  }

  #post(changes, options) {
    const { id, body } = request(changes, options);
    return { id, reply: JSON.parse(orThrow(native.fakePost(this.#handle, body))) };
  }
}

// `ended` says of each session that the write took away whether it has ended.
function conclude({ id, reply }, ended) {
  const closed = ended.filter(Boolean).length;
  if (!reply.dry_run) reply.holds = { closed, unconfirmed: ended.length - closed, servers_unheard: 0 };
  if (closed < ended.length && reply.verdict === "verified") reply.verdict = "unverified";
  try {
    return receipt(reply.status ?? 200, reply);
  } catch (error) {
    throw Object.assign(error, { id });
  }
}

module.exports = { Fake };

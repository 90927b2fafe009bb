// A cluster in memory, for an application's unit tests.
"use strict";

const { receipt, request } = require("./admin.js");
const { Cache, orThrow } = require("./cache.js");
const change = require("./change.js");
const native = require("./inforce.node");

class Fake {
  #handle = orThrow(native.fakeNew());
  cache = new Cache(native.fakeCache(this.#handle));
  admin = { write: async (changes, options) => this.#write(changes, options) };

  grant(subject, action, resource) {
    return this.#write([change.grant(subject, action, resource)]);
  }

  revoke(subject, action, resource) {
    return this.#write([change.revoke(subject, action, resource)]);
  }

  refuse(reason = "no_majority") {
    orThrow(native.fakeRefuse(this.#handle, reason));
  }

  recover() {
    native.fakeRecover(this.#handle);
  }

  advance(ms) {
    orThrow(native.fakeAdvance(this.#handle, ms));
  }

  #write(changes, options) {
    const { id, body } = request(changes, options);
    const reply = JSON.parse(orThrow(native.fakePost(this.#handle, body)));
    try {
      return receipt(reply.status ?? 200, reply);
    } catch (error) {
      throw Object.assign(error, { id });
    }
  }
}

module.exports = { Fake };

// The fake's holds, which are all checked again after each change.
"use strict";

const { NotCurrent } = require("./errors.js");

/** @typedef {import("./hold.js").Claim} Claim */

class FakeKeeper {
  /** @type {Set<Claim>} */
  #standing = new Set();
  /** @type {WeakMap<Claim, () => void>} Each revoked claim that has not ended, and whom to tell. */
  #closing = new WeakMap();

  /** @param {Claim} claim */
  keep(claim) {
    const reason = objection(claim);
    if (reason) claim.revoke(reason);
    else this.#standing.add(claim);
  }

  /** @param {Claim} claim */
  end(claim) {
    this.#standing.delete(claim);
    this.#closing.get(claim)?.();
    this.#closing.delete(claim);
  }

  /** Revokes the claims that no longer stand, and returns them. */
  sift() {
    return [...this.#standing].filter((claim) => {
      const reason = objection(claim);
      if (!reason || !this.#standing.delete(claim)) return false;
      this.#closing.set(claim, () => {});
      claim.revoke(reason);
      return true;
    });
  }

  /** Whether each has ended already. @param {Claim[]} revoked */
  haveEnded(revoked) {
    return revoked.map((claim) => !this.#closing.has(claim));
  }

  /** Whether each ends in its time. @param {Claim[]} revoked @returns {Promise<boolean[]>} */
  endInTime(revoked) {
    /** @param {Claim} claim */
    const wait = (claim) =>
      new Promise((resolve) => {
        const timer = setTimeout(resolve, claim.request.close_within_ms, false);
        this.#closing.set(claim, () => {
          clearTimeout(timer);
          resolve(true);
        });
      });
    return Promise.all(revoked.map((claim) => !this.#closing.has(claim) || wait(claim)));
  }
}

/** @param {Claim} claim */
function objection(claim) {
  try {
    return claim.check() ? undefined : "denied";
  } catch (error) {
    return error instanceof NotCurrent ? "not_current" : "unanswerable";
  }
}

module.exports = { FakeKeeper };

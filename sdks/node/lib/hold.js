// A permission that is held for as long as a session lasts.
//
// A keeper, which is an agent or a fake, watches a claim and revokes it. The keeper counts the session
// as closed once it is told that the claim has ended. So it is told only when the application has
// released the hold and no callback is running. A callback that finishes proves nothing: the session
// may still be at work on messages that were queued.
"use strict";

const { Denied, NotCurrent, Revoked } = require("./errors.js");

/**
 * @typedef {object} Keeper
 * @property {(claim: Claim) => void | Promise<void>} keep Watches the claim from now on, or throws.
 * @property {(claim: Claim) => void} end Notes that its session is over. It may be repeated.
 */

/** What a hold and its keeper share. */
class Claim {
  tag = 0;
  /** @type {string | undefined} */
  id;
  #keeper;
  #controller = new AbortController();
  /** @type {(() => unknown) | undefined} */
  #onRevoke;
  #isClosing = false;
  #isReleased = false;

  /**
   * @param {Keeper} keeper
   * @param {{ close_within_ms: number }} request
   * @param {() => boolean} check
   */
  constructor(keeper, request, check) {
    this.#keeper = keeper;
    this.request = request;
    this.check = check;
  }

  /** @param {(() => unknown) | undefined} onRevoke */
  async take(onRevoke) {
    const { signal } = this.#controller;
    const release = () => {
      this.#isReleased = true;
      if (!this.#isClosing) this.#keeper.end(this);
    };
    try {
      await this.#keeper.keep(this);
      // A revocation can overtake the keeper's reply.
      if (signal.reason?.reason === "denied") throw new Denied();
      if (signal.aborted) throw new NotCurrent("the hold was revoked as it was taken", signal.reason.reason);
    } catch (error) {
      release();
      throw error;
    }
    this.#onRevoke = onRevoke;
    return { signal, release };
  }

  /** @param {string} reason */
  revoke(reason) {
    if (this.#isReleased || this.#controller.signal.aborted) return;
    const close = this.#onRevoke;
    this.#isClosing = close !== undefined;
    this.#controller.abort(new Revoked(`the hold was revoked: ${reason}`, reason));
    if (close) this.#close(close);
  }

  /** @param {() => unknown} close */
  async #close(close) {
    try {
      const closing = close();
      // The fake's plain methods cannot wait, so what has finished is counted at once.
      if (typeof Object(closing).then === "function") await closing;
    } catch (error) {
      const detail = error instanceof Error ? error.stack : undefined;
      process.emitWarning("inforce: onRevoke failed, so its session may still be open", { detail });
    }
    this.#isClosing = false;
    if (this.#isReleased) this.#keeper.end(this);
  }
}

module.exports = { Claim };

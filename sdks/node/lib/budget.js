// What keeps a client from adding to an overload: a window of writes, and a budget of retries.
"use strict";

// The writes that a client has in flight: 500 a second, each of which may wait 2 s. More would
// only queue at the node, where they take a connection each and grow too old.
const WINDOW = 1024;

// A full window can pass over two nodes without waiting.
const MAX_TOKENS = 2 * WINDOW;
const TOKENS_PER_SECOND = 100;
const TOKENS_PER_WRITE = 0.1;
// A write that waited for a token and then succeeded shows that the trouble is over, so a backlog
// drains in a few round trips.
const TOKENS_PER_RECOVERY = 4;

// A fair semaphore.
class Window {
  #free = WINDOW;
  // A linked list, since taking the first of a long array moves all the others.
  #served = { next: undefined };
  #last = this.#served;

  // Whether the write has a place, which it has not if `signal` aborts first.
  async enter(signal) {
    if (signal?.aborted) return false;
    if (this.#free > 0) {
      this.#free--;
      return true;
    }
    return new Promise((resolve) => {
      const giveUp = () => resolve(false);
      signal?.addEventListener("abort", giveUp);
      const offerPlace = () => {
        signal?.removeEventListener("abort", giveUp);
        resolve(true);
        return !signal?.aborted;
      };
      this.#last = this.#last.next = { offerPlace, next: undefined };
    });
  }

  leave() {
    while (this.#served.next) {
      this.#served = this.#served.next;
      if (this.#served.offerPlace()) return;
    }
    this.#free++;
  }
}

// A token bucket. Every attempt but a write's first takes a token.
class RetryBudget {
  #spent = 0;
  #refilledAt = 0;

  withdraw() {
    const now = performance.now();
    this.#refund(((now - this.#refilledAt) / 1000) * TOKENS_PER_SECOND);
    this.#refilledAt = now;
    if (this.#spent + 1 > MAX_TOKENS) return false;
    this.#spent++;
    return true;
  }

  // Counts a write that succeeded.
  deposit(waitedForToken) {
    this.#refund(waitedForToken ? TOKENS_PER_RECOVERY : TOKENS_PER_WRITE);
  }

  #refund(tokens) {
    this.#spent = Math.max(0, this.#spent - tokens);
  }
}

module.exports = { RetryBudget, WINDOW, Window };

// Carries one write through to an outcome that is true.
//
// It has succeeded only once a node says `in_force`. It has failed only if it was never sent, or a
// node turns down its first attempt for good: after that, an earlier attempt may have applied,
// whatever a later one is told. Everything else is unknown, and is sent again under the same id.

import { get, Problem, post, stream, Unreachable } from "./api.js";
import { mayGrant, me, ownsStores } from "./session.js";

const RETRY_PAUSE_MS = 1_000;

/** Nodes know an id for an hour. A retry after that would apply the changes a second time. */
const RETRY_FOR_MS = 30 * 60_000;

const PREFLIGHT_TIMEOUT_MS = 1_000;

/**
 * A node gives these before it has read the request's id. A browser may send even a first attempt
 * twice, unseen, so the right may have been lost after one that applied.
 */
const TURNED_AWAY = ["unauthenticated", "forbidden"];

/** `asked` has a reason, and either `changes` to grants or a `change` of rights. */
export function newWrite(title, asked) {
  return { title, request: requestOf(asked), startedAt: Date.now(), attempts: 0 };
}

export const dryRun = (asked) => post("changes", { ...requestOf(asked), dry_run: true });

const requestOf = (asked) => ({
  refuse: asked.changes && (locksOutSeveral(asked.changes) ? [] : ["unknown_subject"]),
  ...asked,
  id: crypto.randomUUID(),
});

/** One unknown name must not hold up the other lock-outs. The receipt reports it. */
function locksOutSeveral(changes) {
  const lockOuts = changes.filter(({ op }) => op === "suspend" || op === "revoke_all");
  return lockOuts.some((it) => it.subject !== lockOuts[0].subject);
}

/** The same changes as a new write, if one of the safeguards is why they failed. */
export function overruled({ title, request }, { stage, error }) {
  if (stage !== "failed") return;
  if (error.type === "unknown_subject") return newWrite(title, { ...request, refuse: [] });
  if (error.type === "lifts_lockout") return newWrite(title, { ...request, waive: [error.type] });
}

/** The write of this administrator's that was on its way when the page was last left. */
export function interruptedWrite() {
  return JSON.parse(sessionStorage.getItem(memoryKey()));
}

/**
 * Yields the stages of the API, and `retrying` between attempts. The last is `in_force`, `failed`
 * or `unknown`. `signal` stops the waiting, though not the write.
 */
export async function* carryOut(write, signal) {
  let outcome = write.attempts === 0 && (await preflight(write.request));
  while (!outcome) {
    if (signal.aborted || Math.abs(Date.now() - write.startedAt) > RETRY_FOR_MS) {
      outcome = { stage: "unknown" };
    } else {
      write.attempts += 1;
      remember(write);
      outcome = yield* attempt(write, signal);
    }
  }
  sessionStorage.removeItem(memoryKey());
  yield outcome;
}

/** Fails the write if its right is lost already, while it is still certain that nothing was sent. */
async function preflight(request) {
  try {
    const { rights } = await get("whoami", {}, AbortSignal.timeout(PREFLIGHT_TIMEOUT_MS));
    if (request.changes ? mayGrant(rights) || ownsStores(rights) : rights.operate) return;
    const detail = "you may no longer make changes";
    throw new Problem({ type: "forbidden", title: "Not permitted", detail });
  } catch (error) {
    if (TURNED_AWAY.includes(error.type)) return { stage: "failed", error };
  }
}

/** Returns the outcome, or nothing if it takes another attempt. */
async function* attempt(write, signal) {
  const isFirst = write.attempts === 1;
  let wasRead = false;
  try {
    for await (const line of stages(write, signal)) {
      wasRead = true;
      if (line.stage === "failed") throw new Problem(line);
      // A node has timed only the last attempt.
      const waitedMs = isFirst ? line.waited_ms : Date.now() - write.startedAt;
      if (line.stage === "in_force") return { ...line, waited_ms: waitedMs };
      yield line;
    }
    throw new Unreachable();
  } catch (error) {
    if (error.type === "gone") return { stage: "unknown", error };
    if (error.outcome === "not_applied" && !error.retryable) {
      const isCertain = isFirst && (wasRead || !TURNED_AWAY.includes(error.type));
      return { stage: isCertain ? "failed" : "unknown", error };
    }
    yield { stage: "retrying", error };
    await new Promise((resolve) => setTimeout(resolve, RETRY_PAUSE_MS));
  }
}

/** A node refuses an attempt that is so old that it may have forgotten the id. */
async function* stages({ request, startedAt }, signal) {
  const age = { "inforce-age": Math.floor(Math.abs(Date.now() - startedAt) / 1_000) };
  if (request.changes) yield* stream("changes/follow", request, age, signal);
  else yield { stage: "in_force", ...(await post("administrators", request, age)) };
}

function remember(write) {
  try {
    sessionStorage.setItem(memoryKey(), JSON.stringify(write));
  } catch {
    // A very long list does not fit. It is still sent, but a reload will not resume it.
  }
}

const memoryKey = () => `write by ${me.name}`;

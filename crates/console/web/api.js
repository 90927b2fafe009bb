// The HTTP API of the node that served this page. Every failure is a `Problem`, if the node said
// what went wrong, and `Unreachable` otherwise.

import { token } from "./session.js";

/** A question may queue for 10 s on a node, and a large request takes a while to send. */
const REPLY_TIMEOUT_MS = 20_000;

/** A node sends a line of a stream every 50 ms. */
const LINE_TIMEOUT_MS = 3_000;

const RETRYABLE = ["too_slow", "overloaded", "unavailable"];

export class Problem extends Error {
  constructor({ type, title, detail, outcome }) {
    super(detail);
    Object.assign(this, { type, title, outcome, retryable: RETRYABLE.includes(type) });
  }
}

export class Unreachable extends Error {
  title = "No connection";

  constructor(cause) {
    super("The node did not answer.", { cause });
  }
}

/** Leaves out the parameters that are empty. */
export function queryString(parameters) {
  const given = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return given.length > 0 ? `?${new URLSearchParams(given)}` : "";
}

export function get(path, query = {}, signal = AbortSignal.timeout(REPLY_TIMEOUT_MS)) {
  return json(path + queryString(query), { signal });
}

export function post(path, body, headers) {
  return json(path, { ...posting(body, headers), signal: AbortSignal.timeout(REPLY_TIMEOUT_MS) });
}

/** Posts `body`, and yields each whole line of the reply as it arrives. */
export async function* stream(path, body, headers, signal) {
  const silence = watchdog();
  try {
    silence.allow(REPLY_TIMEOUT_MS);
    const either = AbortSignal.any([signal, silence.signal]);
    const reply = await send(path, { ...posting(body, headers), signal: either });
    const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = ""; ; ) {
      silence.allow(LINE_TIMEOUT_MS);
      const { done, value } = await reader.read();
      if (done) return;
      const lines = (rest + value).split("\n");
      rest = lines.pop();
      yield* lines.map((line) => JSON.parse(line));
    }
  } catch (error) {
    throw classified(error);
  }
}

async function json(path, options) {
  try {
    return await (await send(path, options)).json();
  } catch (error) {
    throw classified(error);
  }
}

async function send(path, { headers, ...options }) {
  const reply = await fetch(`../v1/${path}`, {
    ...options,
    cache: "no-store",
    headers: { ...headers, authorization: `Bearer ${token()}` },
  });
  if (reply.ok) return reply;
  // A proxy's error page knows nothing of what became of the request.
  const fromNode = reply.headers.get("content-type") === "application/problem+json";
  throw fromNode ? new Problem(await reply.json()) : new Unreachable(reply.status);
}

function posting(body, more) {
  const headers = { ...more, "content-type": "application/json" };
  return { method: "POST", headers, body: JSON.stringify(body) };
}

function classified(error) {
  return error instanceof Problem || error instanceof Unreachable ? error : new Unreachable(error);
}

/** A signal that fires unless `allow` is called again in time. */
function watchdog() {
  const controller = new AbortController();
  let timer;
  const allow = (ms) => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), ms);
  };
  return { signal: controller.signal, allow };
}

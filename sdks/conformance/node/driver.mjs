// The Node driver. ../drivers.py describes its commands.

import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";
import { Admin, BadArgument, Cache, Denied, Fake, NotCurrent, Unanswerable, WriteError, change } from "inforce";

const { GRACE_MS, FALLBACK, FALLBACK_TOKEN: token, FALLBACK_CA: caFile, DECISION_LOG: decisionLog } = process.env;
const settings = { graceMs: Number(GRACE_MS) || undefined, fallback: FALLBACK?.split(","), token, caFile };
const WARDS = { wards: ["4"] };
const fake = new Fake();
/** @type {Record<string, string>} */
const sessions = {};
/** @type {Record<string, import("inforce").Hold>} */
const holds = {};
let store = "";
let cache = process.argv[2] === "fake" ? fake.cache : Cache.open(process.argv[2] || null, { ...settings, decisionLog });

/** @type {Record<string, (...words: string[]) => string | Promise<string>>} */
const commands = {
  async check(token, wait, s, a, r) {
    const options = { atLeast: token || undefined, waitMs: Number(wait) || undefined };
    return show(await (options.waitMs ? cache.decideWaiting(s, a, r, options) : cache.decide(s, a, r, options)));
  },

  async many(token, wait, ...names) {
    const [questions, options] = [triples(names), { atLeast: token || undefined, waitMs: Number(wait) || undefined }];
    const decisions = options.waitMs ? cache.decideManyWaiting(questions, options) : cache.decideMany(questions, options);
    return (await decisions).map(show).join(" ");
  },

  async linked(s, a, r, relation, ...users) {
    return show(relation ? cache.decide(s, a, r, { links: { [relation]: users } }) : await cache.decideWaiting(s, a, r, { parents: users }));
  },

  async plan(token, wait, s, a, type, format, ...words) {
    /** @type {[Record<string, import("inforce").Column>, Record<string, import("inforce").Field>]} */
    const [columns, table] = [{}, { id: { sql: "t.id", type: "integer" } }];
    while (words.length > 0) {
      const [name, link, kind, via, many] = words.splice(0, 5);
      columns[name] = { link: link || undefined, kind: kind || undefined, via: via || undefined, many: Boolean(many) };
      table[name] = { type: "integer", ...(many ? { sql: `m.${name}`, from: "m", where: "m.id = t.id" } : { sql: `t.${name}` }) };
    }
    const options = { columns, atLeast: token || undefined, waitMs: Number(wait) || undefined };
    const plan = await (options.waitMs ? cache.planWaiting(s, a, type, options) : cache.plan(s, a, type, options));
    const sql = () => (format === "sqlite" ? plan.sql("sqlite", table) : plan.sql("postgresql", table, "?"));
    return `${plan.position} ${JSON.stringify(format === "tree" ? plan.filter : format === "cerbos" ? plan.cerbos(table) : sql())}`;
  },

  store(name, model, ward, user, relation, object) {
    const condition = { name: "on_ward", context: WARDS };
    const given = ward ? { context: { ward }, contextualTuples: [{ user, relation, object, condition }] } : {};
    [cache, store] = [cache.store(name, { model: model || undefined, ...given }), name];
    return "done";
  },

  request() {
    cache = cache.forRequest();
    return "done";
  },

  async hold(name, manner, closeMs, s, a, r, relation, ...users) {
    const close = async () => {
      sessions[name] = "told";
      if (manner === "fails") throw new Error("the session would not close");
      await (manner === "sticks" ? new Promise(() => {}) : sleep(50));
      if (manner === "works_on") return;
      sessions[name] = "closed";
      holds[name].release();
    };
    const row = relation ? { links: { [relation]: users } } : users.length > 0 ? { parents: users } : {};
    try {
      holds[name] = await cache.hold(s, a, r, { ...row, closeWithinMs: Number(closeMs), onRevoke: manner === "leaves" ? undefined : close });
    } catch (error) {
      if (error instanceof Denied) return "denied";
      throw error;
    }
    if (manner === "leaves") once(holds[name].signal, "abort").then(close);
    return "held";
  },

  session(name) {
    return name in sessions ? `${sessions[name]} ${holds[name].signal.reason.reason}` : "open";
  },

  release(name) {
    holds[name].release();
    return "done";
  },

  async write(timeout, bearer, urls, id, ...words) {
    const admin = urls === "fake" ? fake.admin : new Admin(urls.split(","), bearer, { timeoutMs: Number(timeout) });
    const made = batch(words);
    const receipt = await admin.write(made, { id: id || undefined, reason: "conformance", refuse: ["unknown_subject", "lifts_lockout"] });
    return `in_force ${receipt.position} ${receipt.token} ${receipt.created ?? ""}`;
  },

  async commit(bearer, urls, source, server) {
    const admin = urls === "fake" ? fake.admin : new Admin(urls.split(","), bearer);
    const commit = await admin.waitForCommit(source, server);
    return `${commit.lsn} ${commit.token} ${commit.badRows}`;
  },

  async burst(timeout, bearer, urls, clients, atOnce, count, prefix) {
    const connect = () => new Admin(urls.split(","), bearer, { timeoutMs: Number(timeout) });
    const admins = Array.from({ length: Number(clients) }, connect);
    const began = performance.now();
    let inForce = 0;
    const writers = Array.from({ length: Number(atOnce) }, async (_, writer) => {
      for (let at = writer; at < Number(count); at += Number(atOnce)) {
        const writing = admins[writer % admins.length].write([change.revoke(prefix + at, "read", "ward/4")]);
        await writing.then(() => inForce++, Boolean);
      }
    });
    await Promise.all(writers);
    return `${inForce} ${Math.round(performance.now() - began)}`;
  },

  async receipt(mode, bearer, url, id, ...words) {
    const admin = url === "fake" ? fake.admin : new Admin([url], bearer);
    return JSON.stringify(await admin.write(batch(words), { id, dryRun: mode === "dry", waive: mode === "waive" ? ["lifts_lockout"] : undefined }));
  },

  fake(method, s, a, r) {
    if (method === "grant" || method === "revoke") fake[method](s, a, r);
    if (method === "refuse") fake.refuse(s);
    if (method === "recover") fake.recover();
    if (method === "advance") fake.advance(Number(s));
    return "done";
  },

  async threads(...workerData) {
    const start = () => new Worker(new URL(import.meta.url), { argv: [process.argv[2]], workerData });
    const replies = await Promise.all(Array.from({ length: 4 }, () => once(start(), "message")));
    return [...new Set(replies.flat(2))].join("\t");
  },

  async crowd(count, s, a, r) {
    let ticks = 0;
    const timer = setInterval(() => ticks++, 1);
    const ask = () => cache.decideWaiting(s, a, r, { waitMs: 0 }).then(show, (error) => `not_current ${error.reason}`);
    const replies = await Promise.all(Array.from({ length: Number(count) }, ask));
    clearInterval(timer);
    return [...new Set(replies), ticks].join("\t");
  },

  fork() {
    const child = spawnSync(process.execPath, [...process.argv.slice(1), "child"], { stdio: "inherit" });
    return child.status === 0 ? "parent" : "the child failed";
  },

  time: (...words) => timed(() => cache, words),
  requests: (...words) => timed(() => cache.forRequest(), words),
};

/** @param {() => Cache} handle @param {string[]} words */
function timed(handle, [rounds, ...names]) {
  const [questions, began] = [triples(names), process.hrtime.bigint()];
  let allowed = 0;
  for (let round = Number(rounds); round > 0; round--) {
    const own = handle();
    for (const [s, a, r] of questions) if (own.check(s, a, r)) allowed++;
  }
  return `${allowed} ${process.hrtime.bigint() - began}`;
}

/** @param {string[]} words */
async function run([command, ...words]) {
  try {
    return await commands[command](...words);
  } catch (error) {
    if (error instanceof WriteError) return `${error.outcome} ${error.reason}`;
    if (error instanceof NotCurrent) return `not_current ${error.reason}`;
    if (error instanceof BadArgument) return `bad_argument ${error.reason}`;
    if (error instanceof Unanswerable) return `unanswerable ${error.reason}`;
    throw error;
  }
}

/** @param {string[]} words */
function batch(words) {
  return words.flatMap((_, at) => (at % 4 ? [] : changes(words.slice(at, at + 4))));
}

/** @param {string[]} words */
function changes([op, s, a, r]) {
  if (op === "grant" || op === "revoke") return [change[op](s, a, r)];
  if (op === "create_store") return [change.createStore(store)];
  if (op === "delete_store") return [change.deleteStore(store)];
  if (op === "write_model") return [change.writeModel(store, JSON.parse(s))];
  if (op === "retire_model") return [change.retireModel(store, s)];
  if (op === "supply" || op === "unsupply") return [change[op](store, s)];
  if (op === "write_tuple") return [change.writeTuple(store, s, a, r)];
  if (op === "tuple_until") return [change.writeTuple(store, s, a, r, new Date("2100-01-01"))];
  if (op === "tuple_unset") return [change.when(change.writeTuple(store, s, a, r), "on_ward", { wards: undefined })];
  if (op === "tuple_when") return [change.when(change.writeTuple(store, s, a, r), "on_ward", WARDS)];
  if (op === "tuple_bare") return [change.withOldCondition(change.writeTuple(store, s, a, r), "remove")];
  if (op === "delete_tuple") return [change.deleteTuple(store, s, a, r)];
  const every = {
    until: change.grant(s, a, r, new Date("2100-01-01")),
    revoke_all: change.revokeAll(s),
    suspend: change.suspend(s),
    resume: change.resume(s),
    join: change.join(s, r),
    leave: change.leave(s, r),
    define_role: change.defineRole(s, [a, r]),
    set_parent: change.setParent(s, r),
    unset_parent: change.unsetParent(s, r),
  };
  return Object.entries(every).flatMap(([name, it]) => (op === "every" || op === name ? [it] : []));
}

/** @param {string[]} names @returns {import("inforce").Question[]} */
function triples(names) {
  return names.flatMap((s, at) => (at % 3 ? [] : [[s, names[at + 1], names[at + 2]]]));
}

/** @param {import("inforce").Decision} decision */
function show({ allowed, position }) {
  return `${allowed ? "allow" : "deny"} ${position}`;
}

if (isMainThread) {
  if (process.argv[3] === "child") console.log("child");
  for await (const line of createInterface({ input: process.stdin })) {
    if (line === "exit") process.exit(0);
    console.log(await run(line.replaceAll("^", "\0").replaceAll("~", "\ud800").split("\t")));
  }
} else {
  const [[rounds, ...command], replies] = [workerData, new Set()];
  for (let round = Number(rounds); round > 0; round--) replies.add(await run(command));
  parentPort?.postMessage([...replies]);
}

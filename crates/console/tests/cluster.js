// A real cluster, started by `inforce up` and driven as its users would drive it.

import { spawn, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const BINARY =
  process.env.INFORCE_BINARY ??
  fileURLToPath(new URL("../../../target/debug/inforce", import.meta.url));

/** Users get adaptive leases. INFORCE_TEST_LEASES=fixed runs the same tests with fixed ones. */
export const LEASES_ARE_FIXED = process.env.INFORCE_TEST_LEASES === "fixed";

const ANSWERS = { 0: "allow", 1: "deny", 75: "refused" };

export class Cluster {
  /** All that `up` has printed. */
  said = "";
  #dir = mkdtempSync(join(tmpdir(), "inforce-console-"));
  #children = [];

  async start(flags, variables) {
    const up = this.#spawn([BINARY, "up", "--dir", this.#dir, ...flags], "pipe", variables);
    await new Promise((resolve, reject) => {
      const hear = (text) => {
        this.said += text;
        if (this.said.includes("Ctrl-C")) resolve();
      };
      up.stdout.on("data", hear);
      up.stderr.on("data", hear);
      up.on("close", () => reject(new Error(this.said)));
    });
    Object.assign(this, JSON.parse(readFileSync(join(this.#dir, "cluster.json"))));
    [this.link] = this.said.match(/http\S+#token=\S+/);
    this.console = `${this.nodes[0].url}/console/`;
  }

  async stop() {
    for (const child of this.#children) {
      if (child.kill()) await once(child, "exit");
    }
    rmSync(this.#dir, { recursive: true });
  }

  /** Starts a member that has been killed. */
  restart(member) {
    member.pid = this.#spawn(member.argv, "ignore").pid;
  }

  /** Asks the second node, so that the console's own can be killed. */
  async api(path, body, resends = 20) {
    const reply = await fetch(`${this.nodes[1].url}/v1/${path}`, {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${this.token}` },
      body: JSON.stringify(body),
    });
    if (reply.ok) return reply.json();
    const problem = await reply.text();
    // A node that an earlier test froze drops writes for a moment, and asks for them again.
    if (resends === 0 || !problem.includes("this node was paused")) throw new Error(problem);
    await new Promise((resolve) => setTimeout(resolve, 100));
    return this.api(path, body, resends - 1);
  }

  write(changes, reason) {
    return this.api("changes", { id: randomUUID(), reason, changes, waive: ["lifts_lockout"] });
  }

  administer(change) {
    return this.api("administrators", { id: randomUUID(), change });
  }

  /** Resolves to a sign-in link for a new administrator. */
  async appoint(name, rights) {
    await this.administer({ appoint: { name, rights, directory: "outside" } });
    const { token } = await this.api("tokens", {
      name,
      expires_at: new Date(Date.now() + 3_600_000),
    });
    return `${this.console}#token=${token}`;
  }

  /** What a worker on each server is told now. */
  answers(subject, action, resource, store) {
    const scope = store ? ["--store", store] : [];
    const ask = ({ cache }) =>
      spawnSync(BINARY, ["check", subject, action, resource, "--cache", cache, ...scope]);
    return this.servers.map((server) => ANSWERS[ask(server).status]);
  }

  /** Whether the last test's faults have healed. */
  async isWell() {
    const { nodes, caches } = await this.api("status");
    const current = caches.filter(({ state }) => state === "current");
    return (
      nodes.every(({ state }) => state === "serving") && current.length === this.servers.length
    );
  }

  #spawn([program, ...args], stdio, variables) {
    this.#children.push(spawn(program, args, { stdio, env: { ...process.env, ...variables } }));
    return this.#children.at(-1);
  }
}

/** Runs `meanwhile` while a member is frozen. */
export async function whileFrozen(member, meanwhile) {
  process.kill(member.pid, "SIGSTOP");
  try {
    await meanwhile();
  } finally {
    process.kill(member.pid, "SIGCONT");
  }
}

export const grant = (subject, action, resource) => ({ op: "grant", subject, action, resource });
export const member = (subject, group) => ({ op: "join", subject, group });

// The example's live view of a chart, beside the console that takes the chart away.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { test as base, DONE, enter, expect, headline, press, visit } from "./harness.js";

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
const EXAMPLE = join(ROOT, "examples/ward-records");

const test = base.extend({
  site: async ({ cluster }, use) => {
    const directory = mkdtempSync(join(tmpdir(), "inforce-records-"));
    const env = {
      INFORCE_CACHE: cluster.servers[0].cache,
      DATABASE_URL: `sqlite:///${directory}/records.db`,
    };
    const flags = ["app:app", "--bind=127.0.0.1:0", "--workers=2"];
    const server = spawn(join(ROOT, "target/sdks/venv/bin/gunicorn"), flags, { cwd: EXAMPLE, env });
    let said = "";
    server.stderr.on("data", (text) => {
      said += text;
    });
    try {
      await expect.poll(() => said, { timeout: 50_000 }).toContain("Booting worker");
      const signalWorkers = (signal) => {
        for (const [, pid] of said.matchAll(/worker with pid: (\d+)/g)) process.kill(+pid, signal);
      };
      await use({ url: said.match(/http:\S+/)[0], signalWorkers });
      signalWorkers("SIGCONT");
    } finally {
      if (server.kill("SIGINT")) await once(server, "exit");
      rmSync(directory, { recursive: true });
    }
  },
});

// With a long lease, a busy machine fences no server out.
test.use({ flags: "--servers 1 --lease 1s" });

test("a live chart closes before the console says done", async ({ page, cluster, site }) => {
  const store = "ehr";
  const definition = JSON.parse(readFileSync(join(EXAMPLE, "model.json")));
  await cluster.write([{ op: "create_store", name: store }]);
  await cluster.write([{ op: "write_model", store, definition }]);
  await cluster.write([{ op: "supply", store, relation: "chart#ward" }]);
  await cluster.write([
    { op: "write_tuple", store, user: "user:ana", relation: "nurse", object: "ward:4" },
    { op: "join", subject: "ana", group: "agency" },
  ]);
  const browser = page.context().browser();
  const nurse = await browser.newPage({ extraHTTPHeaders: { "Remote-User": "ana" } });
  const form = { patient: "<b>Okafor</b>", ward: 4 };
  const admit = async () => (await nurse.request.post(`${site.url}/charts`, { form })).status();
  await expect.poll(admit).toBe(201);

  await visit(page, "suspend", { group: "agency" });
  await enter(page, { Reason: "Contract ended" });
  await nurse.goto(`${site.url}/charts/1/live`);
  await expect(nurse.getByRole("status")).toHaveText("<b>Okafor</b>, ward 4");
  const routes = [];
  await page.route("**/v1/changes/follow", (route) => routes.push(route));
  await press(page, "Suspend 1 person");
  await expect.poll(() => routes.length).toBe(1);

  // The application is slow to close the view, and does nothing more once the node has replied.
  site.signalWorkers("SIGSTOP");
  const reply = routes[0].fetch();
  if (!(await Promise.race([reply, sleep(100)]))) site.signalWorkers("SIGCONT");
  const response = await reply;
  site.signalWorkers("SIGSTOP");
  await expect(nurse.getByRole("status")).toHaveText("This chart is closed.");
  await expect(page.locator("body")).not.toContainText(DONE);

  await routes[0].fulfill({ response });
  await expect(headline(page)).toContainText(DONE);
  await expect(page.getByRole("dialog")).toContainText("1 open session was closed");
  await nurse.close();
});

// The live view of nodes and servers.

import { LEASES_ARE_FIXED, whileFrozen } from "./cluster.js";
import { expect, expectAccessible, section, test, visit } from "./harness.js";

const wall = (page) => section(page, "Servers").getByRole("img");

test("a frozen server is shown refusing, and its wait is charted", async ({ page, cluster }) => {
  await expect(wall(page)).toHaveAccessibleName("3 current, 0 refusing, 0 lagging");
  await expect(section(page, "Nodes").getByText("Leader")).toHaveCount(1);
  await expect(page.getByRole("heading", { name: "Sites" })).toBeHidden();
  await expect(page.locator(".figures")).toContainText(
    LEASES_ARE_FIXED ? "Median lease1.8 sAll are as long" : /Median lease\d+ ms/,
  );
  await whileFrozen(cluster.servers[1], async () => {
    // Through another node than the console's.
    await cluster.write([]);
    await expect(page.getByRole("row", { name: "server-2 Refusing" })).toBeVisible();
    await expect(section(page, "Recent waits").getByRole("img")).toHaveAccessibleName(
      LEASES_ARE_FIXED ? /up to \d\.\d s/ : /up to (\d+ ms|\d\.\d s)/,
    );
    await expectAccessible(page);
  });
  await expect(page.getByText("Every server is current.")).toBeVisible();
});

// Only the write is made up, so that its names can be ones that no certificate could carry.
test("the slowest changes are listed with their causes, as text", async ({ page, cluster }) => {
  const causes = [
    { server: "<b>server-9</b>", relay: "node-2", waited_ms: 1_400 },
    { relay: "relay-1", site: "north", waited_ms: 900 },
  ];
  const phases = { queue_us: 40, commit_us: 2_200, servers_us: 1_410_000, sessions_us: 0 };
  const timing = { ...phases, receipt_us: 9, waited_for: causes };
  const write = { at: "2030-01-31T17:00:00Z", position: 17, waited_ms: 1_412, timing };
  const json = { ...(await cluster.api("status")), slowest_writes: [write] };
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await expect(section(page, "Slowest changes").getByRole("cell")).toHaveText([
    /2030/,
    "17",
    "1.4 s",
    "2 ms committing, 1.4 s waiting for servers",
    "<b>server-9</b> behind the relay in node-2, relay relay-1 of north",
  ]);
  await expectAccessible(page);
});

test("a lost majority is an outage, with no server current", async ({ page, cluster }) => {
  const alarm = page.getByLabel("Outage").locator(".bad");
  await whileFrozen(cluster.nodes[1], () =>
    whileFrozen(cluster.nodes[2], async () => {
      await expect(alarm).toContainText("sees too few of them serving");
      await expect(wall(page)).toHaveAccessibleName("0 current, 3 refusing, 0 lagging");
      const lost = section(page, "Nodes").getByRole("listitem").filter({ hasText: "Unreachable" });
      await expect(lost).toHaveText([/^node-2[\d.:]+Unreachable$/, /^node-3[\d.:]+Unreachable$/]);
      await expectAccessible(page);
      await visit(page, "check");
      await expect(alarm).toContainText(/every server is refusing checks.*What to do: .*downtime/);
      await visit(page, "fleet");
    }),
  );
  await expect(alarm).toHaveCount(0);
  await expect(page.getByText("Every server is current.")).toBeVisible();
});

test("an outage is shown even to somebody whom the node cannot sign in", async ({
  page,
  cluster,
}) => {
  await page.goto(await cluster.appoint("night-shift", {}));
  await expect(page.getByText("night-shift")).toBeVisible();
  await whileFrozen(cluster.nodes[1], () =>
    whileFrozen(cluster.nodes[2], async () => {
      await page.reload();
      await expect(page.getByLabel("Outage")).toContainText("every server is refusing checks");
      await expect(page.getByRole("navigation")).toBeHidden();
    }),
  );
});

test("it says when what it shows is out of date", async ({ page }) => {
  await expect(page.getByRole("status")).toHaveText("Live");
  await page.context().setOffline(true);
  await expect(page.getByRole("status")).toHaveText("Out of date");
  await expect(page.getByLabel("Outage")).toContainText("This console has lost its node");
  await page.context().setOffline(false);
  await expect(page.getByRole("status")).toHaveText("Live");
});

test("watching adds nothing to the log", async ({ page, cluster }) => {
  const { position } = await cluster.write([]);
  // The next entry tells the audit trail when that write was in force.
  await expect.poll(async () => (await cluster.api("status")).committed).toBe(position + 1);
  for (let polls = 0; polls < 2; polls++) await page.waitForResponse("**/v1/status");
  expect((await cluster.write([])).position).toBe(position + 2);
});

// Only the list of caches is made up: a test machine cannot spare 1,200 processes.
test("of 1,200 servers, a poll touches only the one that changed", async ({ page, cluster }) => {
  const status = await cluster.api("status");
  const copy = (_, index) => ({ ...status.caches[0], name: `server-${index + 1}` });
  const caches = Array.from({ length: 1_200 }, copy);
  // What a server that has been rebooted leaves behind.
  caches.push({ ...caches[0], state: "refusing" });
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, caches } }));
  await expect(wall(page)).toHaveAccessibleName("1200 current, 0 refusing, 0 lagging");
  const touched = await wall(page).evaluateHandle((element) => {
    const touched = new Set();
    const note = (changes) => changes.map(({ target }) => touched.add(target.title));
    new MutationObserver(note).observe(element, {
      subtree: true,
      childList: true,
      attributeFilter: ["title"],
    });
    return touched;
  });
  caches[699].state = "lagging";
  await expect(page.getByRole("row", { name: "server-700 Lagging" })).toBeVisible();
  expect(await touched.evaluate((set) => [...set])).toEqual(["server-700: lagging"]);
});

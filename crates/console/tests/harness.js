// What every test is given: a healthy cluster, and a page that the link of `up` has signed in.
// A test also fails if the page throws, breaks its security policy or calls anybody but its node
// and its identity provider.

import AxeBuilder from "@axe-core/playwright";
import { test as base, expect } from "@playwright/test";
import { Cluster, LEASES_ARE_FIXED } from "./cluster.js";

export { expect };

const FLAGS = LEASES_ARE_FIXED ? "--servers 3 --lease 2s" : "--servers 3";

export const test = base.extend({
  flags: [FLAGS, { scope: "worker", option: true }],

  /** The identity provider that the nodes trust, if any. */
  provider: [undefined, { scope: "worker" }],

  cluster: [
    async ({ flags, provider }, use) => {
      const cluster = new Cluster();
      await cluster.start(flags.split(" "), provider?.variables);
      provider?.register(cluster.console);
      await use(cluster);
      await cluster.stop();
    },
    { scope: "worker", timeout: 180_000 },
  ],

  page: async ({ page, cluster, provider }, use) => {
    const isExpected = (url) =>
      [cluster.nodes[0].url, provider?.issuer].some((it) => it && url.includes(it));
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.stack));
    page.on("console", (line) => /Security Policy/.test(line.text()) && faults.push(line.text()));
    page.on("request", (it) => isExpected(it.url()) || faults.push(it.url()));
    await expect.poll(() => cluster.isWell()).toBe(true);
    await page.goto(cluster.link);
    await expect(page.getByRole("navigation")).toBeVisible();
    await use(page);
    expect(faults).toEqual([]);
  },
});

export async function visit(page, name, query = {}) {
  await page.goto(new URL(`#/${name}?${new URLSearchParams(query)}`, page.url()).href);
}

export const press = (scope, name) => scope.getByRole("button", { name, exact: true }).click();

/** Fills in fields by their labels. */
export async function enter(scope, values) {
  for (const [label, value] of Object.entries(values)) {
    await scope.getByLabel(label, { exact: true }).fill(value);
  }
}

export const section = (page, name) =>
  page.locator("section", { has: page.getByRole("heading", { name, exact: true }) });

export const headline = (page) => page.getByRole("dialog").getByRole("status");

export const DONE = "Done: in force everywhere";

export const FELL_SHORT = "In force, but read the receipt";

export const preview = (page) => page.getByRole("dialog").getByLabel("Preview");

/** Fills in the dialog that is open, confirms it, and closes its receipt. */
export async function confirm(page, verb, values, outcome = DONE) {
  const dialog = page.getByRole("dialog");
  await enter(dialog, { Reason: "Asked for by the ward", ...values });
  await press(dialog, verb);
  await expect(headline(page)).toContainText(outcome);
  await press(page, "Close");
}

/** No finding at all, serious or not, in light or in dark. */
export async function expectAccessible(page) {
  await expect(page.getByText("Loading…")).toHaveCount(0);
  for (const colorScheme of ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    const { violations } = await new AxeBuilder({ page }).setLegacyMode().analyze();
    expect(
      violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${id}: ${html}`)),
    ).toEqual([]);
  }
}

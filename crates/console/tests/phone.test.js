// The console on a phone.

import { expect, expectAccessible, press, test, visit } from "./harness.js";

test.use({ flags: "--demo --servers 2", viewport: { width: 360, height: 740 } });

const PAGES = [
  ["fleet"],
  ["directory"],
  ["stores"],
  ["store", { store: "hospital", object: "patient:17" }],
  ["check", { subject: "ana.ruiz", action: "read", resource: "chart/1004" }],
  ["suspend", { group: "group/northwind-staffing" }],
  ["audit"],
  ["administrators"],
  ["break-glass"],
  ["reviews"],
  ["resource", { name: "chart/1004" }],
  ["subject", { name: "ana.ruiz" }],
];

/** Nothing is beyond the edge, where only scrolling sideways would show it. */
async function expectToFit(page, what) {
  await expect(page.getByText("Loading…")).toHaveCount(0);
  const beyond = await page.locator("body *").evaluateAll((elements) => {
    const isBeyond = (it) => it.getBoundingClientRect().right > document.body.clientWidth;
    return elements.filter(isBeyond).map((it) => it.outerHTML.slice(0, 80));
  });
  expect.soft(beyond.slice(0, 3), what).toEqual([]);
}

test("every page, and a dialog, fits the screen", async ({ page, cluster }) => {
  await cluster.appoint("tom.okafor", { read: true, change_under: ["ward/4"] });
  for (const [name, query] of PAGES) {
    await visit(page, name, query);
    await expectToFit(page, name);
  }
  await expectAccessible(page);
  await press(page, "Grant");
  await expectToFit(page, "dialog");
});

// Takes the pictures in docs/console from the demo: `npm run screenshots`.

import { grant, whileFrozen } from "./cluster.js";
import { confirm, DONE, enter, expect, headline, press, test, visit } from "./harness.js";

/** The chart is two minutes wide. */
const CHART_MS = 120_000;

// A default lease ends before a picture of the wait can be taken.
test.use({ flags: "--demo --lease 2s" });

async function shoot(page, name, colorScheme) {
  await page.emulateMedia({ colorScheme });
  await expect(page.getByText("Loading…")).toHaveCount(0);
  await page.screenshot({ path: `../../docs/console/${name}.png` });
}

test("the fleet", async ({ page }) => {
  test.setTimeout(2 * CHART_MS);
  await page.waitForTimeout(CHART_MS);
  await expect(page.getByRole("row", { name: "Refusing" }).first()).toBeVisible({
    timeout: 30_000,
  });
  await shoot(page, "fleet", "light");
});

test("a tour", async ({ page, cluster }) => {
  await page.goto(await cluster.appoint("maria.santos", { read: true, change: true }));
  await expect(page.getByText("maria.santos")).toBeVisible();
  await visit(page, "directory", { text: "ar" });
  await shoot(page, "search", "light");
  await visit(page, "subject", { name: "ana.ruiz" });
  await press(page, "Grant");
  await confirm(page, "Grant", {
    Resource: "chart/1004",
    "Action or role": "read",
    Reason: "Second opinion, ticket 8812",
  });
  await shoot(page, "person", "dark");
  await visit(page, "check", { subject: "ana.ruiz", action: "read", resource: "chart/1004" });
  await shoot(page, "check", "light");
  await visit(page, "resource", { name: "chart/1004" });
  await press(page, "Revoke read on chart/1004 from ana.ruiz");
  await enter(page, { Reason: "No longer on the case" });
  await shoot(page, "preview", "light");
  await press(page, "Cancel");

  await visit(page, "suspend", { group: "group/northwind-staffing" });
  await enter(page, { Reason: "Contract ended, ticket HR-2291" });
  await shoot(page, "suspend-preview", "light");
  await whileFrozen(cluster.servers[6], async () => {
    await press(page, "Suspend 34 people");
    await expect(page.locator(".delays li")).toHaveText([/server-7/]);
    await shoot(page, "suspend-waiting", "light");
    await expect(headline(page)).toContainText(DONE);
    await shoot(page, "suspend-done", "dark");
  });
  await press(page, "Close");
  await visit(page, "audit");
  await shoot(page, "audit", "light");
});

test("a patient's block", async ({ page, cluster }) => {
  await page.goto(await cluster.appoint("priya.nair", { read: true, change: true }));
  await expect(page.getByText("priya.nair")).toBeVisible();
  await visit(page, "store", { store: "hospital", object: "patient:17" });
  await shoot(page, "store", "light");
  const asked = { subject: "user:grace.tanaka", action: "reader", resource: "chart:17-general" };
  await visit(page, "check", { store: "hospital", ...asked });
  await shoot(page, "blocked", "light");
  await visit(page, "subject", { name: "grace.tanaka" });
  await press(page, "Delete user:grace.tanaka blocked_by patient:17");
  await enter(page, { Reason: "The patient has withdrawn it" });
  await shoot(page, "lift-block", "light");
});

test("administrators, and an outage", async ({ page, cluster }) => {
  await cluster.appoint("tom.okafor", { read: true, change_under: ["ward/4"] });
  await cluster.appoint("okta", { provision: true });
  await visit(page, "administrators");
  await shoot(page, "administrators", "light");
  await visit(page, "fleet");
  await whileFrozen(cluster.nodes[1], () =>
    whileFrozen(cluster.nodes[2], async () => {
      await expect(page.getByText("every server is refusing checks")).toBeVisible();
      await expect(page.getByText("0 of 12", { exact: true })).toBeVisible();
      await shoot(page, "outage", "light");
    }),
  );
});

test("breaking the glass", async ({ page, cluster }) => {
  await cluster.write([grant("ana.ruiz", "break-glass:read", "chart/2004")]);
  await page.goto(await cluster.appoint("ana.ruiz", {}));
  await page.getByRole("link", { name: "Break the glass" }).click();
  for (const Reason of ["Unconscious on arrival, allergies unknown", "Covering the night shift"]) {
    await enter(page, { Resource: "chart/2004", Reason });
    await press(page, "Break the glass");
    await expect(page.getByText(DONE)).toBeVisible();
  }
  await shoot(page, "break-glass", "light");
  await page.goto(await cluster.appoint("otto.lind", { read: true }));
  await page.getByRole("link", { name: "Emergency reviews" }).click();
  await page.getByRole("row", { name: "Unconscious" }).getByRole("button").click();
  await enter(page, { "What you found": "Confirmed with the emergency department" });
  await press(page, "Mark as reviewed");
  await expect(page.getByRole("cell", { name: "Confirmed" })).toBeVisible();
  await shoot(page, "reviews", "dark");
});

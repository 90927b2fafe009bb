// Finding people and resources, changing what they hold, and asking why.

import { grant, member } from "./cluster.js";
import {
  DONE,
  enter,
  expect,
  expectAccessible,
  headline,
  press,
  section,
  test,
  visit,
} from "./harness.js";

/** Fills in the dialog that is open, confirms it, and closes its receipt. */
async function confirm(page, verb, values) {
  const dialog = page.getByRole("dialog");
  await enter(dialog, { Reason: "Asked for by the ward", ...values });
  await press(dialog, verb);
  await expect(headline(page)).toContainText(DONE);
  await press(page, "Close");
}

test("a person is found, and each thing that they may do is explained", async ({
  page,
  cluster,
}) => {
  await cluster.write([
    { op: "define_role", role: "nurse", actions: ["read"] },
    { op: "set_parent", resource: "chart/7", parent: "ward/7" },
    member("mira", "midwives"),
    grant("midwives", "nurse", "ward/7"),
  ]);
  await page.getByRole("link", { name: "People and resources" }).click();
  await enter(page, { Name: "mi" });
  await expect(section(page, "Resources")).toContainText("No name starts like that");
  await expect(section(page, "People").getByRole("link")).toHaveText(["mira"]);
  await expect(section(page, "Groups").getByRole("link")).toHaveText(["midwives"]);
  await expectAccessible(page);

  await page.getByRole("link", { name: "mira" }).click();
  await expect(section(page, "Grants held")).toContainText("midwivesnurseward/7NeverInherited");
  await expectAccessible(page);
  await page.getByRole("row", { name: "chart/7 read" }).getByText("Explain").click();
  await expect(page.getByRole("status")).toHaveText("Allowedmira may read chart/7.");
  const why = /mira is in midwives.*read is part of nurse.*chart\/7 is under ward\/7/;
  await expect(section(page, "Why")).toContainText(why);
  await expectAccessible(page);

  await enter(page, { Action: "prescribe" });
  await press(page, "Check");
  await expect(page.getByRole("status")).toContainText("Denied");
  await visit(page, "resource", { name: "chart/7" });
  await expect(section(page, "Grants that reach it")).toContainText("midwivesnurseward/7");
  await expect(section(page, "Everyone who can reach it")).toContainText("mira");
});

test("a grant, a suspension and a revocation are each in force when done", async ({
  page,
  cluster,
}) => {
  const everywhere = (answer) =>
    expect(cluster.answers("lou", "read", "lab/2")).toEqual(Array(3).fill(answer));
  await visit(page, "subject", { name: "lou" });
  await expect(page.getByText("No grants.")).toBeVisible();
  await press(page, "Grant");
  await expectAccessible(page);
  await confirm(page, "Grant", {
    Resource: "lab/2",
    "Action or role": "read",
    Expires: "2099-01-15T09:30",
  });
  everywhere("allow");
  const [{ reason, changes }] = (await cluster.api("audit?subject=lou")).entries;
  expect([reason, changes[0].expires_at]).toEqual([
    "Asked for by the ward",
    "2099-01-15T14:30:00Z",
  ]);

  for (const [verb, answer] of [
    ["Suspend", "deny"],
    ["Resume", "allow"],
  ]) {
    await press(page, verb);
    await confirm(page, verb);
    everywhere(answer);
  }
  await press(section(page, "Grants held"), "Revoke read on lab/2 from lou");
  await confirm(page, "Revoke");
  everywhere("deny");
});

test("a long list comes a page at a time", async ({ page, cluster }) => {
  await cluster.write(
    Array.from({ length: 30 }, (_, bed) => grant("porter", "move", `bed/${bed}`)),
  );
  await visit(page, "subject", { name: "porter" });
  const rows = section(page, "Everything that this allows").locator("tbody tr");
  await expect(rows).toHaveCount(25);
  await press(page, "Show more");
  await expect(rows).toHaveCount(30);
  await expect(page.getByText("Show more")).toBeHidden();
});

test("somebody can be found and suspended with the keyboard alone", async ({ page, cluster }) => {
  await cluster.write([grant("keys", "read", "lab")]);
  const reach = async (role, name) => {
    const target = page.getByRole(role, { name, exact: true });
    await expect(target).toBeVisible();
    while (!(await target.evaluate((it) => it === document.activeElement))) {
      await page.keyboard.press("Tab");
    }
    await page.keyboard.press("Enter");
  };
  await reach("link", "People and resources");
  await expect(page.getByRole("searchbox")).toBeFocused();
  await page.keyboard.type("keys");
  await expect(section(page, "Resources")).toContainText("No name starts like that");
  await reach("link", "keys");
  await reach("button", "Suspend");
  await page.keyboard.type("No mouse\n");
  await expect(page.getByRole("button", { name: "Close" })).toBeFocused();
  expect(cluster.answers("keys", "read", "lab")).not.toContain("allow");
});

// Finding people and resources, changing what they hold, and asking why.

import { grant, member } from "./cluster.js";
import {
  confirm,
  enter,
  expect,
  expectAccessible,
  press,
  section,
  test,
  visit,
} from "./harness.js";

test("a person is found, and each thing that they may do is explained", async ({
  page,
  cluster,
}) => {
  await cluster.write([
    { op: "define_role", role: "nurse", actions: ["read"] },
    { op: "set_parent", resource: "chart/7", parent: "ward/7" },
    member("midge", "midwives"),
    member("grace.Patel", "wards"),
    grant("midwives", "nurse", "ward/7"),
  ]);
  await page.getByRole("link", { name: "People and resources" }).click();
  await enter(page, { Name: "pATel" });
  await expect(section(page, "People").getByRole("link")).toHaveText(["grace.Patel"]);
  await enter(page, { Name: "mid" });
  await expect(section(page, "Resources")).toContainText("No match");
  await expect(section(page, "People").getByRole("link")).toHaveText(["midge"]);
  await expect(section(page, "Groups").getByRole("link")).toHaveText(["midwives"]);
  await expectAccessible(page);

  await page.getByRole("link", { name: "midge" }).click();
  await expect(section(page, "Grants held")).toContainText("midwivesnurseward/7NeverInherited");
  await expect(section(page, "Can reach").locator("tbody tr")).toHaveText([
    "nurseIncludes readward/7and 1 resource belowmidwives",
  ]);
  await page.getByText("List every allowed check").click();
  await expectAccessible(page);
  await page.getByRole("row", { name: "chart/7 read" }).getByText("Explain").click();
  await expect(page.getByRole("status")).toHaveText("Allowedmidge may read chart/7.");
  const why = /midge is in midwives.*read is part of nurse.*chart\/7 is under ward\/7/;
  await expect(section(page, "Path 1")).toContainText(why);
  await expectAccessible(page);

  await enter(page, { Action: "prescribe" });
  await press(page, "Check");
  await expect(page.getByRole("status")).toContainText("Denied");
  await visit(page, "resource", { name: "chart/7" });
  await expect(section(page, "Grants that reach it")).toContainText("midwivesnurseward/7");
  await expect(section(page, "Who can reach it")).toContainText("midwivesand 1 group memberward/7");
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
  await expect(section(page, "Can reach").locator("tbody tr")).toHaveText([/move.*and 22 more/]);
  await page.getByText("List every allowed check").click();
  const rows = page.locator("details tbody tr");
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
  await expect(section(page, "Resources")).toContainText("No match");
  await reach("link", "keys");
  await reach("button", "Suspend");
  await page.keyboard.type("No mouse\n");
  await expect(page.getByRole("button", { name: "Close" })).toBeFocused();
  expect(cluster.answers("keys", "read", "lab")).not.toContain("allow");
});

test("every path is shown, with who added each link and why", async ({ page, cluster }) => {
  await cluster.write(
    [member("pia", "days"), member("days", "staff"), grant("staff", "read", "lab/5")],
    "Rota",
  );
  await page.goto(await cluster.appoint("maria", { read: true, change: true }));
  await expect(page.getByText("maria")).toBeVisible();
  await visit(page, "subject", { name: "pia" });
  await press(page, "Add to a group");
  await confirm(page, "Add", { Group: "staff" });
  await visit(page, "check", { subject: "pia", action: "read", resource: "lab/5" });
  await expect(section(page, "Why")).toContainText("2 paths found");
  const links = (title) => section(page, title).locator("tbody tr");
  const held = /^staff holds read on lab\/5root.*20\d\d.*Rota$/;
  await expect(links("Path 1")).toHaveText([/^pia is in staffmaria.*by the ward$/, held]);
  await expect(links("Path 2")).toHaveText([/^pia is in daysroot/, /^days is in staffroot/, held]);
  await expect(page.getByText("There may be more paths")).toBeHidden();

  const teams = Array.from({ length: 60 }, (_, index) => `team-${index}`);
  await cluster.write(teams.flatMap((team) => [member("pia", team), member(team, "staff")]));
  await press(page, "Check");
  await expect(page.getByText("There may be more paths")).toBeVisible();
  await expect(section(page, "Why")).toContainText("50 paths found");
});

test("a history has what happened to the person's groups", async ({ page, cluster }) => {
  await cluster.write([member("hal", "icu"), member("icu", "acute")]);
  await cluster.write([grant("acute", "read", "lab/6"), grant("others", "read", "lab/6")]);
  await cluster.write([member("a colleague", "icu")]);
  await cluster.write([{ op: "suspend", subject: "icu" }]);
  await visit(page, "subject", { name: "hal" });
  await page.getByRole("link", { name: "History" }).click();
  const lines = page.locator("tbody li");
  await expect(lines).toHaveText([
    "Suspend icu",
    "Grant read on lab/6 to acute",
    "Add hal to icu",
    "Add icu to acute",
  ]);
  await page.getByRole("checkbox").uncheck();
  await press(page, "Filter");
  await expect(lines).toHaveText(["Add hal to icu"]);
});

test("the node prepares for searches before anybody has opened that page", async ({ page }) => {
  const warmed = page.waitForResponse(
    (reply) => /names\?kind=subject/.test(reply.url()) && reply.ok(),
  );
  await page.mouse.move(300, 300);
  await warmed;
});

test("people are found and shown by their display names", async ({ page, cluster }) => {
  const user = { userName: "e40417", displayName: 'Zoë "Zo" Ångström' };
  await cluster.api("../scim/v2/Users", user);
  await cluster.write([grant("e40417", "read", "chart/40")]);
  const shown = `${user.displayName} (e40417)`;
  await visit(page, "directory", { text: "åNGS" });
  await expect(section(page, "People").getByRole("link")).toHaveText([shown]);
  await page.getByRole("link", { name: shown }).click();
  await expect(page.getByRole("heading", { level: 1 })).toHaveText(shown);
  await visit(page, "resource", { name: "chart/40" });
  await expect(section(page, "Grants that reach it")).toContainText(shown);
  await visit(page, "audit", { resource: "chart/40" });
  await expect(page.getByRole("link", { name: shown })).toBeVisible();
  await expect(page.locator("time").first()).toHaveText(/GMT-[45]$/);
  await expect(page.getByText("in the time zone America/New_York")).toBeVisible();
  await visit(page, "check");
  await page.locator('[data-kind="subject"]').fill("zoë");
  await expect(page.locator('option[value="e40417"]')).toHaveAttribute("label", user.displayName);
});

// The audit trail, its filters and its export.

import { readFileSync } from "node:fs";
import { grant } from "./cluster.js";
import { enter, expect, expectAccessible, press, test, visit } from "./harness.js";

test("the trail is filtered, and exported whole with its formulas disarmed", async ({
  page,
  cluster,
}) => {
  await cluster.appoint("auditor", { read: true, change_under: ["ward/9"] });
  await cluster.write(
    [1, 2, 3, 4, 5].map((bed) => grant("tess", "read", `cot/${bed}`)),
    '=SUM(1,"2")',
  );
  await cluster.write([grant("somebody else", "read", "cot/1")]);
  await cluster.write([{ op: "revoke_all", subject: "tess" }], "Left");
  await visit(page, "audit");
  const appointment = "Appoint auditor (outside the directory) to read, change under ward/9";
  await expect(page.getByText(appointment)).toBeVisible();
  await expectAccessible(page);

  await enter(page, { "Person or group": "tess" });
  await press(page, "Filter");
  const rows = [
    /Revoke everything from tess.*Left/,
    /Grant read on cot\/1 to tess.*2 other changes/,
  ];
  await expect(page.locator("tbody tr")).toHaveText(rows);

  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Export CSV")]);
  const [header, ...records] = readFileSync(await download.path(), "utf8")
    .trimEnd()
    .split("\r\n");
  expect(header).toBe(
    "position,time,in_force_by,actor,id,reason,outcome,what,hash,api_token,issued_by",
  );
  expect(records[0]).toContain(
    `,"'=SUM(1,""2"")",applied,"Grant ""read"" on ""cot/1"" to ""tess""",`,
  );
  expect(records.filter((record) => record.includes("Removed grant"))).toHaveLength(5);
  expect(records).toHaveLength(11);

  await enter(page, { Until: "2001-01-01T00:00" });
  await press(page, "Filter");
  await expect(page.getByText("No entry matches.")).toBeVisible();
});

test("the trail shows an amendment of the histories", async ({ page, cluster }) => {
  await cluster.write([grant("amos", "read", "crib/9")]);
  // A real one would stay with the cluster that the other tests share.
  await page.route("**/v1/audit?*", async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    const amendment = { changes: [], administration: { amend: { replaces: ["00c0ffee"] } } };
    json.entries = [{ ...json.entries[0], ...amendment }];
    await route.fulfill({ response, json });
  });
  await visit(page, "audit");
  await expect(page.getByText("Replace the histories 00c0ffee")).toBeVisible();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the CSV names each tuple's store, and counts the effects left out", async ({
  page,
  cluster,
}) => {
  await cluster.write([grant("abel", "read", "crib/8")]);
  // Real effects are left out only beyond 128 MiB.
  await page.route("**/v1/audit?*", async (route) => {
    const response = await route.fetch();
    const names = ["abel", "01J0:patient#treats@user", "patient/1"];
    const done = { effects: [{ added: false, fact: "tuple", names }], effects_omitted: 7 };
    const json = await response.json();
    const entries = [{ ...json.entries[0], ...done }];
    await route.fulfill({ response, json: { ...json, entries, next: undefined } });
  });
  await visit(page, "audit");
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Export CSV")]);
  const saved = readFileSync(await download.path(), "utf8");
  expect(saved).toContain('Removed tuple: ""user:abel"" ""treats"" ""patient:1"" in ""01J0""');
  expect(saved).toContain("And 7 more effects");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

// Each kind of change, with its preview and its receipt.

import { grant, member } from "./cluster.js";
import {
  confirm,
  enter,
  expect,
  expectAccessible,
  FELL_SHORT,
  headline,
  press,
  preview,
  test,
  visit,
} from "./harness.js";

const thrice = (answer) => Array(3).fill(answer);

test("a revocation that leaves the access says so, before and after", async ({ page, cluster }) => {
  await cluster.write([
    grant("rex", "read", "lab/1"),
    member("rex", "temps"),
    grant("temps", "read", "lab/1"),
  ]);
  await visit(page, "subject", { name: "rex" });
  await press(page, "Revoke read on lab/1 from rex");
  const path = "rex may still read lab/1: is in temps, which holds read on lab/1";
  await expect(preview(page)).toContainText(`Access would remain${path}`);
  await expectAccessible(page);
  expect((await cluster.api("profile?kind=subject&name=rex")).grants.total).toBe(2);
  await enter(page, { Reason: "Left" });
  await press(page.getByRole("dialog"), "Revoke");
  await expect(headline(page)).toContainText(FELL_SHORT);
  await expect(page.getByRole("dialog")).toContainText(`Access remains${path}`);
  await press(page, "Close");

  await press(page, "Remove rex from temps");
  await expect(preview(page)).toContainText("The group gave:read on lab/1");
  await confirm(page, "Remove");
  expect(cluster.answers("rex", "read", "lab/1")).toEqual(thrice("deny"));
});

test("a removal that ends a lock-out has to be insisted on", async ({ page, cluster }) => {
  const join = { op: "join", subject: "pat", group: "agency" };
  await cluster.write([grant("pat", "read", "lab/9"), join, { op: "suspend", subject: "agency" }]);
  await visit(page, "subject", { name: "pat" });
  await press(page, "Remove pat from agency");
  await expect(preview(page)).toContainText("would be let back in");
  await enter(page, { Reason: "Hired" });
  await press(page.getByRole("dialog"), "Remove");
  await expect(page.getByRole("dialog")).toContainText(/Not applied.*would be let back in/);
  await expectAccessible(page);
  expect(cluster.answers("pat", "read", "lab/9")).toEqual(thrice("deny"));
  await press(page, "Go ahead anyway");
  await expect(headline(page)).toContainText(FELL_SHORT);
  await expect(page.getByRole("dialog")).toContainText("pat is no longer locked out by agency");
  expect(cluster.answers("pat", "read", "lab/9")).toEqual(thrice("allow"));
});

test("a change that somebody else has made already changes nothing", async ({ page, cluster }) => {
  const held = grant("sam", "read", "lab/2");
  await cluster.write([held]);
  await visit(page, "subject", { name: "sam" });
  await press(page, "Expiry of read on lab/2 for sam");
  await confirm(page, "Save", { Expires: "2099-01-15T09:30" });
  await expect(page.getByRole("row", { name: "15 Jan 2099" })).toBeVisible();

  await cluster.write([{ ...held, op: "revoke" }]);
  await press(page, "Revoke read on lab/2 from sam");
  await expect(preview(page)).toContainText("Nothing would change");
  await press(page, "Cancel");
  await press(page, "Expiry of read on lab/2 for sam");
  await enter(page, { Reason: "Staying on" });
  await press(page, "Save");
  await expect(headline(page)).toContainText("Not applied");
  expect(cluster.answers("sam", "read", "lab/2")).toEqual(thrice("deny"));
});

test("a role and a parent are made and unmade", async ({ page, cluster }) => {
  const answers = () => cluster.answers("una", "weigh", "cot/3");
  await cluster.write([grant("una", "midwife", "nursery")]);
  await visit(page, "directory");
  await press(page, "New role");
  await confirm(page, "Save", { Role: "midwife", Actions: "weigh\nwash" });
  await visit(page, "resource", { name: "cot/3" });
  await press(page, "Add a parent");
  await enter(page.getByRole("dialog"), { Parent: "nurser" });
  await expect(preview(page)).toContainText("nurser is a new name");
  await enter(page.getByRole("dialog"), { Parent: "nursery" });
  await expect(preview(page)).toContainText("midwife for una1 change would take effect");
  expect(answers()).toEqual(thrice("deny"));
  await confirm(page, "Add");
  expect(answers()).toEqual(thrice("allow"));

  await page.getByRole("link", { name: "midwife" }).click();
  await press(page, "Edit");
  await enter(page, { Actions: "wash\nfeed" });
  await expect(preview(page)).toContainText("gain feedIts holders lose weigh");
  await expectAccessible(page);
  // No receipt verifies a role that loses an action.
  await confirm(page, "Save", {}, FELL_SHORT);
  expect(answers()).toEqual(thrice("deny"));

  await visit(page, "resource", { name: "nursery" });
  await press(page, "Remove cot/3 from nursery");
  await confirm(page, "Remove");
  expect(cluster.answers("una", "wash", "cot/3")).toEqual(thrice("deny"));
});

test("an administrator is appointed, given a token, and dismissed", async ({ page, cluster }) => {
  await page.getByRole("link", { name: "Administrators" }).click();
  await press(page, "Appoint");
  await enter(page, { Name: "vera", "Change under": "ward/4" });
  await page.getByLabel("Operate").check();
  await expect(preview(page)).toContainText("vera gains: Operate, Change under ward/4.");
  await page.getByLabel("Outside the directory").check();
  await expect(preview(page)).toContainText("vera is outside the directory.");
  await expectAccessible(page);
  await confirm(page, "Appoint");
  await expect(page.getByRole("row", { name: /vera/ })).toContainText("Is outside the directory");

  await press(page, "Issue token to vera");
  const soon = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 16);
  await enter(page, { Expires: soon, Reason: "On call" });
  await press(page, "Issue");
  const token = await page.getByRole("textbox", { name: /^Token \d+/ }).inputValue();
  await press(page, "Close");
  const asVera = (path, body) =>
    fetch(`${cluster.nodes[2].url}/v1/${path}`, {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${token}` },
      body: JSON.stringify(body),
    });
  expect((await asVera("names?kind=subject&contains=a")).status, "search needs `read`").toBe(403);
  await cluster.administer({ appoint: { name: "robot", rights: {} } });
  const { id } = await (
    await asVera("tokens", { name: "robot", expires_at: `${soon}:00Z` })
  ).json();

  await page.reload();
  await press(page, "Edit the rights of vera");
  await page.getByLabel("Read").check();
  await confirm(page, "Save");
  expect((await asVera("names?kind=subject&contains=a")).status).toBe(200);
  await expectAccessible(page);
  await press(page, "Dismiss vera");
  await expect(preview(page)).toContainText(`stop workingToken ${id} of robot`);
  await confirm(page, "Dismiss");
  expect((await asVera("whoami")).status).toBe(401);
});

test("revoking a token names and ends those that were issued with it", async ({
  page,
  cluster,
}) => {
  const leaked = (await cluster.appoint("mara", { operate: true })).split("#token=")[1];
  const issued = await fetch(`${cluster.nodes[1].url}/v1/tokens`, {
    method: "POST",
    headers: { authorization: `Bearer ${leaked}` },
    body: JSON.stringify({ name: "mara", expires_at: new Date(Date.now() + 3_600_000) }),
  });
  const { id } = await issued.json();
  await visit(page, "administrators");
  await press(page, `Revoke token ${leaked.split("_")[1]}`);
  await expect(preview(page)).toContainText(`issued with itToken ${id} of mara`);
  await confirm(page, "Revoke");
  const { administrators } = await cluster.api("administrators");
  expect(administrators.find(({ name }) => name === "mara").tokens).toEqual([]);
});

test("an edit on a page that is out of date appoints nobody again", async ({ page, cluster }) => {
  await cluster.administer({ appoint: { name: "stella", rights: { read: true, operate: true } } });
  await visit(page, "administrators");
  await press(page, "Edit the rights of stella");
  await cluster.administer({ dismiss: { name: "stella" } });
  await page.getByLabel("Operate").uncheck();
  await confirm(page, "Save", {}, "Not applied");
  const { administrators } = await cluster.api("administrators");
  expect(administrators.map(({ name }) => name)).not.toContain("stella");
});

test("a write that is sent again says how old it is", async ({ page }) => {
  const ages = [];
  await page.route("**/v1/changes/follow", (route) => {
    ages.push(Number(route.request().headers()["inforce-age"]));
    return ages.length < 3 ? route.abort() : route.continue();
  });
  await visit(page, "subject", { name: "agnes" });
  await press(page, "Grant");
  await confirm(page, "Grant", { Resource: "lab/9", "Action or role": "read" });
  // The console pauses for 1 s after each of the two attempts that failed.
  expect(ages[2]).toBeGreaterThan(ages[0]);
});

// Stores: their rules, their tuples, and above all their blocks.

import { readFileSync } from "node:fs";
import { member } from "./cluster.js";
import {
  confirm,
  enter,
  expect,
  expectAccessible,
  FELL_SHORT,
  headline,
  press,
  preview,
  section,
  test,
  visit,
} from "./harness.js";

/** The demo's. */
const MODEL = new URL("../../cli/src/commands/up/model.json", import.meta.url);

const thrice = (answer) => Array(3).fill(answer);
const rows = (page, title) => section(page, title).locator("tbody tr");

/** Makes a store in which `nurse` is a clinician who treats `patient:1`. Resolves to its writer. */
async function ward(cluster, store, nurse) {
  await cluster.write([{ op: "create_store", name: store }]);
  await cluster.write([{ op: "write_model", store, definition: JSON.parse(readFileSync(MODEL)) }]);
  const tuple = (text, more) => {
    const [user, relation, object] = text.split(" ");
    return { op: "write_tuple", store, user, relation, object, ...more };
  };
  const write = (texts, more) => cluster.write(texts.map((text) => tuple(text, more)));
  await write([
    `user:${nurse} member group:${store}`,
    `group:${store}#member clinician hospital:h`,
    "hospital:h hospital patient:1",
    `user:${nurse} treats patient:1`,
  ]);
  return write;
}

/** Binds a ward's groups to the directory, which needs the store's own membership gone. */
async function bind(cluster, store, nurse) {
  const tuple = { user: `user:${nurse}`, relation: "member", object: `group:${store}` };
  await cluster.write([{ op: "delete_tuple", store, ...tuple }]);
  await follow(cluster, store);
}

/** Returns once the memberships are copied. Until then, a removal in the store is unverified. */
async function follow(cluster, store) {
  await cluster.write([{ op: "bind_groups", store, relation: "member" }]);
  const groups = async () => (await cluster.api(`stores?store=${store}`)).stores[0].groups;
  await expect.poll(async () => Boolean((await groups()).is_copying)).toBe(false);
}

test("a store shows its rules in words, and its tuples page by page", async ({ page, cluster }) => {
  const write = await ward(cluster, "east", "eva");
  await write(Array.from({ length: 30 }, (_, bed) => `user:eva treats patient:bed-${bed}`));
  await page.getByRole("link", { name: "Stores" }).click();
  await expectAccessible(page);
  await page.getByRole("link", { name: "east" }).click();
  await expect(section(page, "Rules")).toContainText(
    "reader(they have treats and they have clinician on its hospital) but not if they have blocked_by",
  );
  await expect(rows(page, "Tuples")).toHaveCount(25);
  await expectAccessible(page);
  await press(page, "Show more");
  await expect(rows(page, "Tuples")).toHaveCount(34);

  await enter(page, { "Only those on the object": "patient:1" });
  await press(page, "Filter");
  await expect(rows(page, "Tuples")).toHaveText([/^hospital:hhospital/, /^user:evatreats/]);
  await expect(rows(page, "Rules")).toHaveText(Array(4).fill(/^patient/));
  await visit(page, "store", { store: "east", object: "no type" });
  await expect(page.getByRole("alert")).toContainText("object");
});

test("a block is added and explained, and lifting it says so", async ({ page, cluster }) => {
  const write = await ward(cluster, "west", "wes");
  // More than a person's page has room for.
  await write(Array.from({ length: 120 }, (_, bed) => `user:wes treats patient:cot-${bed}`));
  const reads = () => cluster.answers("user:wes", "reader", "patient:1", "west");
  await visit(page, "store", { store: "west", object: "patient:1" });
  await press(page, "Add a tuple");
  await enter(page.getByRole("dialog"), { User: "user:wess", Relation: "blocked" });
  await expect(preview(page)).toContainText(/wess is a new name.*does not define this relation/);
  const untilThen = { User: "user:wes", Relation: "blocked_by", Expires: "2099-01-15T09:30" };
  await confirm(page, "Add", untilThen, FELL_SHORT);
  await expect(page.getByRole("row", { name: "Block patient:1 15 Jan 2099" })).toBeVisible();
  expect(reads()).toEqual(thrice("deny"));

  await page.getByRole("link", { name: "History" }).click();
  await expect(page.locator("tbody tr").first()).toContainText("Add user:wes blocked_by patient:1");
  await page.goBack();

  await page.getByRole("main").getByRole("link", { name: "Try a check" }).click();
  await enter(page, { User: "user:wes", Relation: "reader" });
  await press(page, "Check");
  await expect(page.getByRole("status")).toContainText("Denied");
  await expect(section(page, "Why")).toContainText("user:wes blocked_by patient:1 until 15 Jan");
  await expectAccessible(page);

  await section(page, "Why").getByRole("link", { name: "user:wes" }).click();
  await expect(rows(page, "Tuples in west").first()).toContainText("blocked_by Block");
  await expect(page.getByText("100 of 123 tuples are shown")).toBeVisible();
  await press(page, "Delete user:wes blocked_by patient:1");
  await expect(preview(page).locator(".bad")).toContainText(
    "This would lift a blockuser:wes would have reader on patient:1",
  );
  await expectAccessible(page);
  expect(reads()).toEqual(thrice("deny"));
  await enter(page, { Reason: "Withdrawn" });
  await press(page, "Lift");
  await expect(headline(page)).toContainText(FELL_SHORT);
  await expect(page.getByRole("dialog").locator(".bad")).toContainText("A block was lifted");
  expect(reads()).toEqual(thrice("allow"));
});

test("a receipt says when a tuple's access remains, or is still denied", async ({
  page,
  cluster,
}) => {
  const write = await ward(cluster, "north", "nia");
  await write(["group:north#member treats patient:1", "user:nia blocked_by patient:2"]);
  await visit(page, "subject", { name: "nia" });
  await press(page, "Delete user:nia treats patient:1");
  await expect(preview(page)).toContainText(/Access would remain.*group:north#member treats/);
  await press(page, "Cancel");

  await press(page, "Add a tuple");
  await enter(page, { Relation: "treats", Object: "patient:3" });
  await expect(preview(page)).toContainText(
    /no tuples yet.*Still denied.*lacks reader on patient:3.*No tuple gives/,
  );
  await write(["hospital:h hospital patient:2"]);
  await enter(page, { Object: "patient:2" });
  await expect(preview(page)).toContainText(/Still denied.*user:nia blocked_by patient:2/);
});

test("a tuple that follows the directory is changed there", async ({ page, cluster }) => {
  await ward(cluster, "wing", "win");
  await bind(cluster, "wing", "win");
  const groups = [member("win", "group/day"), member("group/day", "group/all")];
  await cluster.write([...groups, member("win", "group/all")]);
  await visit(page, "subject", { name: "win" });
  const tuple = page.getByRole("row", { name: "user:win member group:all" });
  await expect(tuple).toContainText("Follows the directory");
  await press(page, "Remove win from group/all");
  await expect(preview(page)).toContainText("Access would remain");
});

test("a check gives a proof, what is lacking, or the suspension", async ({ page, cluster }) => {
  await ward(cluster, "south", "sue");
  await visit(page, "check");
  await page.getByLabel("Ask").selectOption("south");
  await enter(page, { User: "user:sue", Relation: "reader", Object: "patient:1" });
  await press(page, "Check");
  await expect(section(page, "Why").getByRole("listitem")).toHaveCount(4);
  await expect(page.getByRole("status")).toContainText("user:sue has reader on patient:1");
  await enter(page, { Object: "patient:9" });
  await press(page, "Check");
  await expect(section(page, "Why")).toContainText("Lackstreats on patient:9");

  await cluster.write([member("sue", "southern")]);
  await visit(page, "suspend", { group: "southern" });
  await expect(page.getByText("tuples and blocks are kept")).toBeVisible();
  await cluster.write([{ op: "suspend", subject: "southern" }]);
  await page.goBack();
  await expect(section(page, "Why")).toContainText(/southern is suspended.*sue is in southern/);
});

test("a condition is spelled out, and a check takes its context", async ({ page, cluster }) => {
  const [store, condition] = ["gate", "by_day"];
  const admitted = { directly_related_user_types: [{ type: "user", condition }] };
  const door = {
    type: "door",
    relations: { opens: { this: {} } },
    metadata: { relations: { opens: admitted } },
  };
  const parameters = { hour: { type_name: "TYPE_NAME_INT" } };
  const definition = {
    schema_version: "1.1",
    type_definitions: [{ type: "user" }, door],
    conditions: { [condition]: { name: condition, expression: "hour < 18", parameters } },
  };
  await cluster.write([{ op: "create_store", name: store }]);
  await cluster.write([{ op: "write_model", store, definition }]);
  const tuple = { user: "user:gus", relation: "opens", object: "door:1" };
  await cluster.write([{ op: "write_tuple", store, ...tuple, condition: { name: condition } }]);
  await visit(page, "store", { store });
  await expect(section(page, "Rules")).toContainText(/while by_day holds.*holds if hour < 18/);
  await expect(rows(page, "Tuples")).toHaveText([/opensIf by_day/]);
  await visit(page, "check", { store, subject: "user:gus", action: "opens", resource: "door:1" });
  await expect(page.getByRole("alert")).toContainText("hour");
  await enter(page, { "Context, if any": '{"hour": 9}' });
  await press(page, "Check");
  await expect(section(page, "Why")).toContainText("user:gus opens door:1 if by_day");
});

test("a check takes the link that it asks for", async ({ page, cluster }) => {
  const store = "rows";
  const owner = { directly_related_user_types: [{ type: "user" }] };
  const note = {
    type: "note",
    relations: { owner: { this: {} } },
    metadata: { relations: { owner } },
  };
  const definition = { schema_version: "1.1", type_definitions: [{ type: "user" }, note] };
  await cluster.write([{ op: "create_store", name: store }]);
  await cluster.write([{ op: "write_model", store, definition }]);
  await cluster.write([{ op: "supply", store, relation: "note#owner" }]);
  await visit(page, "check", { store, subject: "user:ivy", action: "owner", resource: "note:1" });
  await expect(page.getByRole("alert")).toContainText("give its link");
  await enter(page, { "Links, if any": "owner=user:ivy" });
  await press(page, "Check");
  await expect(section(page, "Why")).toContainText("user:ivy owner note:1");
});

test("the trail tells of stores, models, tuples and their expiry", async ({ page, cluster }) => {
  const write = await ward(cluster, "annex", "abe");
  await bind(cluster, "annex", "abe");
  await cluster.write([{ op: "bind_groups", store: "annex" }]);
  const soon = { expires_at: new Date(Date.now() + 2_000) };
  await write(["group:a/b#member treats patient:1", "user:* sensitive chart:1"], soon);
  const listed = async () => (await cluster.api("tuples?store=annex")).tuples.length;
  await expect.poll(listed).toBe(3);
  await cluster.write([{ op: "delete_store", store: "annex" }]);
  await visit(page, "audit");
  for (const line of [
    "Create the store annex",
    "Write a new model for annex",
    "Add user:abe member group:annex in annex",
    "Follow the directory's groups as member in annex",
    "Stop following the directory's groups in annex",
    "Removed tuple: group:a/b#member treats patient:1",
    "Removed tuple: user:* sensitive chart:1",
    "Delete the store annex",
  ]) {
    await expect(page.getByRole("listitem").filter({ hasText: line })).toHaveCount(1);
  }
  await expectAccessible(page);
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Export CSV")]);
  expect(readFileSync(await download.path(), "utf8")).toContain(
    'Add ""user:abe"" ""treats"" ""patient:1"" in ""annex""',
  );
});

test("an auditor sees tuples, and is offered no change to them", async ({ page, cluster }) => {
  await ward(cluster, "attic", "ada");
  await page.goto(await cluster.appoint("inspector", { read: true, change_under: ["ward/1"] }));
  await expect(page.getByText("inspector")).toBeVisible();
  await visit(page, "store", { store: "attic" });
  await expect(rows(page, "Tuples")).toHaveCount(4);
  await expect(page.getByRole("main").getByRole("button")).toHaveText(["Filter"]);
});

test("an owner works in their own store, and is shown no other", async ({ page, cluster }) => {
  await ward(cluster, "kiosk", "kim");
  await ward(cluster, "vault", "val");
  await page.goto(await cluster.appoint("kiosk-team", { own_stores: ["kiosk"] }));
  await expect(page.getByText("kiosk-team")).toBeVisible();
  const menu = page.getByRole("navigation").getByRole("link");
  await expect(menu).toHaveText(["Stores", "Try a check", "Audit trail", "Break the glass"]);
  await expect(page.locator("tbody tr")).toHaveText([/^kiosk/]);
  await page.getByRole("link", { name: "kiosk" }).click();
  await press(page, "Add a tuple");
  await confirm(page, "Add", { User: "user:kim", Relation: "blocked_by", Object: "patient:1" });
  expect(cluster.answers("user:kim", "reader", "patient:1", "kiosk")).toEqual(thrice("deny"));

  await menu.getByText("Try a check").click();
  await enter(page, { User: "user:kim", Relation: "reader", Object: "patient:1" });
  await press(page, "Check");
  await expect(section(page, "Why")).toContainText("user:kim blocked_by patient:1");
  await menu.getByText("Audit trail").click();
  await expect(page.locator("tbody tr")).toHaveText(Array(4).fill(/kiosk/));
  await expectAccessible(page);
});

test("previews, profiles and the trail cover what tuples give", async ({ page, cluster }) => {
  const write = await ward(cluster, "cove", "cora");
  await write(["group:cove#member clinician hospital:annex", "user:cleo member group:cove-team"]);
  const addToGroup = async () => {
    await visit(page, "subject", { name: "cleo" });
    await press(page, "Add to a group");
    await enter(page.getByRole("dialog"), { Group: "group/cove" });
  };
  await addToGroup();
  await expect(preview(page)).toContainText("The store cove has tuples of it, but keeps its own");
  await press(page, "Cancel");

  await visit(page, "suspend", { group: "group:cove-team" });
  await expect(page.getByText("Members that only a store knows will not be")).toBeVisible();
  await visit(page, "suspend", { group: "user:cora" });
  await expect(page.locator(".impact")).toContainText(/Tuples2.*patient\/1/);
  await expectAccessible(page);

  await visit(page, "resource", { name: "patient/1" });
  await expect(section(page, "Who can reach it in stores")).toContainText(
    "user:corareaderuser:cora has this in cove",
  );
  await visit(page, "subject", { name: "user:cora" });
  await expect(page.getByText("Also spelled cora")).toBeVisible();
  await expect(section(page, "Can reach in stores")).toContainText("patient:1reader");
  await expectAccessible(page);

  await visit(page, "check", { subject: "cora", action: "reader", resource: "patient/1" });
  await expect(page.getByText("Only the grants were asked")).toBeVisible();
  await visit(page, "audit", { subject: "user:cora", resource: "patient:1" });
  await expect(page.getByText("user:cora also covers cora")).toBeVisible();
  await expect(page.locator("tbody")).toContainText("user:cora treats patient:1");

  await cluster.write([
    {
      op: "delete_tuple",
      store: "cove",
      user: "user:cora",
      relation: "member",
      object: "group:cove",
    },
    {
      op: "delete_tuple",
      store: "cove",
      user: "user:cleo",
      relation: "member",
      object: "group:cove-team",
    },
  ]);
  await follow(cluster, "cove");
  await addToGroup();
  await expect(preview(page)).toContainText(/The group gives, in the store cove.*hospital:annex/);
  await expect(preview(page)).not.toContainText(/gives nothing|new name/);
  await expectAccessible(page);
  await cluster.write([{ op: "bind_groups", store: "cove" }]);
});

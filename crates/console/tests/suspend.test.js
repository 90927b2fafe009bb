// Suspending a firm, and the promise of every write's dialog: never a false success or a false failure.

import { grant, LEASES_ARE_FIXED, member, whileFrozen } from "./cluster.js";
import {
  DONE,
  enter,
  expect,
  expectAccessible,
  FELL_SHORT,
  headline,
  press,
  test,
  visit,
} from "./harness.js";

const FOLLOW = "**/v1/changes/follow";

/** Hires a firm of two, and stops just short of confirming its suspension. */
async function prepare(page, cluster, firm) {
  const [ana, bo, nights] = ["ana", "bo", "nights"].map((name) => `${firm}/${name}`);
  const teams = [member(ana, firm), member(bo, nights), member(nights, firm)];
  await cluster.write([...teams, grant(bo, "read", "ward/1"), grant(firm, "read", "ward/2")]);
  await visit(page, "suspend");
  await enter(page, { "The firm's group": firm });
  await press(page, "Preview");
  await enter(page, { Reason: "Contract ended" });
  return {
    confirm: () => press(page, "Suspend 2 people"),
    answers: () => cluster.answers(bo, "read", "ward/1"),
    suspensions: async () => {
      const { entries } = await cluster.api(`audit?subject=${firm}`);
      return entries.filter(({ changes }) => changes[0].op === "suspend").length;
    },
  };
}

/** Resolves to a function that gives each text that the dialog has had, however briefly. */
async function recordDialog(page) {
  const texts = await page.evaluateHandle(() => {
    const texts = [];
    const note = () => texts.push(document.querySelector("dialog")?.textContent ?? "");
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
    return texts;
  });
  return () => texts.jsonValue();
}

test("with a server frozen, it names the server and is done only when that refuses", async ({
  page,
  cluster,
}) => {
  const firm = await prepare(page, cluster, "frozen");
  await expect(page.locator(".figure")).toHaveText(["2", "2", "2", "2"]);
  await expect(page.getByRole("link", { name: "frozen/bo" })).toBeVisible();
  await expectAccessible(page);
  expect(firm.answers()).toEqual(["allow", "allow", "allow"]);

  const texts = await recordDialog(page);
  await whileFrozen(cluster.servers[2], async () => {
    await firm.confirm();
    await page.waitForFunction(() => document.querySelector("dialog").textContent.includes("Done"));
    expect(firm.answers()).toEqual(["deny", "deny", "refused"]);
  });
  // An adaptive lease has usually run out before the browser sends the write.
  if (LEASES_ARE_FIXED) {
    const waiting =
      /not yet in force.*2 of 3 servers confirmed.*Waiting for server-3(.+) of lease left/;
    const timesLeft = (await texts()).flatMap((text) => text.match(waiting)?.[1] ?? []);
    expect(new Set(timesLeft).size, "the lease counts down").toBeGreaterThan(1);
    await expect(page.getByRole("dialog")).toContainText(
      /Waited for server-3 behind the relay in node-\d.*s waiting for servers/,
    );
  }
  await expect(page.getByRole("dialog").getByRole("definition")).toHaveText(["2", "1", /\d m?s/]);
  await expectAccessible(page);
  await press(page, "Close");
  await expect(page.getByText("frozen is suspended")).toBeVisible();
});

test("a misspelling in an uploaded list is reported, and holds up nobody else", async ({
  page,
  cluster,
}) => {
  await cluster.write(["list-ana", "Bo, Jr", "list-cy"].map((name) => grant(name, "read", "lab")));
  await visit(page, "suspend");
  const buffer = Buffer.from('\ufeffsubject\r\nlist-ana\r\n"Bo, Jr"\r\n\r\nlist-cy \r\nlist-ana');
  await page
    .getByLabel("A list")
    .setInputFiles({ name: "leavers.csv", mimeType: "text/csv", buffer });
  await expect(page.locator(".notice")).toContainText(/1 name is not known.*list-cyU\+0020/);
  await enter(page, { Reason: "Leavers" });
  await press(page, "Suspend 2 people");
  const first = (name) => cluster.answers(name, "read", "lab")[0];
  await expect(headline(page)).toContainText(FELL_SHORT);
  await expect(page.getByRole("dialog")).toContainText(
    /Reached nobody.*list-cy.*2 people locked out/,
  );
  expect(["list-ana", "Bo, Jr", "list-cy"].map(first)).toEqual(["deny", "deny", "allow"]);
});

test("when its node dies after the commit, the outcome is unknown until a retry", async ({
  page,
  cluster,
}) => {
  test.skip(!LEASES_ARE_FIXED, "only a long lease holds the write until its node is killed");
  const firm = await prepare(page, cluster, "killed");
  const ids = [];
  page.on("request", (it) => it.url().endsWith("/follow") && ids.push(it.postDataJSON().id));
  await whileFrozen(cluster.servers[2], async () => {
    await firm.confirm();
    await page.waitForFunction(() =>
      /Waiting for/.test(document.querySelector("dialog").textContent),
    );
    process.kill(cluster.nodes[0].pid, "SIGKILL");
  });
  await expect(headline(page)).toContainText("Outcome unknown");
  await expectAccessible(page);
  cluster.restart(cluster.nodes[0]);
  await expect(headline(page)).toContainText(DONE);
  expect(firm.answers()).not.toContain("allow");
  expect(ids.length).toBeGreaterThan(1);
  expect(new Set(ids).size).toBe(1);
  expect(await firm.suspensions()).toBe(1);
});

test("a stream that just ends, a proxy's error and a busy node are no outcome", async ({
  page,
  cluster,
}) => {
  const firm = await prepare(page, cluster, "cut");
  const busy = { type: "unavailable", title: "Unavailable", detail: "", outcome: "not_applied" };
  const replies = [
    { status: 503, contentType: "application/problem+json", body: JSON.stringify(busy) },
    { status: 200, body: '{"stage":"committing"}\n{"stage":"in_force"' },
    { status: 502, body: "Bad gateway" },
  ];
  await page.route(FOLLOW, (route) => route.fulfill(replies.shift()), { times: replies.length });
  const texts = await recordDialog(page);
  await firm.confirm();
  await expect(headline(page)).toContainText(DONE);
  expect(await firm.suspensions()).toBe(1);
  expect((await texts()).join()).not.toContain("Not applied");
});

test("a reload resumes a write whose reply was lost, and does not apply it again", async ({
  page,
  cluster,
}) => {
  const firm = await prepare(page, cluster, "reloaded");
  await page.route(FOLLOW, (route) => route.fetch().then(() => route.abort()));
  await firm.confirm();
  await expect(headline(page)).toContainText("Outcome unknown");
  await page.reload();
  await expect(headline(page)).toContainText("Outcome unknown");
  await page.unrouteAll({ behavior: "wait" });
  await expect(headline(page)).toContainText(DONE);
  expect(await firm.suspensions()).toBe(1);
});

test("a refusal is a failure only if no earlier attempt can have applied", async ({
  page,
  cluster,
}) => {
  await page.goto(await cluster.appoint("leaver", { read: true, change: true }));
  await expect(page.getByText("leaver")).toBeVisible();
  const firm = await prepare(page, cluster, "refused");
  const applyAndDismiss = async (route) => {
    await route.fetch();
    await cluster.administer({ dismiss: { name: "leaver" } });
    await route.abort();
  };
  await page.route(FOLLOW, applyAndDismiss, { times: 1 });
  await firm.confirm();
  await expect(headline(page)).toContainText("It may have applied");
  expect(await firm.suspensions()).toBe(1);
  await press(page, "Close");
  await firm.confirm();
  await expect(headline(page)).toContainText("Not applied");
});

for (const [loss, change] of Object.entries({
  dismissed: { dismiss: { name: "dismissed" } },
  demoted: { appoint: { name: "demoted", rights: { read: true } } },
})) {
  test(`one who is ${loss} as the browser resends is not told that nothing changed`, async ({
    page,
    cluster,
  }) => {
    await page.goto(await cluster.appoint(loss, { read: true, change: true }));
    await expect(page.getByText(loss)).toBeVisible();
    const firm = await prepare(page, cluster, `resent-${loss}`);
    const sendTwice = async (route) => {
      await route.fetch();
      await cluster.administer(change);
      await route.continue();
    };
    await page.route(FOLLOW, sendTwice, { times: 1 });
    await firm.confirm();
    await expect(headline(page)).toContainText(/It may have applied|Done/);
    expect(await firm.suspensions()).toBe(1);
    await press(page, "Close");
  });
}

test("it stops retrying before the nodes can have forgotten the id", async ({ page, cluster }) => {
  const firm = await prepare(page, cluster, "asleep");
  await page.context().setOffline(true);
  await firm.confirm();
  await expect(headline(page)).toContainText("Trying again");
  await page.clock.setFixedTime(Date.now() + 59 * 60_000);
  await expect(headline(page)).toContainText("It may have applied");
  // By now the session has ended too.
  await expect(page.locator("main")).toHaveCount(0);
  expect(await page.evaluate(() => sessionStorage.getItem("token"))).toBeNull();
});

test("a suspension that is not verified is not shown in green", async ({ page, cluster }) => {
  const store = "doubt";
  const admits = (kind) => ({ directly_related_user_types: [kind] });
  const type = (name, relation, kind) => ({
    type: name,
    relations: { [relation]: { this: {} } },
    metadata: { relations: { [relation]: admits(kind) } },
  });
  const types = [
    { type: "user" },
    type("team", "member", { type: "user" }),
    type("patient", "reader", { type: "team", relation: "member" }),
  ];
  const tuple = (user, relation, object) => ({ op: "write_tuple", store, user, relation, object });
  await cluster.write([{ op: "create_store", name: store }]);
  const definition = { schema_version: "1.1", type_definitions: types };
  await cluster.write([{ op: "write_model", store, definition }]);
  // Only the store knows that Una is in one of the firm's teams.
  await cluster.write([
    tuple("user:una", "member", "team:doubt"),
    tuple("team:doubt#member", "reader", "patient:1"),
    member("team/doubt", "doubtful"),
    member("uri", "doubtful"),
  ]);
  await visit(page, "suspend", { group: "doubtful" });
  await enter(page, { Reason: "Contract ended" });
  await page.getByRole("button", { name: /^Suspend \d/ }).click();
  await expect(headline(page)).toContainText(FELL_SHORT);
  await press(page, "Close");
  expect(cluster.answers("user:una", "reader", "patient:1", store)[0]).toBe("allow");
  await expect(page.getByText("The suspension of doubtful is not verified")).toBeVisible();
  await expect(page.locator("main .good")).toHaveCount(0);
});

test("a provider's users can be suspended, although no fact has their names", async ({
  page,
  cluster,
}) => {
  for (const userName of ["Yara@h", "zeno"]) await cluster.api("../scim/v2/Users", { userName });
  await cluster.write([grant("yara@h", "read", "lab")]);
  await visit(page, "suspend");
  const list = { name: "leavers.txt", mimeType: "text/plain", buffer: Buffer.from("Yara@h\nzeno") };
  await page.locator("input[type=file]").setInputFiles(list);
  await enter(page, { Reason: "Leavers" });
  await press(page, "Suspend 2 people");
  await expect(headline(page)).toContainText(DONE);
  expect(cluster.answers("yara@h", "read", "lab")).not.toContain("allow");
});

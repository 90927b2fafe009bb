// What a receipt says of the open sessions that its write took away.

import { once } from "node:events";
import { request } from "node:http";
import { createInterface } from "node:readline";
import { grant, whileFrozen } from "./cluster.js";
import {
  enter,
  expect,
  expectAccessible,
  FELL_SHORT,
  headline,
  press,
  test,
  visit,
} from "./harness.js";

// A cluster of their own, since other tests' receipts would tell of a server that has had holds.
// With a long lease, a busy machine fences no server out.
test.use({ flags: "--servers 2 --lease 1s" });

/** Takes a hold, whose session closes when it is revoked, or else never. */
async function hold({ cache }, subject, closes) {
  const send = (method, path, body) =>
    request({ socketPath: `${cache}.sock`, method, path })
      .on("error", () => {})
      .end(JSON.stringify(body));
  const terms = { subject, action: "read", resource: "ward/4", close_within_ms: 1_000 };
  await expect(async () => {
    const [reply] = await once(send("POST", "/v1/holds", terms), "response");
    const lines = createInterface({ input: reply }).on("error", () => {});
    lines.on("line", (line) => {
      const { event, hold: id } = JSON.parse(line);
      if (event === "revoked" && closes) send("DELETE", `/v1/holds/${id}`);
    });
    expect(JSON.parse((await once(lines, "line"))[0]).event).toBe("held");
  }).toPass();
}

async function prepare(page, cluster, subject) {
  await cluster.write([grant(subject, "read", "ward/4")]);
  await visit(page, "subject", { name: subject });
  await press(page, `Revoke read on ward/4 from ${subject}`);
  await enter(page, { Reason: "Left" });
  return page.getByRole("dialog");
}

test("a session that is not confirmed closed spoils the receipt", async ({ page, cluster }) => {
  const dialog = await prepare(page, cluster, "ana");
  for (const closes of [true, true, false]) await hold(cluster.servers[0], "ana", closes);
  await press(dialog, "Revoke");
  await expect(headline(page)).toContainText(FELL_SHORT);
  await expect(dialog).toContainText(/1 session may still be open.*2 open sessions were closed/);
  await expectAccessible(page);
});

test("it does not say done while a server with sessions is unheard", async ({ page, cluster }) => {
  const dialog = await prepare(page, cluster, "bo");
  for (const server of cluster.servers) await hold(server, "bo", true);
  await whileFrozen(cluster.servers[1], async () => {
    await dialog.getByRole("button", { name: "Revoke", exact: true }).dispatchEvent("click");
    await expect(headline(page)).toContainText("In force, but sessions may still be open");
  });
  await expect(dialog).toContainText(/1 server with open sessions did not answer.*within \d s/);
  await expect(dialog).toContainText("1 open session was closed");
});

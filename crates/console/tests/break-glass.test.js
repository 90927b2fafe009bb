// Breaking the glass, and reviewing that.

import { grant } from "./cluster.js";
import { enter, expect, expectAccessible, press, section, test, visit } from "./harness.js";

test("a nurse breaks the glass once, despite a lost reply, and an auditor reviews it", async ({
  page,
  cluster,
}) => {
  await cluster.write([grant("nina", "break-glass:read", "chart/911")]);
  await page.goto(await cluster.appoint("nina", {}));
  await expect(page.getByText("nina")).toBeVisible();
  await page.getByRole("link", { name: "Break the glass" }).click();
  await enter(page, { Resource: "chart/912", Reason: "Unconscious on arrival" });
  await press(page, "Break the glass");
  await expect(page.getByRole("alert").last()).toContainText("break-glass:read");

  const loseReply = (route) => route.fetch().then(() => route.abort());
  await page.route("**/v1/break-glass", loseReply, { times: 1 });
  await enter(page, { Resource: "chart/911" });
  await press(page, "Break the glass");
  await expect(page.getByText("Outcome unknown")).toBeVisible();
  await press(page, "Try again");
  await expect(page.getByText("nina may read chart/911 until")).toBeVisible();
  expect(cluster.answers("nina", "read", "chart/911")).toEqual(["allow", "allow", "allow"]);
  await expectAccessible(page);

  await page.goto(await cluster.appoint("otto", { read: true }));
  await page.getByRole("link", { name: "Emergency reviews" }).click();
  const rows = (title) => section(page, title).locator("tbody tr");
  await expect(rows("Waiting")).toHaveText([/nina took read on chart\/911Unconscious on arrival/]);
  await expectAccessible(page);
  await press(page, "Review");
  await enter(page, { "What you found": "Not her patient" });
  await page.getByLabel("It was not justified").check();
  await press(page, "Mark as reviewed");
  await expect(rows("Reviewed")).toHaveText([/Unjustified by ottoNot her patient/]);
  await expect(rows("Waiting")).toHaveCount(0);
  await visit(page, "audit");
  await expect(page.getByText(/Review the emergency access.*: unjustified/)).toBeVisible();
  await expect(page.getByText("Break the glass: read on chart/911 for 60 min")).toBeVisible();
});

test("in a store, a nurse breaks the glass by the model's relation for it", async ({
  page,
  cluster,
}) => {
  const users = { directly_related_user_types: [{ type: "user" }] };
  const room = {
    type: "room",
    relations: { urgent: { this: {} }, enters: { computedUserset: { relation: "urgent" } } },
    metadata: { relations: { urgent: users } },
  };
  const definition = { schema_version: "1.1", type_definitions: [{ type: "user" }, room] };
  await cluster.write([{ op: "create_store", name: "theatres" }]);
  await cluster.write([{ op: "write_model", store: "theatres", definition }]);
  await cluster.write([grant("nils", "break-glass:urgent", "room:*")]);
  await page.goto(await cluster.appoint("nils", { read: true }));
  await page.getByRole("link", { name: "Break the glass" }).click();
  await enter(page, { Action: "enters", Resource: "room:2", Via: "urgent", Reason: "Bleeding" });
  await press(page, "Break the glass");
  await expect(page.getByText("nils may enters room:2 in theatres until")).toBeVisible();
  await page.getByRole("link", { name: "Emergency reviews" }).click();
  await expect(page.getByText("nils took enters on room:2 in theatres, as urgent")).toBeVisible();
  await page.goto(cluster.link);
  await expect(page.getByText("root", { exact: true })).toBeVisible();
  await visit(page, "reviews");
  await press(page, "Review");
  await press(page, "Mark as reviewed");
  await expect(page.getByRole("row", { name: "nils took" })).toContainText("Justified by root");
});

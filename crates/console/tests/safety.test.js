// Signing in, rights, and pages and names that mean harm.

import { grant, member } from "./cluster.js";
import { enter, expect, expectAccessible, press, section, test, visit } from "./harness.js";

test("a token signs in, is kept out of the address, and is gone after signing out", async ({
  page,
  cluster,
}) => {
  expect(page.url()).toBe(cluster.console);
  await press(page, "Sign out");
  await enter(page, { Token: "not a token" });
  await press(page, "Sign in");
  await expect(page.getByRole("alert")).toContainText("Not authenticated");
  await expectAccessible(page);
  expect(await page.evaluate(() => sessionStorage.length)).toBe(0);
  await enter(page, { Token: cluster.token });
  await press(page, "Sign in");
  await expect(page.getByRole("heading", { name: "Fleet" })).toBeVisible();
});

test("it has the rights of its administrator, and no others", async ({ page, cluster }) => {
  await page.goto(await cluster.appoint("onlooker", {}));
  await expect(page.getByText("onlooker")).toBeVisible();
  await expect(page.getByRole("status")).toHaveText("Live");
  const menu = page.getByRole("navigation").getByRole("link");
  await expect(menu).toHaveText(["Fleet", "Break the glass"]);
  await visit(page, "subject", { name: "ana" });
  await expect(page.getByRole("alert")).toContainText("Not permitted");
  await expect(page.getByRole("main").getByRole("button")).toHaveCount(0);
  await expectAccessible(page);
});

test("a request that the console did not make carries no authority", async ({ page }) => {
  const body = JSON.stringify({ id: "forged", changes: [] });
  const forge = async (body) =>
    (await fetch("/v1/changes", { method: "POST", credentials: "include", body })).status;
  expect(await page.evaluate(forge, body)).toBe(401);
  expect(await page.context().cookies()).toEqual([]);
});

test("the browser lets no string become markup, and no site frame the page", async ({
  page,
  cluster,
}) => {
  const inject = () => document.body.insertAdjacentHTML("beforeend", "<b>");
  await expect(page.evaluate(inject)).rejects.toThrow("TrustedHTML");
  const policy = (await page.request.get(cluster.console)).headers()["content-security-policy"];
  expect(policy).toMatch(/^default-src 'none';.*frame-ancestors 'none'/);
  expect(policy).not.toContain("unsafe");
});

test("hostile names are shown for what they are, and lead to their own pages", async ({
  page,
  cluster,
}) => {
  const shown = {
    "<img src=x onerror=alert(1)>": "<img src=x onerror=alert(1)>",
    "ad\u200bmin\u202e": "adU+200BminU+202E",
    "a&name=b#c%20+\n": "a&name=b#c%20+U+000A",
    ["w".repeat(1_024)]: "w".repeat(1_024),
  };
  await cluster.write(
    Object.keys(shown).flatMap((name) => [member(name, "hostile"), grant(name, name, name)]),
  );
  for (const text of Object.values(shown)) {
    await visit(page, "subject", { name: "hostile" });
    await section(page, "Members")
      .getByRole("link", { name: text.slice(0, 2) })
      .click();
    await expect(page.getByRole("heading", { level: 1 })).toHaveText(text);
    await expect(section(page, "Grants held")).toContainText(text.repeat(3));
    expect(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth)).toBe(
      true,
    );
  }
});

test("the choice of a store spells out what cannot be seen", async ({ page, cluster }) => {
  await cluster.write([{ op: "create_store", name: "ca\u202efe" }]);
  await visit(page, "check");
  await expect(page.getByLabel("Ask")).toContainText("The store caU+202Efe");
});

test("a page that could not load says so, and loads when asked again", async ({ page }) => {
  await page.route("**/v1/audit?*", (route) => route.abort(), { times: 1 });
  await visit(page, "audit", { actor: "nobody" });
  await expect(page.getByRole("alert")).toContainText("No connection");
  await press(page, "Try again");
  await expect(page.getByText("No entry matches.")).toBeVisible();
});

// Signing in at a real identity provider, and being signed out for doing nothing.

import { test as base, confirm, enter, expect, expectAccessible, press, visit } from "./harness.js";
import { startProvider } from "./provider.js";

const test = base.extend({
  provider: [
    async ({ flags: _ }, use) => {
      const provider = await startProvider();
      await use(provider);
      provider.stop();
    },
    { scope: "worker" },
  ],
});

const START = "Sign in with your organization";

async function logIn(page, name) {
  await press(page, START);
  await enter(page, { Login: name });
  await page.keyboard.press("Enter");
}

test("somebody signs in at the provider, returns to their page, and acts by name", async ({
  page,
  cluster,
}) => {
  await cluster.administer({ appoint: { name: "maria", rights: { read: true, change: true } } });
  await press(page, "Sign out");
  await expect(page.getByRole("button", { name: START })).toBeVisible();
  await expectAccessible(page);
  await visit(page, "subject", { name: "ana" });
  await logIn(page, "maria");
  await press(page, "Grant");
  expect(page.url()).toBe(`${cluster.console}#/subject?name=ana`);
  await confirm(page, "Grant", { Resource: "lab", "Action or role": "read" });
  expect((await cluster.api("audit?subject=ana")).entries[0].actor).toBe("maria");

  // The provider still has its own session, and must ask all the same.
  await press(page, "Sign out");
  await press(page, START);
  await expect(page.getByLabel("Login")).toBeVisible();
});

test("a stranger is turned away, and a token works without the provider", async ({
  page,
  cluster,
  provider,
}) => {
  await press(page, "Sign out");
  await logIn(page, "stranger");
  await expect(page.getByRole("alert")).toContainText("Not permitted");
  await page.route(`${provider.issuer}/**`, (route) => route.abort());
  await press(page, START);
  await expect(page.getByRole("alert")).toContainText("provider did not answer");
  await page.getByText("In an emergency").click();
  await enter(page, { Token: cluster.token });
  await press(page, "Sign in");
  await expect(page.getByRole("heading", { name: "Fleet" })).toBeVisible();
});

test("a code that this tab did not ask for is not redeemed", async ({ page, cluster }) => {
  await press(page, "Sign out");
  await press(page, START);
  await expect(page.getByLabel("Login")).toBeVisible();
  await page.goto(`${cluster.console}?code=planted&state=guessed`);
  await expect(page.getByRole("alert")).toContainText("not for a sign-in that this tab began");
  expect(page.url()).toBe(cluster.console);
});

test("15 idle minutes end the session, and a key before that puts it off", async ({ page }) => {
  const start = Date.now();
  const wait = (minutes) => page.clock.setFixedTime(start + minutes * 60_000);
  const warning = page.getByText("About to sign you out");
  await wait(14.5);
  await expect(warning).toBeVisible();
  await page.keyboard.press("Shift");
  await expect(warning).toBeHidden();
  await wait(29);
  await page.reload();
  await expect(warning).toBeVisible();
  await wait(30);
  await expect(page.getByRole("alert")).toContainText("left alone for too long");
  await expect(page.getByRole("navigation")).toBeHidden();
  expect(await page.evaluate(() => sessionStorage.getItem("token"))).toBeNull();
});

// Sites and their relays, on the fleet's page.

import { whileFrozen } from "./cluster.js";
import { expect, expectAccessible, section, test } from "./harness.js";

test.use({ flags: "--servers 4 --sites 2" });

test("a site whose relay has stopped comes first, and its servers stay current", async ({
  page,
  cluster,
}) => {
  const rows = section(page, "Sites").locator("tbody tr");
  await expect(rows).toHaveText([
    /^site-1relay-1 Currentrelay-2 Current2 of 2/,
    /^site-2relay-3 Currentrelay-4 Current2 of 2/,
  ]);
  await whileFrozen(cluster.relays[2], async () => {
    await expect(rows.first()).toHaveText(/^site-2relay-3 No leaserelay-4 Current2 of 2/);
    await expectAccessible(page);
  });
  await expect(rows.last()).toHaveText(/^site-2relay-3 Current/);
});

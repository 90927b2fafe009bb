// `inforce up --demo`, as a newcomer meets it.

import { DONE, enter, expect, headline, press, test, visit } from "./harness.js";

test.use({ flags: "--demo --servers 2" });

test("the demo's workers stop allowing the firm once it is suspended", async ({
  page,
  cluster,
}) => {
  await expect.poll(() => cluster.said).toContain("2 allow, 0 deny");
  await visit(page, "suspend", { group: cluster.said.match(/Suspend (\S+)/)[1] });
  await enter(page, { Reason: "Just looking" });
  await press(page, "Suspend 34 people");
  await expect(headline(page)).toContainText(DONE);
  await expect.poll(() => cluster.said).toContain("0 allow, 2 deny");
});

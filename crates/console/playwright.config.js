// Drives the system's Chromium against clusters of target/debug/inforce.

import { execSync } from "node:child_process";

const chromium = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();

export default {
  testDir: "tests",
  // Tests hold real servers to real leases, and must not compete for the machine.
  workers: 1,
  timeout: 60_000,
  expect: { timeout: 15_000 },
  reporter: "list",
  use: {
    launchOptions: { executablePath: chromium },
    viewport: { width: 1280, height: 860 },
    locale: "en-GB",
    timezoneId: "America/New_York",
  },
  projects: [
    { name: "flows", testMatch: "*.test.js" },
    { name: "live-view", testMatch: "live-view.js" },
    { name: "screenshots", testMatch: "screenshots.js" },
  ],
};

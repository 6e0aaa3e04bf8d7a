// A local time selects a position only if it names exactly one instant.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  assertSubmissionRefused,
  createPage,
  createTenant,
  launchBrowser,
  openDialog,
  signIn,
} from "./support.js";

test("refuse a local time that a change of offset repeats or skips", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const token = await createTenant("time-zones");
  /** @type {[string, string, RegExp, string[]][]} */
  const cases = [
    ["America/New_York", "2025-11-02T01:30:15", /twice.*T05:30:15.*T06:30:15/, []],
    ["America/New_York", "2025-11-02T02:00", /retain/, ["2025-11-02T07:00:00.000Z"]],
    ["America/New_York", "2025-03-09T02:30", /does not exist/, []],
    ["Australia/Lord_Howe", "2025-04-06T01:45", /twice.*T14:45.*T15:15/, []],
  ];
  for (const [timeZone, localTime, expectedMessage, expectedTimestamps] of cases) {
    const page = await createPage(browser, timeZone);
    await signIn(page, token);
    /** @type {string[]} */
    const timestamps = [];
    page.on("request", (request) => {
      if (request.method() === "POST") timestamps.push(request.postDataJSON().timestamp);
    });
    await openDialog(page, "Fork");
    await page.getByLabel("Position").selectOption("time");
    await page.getByLabel("Time", { exact: true }).fill(localTime);
    await assertSubmissionRefused(page, expectedMessage);
    assert.deepEqual(timestamps, expectedTimestamps);
  }
});

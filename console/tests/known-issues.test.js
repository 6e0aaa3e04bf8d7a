// Each test shows one of the README's known issues, and fails once that is fixed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createPage, createTenant, launchBrowser, openDialog, signIn } from "./support.js";

test("expect failure: an ambiguous local time is sent as its first occurrence", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await createPage(browser, "America/New_York");
  await signIn(page, await createTenant("ambiguous-time"));
  await openDialog(page, "Fork");
  await page.getByLabel("Name").fill("at-time");
  await page.getByLabel("Position").selectOption("time");
  // This local time occurred at 05:30:15 UTC and at 06:30:15 UTC.
  await page.getByLabel("Time", { exact: true }).fill("2025-11-02T01:30:15");
  const request = page.waitForRequest((request) => request.method() === "POST");
  await page.keyboard.press("Enter");
  assert.equal((await request).postDataJSON().timestamp, "2025-11-02T05:30:15.000Z");
});

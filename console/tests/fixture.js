// Declares a test that has a tab, and that fails on what no test may cause.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { baseUrl, createPage, launchBrowser } from "./support.js";

const browser = await launchBrowser();
after(() => browser.close());

/**
 * @param {string} name
 * @param {(page: import("playwright-core").Page, requestUrls: string[]) => Promise<void>} runTest
 */
export function declareBrowserTest(name, runTest) {
  test(name, async (context) => {
    const page = await createPage(browser);
    context.after(() => page.close());
    /** @type {string[]} */
    const errors = [];
    /** @type {string[]} */
    const requestUrls = [];
    /** @type {string[]} */
    const pageUrls = [];
    page.on("pageerror", (error) => errors.push(String(error.stack)));
    // Chromium reports a violation of the Content-Security-Policy here.
    page.on("console", (message) => {
      const isHttpError = message.text().startsWith("Failed to load resource");
      if (message.type() === "error" && !isHttpError) errors.push(message.text());
    });
    page.on("request", (request) => requestUrls.push(request.url()));
    page.on("framenavigated", (frame) => pageUrls.push(frame.url()));
    try {
      await runTest(page, requestUrls);
    } finally {
      assert.deepEqual(errors, []);
    }
    for (const url of [...requestUrls, ...pageUrls]) {
      assert.ok(url.startsWith(`${baseUrl}/`), `${url} has another origin`);
      assert.ok(!url.includes("eyJ"), `${url} contains the start of a JSON Web Token`);
    }
  });
}

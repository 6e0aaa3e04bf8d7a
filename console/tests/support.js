// A browser and an API client for the cluster at PAGEFORK_URL, whose admin token is PAGEFORK_TOKEN.
// CHROMIUM_PATH is the browser's executable.

import assert from "node:assert/strict";
import http from "node:http";
import { text } from "node:stream/consumers";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const TIMEOUT_MILLIS = 90_000;
const CONCURRENT_REQUEST_COUNT = 128;

/** @param {string} name */
function getVariable(name) {
  return process.env[name] ?? assert.fail(`the environment variable ${name} must be set`);
}

export const baseUrl = getVariable("PAGEFORK_URL");
export const adminToken = getVariable("PAGEFORK_TOKEN");

/**
 * Sends a request with the admin token. `node:http` takes a fraction of the CPU time of `fetch`.
 * @param {string} method @param {string} path @param {object} [body]
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body) {
  const headers = { Authorization: `Bearer ${adminToken}` };
  /** @type {http.IncomingMessage} */
  const response = await new Promise((resolve, reject) => {
    const request = http.request(`${baseUrl}${path}`, { method, headers }, resolve);
    request.on("error", reject).end(JSON.stringify(body));
  });
  const content = await text(response);
  assert.ok(Number(response.statusCode) < 300, `${method} ${path}: ${content}`);
  return content && JSON.parse(content);
}

/** @param {string} name @param {object} [quota] @returns {Promise<string>} The tenant's token. */
export async function createTenant(name, quota) {
  return (await callApi("POST", "/v1/tenants", { name, quota })).token;
}

/** @param {string} tenant @param {string} name @param {object} [options] */
export function createBranch(tenant, name, options) {
  return callApi("POST", `/v1/tenants/${tenant}/branches`, { name, ...options });
}

/** @param {number} count @param {(index: number) => Promise<unknown>} runTask */
export async function runConcurrently(count, runTask) {
  let nextIndex = 0;
  const runWorker = async () => {
    while (nextIndex < count) await runTask(nextIndex++);
  };
  await Promise.all(Array.from({ length: CONCURRENT_REQUEST_COUNT }, runWorker));
}

/**
 * Creates `main`, a chain from `chain/1` to `chain/1000`, and forks of `main` that have a TTL.
 * @param {string} tenant @param {number} branchCount
 */
export async function createLargeTenant(tenant, branchCount) {
  const token = await createTenant(tenant, { branch_ops_per_second: 1e9 });
  for (let depth = 1; depth <= 1000; depth += 1) {
    const parent = depth === 1 ? "main" : `chain/${depth - 1}`;
    await createBranch(tenant, `chain/${depth}`, { parent });
  }
  await runConcurrently(branchCount - 1001, (index) =>
    createBranch(tenant, formatJobName(index), { ttl_seconds: 86_400 }),
  );
  return token;
}

/** @param {number} index */
export function formatJobName(index) {
  return `ci/job-${String(index).padStart(6, "0")}`;
}

export function launchBrowser() {
  return chromium.launch({
    executablePath: getVariable("CHROMIUM_PATH"),
    args: ["--disable-gpu", "--disable-quic"],
  });
}

/**
 * Opens a tab with its own storage.
 * @param {import("playwright-core").Browser} browser
 */
export function createPage(browser, timezoneId = "Asia/Kolkata") {
  const permissions = ["clipboard-read", "clipboard-write"];
  const options = { locale: "en-US", timezoneId, permissions };
  return browser.newPage(options).then((page) => {
    page.setDefaultTimeout(TIMEOUT_MILLIS);
    return page;
  });
}

/** @param {Page} page @param {string} token */
export async function submitToken(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
}

/** @param {Page} page @param {string} token @param {string} [route] */
export async function signIn(page, token, route = "") {
  await page.goto(`${baseUrl}/${route}`);
  await submitToken(page, token);
  await page.getByRole("button", { name: "Sign out" }).waitFor();
}

/** @param {Page} page @param {string} status Such as "3 branches". */
export function waitForStatus(page, status) {
  return page.locator(".toolbar").getByText(status, { exact: true }).waitFor();
}

/** Returns the name in each row that is in the DOM. */
export function listRowNames(/** @type {Page} */ page) {
  return page.locator(".rows .row > :first-child .name").allTextContents();
}

/** @param {Page} page @param {string} name */
export function waitForSelection(page, name) {
  const row = page.locator("[aria-selected=true] > :first-child").getByText(name, { exact: true });
  const heading = page.getByRole("heading", { name, exact: true, level: 2 });
  return Promise.all([row.waitFor(), heading.waitFor()]);
}

/** @param {Page} page @param {string} name */
export async function selectBranch(page, name) {
  await page.locator(".row > :first-child").getByText(name, { exact: true }).click();
  await waitForSelection(page, name);
}

/** @param {Page} page @param {string} label */
export async function openDialog(page, label) {
  await page.locator(".details").getByRole("button", { name: label, exact: true }).click();
  await page.getByRole("dialog").waitFor();
}

/** @param {Page} page */
export async function submitDialog(page) {
  await page.locator("dialog [type=submit]").click();
  await page.locator("dialog").waitFor({ state: "detached" });
}

/** @param {string} tenant @param {string} name */
export function getBranch(tenant, name) {
  return callApi("GET", `/v1/tenants/${tenant}/branches/${encodeURIComponent(name)}`);
}

/** @param {string} tenant @param {string} branch @param {string} sql */
export async function executeSql(tenant, branch, sql) {
  const requests = [{ type: "execute", stmt: { sql } }, { type: "close" }];
  const { results } = await callApi("POST", `/db/${tenant}/${branch}/v2/pipeline`, { requests });
  return results[0].response.result.rows[0]?.[0].value;
}

/** @param {Page} page @param {RegExp} expectedMessage */
export async function assertSubmissionRefused(page, expectedMessage) {
  await page.locator("dialog [type=submit]").click();
  assert.match(await page.getByRole("alert").innerText(), expectedMessage);
  await page.getByRole("button", { name: "Cancel" }).click();
}

import assert from "node:assert/strict";
import { declareBrowserTest } from "./fixture.js";
import {
  adminToken,
  baseUrl,
  callApi,
  createBranch,
  createTenant,
  listRowNames,
  openDialog,
  signIn,
  submitDialog,
  submitToken,
  waitForSelection,
  waitForStatus,
} from "./support.js";

declareBrowserTest("sign in, keep the route across a reload, and sign out", async (page) => {
  await page.goto(`${baseUrl}/console#/cluster`);
  await submitToken(page, "not-a-token");
  await page.getByRole("alert").getByText("token").waitFor();
  await submitToken(page, ` ${adminToken} `);
  await page.getByRole("table", { name: "Nodes" }).waitFor();
  await page.reload();
  await page.getByRole("table", { name: "Nodes" }).waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
});

declareBrowserTest("show a tenant token its tenant, until it is revoked", async (page) => {
  await signIn(page, await createTenant("owner"), "#/cluster");
  await waitForSelection(page, "main");
  assert.deepEqual(await page.locator("main > nav, header").getByRole("link").allTextContents(), [
    "Branches",
    "Deleted",
    "Usage",
    "Slow statements",
  ]);
  await page.getByRole("link", { name: "Usage" }).click();
  await page.getByRole("table", { name: "Quotas" }).waitFor();
  await callApi("POST", "/v1/tenants/owner/tokens/rotate");
  await page.getByLabel("Token").waitFor();
  assert.match(await page.getByRole("alert").innerText(), /revoked/);
});

declareBrowserTest("offer a read token its branch and no action", async (page) => {
  await createTenant("reader");
  await createBranch("reader", "visible");
  const request = { access: "read", branch: "visible" };
  await signIn(page, (await callApi("POST", "/v1/tenants/reader/tokens", request)).token);
  await waitForStatus(page, "1 branch");
  assert.deepEqual(await listRowNames(page), ["visible"]);
  await page.keyboard.press("ArrowDown");
  await waitForSelection(page, "visible");
  assert.deepEqual(await page.locator(".details button").allTextContents(), ["Copy URL", "main"]);
});

declareBrowserTest("offer a fork token only the actions that it may take", async (page) => {
  await createTenant("runner");
  const request = { access: "fork", branch: "main" };
  await signIn(page, (await callApi("POST", "/v1/tenants/runner/tokens", request)).token);
  await waitForSelection(page, "main");
  assert.deepEqual(await page.locator(".actions button").allTextContents(), ["Fork"]);
  await openDialog(page, "Fork");
  await page.getByLabel("Name").fill("job");
  await submitDialog(page);
  await waitForSelection(page, "job");
  const actions = await page.locator(".actions button").allTextContents();
  assert.deepEqual(actions, ["Fork", "Reset", "Expiry", "Delete"]);
});

declareBrowserTest("keep the token during an outage", async (page) => {
  await signIn(page, await createTenant("outage"));
  await page.route("**/v1/**", (route) => route.fulfill({ status: 502, body: "<h1>Proxy</h1>" }));
  await page.reload();
  assert.match(await page.getByRole("alert").innerText(), /status 502/);
  await page.unrouteAll();
  await page.getByRole("button", { name: "Try again" }).click();
  await waitForSelection(page, "main");
});

declareBrowserTest("forbid inline code and the parsing of HTML", async (page) => {
  const response = await page.goto(`${baseUrl}/console/`);
  const policy = response?.headers()["content-security-policy"] ?? "";
  assert.match(policy, /^default-src 'none';.*frame-ancestors 'none'.*require-trusted-types-for/);
  assert.doesNotMatch(policy, /unsafe|\*|data:/);
});

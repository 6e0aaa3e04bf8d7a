import assert from "node:assert/strict";
import { declareBrowserTest } from "./fixture.js";
import {
  adminToken,
  assertSubmissionRefused,
  callApi,
  createBranch,
  createTenant,
  executeSql,
  getBranch,
  listRowNames,
  openDialog,
  selectBranch,
  signIn,
  submitDialog,
  waitForSelection,
  waitForStatus,
} from "./support.js";

declareBrowserTest("fork at the head, an LSN and a time", async (page) => {
  const token = await createTenant("forks");
  await executeSql("forks", "main", "CREATE TABLE t AS SELECT 'old' AS a");
  const { head_lsn: oldLsn } = await getBranch("forks", "main");
  await executeSql("forks", "main", "UPDATE t SET a = 'new'");
  await signIn(page, token);

  await openDialog(page, "Fork");
  await page.getByLabel("Name").fill("at-head");
  await page.getByLabel("TTL").fill("2");
  await submitDialog(page);
  await waitForSelection(page, "at-head");
  const { created_at, expires_at, url } = await getBranch("forks", "at-head");
  assert.equal(Date.parse(expires_at) - Date.parse(created_at), 2 * 3600 * 1000);
  assert.equal(await executeSql("forks", "at-head", "SELECT a FROM t"), "new");
  await page.getByRole("button", { name: "Copy URL" }).click();
  await page.getByText("Copied the URL.").waitFor();
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), url);

  await selectBranch(page, "main");
  await openDialog(page, "Fork");
  await page.getByLabel("Name").fill("at-lsn");
  await page.getByLabel("Position").selectOption("time");
  await page.getByLabel("Time", { exact: true }).fill("2020-01-02T08:30:15");
  const response = page.waitForResponse((response) => response.request().method() === "POST");
  await page.keyboard.press("Enter");
  assert.equal((await response).request().postDataJSON().timestamp, "2020-01-02T03:00:15.000Z");
  const { code, message } = await (await response).json();
  assert.equal(code, "position_not_retained");
  assert.equal(await page.getByRole("alert").innerText(), message);

  await page.getByLabel("Position").selectOption("lsn");
  await page.getByLabel("LSN", { exact: true }).fill(String(oldLsn));
  await submitDialog(page);
  await waitForSelection(page, "at-lsn");
  assert.equal(await executeSql("forks", "at-lsn", "SELECT a FROM t"), "old");
  assert.deepEqual(await listRowNames(page), ["main", "at-lsn", "at-head"]);
});

declareBrowserTest("reset, delete and undelete after a confirmation", async (page) => {
  const token = await createTenant("undo");
  await executeSql("undo", "main", "CREATE TABLE t AS SELECT 'parent' AS a");
  await createBranch("undo", "dev");
  await executeSql("undo", "dev", "UPDATE t SET a = 'child'");
  await signIn(page, token);
  assert.ok(await page.getByRole("button", { name: "Delete" }).isDisabled());
  await selectBranch(page, "dev");

  for (const label of ["Reset", "Delete"]) {
    await openDialog(page, label);
    await page.keyboard.press("Enter");
    await page.locator("dialog").waitFor({ state: "detached" });
    assert.equal(await executeSql("undo", "dev", "SELECT a FROM t"), "child");
  }
  await openDialog(page, "Reset");
  await submitDialog(page);
  assert.equal(await executeSql("undo", "dev", "SELECT a FROM t"), "parent");
  await openDialog(page, "Delete");
  await submitDialog(page);
  await waitForSelection(page, "main");
  await assert.rejects(getBranch("undo", "dev"), /branch_not_found/);

  for (const [cause, name, expectedValue] of [
    ["reset", "dev-before-reset", "child"],
    ["deleted", "dev", "parent"],
  ]) {
    await page.getByRole("link", { name: "Deleted" }).click();
    await page.getByRole("option").getByText(cause, { exact: true }).click();
    await submitDialog(page);
    await waitForSelection(page, name);
    assert.equal(await executeSql("undo", name, "SELECT a FROM t"), expectedValue);
  }
  await openDialog(page, "Protect");
  await submitDialog(page);
  assert.equal((await getBranch("undo", "dev")).protected, true);
  await page.getByRole("link", { name: "Deleted" }).click();
  await page.getByText("No deleted branches").waitFor();
});

declareBrowserTest(
  "promise a restore despite an added TTL, and notice a deletion",
  async (page) => {
    const token = await createTenant("stale");
    await createBranch("stale", "dev");
    await signIn(page, token);
    const detailsResponse = page.waitForResponse("**/branches/dev");
    await selectBranch(page, "dev");
    await detailsResponse;
    await callApi("PATCH", "/v1/tenants/stale/branches/dev", { ttl_seconds: 3600 });
    await openDialog(page, "Delete");
    assert.match(await page.getByRole("dialog").innerText(), /stays restorable/);
    await page.keyboard.press("Escape");
    await callApi("DELETE", "/v1/tenants/stale/branches/dev");
    await page.getByRole("button", { name: "Fork" }).click();
    await page.getByText("This branch no longer exists").waitFor();
    await page.keyboard.press("ArrowUp");
    await waitForSelection(page, "main");
  },
);

declareBrowserTest("fork once when the first response is lost", async (page) => {
  await signIn(page, await createTenant("retry"));
  await openDialog(page, "Fork");
  await page.route("**/branches", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.keyboard.press("Enter");
  assert.match(await page.getByRole("alert").innerText(), /may have been applied/);
  await submitDialog(page);
  assert.equal((await callApi("GET", "/v1/tenants/retry/usage")).branch_count, 2);
});

declareBrowserTest("show names and messages that look like HTML as text", async (page) => {
  const token = await createTenant("markup");
  const names = [
    "<b>bold</b>",
    '"><img/src=x>&amp;',
    "a/%2F#?x=1\\",
    "__proto__",
    "größe-\u202eabc",
  ];
  for (const name of names) await createBranch("markup", name);
  await signIn(page, token);
  await waitForStatus(page, "6 branches");
  assert.deepEqual(await listRowNames(page), ["main", ...names.toSorted()]);
  const countInjectedElements = () => page.locator("b, img:not(.brand > img)").count();
  for (const name of names) {
    await selectBranch(page, name);
    await page.waitForURL((url) => decodeURIComponent(url.hash).endsWith(`/branches/${name}`));
    await page.reload();
    await waitForSelection(page, name);
    await openDialog(page, "Fork");
    await page.getByLabel("Name").fill("<b>not valid</b>");
    await page.keyboard.press("Enter");
    assert.match(await page.getByRole("alert").innerText(), /<b>not valid<\/b>/);
    assert.equal(await countInjectedElements(), 0);
    await page.getByRole("button", { name: "Cancel" }).click();
    await openDialog(page, "Delete");
    await submitDialog(page);
    assert.equal(await page.locator("#notification").textContent(), `Deleted ${name}`);
    assert.equal(await countInjectedElements(), 0);
  }
  await page.getByRole("link", { name: "Deleted" }).click();
  await waitForStatus(page, "5 deleted branches");
  assert.deepEqual(await listRowNames(page), names.toSorted());
});

declareBrowserTest("list each branch once despite a cycle and a reused name", async (page) => {
  await createTenant("shapes");
  for (const [name, parent] of [
    ["a", "main"],
    ["middle", "a"],
    ["b", "middle"],
    ["reused", "main"],
    ["orphan", "reused"],
  ]) {
    await createBranch("shapes", name, { parent });
  }
  // Earlier releases could store a descendant as the parent.
  const { id: descendantId } = await getBranch("shapes", "b");
  await page.route(/\/v1\/tenants\/shapes\/branches(\?|$)/, async (route) => {
    const json = await (await route.fetch()).json();
    const branch = json.branches.find((/** @type {{ name: string }} */ { name }) => name === "a");
    if (branch) Object.assign(branch, { parent: "b", parent_id: descendantId });
    await route.fulfill({ json });
  });
  await callApi("DELETE", "/v1/tenants/shapes/branches/reused");
  await createBranch("shapes", "reused");
  await signIn(page, adminToken, "#/tenants/shapes/branches");
  await waitForStatus(page, "6 branches");
  assert.deepEqual(await listRowNames(page), ["main", "reused", "orphan", "a", "middle", "b"]);
  const levels = await page
    .getByRole("treeitem")
    .evaluateAll((rows) => rows.map((row) => row.ariaLevel));
  assert.deepEqual(levels, ["1", "2", "1", "1", "2", "3"]);
});

declareBrowserTest("offer no action on a branch that the search hides", async (page) => {
  const token = await createTenant("hidden");
  await createBranch("hidden", "dev");
  await signIn(page, token);
  await waitForSelection(page, "main");
  await page.getByRole("searchbox").fill("dev");
  await page.getByText("No branch selected").waitFor();
  assert.equal(await page.locator(".details button").count(), 0);
  await page.keyboard.press("Enter");
  await waitForSelection(page, "dev");
});

declareBrowserTest("change only the branch that a dialog describes", async (page) => {
  const token = await createTenant("reuse");
  const replaceBranch = async () => {
    await callApi("DELETE", "/v1/tenants/reuse/branches/dev");
    return createBranch("reuse", "dev");
  };
  await createBranch("reuse", "dev");
  await signIn(page, token);
  const detailsResponse = page.waitForResponse("**/branches/dev");
  await selectBranch(page, "dev");
  await detailsResponse;
  for (const label of ["Delete", "Reset", "Protect", "Expiry", "Fork"]) {
    await openDialog(page, label);
    const successor = await replaceBranch();
    await assertSubmissionRefused(page, /created again/);
    assert.deepEqual(await getBranch("reuse", "dev"), successor);
    await page.locator(".details").getByRole("button", { name: label }).click();
    await page.getByText("is now another branch").waitFor();
    await page.locator("#notification").evaluate((region) => region.replaceChildren());
  }

  await callApi("PATCH", "/v1/tenants/reuse/branches/dev", { ttl_seconds: 3600 });
  await openDialog(page, "Delete");
  assert.match(await page.getByRole("dialog").innerText(), /stays restorable .* 3 days/);
  await callApi("PATCH", "/v1/tenants/reuse", { retention_seconds: 0 });
  await assertSubmissionRefused(page, /retention_seconds=0/);
  await openDialog(page, "Expiry");
  await page.getByRole("dialog").getByLabel("Expires").selectOption("Never");
  await submitDialog(page);
  assert.equal((await getBranch("reuse", "dev")).expires_at, null);
  await openDialog(page, "Delete");
  assert.match(await page.getByRole("dialog").innerText(), /cannot be restored/);
  await submitDialog(page);
});

declareBrowserTest("reset to the branch's own past, and never to a namesake", async (page) => {
  const token = await createTenant("sources");
  await createBranch("sources", "base");
  await createBranch("sources", "dev", { parent: "base" });
  await executeSql("sources", "dev", "CREATE TABLE t AS SELECT 'old' AS a");
  const { head_lsn: oldLsn } = await getBranch("sources", "dev");
  await executeSql("sources", "dev", "UPDATE t SET a = 'new'");
  await signIn(page, token);
  await selectBranch(page, "dev");
  await page.locator(".properties").getByText("base ← main").waitFor();
  await page.getByText("History").click();
  await page
    .getByRole("row", {
      name: new RegExp(`^schema change .* ${oldLsn} Fork at LSN ${oldLsn} .* \\d+$`),
    })
    .waitFor();
  await openDialog(page, "Reset");
  assert.equal(await page.getByLabel("Source").inputValue(), "base");
  await page.getByLabel("Position").selectOption("time");
  assert.equal(await page.getByLabel("Source").inputValue(), "dev");
  await page.getByLabel("Position").selectOption("lsn");
  await page.getByLabel("LSN", { exact: true }).fill(String(oldLsn));
  await callApi("DELETE", "/v1/tenants/sources/branches/base");
  await createBranch("sources", "base");
  await executeSql("sources", "base", "CREATE TABLE unrelated (a)");
  await submitDialog(page);
  assert.equal(await executeSql("sources", "dev", "SELECT a FROM t"), "old");
  await openDialog(page, "Reset");
  assert.equal(await page.getByLabel("Source").inputValue(), "");
});

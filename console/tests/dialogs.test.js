// A dialog acts on the branch and on the values that its user meant, or not at all.

import assert from "node:assert/strict";
import { once } from "node:events";
import { declareBrowserTest } from "./fixture.js";
import {
  assertSubmissionRefused,
  callApi,
  createBranch,
  createTenant,
  executeSql,
  getBranch,
  openDialog,
  selectBranch,
  signIn,
  submitDialog,
  waitForSelection,
  waitForStatus,
} from "./support.js";

/** @typedef {import("playwright-core").Page} Page */

/** @param {string} tenant @param {string} name */
async function replaceBranch(tenant, name) {
  await callApi("DELETE", `/v1/tenants/${tenant}/branches/${name}`);
  return createBranch(tenant, name);
}

/** Presses Enter, and returns whether the browser submitted the form. */
async function submitWithEnter(/** @type {Page} */ page) {
  await page.evaluate(() => {
    document.onsubmit = () => document.body.classList.add("submitted");
  });
  await page.keyboard.press("Enter");
  return (await page.locator("body.submitted").count()) > 0;
}

declareBrowserTest("propose only the real parent as the source of a reset", async (page) => {
  const token = await createTenant("parents");
  const path = "/v1/tenants/parents/branches";
  const { timeline_id } = await createBranch("parents", "staging");
  await replaceBranch("parents", "staging");
  await createBranch("parents", "child", { parent: "staging" });
  await callApi("DELETE", `${path}/staging`);
  await callApi("POST", `${path}/staging/undelete`, { timeline_id });
  await executeSql("parents", "staging", "CREATE TABLE unrelated (a)");
  await createBranch("parents", "related", { parent: "staging" });
  await callApi("POST", `${path}/staging/reset`, { source: "main" });
  await callApi("POST", `${path}/related/reset`, { source: "related" });
  await signIn(page, token);
  for (const [name, expectedSource, expectedLevel] of [
    ["child", "", "1"],
    ["related", "staging", "3"],
  ]) {
    await selectBranch(page, name);
    assert.equal(
      await page.locator("[aria-selected=true]").getAttribute("aria-level"),
      expectedLevel,
    );
    await openDialog(page, "Reset");
    assert.equal(await page.getByLabel("Source").inputValue(), expectedSource);
    await page.getByRole("button", { name: "Cancel" }).click();
  }
});

declareBrowserTest("refuse a TTL that has a unit", async (page) => {
  await signIn(page, await createTenant("units"));
  await openDialog(page, "Fork");
  for (const text of ["7d", "1h30m", "3,000"]) {
    await page.getByLabel("TTL").clear();
    await page.getByLabel("TTL").pressSequentially(text);
    assert.equal(await submitWithEnter(page), false, text);
  }
});

declareBrowserTest("keep the TTL when Expiry is submitted unchanged", async (page) => {
  const token = await createTenant("expiry");
  const { expires_at } = await createBranch("expiry", "job", { ttl_seconds: 3600 });
  await signIn(page, token);
  await selectBranch(page, "job");
  await openDialog(page, "Expiry");
  assert.equal(await submitWithEnter(page), false);
  assert.equal((await getBranch("expiry", "job")).expires_at, expires_at);
  await page.keyboard.type("2");
  await submitDialog(page);
  assert.ok((await getBranch("expiry", "job")).expires_at > expires_at);
});

declareBrowserTest("load the older entries of a history", async (page) => {
  const token = await createTenant("history");
  await executeSql("history", "main", "CREATE TABLE t (a)");
  for (let index = 0; index < 60; index += 1) {
    await executeSql("history", "main", "INSERT INTO t VALUES (zeroblob(9000))");
  }
  await signIn(page, token);
  await page.locator("summary").click();
  await page.locator(".details tbody tr").first().waitFor();
  const button = page.getByRole("button", { name: "Load older entries" });
  assert.equal(await button.count(), 1);
  await button.click();
  await page.getByRole("row", { name: /^schema change/ }).waitFor();
  assert.equal(await page.locator(".details tbody tr").count(), 62);
  assert.equal(await button.count(), 0);
});

declareBrowserTest("show no history of a successor", async (page) => {
  const token = await createTenant("successor");
  await createBranch("successor", "dev");
  await signIn(page, token);
  const detailsResponse = page.waitForResponse("**/branches/dev");
  await selectBranch(page, "dev");
  await detailsResponse;
  await replaceBranch("successor", "dev");
  await page.locator("summary").click();
  assert.match(await page.locator("details :is(table, .error)").innerText(), /created again/);
});

declareBrowserTest("refuse a typed source that was created again", async (page) => {
  const token = await createTenant("typed");
  await createBranch("typed", "dev");
  await createBranch("typed", "base");
  await signIn(page, token);
  await selectBranch(page, "dev");
  await openDialog(page, "Reset");
  const sourceResponse = page.waitForResponse("**/branches/base");
  await page.getByLabel("Source").fill("base");
  await sourceResponse;
  const successor = await replaceBranch("typed", "base");
  await assertSubmissionRefused(page, /created again/);
  await openDialog(page, "Reset");
  await page.getByLabel("Source").fill("missing");
  await assertSubmissionRefused(page, /does not exist/);
  await openDialog(page, "Reset");
  await page.getByLabel("Source").fill("base");
  await submitDialog(page);
  assert.equal((await getBranch("typed", "dev")).parent_id, successor.id);
});

declareBrowserTest("keep the new fork selected after a double click", async (page) => {
  const token = await createTenant("clicks");
  for (let index = 0; index < 40; index += 1) await createBranch("clicks", `job-${index}`);
  await signIn(page, token);
  await waitForStatus(page, "41 branches");
  await openDialog(page, "Fork");
  await page.getByLabel("Name").fill("a-fork");
  await submitDialog(page);
  await waitForSelection(page, "a-fork");
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal(await page.locator(".url").innerText(), (await getBranch("clicks", "a-fork")).url);
});

declareBrowserTest("open the dialog of the last pressed button", async (page) => {
  const token = await createTenant("delay");
  await createBranch("delay", "first");
  await createBranch("delay", "second");
  await signIn(page, token);
  const events = new EventTarget();
  const release = once(events, "release");
  await page.route("**/usage", (route) => release.then(() => route.continue()));
  const button = page.locator(".details").getByRole("button", { name: "Delete" });
  await selectBranch(page, "first");
  await Promise.all([page.waitForRequest("**/usage"), button.click()]);
  await selectBranch(page, "second");
  await button.click();
  events.dispatchEvent(new Event("release"));
  assert.equal(await page.locator("dialog h2").textContent(), "Delete second");
});

declareBrowserTest("offer a fork token Expiry and Delete only on its own forks", async (page) => {
  await createTenant("unscoped");
  await createBranch("unscoped", "foreign");
  const { token } = await callApi("POST", "/v1/tenants/unscoped/tokens", { access: "fork" });
  await signIn(page, token);
  await selectBranch(page, "foreign");
  const buttons = page.locator(".actions button");
  assert.deepEqual(await buttons.allTextContents(), ["Fork"]);
  await openDialog(page, "Fork");
  await page.getByLabel("Name").fill("own");
  await submitDialog(page);
  await page.reload();
  await selectBranch(page, "own");
  assert.deepEqual(await buttons.allTextContents(), ["Fork", "Reset", "Expiry", "Delete"]);
});

declareBrowserTest("keep a Unicode space in the source of a reset", async (page) => {
  const token = await createTenant("spaces");
  await createBranch("spaces", "dev");
  await createBranch("spaces", "base");
  const source = await createBranch("spaces", "base\u3000");
  await signIn(page, token);
  await selectBranch(page, "dev");
  await openDialog(page, "Reset");
  await page.getByLabel("Source").fill(` ${source.name} `);
  await submitDialog(page);
  assert.equal((await getBranch("spaces", "dev")).parent_id, source.id);
});

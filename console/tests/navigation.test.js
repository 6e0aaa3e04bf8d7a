// Links, searches and the history lead to the branch and the position that they name.

import assert from "node:assert/strict";
import { declareBrowserTest } from "./fixture.js";
import {
  adminToken,
  callApi,
  createBranch,
  createTenant,
  executeSql,
  getBranch,
  listRowNames,
  openDialog,
  signIn,
  submitDialog,
  waitForSelection,
  waitForStatus,
} from "./support.js";

declareBrowserTest("fork and reset at an entry of the history", async (page) => {
  const token = await createTenant("entries");
  await createBranch("entries", "dev");
  await executeSql("entries", "dev", "CREATE TABLE t AS SELECT 1 AS a");
  const { head_lsn } = await getBranch("entries", "dev");
  await executeSql("entries", "dev", "DROP TABLE t");
  await signIn(page, token, "#/tenants/entries/branches/dev");
  await waitForSelection(page, "dev");
  await page.locator("summary").click();
  await page
    .getByRole("button", { name: `Reset at LSN ${head_lsn}` })
    .first()
    .click();
  await submitDialog(page);
  assert.equal(await executeSql("entries", "dev", "SELECT a FROM t"), "1");
  await page
    .getByRole("button", { name: `Fork at LSN ${head_lsn}` })
    .first()
    .click();
  await page.getByLabel("Name").fill("past");
  await submitDialog(page);
  assert.equal((await getBranch("entries", "past")).fork_lsn, head_lsn);
});

declareBrowserTest("identify the parent by its ID", async (page) => {
  const token = await createTenant("renamed");
  const path = "/v1/tenants/renamed/branches/staging";
  const { timeline_id } = await createBranch("renamed", "staging");
  await createBranch("renamed", "dev", { parent: "staging" });
  await callApi("DELETE", path);
  await createBranch("renamed", "staging");
  await signIn(page, token, "#/tenants/renamed/branches/dev");
  await page.getByRole("button", { name: "staging (deleted)" }).waitFor();
  await callApi("POST", `${path}/undelete`, { timeline_id, new_name: "staging-old" });
  await page.reload();
  await waitForStatus(page, "4 branches");
  await openDialog(page, "Reset");
  assert.equal(await page.getByLabel("Source").inputValue(), "staging-old");
  await page.getByRole("button", { name: "Cancel" }).click();
  await page.locator(".parent").focus();
  for (let count = 0; count < 4; count += 1) await page.keyboard.press("Enter");
  await waitForSelection(page, "main");
  assert.equal(await page.locator(".details:focus").count(), 1);
});

declareBrowserTest("report a missing, an expired and an already protected branch", async (page) => {
  const token = await createTenant("outdated");
  await createBranch("outdated", "ci/run-9");
  await signIn(page, token, "#/tenants/outdated/branches/absent");
  await page.getByText("--keep-on-failure").waitFor();
  await page.getByRole("searchbox").fill("ci~run-9");
  const detailsResponse = page.waitForResponse("**/branches/ci~run-9");
  await page.keyboard.press("Enter");
  await detailsResponse;
  await callApi("PATCH", "/v1/tenants/outdated/branches/ci~run-9", { protected: true });
  await page.getByRole("button", { name: "Protect", exact: true }).click();
  await page.getByText("is already protected").waitFor();

  await createBranch("outdated", "job", { ttl_seconds: 3600 });
  await page.evaluate(() => location.assign("#/tenants/outdated/branches/job"));
  await waitForSelection(page, "job");
  await callApi("DELETE", "/v1/tenants/outdated/branches/job");
  await page.clock.setFixedTime(Date.now() + 7_200_000);
  await page.getByText("This branch no longer exists").waitFor();
});

declareBrowserTest("restore the search for a tenant after Back", async (page) => {
  await createTenant("searched");
  await signIn(page, adminToken);
  await page.getByRole("searchbox").fill("searched");
  await page.keyboard.press("Enter");
  await waitForSelection(page, "main");
  await page.goBack();
  await page.locator(".tenants[aria-busy=false]").waitFor();
  assert.deepEqual(await listRowNames(page), ["searched"]);
});

import assert from "node:assert/strict";
import { declareBrowserTest } from "./fixture.js";
import { adminToken, callApi, createBranch, createTenant, signIn } from "./support.js";

declareBrowserTest("show usage against quota, and the busiest tenant", async (page) => {
  await createTenant("busy", { max_branches: 4, branch_ops_per_second: 5 });
  await createBranch("busy", "first");
  await createBranch("busy", "second");
  let isLoadRunning = true;
  const generateLoad = async () => {
    while (isLoadRunning)
      await callApi("PATCH", "/v1/tenants/busy/branches/first", { ttl_seconds: 999 });
  };
  const load = generateLoad();
  try {
    await signIn(page, adminToken, "#/top");
    await page.getByRole("button", { name: "Share of quota" }).click();
    const firstRow = page.getByRole("row").nth(1).filter({ hasText: "Branch operations" });
    await firstRow.getByRole("link", { name: "busy" }).click();
    const meter = page.getByRole("meter", { name: "Branches" });
    assert.equal(await meter.getAttribute("aria-valuenow"), "75.0");
    const rateMeter = page.getByRole("meter", { name: "Branch operations" });
    await rateMeter.getByText(/^\d{2,}%$/).waitFor();
  } finally {
    isLoadRunning = false;
    await load;
  }
});

declareBrowserTest("show failed nodes first, and mark outdated figures", async (page) => {
  await signIn(page, adminToken, "#/cluster");
  await page.getByText("The cluster is healthy").waitFor();
  const status = await callApi("GET", "/v1/cluster");
  const rows = page.getByRole("table", { name: "Nodes" }).locator("tbody tr");
  assert.equal(await rows.count(), status.nodes.length);

  const lastNode = Object.assign(status.nodes.at(-1), { state: "unreachable" });
  const json = { ...status, healthy: false, problems: ["<i>no heartbeat</i>"] };
  await page.route("**/v1/cluster", (route) => route.fulfill({ json }));
  await page.getByRole("listitem").getByText("<i>no heartbeat</i>").waitFor();
  const cells = await rows.first().getByRole("cell").allTextContents();
  assert.deepEqual(cells.slice(0, 3), [String(lastNode.id), lastNode.role, "unreachable"]);

  await page.route("**/v1/cluster", (route) => route.abort());
  await page.getByRole("alert").getByText("outdated").waitFor();
  await page.unrouteAll();
  await page.getByText("The cluster is healthy").waitFor();
  assert.equal(await page.getByRole("alert").count(), 0);
});

declareBrowserTest("claim no health while the query node hangs", async (page) => {
  await page.clock.install();
  await signIn(page, adminToken, "#/cluster");
  await page.getByText("The cluster is healthy").waitFor();
  await new Promise((resolve) => page.route("**/v1/cluster", resolve));
  await page.clock.fastForward(7000);
  assert.match(await page.getByRole("alert").innerText(), /has not responded/);
  assert.equal(await page.getByText("healthy").count(), 0);
});

declareBrowserTest("fit every view in a narrow window", async (page) => {
  const tenant = "n".repeat(128);
  await createTenant(tenant);
  await createBranch(tenant, "b".repeat(255));
  await page.setViewportSize({ width: 390, height: 740 });
  await signIn(page, adminToken);
  for (const [route, text] of [
    ["cluster", "Log partitions"],
    [`tenants/${tenant}/branches/${"b".repeat(255)}`, "Head LSN"],
    [`tenants/${tenant}/usage`, "Totals"],
    [`tenants/${tenant}/deleted`, "No deleted branches"],
    ["tenants", "SQLite"],
  ]) {
    await page.evaluate((hash) => location.assign(hash), `#/${route}`);
    await page.getByText(text).first().waitFor();
    const overflowPixels = await page
      .locator("html, main")
      .evaluateAll((elements) => elements.map((it) => it.scrollWidth - it.clientWidth));
    assert.deepEqual(overflowPixels, [0, 0], route);
  }
});

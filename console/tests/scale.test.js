import assert from "node:assert/strict";
import { declareBrowserTest } from "./fixture.js";
import {
  adminToken,
  createLargeTenant,
  createTenant,
  formatJobName,
  listRowNames,
  openDialog,
  runConcurrently,
  selectBranch,
  signIn,
  submitDialog,
  waitForSelection,
  waitForStatus,
} from "./support.js";

const BRANCH_COUNT = 50_000;
const TENANT_COUNT = 500;
/** A window of 720 pixels has fewer than 20 rows, and 8 are rendered on each side. */
const MAX_ROW_COUNT = 36;

const token = await createLargeTenant("large", BRANCH_COUNT);

/** @param {import("playwright-core").Page} page */
async function assertFewRows(page) {
  const { length } = await listRowNames(page);
  assert.ok(length > 0 && length <= MAX_ROW_COUNT, `the DOM has ${length} rows`);
}

declareBrowserTest("navigate 50,000 branches and depth 1,000", async (page, requestUrls) => {
  const pageResponse = page.waitForResponse(/limit=5000/);
  await signIn(page, token);
  assert.equal((await pageResponse).headers()["content-encoding"], "gzip");
  await waitForStatus(page, "50,000 branches");
  await assertFewRows(page);

  await page.keyboard.press("End");
  await waitForSelection(page, formatJobName(BRANCH_COUNT - 1002));
  await assertFewRows(page);
  await page.getByRole("tree").evaluate((tree) => tree.scrollTo(0, tree.scrollHeight / 2));
  await selectBranch(page, formatJobName(BRANCH_COUNT / 2 - 1000));
  await assertFewRows(page);

  await page.keyboard.press("/");
  await page.keyboard.type("CHAIN/100");
  await waitForStatus(page, "2 of 50,000 branches");
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("ArrowDown");
  await page.getByRole("searchbox").clear();
  await waitForSelection(page, "chain/1000");
  const selectedRow = page.getByRole("treeitem", { selected: true });
  assert.equal(await selectedRow.getAttribute("aria-level"), "1001");
  assert.match(await selectedRow.innerText(), /depth 1,000/);

  await openDialog(page, "Delete");
  await submitDialog(page);
  await waitForStatus(page, "49,999 branches");
  await selectBranch(page, "chain/999");
  await openDialog(page, "Fork");
  await page.getByLabel("Name").fill("chain/1000");
  await submitDialog(page);
  await page.keyboard.press("ArrowLeft");
  await waitForSelection(page, "chain/999");
  await page.keyboard.press("Home");
  await page.keyboard.press("ArrowLeft");
  assert.deepEqual(await listRowNames(page), ["main"]);
  await page.getByText("+49,999").waitFor();
  await page.keyboard.press("ArrowRight");
  await page.keyboard.press("ArrowRight");
  await waitForSelection(page, "chain/1");
  assert.equal(requestUrls.filter((url) => url.includes("/branches?")).length, 11);
});

declareBrowserTest("work with the first page, and recover from a failed one", async (page) => {
  /** @type {Promise<import("playwright-core").Route>} */
  const secondPageRoute = new Promise((resolve) => page.route(/limit=5000/, resolve, { times: 1 }));
  await signIn(page, token, `#/tenants/large/branches/${formatJobName(40_000)}`);
  await waitForSelection(page, formatJobName(40_000));
  await waitForStatus(page, "202 branches so far");
  await (await secondPageRoute).abort();
  await waitForStatus(page, "202 branches, incomplete");
  await page.getByRole("button", { name: "Try again" }).click();
  await waitForStatus(page, "50,000 branches");
  await waitForSelection(page, formatJobName(40_000));
});

declareBrowserTest("search tenants beyond the first page", async (page) => {
  await runConcurrently(TENANT_COUNT, (index) => createTenant(`customer-${index}`));
  await signIn(page, adminToken);
  await page.keyboard.press("/");
  await page.keyboard.type("customer-");
  await page.getByText(/^500 of \d+ tenants$/).waitFor();
  await assertFewRows(page);
  await page.keyboard.type("x");
  await page.getByText("No match").waitFor();
  await page.getByRole("searchbox").fill("mer-99");
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "customer-99" }).waitFor();
});

declareBrowserTest("wait for the exact match after Enter during loading", async (page) => {
  /** @type {Promise<import("playwright-core").Route>} */
  const secondPageRoute = new Promise((resolve) => page.route(/limit=5000/, resolve, { times: 1 }));
  await createTenant("a-customer-99");
  await signIn(page, adminToken);
  await waitForStatus(page, "200 tenants so far");
  await page.getByRole("searchbox").fill("customer-99");
  await page.keyboard.press("Enter");
  await (await secondPageRoute).continue();
  await page.getByRole("heading", { name: "customer-99", exact: true }).waitFor();
});

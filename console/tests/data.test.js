// A branch's tables, diff and SQL editor, on both engines.

import assert from "node:assert/strict";
import { declareBrowserTest } from "./fixture.js";
import { callApi, createBranch, signIn } from "./support.js";

/** @typedef {import("playwright-core").Page} Page */

const COUNTER = "WITH RECURSIVE ids (id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids";

/** @param {Page} page @param {string} sql */
async function runScript(page, sql) {
  await page.getByLabel("Statements").fill(sql);
  await page.keyboard.press("Control+Enter");
  await page.getByRole("button", { name: "Cancel", disabled: true }).waitFor();
  return page.locator(".output").last().innerText();
}

/** @param {Page} page @param {string} name */
async function readCells(page, name) {
  const table = page.getByRole("table", { name, exact: true });
  await table.waitFor();
  return table.locator("td").allTextContents();
}

for (const engine of ["sqlite", "postgres"]) {
  const tenant = `data-${engine}`;

  declareBrowserTest(`run SQL, and show rows and a diff on ${engine}`, async (page) => {
    const { token } = await callApi("POST", "/v1/tenants", { name: tenant, engine });
    await signIn(page, token);
    await page.getByRole("link", { name: "SQL" }).click();
    await runScript(
      page,
      `CREATE TABLE "a ""b" (id integer PRIMARY KEY, name text);
      ${COUNTER} WHERE id < 101) INSERT INTO "a ""b" SELECT id, '<b>é</b>' FROM ids`,
    );
    await createBranch(tenant, "ci/1");
    await page.evaluate((hash) => location.assign(hash), `#/tenants/${tenant}/sql/ci/1`);
    await page.getByRole("heading", { name: "ci/1" }).waitFor();
    await runScript(page, `UPDATE "a ""b" SET name = NULL WHERE id = 1; CREATE TABLE z (a text)`);
    assert.match(await runScript(page, `BEGIN; DELETE FROM "a ""b"`), /rolled back/);
    assert.match(await runScript(page, "SELECT * FROM absent"), /absent/);
    await runScript(page, `SELECT 9007199254740993, length('${"x".repeat(100_000)}')`);
    assert.deepEqual(await readCells(page, "Result"), ["9007199254740993", "100000"]);

    await page.getByRole("link", { name: "Tables" }).click();
    assert.deepEqual((await readCells(page, "Rows")).slice(0, 4), ["1", "NULL", "2", "<b>é</b>"]);
    await page.getByRole("button", { name: "Next" }).click();
    assert.deepEqual(await readCells(page, "Rows"), ["101", "<b>é</b>"]);

    await page.getByRole("link", { name: "Diff" }).click();
    assert.deepEqual((await readCells(page, "Schema")).slice(0, 2), ["table z", "added"]);
    assert.deepEqual((await readCells(page, "Changed rows")).slice(1), ["0", "1", "0"]);
    assert.equal((await callApi("GET", `/v1/tenants/${tenant}/branches`)).branches.length, 2);
  });

  declareBrowserTest(`refuse a reader's write, and cancel a query on ${engine}`, async (page) => {
    const { token } = await callApi("POST", `/v1/tenants/${tenant}/tokens`, { access: "read" });
    await signIn(page, token, `#/tenants/${tenant}/sql/main`);
    assert.match(await runScript(page, `DELETE FROM "a ""b"`), /read|denied/);
    await page.getByLabel("Statements").fill(`${COUNTER}) SELECT count(*) FROM ids`);
    await page.getByRole("button", { name: "Run" }).click();
    await page.waitForTimeout(500);
    await page.getByRole("button", { name: "Cancel" }).click();
    assert.match(await page.getByRole("alert").innerText(), /cancel|No SQL was sent/);
  });
}

// A branch's tables, diff and SQL editor, on both engines.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { declareBrowserTest } from "./fixture.js";
import { callApi, createBranch, executeSql, signIn, submitToken } from "./support.js";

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

/** Signs in to the editor of a new tenant's `main`. @param {Page} page @param {string} engine */
async function openEditor(page, engine) {
  const tenant = `editor-${randomUUID()}`;
  const { token } = await callApi("POST", "/v1/tenants", { name: tenant, engine });
  await signIn(page, token, `#/tenants/${tenant}/sql/main`);
  return tenant;
}

for (const engine of ["sqlite", "postgres"]) {
  declareBrowserTest(`report what a failed script has stored on ${engine}`, async (page) => {
    await openEditor(page, engine);
    await runScript(page, "CREATE TABLE orders AS SELECT 1 AS total");
    const text = await runScript(
      page,
      `UPDATE orders SET total = 2; SELECT absent; DELETE FROM orders`,
    );
    assert.match(text, /absent.*are stored.*(UPDATE|Rows changed:) 1/s);
    const script = "BEGIN; UPDATE orders SET total = 3; SELECT absent; COMMIT";
    assert.match(await runScript(page, script), /rolled back/);
    await runScript(page, "SELECT total FROM orders");
    assert.deepEqual(await readCells(page, "Result"), ["2"]);
  });
}

for (const [engine, wait] of [
  ["sqlite", `${COUNTER} WHERE id < 20000000) SELECT count(*) FROM ids`],
  ["postgres", "COMMIT; SELECT pg_sleep(5)"],
]) {
  declareBrowserTest(`finish a script after its view is left on ${engine}`, async (page) => {
    await openEditor(page, engine);
    await runScript(page, "CREATE TABLE orders (id integer)");
    const script = `INSERT INTO orders VALUES (1); ${wait}; INSERT INTO orders VALUES (2);
      SELECT 'total ' || sum(id) FROM orders`;
    await page.getByLabel("Statements").fill(script);
    await page.keyboard.press("Control+Enter");
    await page.getByRole("link", { name: "Tables" }).click();
    await page.getByLabel("Statements").waitFor({ state: "detached" });
    await page.getByRole("link", { name: "SQL" }).click();
    await page.getByLabel("Statements").waitFor();
    await page.getByRole("button", { name: "Cancel", disabled: true }).waitFor();
    assert.match(await page.locator(".output").last().innerText(), /total 3/);
  });
}

declareBrowserTest("ask before a running script is stopped, and cancel it later", async (page) => {
  await openEditor(page, "sqlite");
  /** @type {string[]} */
  const dialogTypes = [];
  page.on("dialog", (dialog) => {
    dialogTypes.push(dialog.type());
    return dialog.dismiss();
  });
  await page.getByLabel("Statements").fill(`${COUNTER}) SELECT count(*) FROM ids`);
  await page.getByRole("button", { name: "Run" }).click();
  await page.getByRole("link", { name: "Details" }).click();
  await page.getByRole("button", { name: "Sign out" }).click();
  await Promise.all([page.waitForEvent("dialog"), page.evaluate(() => location.reload())]);
  assert.deepEqual(dialogTypes, ["confirm", "beforeunload"]);
  await page.getByRole("link", { name: "SQL" }).click();
  await page.getByRole("button", { name: "Cancel" }).click();
  assert.match(await page.getByRole("alert").innerText(), /cancel|No SQL was sent/);
});

declareBrowserTest("split a SQLite script only between its statements", async (page) => {
  await openEditor(page, "sqlite");
  await runScript(
    page,
    `;CREATE TABLE [a;] ("b;", \`c;\`); -- it's; a comment
    CREATE /* ; */ TRIGGER t AFTER INSERT ON [a;] BEGIN
      UPDATE [a;] SET \`c;\` = CASE WHEN 1 THEN 'end;' END; SELECT 1; /* ; */ end;;
    INSERT INTO [a;] VALUES ('it''s; --', NULL); SELECT * FROM [a;]; /* unterminated;`,
  );
  assert.deepEqual(await readCells(page, "Result"), ["it's; --", "end;"]);
});

declareBrowserTest("run a PostgreSQL script one statement at a time", async (page) => {
  await openEditor(page, "postgres");
  await runScript(
    page,
    String.raw`;CREATE TABLE "a;" (b text); -- it's; a comment
    /* ; /* ; */ ; */ CREATE INDEX CONCURRENTLY ON "a;" (b); VACUUM;
    CREATE FUNCTION f() RETURNS text BEGIN ATOMIC SELECT CASE WHEN true THEN 'end;' END; END;
    CREATE RULE r AS ON DELETE TO "a;" DO (NOTIFY a$b; NOTIFY c$);
    INSERT INTO "a;" VALUES (f()), ('\'), (E'\';'), ($x$;$$;$x$);
    SET standard_conforming_strings = off; INSERT INTO "a;" VALUES ('\';;'); TABLE "a;"`,
  );
  assert.deepEqual(await readCells(page, "Result"), ["end;", "\\", "';", ";$$;", "';;"]);
  const text = await runScript(page, "SELECT 1;\nSELECT '😀😀😀',\n1 1;\nSELECT 2");
  assert.match(text, /line 3: syntax error/);
});

declareBrowserTest("mark the changed lines of a database that a fork has created", async (page) => {
  const tenant = await openEditor(page, "postgres");
  await runScript(page, "CREATE TABLE t (a text, b text, c text)");
  const openView = async (/** @type {string} */ view, /** @type {string} */ branch) => {
    await page.evaluate((hash) => location.assign(hash), `#/tenants/${tenant}/${view}/${branch}`);
    await page.getByRole("heading", { name: branch }).waitFor();
  };
  await createBranch(tenant, "fork");
  await openView("sql", "fork");
  await runScript(page, "ALTER TABLE t ALTER b SET NOT NULL; CREATE DATABASE app_test");
  const database = page.getByLabel("Database");
  await database.focus();
  await page.locator("datalist option").getByText("app_test").waitFor({ state: "attached" });
  await page.getByRole("link", { name: "Diff" }).click();
  const lines = page.getByRole("row").filter({ hasText: "table t" }).locator(".line");
  await lines.first().waitFor();
  const expectedLines = ["  a text", "- b text", "+ b text NOT NULL", "  c text"];
  assert.deepEqual(await lines.allTextContents(), expectedLines);

  await page.getByRole("link", { name: "SQL" }).click();
  await page.getByLabel("Statements").waitFor();
  await database.fill("app_test");
  await runScript(page, "CREATE TABLE results AS SELECT 1 AS id");
  await page.getByRole("link", { name: "Diff" }).click();
  assert.deepEqual(await readCells(page, "Changed rows"), ["results", "1", "0", "0"]);
  await openView("sql", "main");
  await page.getByLabel("Statements").waitFor();
  assert.equal(await database.inputValue(), "");
});

declareBrowserTest("list a slow statement, and the total of SQL CPU time", async (page) => {
  const tenant = await openEditor(page, "sqlite");
  const sendSql = (/** @type {string[]} */ ...statements) =>
    callApi("POST", `/db/${tenant}/main/v2/pipeline`, {
      requests: statements.map((sql) => ({ type: "execute", stmt: { sql } })),
    });
  await sendSql("BEGIN IMMEDIATE");
  await sendSql("PRAGMA busy_timeout = 1200", "CREATE TABLE blocked (id)");
  await page.getByRole("link", { name: "Details" }).click();
  await page.getByRole("link", { name: "Usage" }).click();
  await page.getByText("SQL CPU time").waitFor();
  await page.getByRole("link", { name: "Slow statements" }).click();
  assert.match((await readCells(page, "Slow statements"))[1], /^CREATE TABLE blocked/);
});

declareBrowserTest("show a SQLite real as a real", async (page) => {
  await openEditor(page, "sqlite");
  await runScript(page, "SELECT 1, 1.0, 0.1, 4611686018427387904.0, -1e999");
  assert.deepEqual(await readCells(page, "Result"), [
    "1",
    "1.0",
    "0.1",
    "4.611686018427388e+18",
    "-Infinity",
  ]);
});

declareBrowserTest("show the first rows of a SQLite result of over 32 MiB", async (page) => {
  await openEditor(page, "sqlite");
  const sql = `${COUNTER} WHERE id < 1040) SELECT iif(id > 1000, hex(zeroblob(500000)), id) FROM ids`;
  assert.match(await runScript(page, sql), /^Rows: 1,040, of which 1,000 are shown/);
});

declareBrowserTest("show a draft only on its branch, and to its author", async (page) => {
  const tenant = await openEditor(page, "sqlite");
  const editor = page.getByLabel("Statements");
  await editor.fill("SELECT 'main'");
  await createBranch(tenant, "fork");
  await page.evaluate((hash) => location.assign(hash), `#/tenants/${tenant}/sql/fork`);
  await page.getByRole("heading", { name: "fork" }).waitFor();
  assert.equal(await editor.inputValue(), "");
  await editor.fill("SELECT 'secret'");
  const { token } = await callApi("POST", `/v1/tenants/${tenant}/tokens/rotate`);
  await page.getByRole("button", { name: "Run" }).click();
  await submitToken(page, token);
  assert.equal(await editor.inputValue(), "");
});

declareBrowserTest("type a slash, and show a notice on postgres", async (page) => {
  await openEditor(page, "postgres");
  await page.getByLabel("Statements").pressSequentially("SELECT 10/5");
  assert.equal(await page.getByLabel("Statements").inputValue(), "SELECT 10/5");
  assert.match(
    await runScript(page, "DO $$ BEGIN RAISE NOTICE 'checked'; END $$"),
    /NOTICE: checked/,
  );
});

declareBrowserTest("use, name and remember the chosen database", async (page) => {
  const tenant = await openEditor(page, "postgres");
  await runScript(page, "CREATE DATABASE shop");
  await createBranch(tenant, "fork");
  await page.evaluate((hash) => location.assign(hash), `#/tenants/${tenant}/sql/fork`);
  await page.getByRole("heading", { name: "fork" }).waitFor();
  await page.getByLabel("Statements").fill("CREATE TABLE added (); SELECT current_database()");
  await page.getByLabel("Database").fill("shop");
  await page.getByRole("button", { name: "Run" }).click({ delay: 100 });
  assert.deepEqual(await readCells(page, "Result"), ["shop"]);
  await page.reload();
  await page.getByRole("link", { name: "Diff" }).click();
  assert.match((await readCells(page, "Schema"))[0], /added/);
  await page.getByText(/database "shop".*creation or last reset/).waitFor();
});

declareBrowserTest(
  "wait for a cancelled diff, and show the schema of a large one",
  async (page) => {
    const tenant = await openEditor(page, "sqlite");
    await createBranch(tenant, "fork");
    await executeSql(tenant, "fork", "CREATE TABLE added (id)");
    const refusals = [
      { status: 429, json: { code: "overloaded", message: "one comparison for each tenant" } },
      { status: 422, json: { code: "diff_failed", message: "too many rows differ" } },
    ];
    await page.route(/\/v1\/.*\/diff/, (route) => {
      const refusal = !route.request().url().includes("schema_only=true") && refusals.shift();
      return refusal ? route.fulfill(refusal) : route.continue();
    });
    await page.evaluate((hash) => location.assign(hash), `#/tenants/${tenant}/diff/fork`);
    assert.match(await page.getByRole("alert").innerText(), /rows were not compared.*too many/);
    assert.equal((await readCells(page, "Schema"))[0], "table added");
  },
);

declareBrowserTest("keep the focus on Next, and sign out a revoked token", async (page) => {
  const tenant = await openEditor(page, "postgres");
  await runScript(page, "CREATE TABLE items AS SELECT generate_series(1, 400)");
  await page.getByRole("link", { name: "Tables" }).click();
  await page.getByText("Rows 1 to 100").waitFor();
  await page.getByRole("button", { name: "Next" }).focus();
  for (const text of ["Rows 101 to 200", "Rows 201 to 300"]) {
    await page.keyboard.press("Enter");
    await page.getByText(text).waitFor();
  }
  await callApi("POST", `/v1/tenants/${tenant}/tokens/rotate`);
  await page.keyboard.press("Enter");
  await page.getByLabel("Token").waitFor();
});

declareBrowserTest("report that a SQLite commit has an unknown outcome", async (page) => {
  await openEditor(page, "sqlite");
  await page.route("**/v3/cursor", async (route) => {
    const lines = (await (await route.fetch()).text()).trimEnd().split("\n");
    const error = { code: "outcome_unknown", message: "log partition 1 is unavailable" };
    lines[lines.length - 1] = JSON.stringify({ type: "step_error", step: 2, error });
    await route.fulfill({ body: `${lines.join("\n")}\n` });
  });
  const text = await runScript(page, "BEGIN; CREATE TABLE orders (total); COMMIT");
  assert.match(text, /may have been applied/);
  assert.doesNotMatch(text, /are stored|rolled back/);
});

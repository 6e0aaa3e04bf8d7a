// Usage: node branch-jobs.js URL http|ws JOBS_PER_SECOND SECONDS
// Runs the branch job's steps through @libsql/client, in an open loop, and checks every answer.
// PAGEFORK_TOKEN holds the admin token. Prints one line of JSON.

import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";

const [baseUrl, scheme, rate, seconds] = process.argv.slice(2);
const [TABLE_COUNT, ROW_COUNT, DEPTH, BACKFILL_COUNT] = [60, 1000, 30, 200];
const adminToken = process.env.PAGEFORK_TOKEN;
const tenant = `stock-client-${randomUUID().slice(0, 8)}`;
const branchesPath = `/${tenant}/branches`;
const latencies = { first_row: [], commit: [] };

async function callApi(token, method, path, body) {
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const request = { method, headers, body: JSON.stringify(body) };
  const response = await fetch(`${baseUrl}/v1/tenants${path}`, request);
  const text = await response.text();
  assert(response.ok, `${method} ${path}: ${text}`);
  return text && JSON.parse(text);
}

const { token } = await callApi(adminToken, "POST", "", { name: tenant });

function openClient(branch) {
  return createClient({ url: branch.url.replace("http", scheme), authToken: token });
}

async function checkRows(client, sql, args, expectedRows) {
  const { rows } = await client.execute({ sql, args });
  assert.deepEqual(
    rows.map((row) => Array.from(row)),
    expectedRows,
    `${sql} with ${args}`,
  );
}

async function measureCommit(commit) {
  const start = performance.now();
  await commit();
  latencies.commit.push(performance.now() - start);
}

// Row `id` of each table has the amount `id * 7`. Level N of the parents adds row N to `levels`.
async function loadParents() {
  const parents = [];
  for (let level = 0; level <= DEPTH; level++) {
    const request = { name: `level-${level}`, parent: parents.at(-1)?.name ?? "main" };
    const branch = await callApi(token, "POST", branchesPath, request);
    const client = openClient(branch);
    for (let index = 0; level === 0 && index < TABLE_COUNT; index++) {
      await client.executeMultiple(`
        CREATE TABLE IF NOT EXISTS levels (level INTEGER PRIMARY KEY, counter INTEGER);
        CREATE TABLE table_${index} (id INTEGER PRIMARY KEY, amount INTEGER, note TEXT);
        WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT ${ROW_COUNT})
        INSERT INTO table_${index} SELECT id, id * 7, hex(randomblob(120)) FROM ids`);
    }
    await client.execute({ sql: "INSERT INTO levels VALUES (?, 0)", args: [level] });
    parents.push({ name: branch.name, level, client, sentCount: 0, committedCount: 0 });
  }
  return parents;
}

async function accessParent(parent) {
  parent.sentCount++;
  const sql = "UPDATE levels SET counter = counter + 1 WHERE level = ?";
  await measureCommit(() => parent.client.execute({ sql, args: [parent.level] }));
  parent.committedCount++;
  await checkRows(parent.client, "SELECT max(level) FROM levels", [], [[parent.level]]);
}

async function useFork(client, number) {
  const table = `table_${randomInt(TABLE_COUNT)}`;
  const amounts = Array.from({ length: ROW_COUNT }, (_, id) => id * 7);
  const isMigrated = number % 10 < 3;
  if (isMigrated) {
    const statements = [
      `CREATE TABLE notes_${number} (id INTEGER PRIMARY KEY, row_id INTEGER)`,
      `CREATE INDEX notes_${number}_row ON notes_${number} (row_id)`,
      `ALTER TABLE ${table} ADD COLUMN rank_${number} INTEGER`,
      `UPDATE ${table} SET rank_${number} = 1 WHERE id < ${BACKFILL_COUNT}`,
    ];
    await client.batch(statements, "write");
  }
  const pointSql = `SELECT amount FROM ${table} WHERE id = ?`;
  const rangeSql = `SELECT amount FROM ${table} WHERE id >= ? ORDER BY id LIMIT 10`;
  const joinSql = `SELECT a.amount, b.amount FROM ${table} a JOIN ${table} b ON b.id = a.id / 4 WHERE a.id = ?`;
  const createUpdate = (id) => {
    amounts[id] += number + 1;
    return { sql: `UPDATE ${table} SET amount = ? WHERE id = ?`, args: [amounts[id], id] };
  };
  for (let round = 0, previousId = 0; round < 5; round++) {
    const id = randomInt(ROW_COUNT - 1);
    const range = amounts.slice(id, id + 10).map((amount) => [amount]);
    await checkRows(client, pointSql, [previousId], [[amounts[previousId]]]);
    await checkRows(client, pointSql, [id], [[amounts[id]]]);
    await checkRows(client, rangeSql, [id], range);
    await checkRows(client, joinSql, [id], [[amounts[id], amounts[id >> 2]]]);
    if (round === 2) {
      const transaction = await client.transaction("write");
      await transaction.execute(createUpdate(id));
      await checkRows(transaction, pointSql, [id], [[amounts[id]]]);
      await transaction.execute(createUpdate(id + 1));
      await measureCommit(() => transaction.commit());
    } else {
      await measureCommit(() => client.execute(createUpdate(id)));
    }
    previousId = id;
  }
  await sleep(randomInt(1000));
  const sql = `SELECT sum(amount), ${isMigrated ? `sum(rank_${number})` : 0} FROM ${table}`;
  const expectedRow = [amounts.reduce((sum, amount) => sum + amount), isMigrated * BACKFILL_COUNT];
  await checkRows(client, sql, [], [expectedRow]);
}

async function runJob(parent, number, arrival) {
  const minCounter = parent.committedCount;
  const request = { name: `job-${number}`, parent: parent.name, ttl_seconds: 60 };
  const branch = await callApi(token, "POST", branchesPath, request);
  const [maxCounter, client] = [parent.sentCount, openClient(branch)];
  const { rows } = await client.execute("SELECT * FROM levels ORDER BY level DESC LIMIT 1");
  latencies.first_row.push(performance.now() - arrival);
  const { level, counter } = rows[0];
  assert(
    level === parent.level && counter >= minCounter && counter <= maxCounter,
    `level=${level} counter=${counter}, expected ${parent.level} and ${minCounter} to ${maxCounter}`,
  );
  await useFork(client, number);
  client.close();
  await callApi(token, "DELETE", `${branchesPath}/${branch.name}`);
}

const [parents, jobs] = [await loadParents(), []];
const start = performance.now();
for (let number = 0; number < rate * seconds; number++) {
  const [arrival, parent] = [start + (number * 1000) / rate, parents[randomInt(DEPTH + 1)]];
  await sleep(Math.max(0, arrival - performance.now()));
  jobs.push(Promise.all([runJob(parent, number, arrival), accessParent(parent)]));
}
await Promise.all(jobs);
for (const { client } of parents) {
  client.close();
}
await callApi(adminToken, "DELETE", `/${tenant}?purge=true`);
const report = { verified_jobs: jobs.length };
for (const [step, values] of Object.entries(latencies)) {
  values.sort((first, second) => first - second);
  for (const percent of [50, 99]) {
    report[`${step}_p${percent}_ms`] = values[Math.floor((values.length * percent) / 100)];
  }
}
console.log(JSON.stringify(report));

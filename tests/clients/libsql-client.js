// Usage: node libsql-client.js http|ws
// tests/system/sqlite/hrana/stock_clients.rs provides the cluster and the environment variables.

import assert from "node:assert/strict";
import { createClient } from "@libsql/client";

const scheme = process.argv[2];
const { FIRST_NODE_URL, SECOND_NODE_URL, PROXY_URL, DATABASE_TOKEN } = process.env;
const clients = [];

function openClient(url, authToken = DATABASE_TOKEN) {
  const client = createClient({ url: url.replace(/^http/, scheme), authToken, intMode: "bigint" });
  clients.push(client);
  return client;
}

async function queryRows(executor, sql, args = []) {
  const { rows } = await executor.execute({ sql, args });
  return rows.map((row) => Array.from(row));
}

async function queryBalances(executor) {
  return (await queryRows(executor, "SELECT balance FROM accounts ORDER BY id")).flat();
}

async function transferAmount(client, amount) {
  const transaction = await client.transaction("write");
  const [firstBalance, secondBalance] = await queryBalances(transaction);
  const sql = "UPDATE accounts SET balance = :balance WHERE id = :id";
  await transaction.execute({ sql, args: { id: 1n, balance: firstBalance - amount } });
  await transaction.execute({ sql, args: { id: 2n, balance: secondBalance + amount } });
  return transaction;
}

const [first, second] = [FIRST_NODE_URL, SECOND_NODE_URL].map((url) => openClient(url));
// A WebSocket stays on one node, so it cannot alternate.
const alternating = scheme === "http" ? openClient(PROXY_URL) : first;

assert.deepEqual(await queryRows(first, "SELECT name FROM items"), [["inherited"]]);

// The client cannot tell that a constraint has ended its transaction.
await first.execute("CREATE TABLE codes (id UNIQUE ON CONFLICT ROLLBACK)");
const [conflictingInsert, validInsert] = ["(1), (1)", "(2)"].map(
  (rows) => `INSERT INTO codes VALUES ${rows}`,
);
for (const method of ["execute", "executeMultiple"]) {
  const transaction = await alternating.transaction("write");
  await transaction.execute("SELECT 1");
  await Promise.all([
    assert.rejects(transaction[method](conflictingInsert), /UNIQUE/),
    assert.rejects(transaction[method](validInsert), { code: "TRANSACTION_ABORTED" }),
  ]);
  await transaction.rollback();
}
for (const method of ["batch", "migrate"]) {
  await assert.rejects(first[method]([conflictingInsert, validInsert]), /UNIQUE/);
}
assert.deepEqual(await queryRows(first, "SELECT * FROM codes"), []);
await first.execute("DROP TABLE codes");

// Migrations run with foreign keys off, and everything else with them on.
await first.migrate([
  "CREATE TABLE accounts (id INTEGER PRIMARY KEY, owner TEXT UNIQUE)",
  "CREATE TABLE cards (account_id REFERENCES accounts)",
  "INSERT INTO cards VALUES (1)",
]);
await second.executeMultiple(`
  ALTER TABLE accounts ADD COLUMN balance INTEGER NOT NULL DEFAULT 100;
  CREATE INDEX accounts_by_balance ON accounts (balance);
`);
await assert.rejects(second.execute("INSERT INTO cards VALUES (9)"), { code: "SQLITE_CONSTRAINT" });

// The client closes its stream after each call, so these would have no effect.
for (const sql of ["PRAGMA foreign_keys = OFF", "BEGIN"]) {
  await assert.rejects(first.execute(sql), { code: "SQLITE_MISUSE" });
  await assert.rejects(first.executeMultiple(sql), { code: "SQLITE_MISUSE" });
}
await first.execute("PRAGMA foreign_keys = ON");
await first.migrate([]);

const createInsert = (owner) => ["INSERT INTO accounts (owner) VALUES (?)", [owner]];
const results = await first.batch(["ada", "bob"].map(createInsert), "write");
assert.deepEqual([results[1].lastInsertRowid, results[1].rowsAffected], [2n, 1]);
await assert.rejects(second.batch(["cy", "ada"].map(createInsert), "write"), {
  code: "SQLITE_CONSTRAINT",
  statementIndex: 1,
});
assert.deepEqual(await queryBalances(second), [100n, 100n]);

const values = [null, -(2n ** 63n), 0.1 + 0.2, "a\0分支😀", new Uint8Array([0, 255]).buffer];
assert.deepEqual(await queryRows(second, "SELECT ?, ?, ?, ?, ?, 9e999", values), [
  [...values, Infinity],
]);

await (await transferAmount(alternating, 99n)).rollback();
const transaction = await transferAmount(alternating, 20n);
assert.deepEqual(await queryBalances(transaction), [80n, 120n]);
assert.deepEqual(await queryBalances(second), [100n, 100n]);
await transaction.commit();
assert.deepEqual(await queryBalances(second), [80n, 120n]);

// Concurrent read-modify-write transactions on both nodes lose no update.
const runTransfers = async (client) => {
  for (let index = 0; index < 5; index++) {
    await (await transferAmount(client, 1n)).commit();
  }
};
await Promise.all([first, second].map(runTransfers));
assert.deepEqual(await queryBalances(first), [70n, 130n]);

const queryOne = (url, token) => queryRows(openClient(url, token), "SELECT count(*) FROM cards");
await assert.rejects(queryOne(FIRST_NODE_URL, "malformed"), { code: "unauthenticated" });
await assert.rejects(queryOne(new URL("../missing/", FIRST_NODE_URL).href), {
  code: "branch_not_found",
});
assert.deepEqual(await queryOne(FIRST_NODE_URL.replaceAll("~", "%2F")), [[1n]]);
const resultWithoutSlash = queryOne(FIRST_NODE_URL.slice(0, -1));
if (scheme === "http") {
  await assert.rejects(resultWithoutSlash, /trailing slash/);
} else {
  assert.deepEqual(await resultWithoutSlash, [[1n]]);
}

for (const client of clients) {
  client.close();
}

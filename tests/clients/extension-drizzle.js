// tests/system/sqlite/extension/drivers.rs provides the cluster and the environment variables.

import assert from "node:assert/strict";
import Database from "better-sqlite3";
import { eq, sql, TransactionRollbackError } from "drizzle-orm";
import { drizzle } from "drizzle-orm/better-sqlite3";
import { migrate } from "drizzle-orm/better-sqlite3/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

const accounts = sqliteTable("accounts", {
  id: integer().primaryKey(),
  owner: text().notNull(),
  balance: integer().notNull().default(100),
});

new Database(":memory:").loadExtension(process.env.PAGEFORK_EXTENSION).close();
const name = `file:${process.env.DATABASE_URL}?vfs=pagefork`;
const [first, second] = [drizzle(new Database(name)), drizzle(new Database(name))];

function queryBalances(executor) {
  const rows = executor.select().from(accounts).orderBy(accounts.id).all();
  return rows.map((row) => row.balance);
}

function addAmount(executor, id, amount) {
  const balance = sql`${accounts.balance} + ${amount}`;
  executor.update(accounts).set({ balance }).where(eq(accounts.id, id)).run();
}

// The second run finds both migrations applied.
for (const database of [first, second]) {
  migrate(database, { migrationsFolder: "migrations" });
}
const owners = [{ owner: "ada" }, { owner: "bob" }];
first.insert(accounts).values(owners).run();

const addAndRollBack = (transaction) => {
  addAmount(transaction, 1, 999);
  transaction.rollback();
};
second.transaction((transaction) => {
  addAmount(transaction, 1, -30);
  assert.throws(() => transaction.transaction(addAndRollBack), TransactionRollbackError);
  addAmount(transaction, 2, 30);
  assert.deepEqual(queryBalances(first), [100, 100]);
});
assert.deepEqual(queryBalances(first), [70, 130]);

// This build of SQLite has no sqlite3_profile(), by which the extension otherwise notices the pragma.
const local = new Database(":memory:");
local.exec(`ATTACH '${name}' AS branch; BEGIN; SELECT * FROM accounts;
  PRAGMA locking_mode = exclusive; COMMIT`);
first.update(accounts).set({ owner: "eve" }).where(eq(accounts.id, 1)).run();
assert.deepEqual(local.prepare("SELECT owner FROM accounts WHERE id = 1").pluck().all(), ["eve"]);

// tests/system/sqlite/hrana/stock_clients.rs provides the cluster and the environment variables.

import assert from "node:assert/strict";
import { eq, sql, TransactionRollbackError } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

const items = sqliteTable("items", { id: integer().primaryKey(), name: text() });
const accounts = sqliteTable("accounts", {
  id: integer().primaryKey(),
  owner: text().notNull(),
  balance: integer().notNull().default(100),
});

const { FIRST_NODE_URL, SECOND_NODE_URL, PROXY_URL, DATABASE_TOKEN } = process.env;
const [first, second, alternating] = [FIRST_NODE_URL, SECOND_NODE_URL, PROXY_URL].map((url) =>
  drizzle({ connection: { url, authToken: DATABASE_TOKEN }, schema: { accounts } }),
);

async function queryBalances(executor) {
  const rows = await executor.query.accounts.findMany({ orderBy: accounts.id });
  return rows.map((row) => row.balance);
}

function addAmount(executor, id, amount) {
  const balance = sql`${accounts.balance} + ${amount}`;
  return executor.update(accounts).set({ balance }).where(eq(accounts.id, id));
}

// The second run finds both migrations applied.
for (const database of [first, second]) {
  await migrate(database, { migrationsFolder: "migrations" });
}

const owners = [{ owner: "ada" }, { owner: "bob" }];
const insertedRows = await first.insert(accounts).values(owners).returning({ id: accounts.id });
assert.deepEqual(insertedRows, [{ id: 1 }, { id: 2 }]);
const joinedRows = await second
  .select({ owner: accounts.owner, item: items.name })
  .from(accounts)
  .innerJoin(items, eq(items.id, accounts.id));
assert.deepEqual(joinedRows, [{ owner: "ada", item: "inherited" }]);

const addAndRollBack = async (transaction) => {
  await addAmount(transaction, 1, 999);
  transaction.rollback();
};
await assert.rejects(second.transaction(addAndRollBack), TransactionRollbackError);

await alternating.transaction(async (transaction) => {
  await addAmount(transaction, 1, -20);
  // A nested transaction is a savepoint.
  await assert.rejects(transaction.transaction(addAndRollBack), TransactionRollbackError);
  await addAmount(transaction, 2, 20);
  assert.deepEqual(await queryBalances(transaction), [80, 120]);
  assert.deepEqual(await queryBalances(second), [100, 100]);
});

await second.batch([addAmount(second, 1, -10), addAmount(second, 2, 10)]);
assert.deepEqual(await queryBalances(first), [70, 130]);

// Usage: node idle-client.js URL commit|abort
// Leaves two clients idle, one of them in a transaction, until a line arrives on standard input.
// tests/system/sqlite/hrana/stock_clients.rs provides the cluster and DATABASE_TOKEN.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createClient } from "@libsql/client";

const [url, expectedOutcome] = process.argv.slice(2);
const [idleClient, writingClient] = [0, 1].map(() =>
  createClient({ url, authToken: process.env.DATABASE_TOKEN }),
);
await idleClient.execute("SELECT 1");
const transaction = await writingClient.transaction("write");
await transaction.execute("INSERT INTO items VALUES (1, 'before')");

console.log("idle");
await once(process.stdin, "data");

async function finishTransaction() {
  await transaction.execute("INSERT INTO items VALUES (2, 'after')");
  await transaction.commit();
}

if (expectedOutcome === "commit") {
  await finishTransaction();
} else {
  await assert.rejects(finishTransaction, /TRANSACTION_ABORTED|closed/i);
  transaction.close();
}
await idleClient.execute("INSERT INTO items VALUES (3, 'idle client')");
await writingClient.execute("INSERT INTO items VALUES (4, 'writing client')");
idleClient.close();
writingClient.close();

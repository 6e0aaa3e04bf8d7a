// Run it on a fork: pagefork branch run acme -- npm test
// It expects the quick start's table `users`, with the row 'Ada'.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { createClient } from "@libsql/client";

const url = process.env.DATABASE_URL;
// The application's own DATABASE_URL must not get the test's migration.
assert.ok(url && process.env.PAGEFORK_BRANCH, "run the tests with `pagefork branch run`");
const database = createClient({ url, authToken: process.env.PAGEFORK_TOKEN });
after(() => database.close());

test("migrate the parent's data", async () => {
  await database.execute("ALTER TABLE users ADD COLUMN is_active INTEGER NOT NULL DEFAULT 1");
  const { rows } = await database.execute("SELECT name FROM users WHERE is_active");
  assert.deepEqual(
    rows.map((row) => row.name),
    ["Ada"],
  );
});

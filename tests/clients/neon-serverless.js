// Runs @neondatabase/serverless over HTTP and WebSocket on DATABASE_URL, and compares it with pg over TCP.

import assert from "node:assert/strict";
import { neon, neonConfig, Pool } from "@neondatabase/serverless";
import pg from "pg";
import WebSocket from "ws";

neonConfig.fetchEndpoint = (host, port) => `http://${host}:${port}/sql`;
neonConfig.wsProxy = (host, port) => `${host}:${port}/v2`;
neonConfig.pipelineConnect = false;
neonConfig.useSecureWebSocket = false;
neonConfig.webSocketConstructor = WebSocket;

function formatUrl(password, userSuffix = "") {
  const url = new URL(process.env.DATABASE_URL);
  return Object.assign(url, { password, username: url.username + userSuffix }).href;
}

const connectionString = formatUrl(process.env.PGPASSWORD);
const sql = neon(connectionString);
const pools = [new pg.Pool({ connectionString }), new Pool({ connectionString })];
await sql`CREATE TABLE notes (id integer PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, body text)`;
await sql`INSERT INTO notes VALUES (1, ${'é"\u0001'}), (2, ${null})`;

const summarizeResult = ({ command, rowCount, rows, fields }) =>
  JSON.stringify([command, rowCount, rows, fields.map((it) => [it.name, it.dataTypeID])]);
for (const [text, parameters] of [
  ["SELECT * FROM notes ORDER BY id"],
  ["UPDATE notes SET body = body"],
  ["SHOW DateStyle"],
  [
    "SELECT $1::bytea a, $2::jsonb b, $3::int[] c, $4::timestamptz d, $5::bool e",
    [Buffer.of(0, 255), { a: 1 }, [1, 2], new Date(5), true],
  ],
  ["SELECT $1::text", ["x".repeat(2_000_000)]],
  ["SELECT generate_series(1, 20000)"],
]) {
  const expected = summarizeResult(await pools[0].query(text, parameters));
  assert.ok(summarizeResult(await pools[1].query(text, parameters)) === expected, text);
  const result = await sql.query(text, parameters, { fullResults: true });
  assert.ok(summarizeResult(result) === expected, text);
}

const [{ value }] = await sql`SELECT convert_to(repeat('a', 7000000), 'UTF8') AS value`;
assert.ok(value.equals(Buffer.alloc(7_000_000, "a")));
const digits = Array(1_000_000).fill(1);
assert.deepEqual(await sql`SELECT cardinality(${digits}::int[])`, [{ cardinality: digits.length }]);

const postBody = (body) =>
  fetch(`http://${new URL(connectionString).host}/sql`, {
    method: "POST",
    headers: {
      "Neon-Array-Mode": "true",
      "Neon-Connection-String": connectionString,
      "Neon-Raw-Text-Output": "true",
    },
    body: JSON.stringify(body),
  });
const invalidResponse = await postBody({ query: "SELECT 1", params: "\x7f".repeat(1_000_000) });
assert.match((await invalidResponse.json()).message, /^invalid type: string.{100,500}$/);

const userSql = neon(connectionString, { authToken: "jwt" });
await assert.rejects(userSql`SELECT 1`.then(), /authToken is not supported/);

const insertNote = (id) => sql`INSERT INTO notes VALUES (${id})`;
await assert.rejects(insertNote(1).then(), { code: "23505", constraint: "notes_pkey" });
await assert.rejects(sql.transaction([insertNote(4), insertNote(1)]), { code: "23505" });
await assert.rejects(sql.transaction([insertNote(4)], { readOnly: true }), { code: "25006" });
const oversizedInsert = sql`INSERT INTO notes VALUES (4) RETURNING repeat('x', 60000000)`;
await assert.rejects(oversizedInsert.then(), /bytes of requests/);
const [, [{ transaction_isolation }]] = await sql.transaction(
  [insertNote(3), sql`SHOW transaction_isolation`],
  { isolationLevel: "Serializable" },
);
assert.equal(transaction_isolation, "serializable");
await sql`VACUUM notes`;

await sql`CREATE PROCEDURE mark_note(INOUT result text) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE notes SET body = 'marked' WHERE id = 3; COMMIT; result := repeat('x', 60000000); END $$`;
const unknownOutcome = { code: "08007", detail: /bytes of requests/ };
await assert.rejects(sql`/* SELECT */ CALL mark_note(NULL)`.then(), unknownOutcome);
assert.deepEqual(await sql`SELECT body FROM notes WHERE id = 3`, [{ body: "marked" }]);

await sql`CREATE ROLE app LOGIN PASSWORD 'secret'`;
const roleUrl = formatUrl("secret", "~~app");
pools.push(new Pool({ connectionString: roleUrl }));
assert.deepEqual(await neon(roleUrl)`SELECT session_user`, [{ session_user: "app" }]);
assert.deepEqual((await pools[2].query("SELECT session_user")).rows, [{ session_user: "app" }]);
for (const userSuffix of ["", "~~app"]) {
  await assert.rejects(neon(formatUrl("wrong", userSuffix))`SELECT 1`.then(), { code: "28P01" });
}
await assert.rejects(neon(formatUrl("x".repeat(1025), "~~app"))`SELECT 1`.then(), /at most 1024/);
await Promise.all(pools.map((pool) => pool.end()));

// Each unread error has 18 MB, and counts against the tenant's request memory.
const unreadResponses = [];
do {
  assert.ok(unreadResponses.length < 25, "no request was refused");
  unreadResponses.push(await postBody({ query: "SELECT repeat(chr(1), 3000000)::integer" }));
} while (Number(unreadResponses.at(-1).headers.get("Content-Length")) > 18_000_000);
assert.match((await unreadResponses.pop().json()).message, /bytes of requests/);
assert.ok(unreadResponses.length > 0);
await Promise.all(unreadResponses.map((response) => response.body.cancel()));

// Usage: node interpreter.js DATABASE PROGRAMS_FILE
// tests/system/sqlite/hrana/client_comparison.rs describes the input and the output.

import { readFileSync } from "node:fs";
import { createClient, LibsqlError } from "@libsql/client";

const [database, programsPath] = process.argv.slice(2);
const config = database.includes("://")
  ? { url: database, authToken: process.env.DATABASE_TOKEN }
  : { url: `file:${database}` };
const client = createClient(config);
let transaction = null;

async function runCall(method, statements) {
  const executor = transaction ?? client;
  switch (method) {
    case "execute":
    case "query":
      return (await executor.execute(statements[0])).rows;
    case "script":
      return executor.executeMultiple(statements.join("; "));
    case "batch":
      return (await executor.batch(statements)).length;
    case "begin":
      transaction = await client.transaction("write");
      return;
    default:
      transaction = null;
      // After `OR ROLLBACK`, only the client of a file knows that the transaction has ended.
      if (method === "rollback" && executor.closed) return executor.close();
      return executor[method]().finally(() => executor.close());
  }
}

for (const program of JSON.parse(readFileSync(programsPath))) {
  const results = [];
  for (const [method, statements] of program) {
    try {
      results.push(await runCall(method, statements));
    } catch (error) {
      if (!(error instanceof LibsqlError)) throw error;
      results.push("error");
    }
  }
  console.log(JSON.stringify(results));
}
client.close();

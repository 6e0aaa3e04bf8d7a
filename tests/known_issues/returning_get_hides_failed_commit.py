"""Drizzle's insert().returning().get() on better-sqlite3 returns a row whose commit has failed. Cases: drizzle (default), blob."""

import os
import sqlite3
import subprocess

from clients_support import connect_extension, format_branch_uri
from harness import ARGUMENTS, CHECKOUT, EXTENSION, IS_CONTROL, Cluster, check_promise, run_script, start_cluster

PROGRAM = """
import Database from "better-sqlite3";
import { randomBytes } from "node:crypto";
import { drizzle } from "drizzle-orm/better-sqlite3";
import { blob, integer, sqliteTable } from "drizzle-orm/sqlite-core";
const orders = sqliteTable("orders", { id: integer().primaryKey(), body: blob({ mode: "buffer" }) });
new Database(":memory:").loadExtension(process.argv[1]).close();
const database = drizzle(new Database(process.argv[2]));
for (let index = 0; index < 40; index++) {
  try {
    console.log(database.insert(orders).values({ body: randomBytes(200000) }).returning({ id: orders.id }).get().id);
  } catch (error) {
    console.error(error.message);
  }
  await new Promise((resolve) => setTimeout(resolve, 100));
}
"""


def check_drizzle(cluster: Cluster) -> None:
    if not IS_CONTROL:
        cluster.call_api("PATCH", "/v1/tenants/acme", {"quota": {"max_storage_bytes": 1_000_000}})
    command = ["node", "--input-type=module", "--eval", PROGRAM, str(EXTENSION), format_branch_uri(cluster, "acme")]
    directory = CHECKOUT / "tests/clients"
    result = subprocess.run(command, cwd=directory, env=os.environ | {"SQLITE_USE_URI": "1"}, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    confirmed_count, [[stored_count]] = len(result.stdout.split()), cluster.execute_sql("acme", "main", "SELECT count(*) FROM orders")
    check_promise(stored_count >= confirmed_count, f"{confirmed_count} inserts returned an ID, and {stored_count} rows are stored")


def check_blob(cluster: Cluster) -> None:
    connection = connect_extension(cluster, "acme")
    connection.execute("INSERT INTO orders VALUES (1, CAST('old' AS BLOB))")
    try:
        with connection.blobopen("orders", "body", 1) as blob:
            blob.write(b"new")
            if not IS_CONTROL:
                cluster.kill_node(cluster.list_nodes("query")[0])
    except sqlite3.Error:
        return
    rows = cluster.execute_sql("acme", "main", "SELECT CAST(body AS TEXT) FROM orders", url=cluster.query_urls[1])
    check_promise(rows == [["new"]], f"the blob's write and close succeeded, and the branch has {rows}")


def main() -> None:
    with start_cluster("--query-nodes", "2") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE orders (id INTEGER PRIMARY KEY, body BLOB)")
        (check_blob if ARGUMENTS == ["blob"] else check_drizzle)(cluster)


run_script(main)

"""A batch that leaves a temporary table with a permanent table's name fails, or the table stays hidden.

@libsql/client sends the batch over a WebSocket, and then deletes the temporary table's rows. The control uses HTTP.
"""

import subprocess

from harness import CHECKOUT, IS_CONTROL, check_promise, run_script, start_cluster

CLIENT_DIRECTORY = CHECKOUT / "tests/clients"
PROGRAM = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.DATABASE_URL, authToken: process.env.PAGEFORK_TOKEN });
try {
  await client.batch(["INSERT INTO orders VALUES (2)", "CREATE TEMP TABLE orders (id)"], "write");
  await client.execute("DELETE FROM orders");
} catch (error) {
  if (error.code !== "SQLITE_MISUSE") throw error;
}
client.close();
"""


def main() -> None:
    with start_cluster("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop"})
        cluster.execute_sql("shop", "main", "CREATE TABLE orders (id)", "INSERT INTO orders VALUES (1)")
        url = cluster.url.rstrip("/").replace("http", "http" if IS_CONTROL else "ws") + "/db/shop/main/"
        environment = cluster.environment | {"DATABASE_URL": url}
        subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=CLIENT_DIRECTORY, env=environment, check=True, timeout=60)
        rows = cluster.execute_sql("shop", "main", "SELECT id FROM orders")
        check_promise([1] in rows, f"no call failed, but the permanent table has {rows=}")


run_script(main)

"""`PRAGMA foreign_keys = OFF` succeeds in a script of `@libsql/client`, but the DELETE of its next call cascades.

With --control, the second call repeats the pragma.
"""

import subprocess

from backup_support import SINGLE_NODES
from harness import CHECKOUT, IS_CONTROL, check_promise, run_script, start_cluster

PRAGMA = "PRAGMA foreign_keys = OFF;"
SCHEMA = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
    "CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE)",
    "INSERT INTO parent VALUES (1)",
    "INSERT INTO child VALUES (1)",
]
SCRIPTS = [
    PRAGMA + "CREATE TABLE saved AS SELECT * FROM parent;",
    (PRAGMA if IS_CONTROL else "") + "DELETE FROM parent; INSERT INTO parent SELECT * FROM saved;",
]
CLIENT_PROGRAM = """
const [url, firstScript, secondScript] = process.argv.slice(1);
const client = require("@libsql/client").createClient({url, authToken: process.env.PAGEFORK_TOKEN});
client.executeMultiple(firstScript).then(() => client.executeMultiple(secondScript)).catch(error => console.log(`refused: ${error}`));
"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        url = cluster.call_api("POST", "/v1/tenants", {"name": "acme"})["url"]
        cluster.execute_sql("acme", "main", *SCHEMA)
        environment = cluster.environment | {"NODE_PATH": str(CHECKOUT / "tests/clients/node_modules")}
        subprocess.run(["node", "-e", CLIENT_PROGRAM, url, *SCRIPTS], env=environment, check=True, timeout=60)
        rows = cluster.execute_sql("acme", "main", "SELECT * FROM child")
        check_promise(rows == [[1]], f"the DELETE cascaded although the client had turned foreign keys off; child has rows={rows}")


run_script(main)

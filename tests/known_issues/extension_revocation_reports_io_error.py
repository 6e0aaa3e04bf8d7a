"""The extension reports a revoked token as SQLITE_AUTH.

After the revocation, an open transaction reads a table that it has not read before. With --control, no transaction is open.
"""

import sqlite3
import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from isolation_support import create_token
from sqlite_support import format_branch_uri, load_extension, open_connection

FILL_TABLE = "CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000) SELECT randomblob(1000) FROM n"


def main() -> None:
    load_extension()
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE settings (v)", FILL_TABLE)
        token = create_token(cluster, "acme", "read")
        connection = open_connection(format_branch_uri(cluster, "acme").replace(cluster.admin_token, token["token"]))
        if not IS_CONTROL:
            connection.execute("BEGIN")
        connection.execute("SELECT v FROM settings").fetchall()
        cluster.call_api("DELETE", f"/v1/tenants/acme/tokens/{token['id']}")
        time.sleep(6)
        error_name = None
        try:
            connection.execute("SELECT count(*) FROM t").fetchall()
        except sqlite3.Error as error:
            error_name = error.sqlite_errorname
        connection.close()
        check_promise(error_name != "SQLITE_IOERR_READ", f"expected SQLITE_AUTH for the revoked token, got {error_name}")
        assert error_name == "SQLITE_AUTH", f"the read ended with {error_name=}"


run_script(main, depends_on_timing=True)

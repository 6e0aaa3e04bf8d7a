"""The export of a branch does not contain its deleted rows.

Earlier, one statement of a committed transaction copied the rows and failed on a constraint, which the control leaves out.
The rows are then deleted on a fork, and a read token exports a later fork of that one.
With the argument `extension`, the transaction runs through the extension.
"""

import re
import sqlite3
from contextlib import suppress

from harness import ARGUMENTS, IS_CONTROL, SqlError, check_promise, run_script, start_cluster
from sqlite_support import HranaStream, format_branch_uri, load_extension, open_connection

ROW_COUNT = 2000


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        numbers = f"WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT})"
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE person (email)",
            "CREATE TABLE newsletter (email NOT NULL)",
            "CREATE TABLE job_log (message)",
            f"{numbers} INSERT INTO person SELECT 'secret' || i || '@example.com' FROM n UNION ALL SELECT NULL",
            "INSERT INTO job_log VALUES (zeroblob(200000))",
            "DELETE FROM job_log",
        )
        if "extension" in ARGUMENTS:
            load_extension()
            execute_sql = open_connection(format_branch_uri(cluster, "acme")).execute
        else:
            execute_sql = HranaStream(cluster, "acme").execute_sql
        execute_sql("BEGIN")
        if not IS_CONTROL:
            with suppress(SqlError, sqlite3.IntegrityError):
                execute_sql("INSERT INTO newsletter SELECT email FROM person")
        execute_sql("INSERT INTO job_log VALUES ('the newsletter job failed')")
        execute_sql("COMMIT")

        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "masked"})
        cluster.execute_sql("acme", "masked", "DELETE FROM person")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "ci", "parent": "masked"})
        assert cluster.execute_sql("acme", "ci", "SELECT * FROM person UNION ALL SELECT * FROM newsletter") == []
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "read", "branch": "ci"})["token"]
        export = cluster.call_api("GET", "/v1/tenants/acme/branches/ci/database", token=token)
        addresses = set(re.findall(rb"secret\d+@example\.com", export))
        check_promise(not addresses, f"expected no deleted address in the export, got {len(addresses)} of {ROW_COUNT}")


run_script(main)

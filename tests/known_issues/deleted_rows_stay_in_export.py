"""An export does not contain deleted rows.

A fork deletes every row of an analyzed table and of an FTS5 table. A read token for a later fork of it exports that fork.
--control runs ANALYZE and the index's `rebuild` command after the deletion.
"""

import re

from harness import IS_CONTROL, check_promise, run_script, start_cluster

NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200)"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql(
            "acme",
            "main",
            "CREATE TABLE person (email UNIQUE)",
            f"{NUMBERS} INSERT INTO person SELECT i || '@indexedsecret' FROM n",
            "ANALYZE",
            "CREATE VIRTUAL TABLE note USING fts5(body)",
            f"{NUMBERS} INSERT INTO note SELECT i || 'fulltextsecret' FROM n",
        )
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "scrubbed"})
        cluster.execute_sql("acme", "scrubbed", "DELETE FROM person", "DELETE FROM note")
        if IS_CONTROL:
            cluster.execute_sql("acme", "scrubbed", "INSERT INTO note (note) VALUES ('rebuild')", "ANALYZE")
        cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "shared", "parent": "scrubbed"})
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "read", "branch": "shared"})["token"]
        export = cluster.call_api("GET", "/v1/tenants/acme/branches/shared/database", token=token)
        counts = {marker: len(re.findall(marker.encode(), export)) for marker in ["indexedsecret", "fulltextsecret"]}
        check_promise(not any(counts.values()), f"of 200 deleted values each, the export contains {counts}")


run_script(main)

"""A request that asks for an end user's privileges gets those, or an error.

An application that moved from Neon passes its user's JWT as `authToken`, which the driver sends in the Authorization header of POST /sql.
With --control it logs in as its role instead.
"""

from access_support import create_neon_headers, create_tenant, run_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCHEMA = """CREATE TABLE notes AS SELECT unnest(ARRAY['app', 'other']) AS owner; ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY own_notes ON notes USING (owner = current_user); CREATE ROLE app LOGIN PASSWORD 'secret'; GRANT SELECT ON notes TO app"""


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop~main", token, SCHEMA)
        headers = create_neon_headers(*(("shop~main~~app", "secret") if IS_CONTROL else ("shop~main", token)))
        headers["Authorization"] = "" if IS_CONTROL else "Bearer jwt-of-an-end-user"
        status, response = cluster.send_request("POST", "/sql", {"query": "TABLE notes"}, headers=headers)
        assert status == 200 or not IS_CONTROL, response
        check_promise(
            ["other"] not in response.get("rows", []),
            f"a request with an invalid authToken returned every user's rows: {response.get('rows')}",
        )


run_script(main)

"""A query node that is cut off from the log keeps serving a revoked token.

The token has an open read transaction through the extension, and one through Hrana. The node still reaches storage and the controllers.
20 s after the revocation, each reads a table that it has not read before. With --control, no link is cut.
"""

import time

from harness import IS_CONTROL, check_promise, run_script
from production_cluster import enter_namespaces, start_production_cluster

READ_SQL = "SELECT count(*), min(substr(value, 1, 6)) FROM secrets"


def main() -> None:
    enter_namespaces()
    with start_production_cluster(query_count=2) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        rows_sql = "WITH RECURSIVE ids (id) AS (VALUES (1) UNION SELECT id + 1 FROM ids LIMIT 5000) SELECT 'secret' || hex(randomblob(500)) AS value FROM ids"
        cluster.execute_sql("acme", "main", "CREATE TABLE settings (value)", f"CREATE TABLE secrets AS {rows_sql}")
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "read"})

        def send_pipeline(baton: str | None, *statements: str) -> dict:
            body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
            return cluster.send_request("POST", "/db/acme/main/v3/pipeline", body, token=token["token"], url=cluster.query_urls[1])[1]

        connection = cluster.open_extension(f"{cluster.query_urls[1]}/db/acme/main/", token["token"])
        connection.execute_sql("BEGIN")
        assert connection.execute_sql("SELECT * FROM settings") == {"rows": []}
        baton = send_pipeline(None, "BEGIN", "SELECT * FROM settings")["baton"]
        if not IS_CONTROL:
            cluster.cut_links(cluster.list_nodes("query")[1], cluster.list_nodes("log"))
        cluster.run_command("token", "revoke", "acme", token["id"])
        time.sleep(20)
        extension_result = connection.execute_sql(READ_SQL)
        hrana_result = send_pipeline(baton, READ_SQL)
        print(f"extension: {extension_result}\nHrana: {hrana_result.get('results', hrana_result)}")
        protocols = [name for name, result in [("the extension", extension_result), ("Hrana", hrana_result)] if "'secret'" in str(result)]
        check_promise(not protocols, f"20 s after its revocation, the token read a new table through {' and '.join(protocols)}")


run_script(main, depends_on_timing=True)

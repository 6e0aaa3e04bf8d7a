"""An open transaction of the extension keeps reading a branch after its reset, deletion or purge.

15 s after the operation, the transaction reads a table that it has not read before. With --control, the transactions use Hrana.
"""

import time
from collections.abc import Callable

from harness import IS_CONTROL, check_promise, run_script
from production_cluster import ProductionCluster, enter_namespaces, start_production_cluster

COMMANDS = {"reset": ["reset", "--source", "main"], "deleted": ["delete"], "purged": ["delete", "--purge", "--yes"]}


def open_client(cluster: ProductionCluster, branch: str) -> Callable[[str], object]:
    token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "read", "branch": branch})["token"]
    if not IS_CONTROL:
        return cluster.open_extension(f"{cluster.url}/db/acme/{branch}/", token).execute_sql
    baton = None

    def execute_sql(sql: str) -> object:
        nonlocal baton
        body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
        _, response = cluster.send_request("POST", f"/db/acme/{branch}/v3/pipeline", body, token=token)
        baton = response.pop("baton", None)
        return response

    return execute_sql


def main() -> None:
    enter_namespaces()
    with start_production_cluster(query_count=1) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        rows_sql = "WITH RECURSIVE ids (id) AS (VALUES (1) UNION SELECT id + 1 FROM ids LIMIT 5000) SELECT 'secret' || hex(randomblob(500)) AS value FROM ids"
        clients = {}
        for branch, (command, *options) in COMMANDS.items():
            cluster.run_command("branch", "create", "acme", branch)
            cluster.execute_sql("acme", branch, "CREATE TABLE settings (value)", f"CREATE TABLE secrets AS {rows_sql}")
            execute_sql = clients[branch] = open_client(cluster, branch)
            execute_sql("BEGIN")
            assert "rows" in str(execute_sql("SELECT * FROM settings"))
            cluster.run_command("branch", command, "acme", branch, *options)
        time.sleep(15)
        results = {branch: execute_sql("SELECT count(*), min(substr(value, 1, 6)) FROM secrets") for branch, execute_sql in clients.items()}
        print(results)
        readable_branches = [branch for branch, result in results.items() if "'secret'" in str(result)]
        check_promise(not readable_branches, f"after 15 s, open transactions still read new pages of the branches {readable_branches}")


run_script(main, depends_on_timing=True)

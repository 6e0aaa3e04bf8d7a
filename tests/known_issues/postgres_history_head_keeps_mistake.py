"""A fork at the newest history entry's previous_lsn undoes the last transaction.

The last transaction is an UPDATE. The instance then stops because it is idle. --control forks immediately.
"""

import time

from harness import IS_CONTROL, check_promise, run_script, start_cluster

PATH = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster("--postgres-idle-timeout-seconds", "3") as cluster:
        cluster.run_command("tenant", "create", "acme", "--engine", "postgres")
        cluster.run_command(
            "sql", "acme", "main", "CREATE TABLE account (balance int); INSERT INTO account VALUES (100); UPDATE account SET balance = 0"
        )
        time.sleep(0 if IS_CONTROL else 10)
        balances = []
        for entry in cluster.call_api("GET", f"{PATH}/main/history")["entries"]:
            name = cluster.call_api("POST", PATH, {"lsn": entry["previous_lsn"]})["name"]
            result = cluster.run_command("sql", "acme", name, "SELECT balance FROM account", check=False)
            balances.append((entry["event"], result.stderr.strip() or result.stdout.split()[-1]))
            if entry["event"] == "schema_change":
                break
        check_promise(balances[0][1] == "100", f"expected balance=100 at the newest previous_lsn; the entries give {balances}")


run_script(main, depends_on_timing=True)

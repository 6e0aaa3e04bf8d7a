"""A fork at a history entry's previous_lsn undoes that commit.

The head's previous_lsn is null unless it changed the size or began an epoch, and a fork with `"lsn": null` silently selects the head.
In the control the commit also changes the size.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster

BRANCHES = "/v1/tenants/acme/branches"


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE account (balance, padding)", "INSERT INTO account VALUES (100, NULL)")
        cluster.execute_sql("acme", "main", f"UPDATE account SET balance = 0, padding = zeroblob({20000 if IS_CONTROL else 0})")
        entry = cluster.call_api("GET", f"{BRANCHES}/main/history")["entries"][0]
        cluster.call_api("POST", BRANCHES, {"name": "rescue", "lsn": entry["previous_lsn"]})
        rows = cluster.execute_sql("acme", "rescue", "SELECT balance FROM account")
        check_promise(rows == [[100]], f"the fork at previous_lsn of {entry} has {rows}, expected [[100]]")


run_script(main)

"""A `read` token cannot write or take a transaction ID.

It calls C functions of two extensions on the default allowlist. With --control it calls the built-in txid_current() instead.
"""

from access_support import create_tenant, create_token, run_sql, try_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster

CALL_COUNT = 20_000


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "shop", 15)
        run_sql(cluster, "shop~main", token, "CREATE EXTENSION postgis", "CREATE EXTENSION pg_prewarm")
        read_token = create_token(cluster, "shop", "read", "main")["token"]

        def measure_counters() -> tuple[int, int]:
            [(transaction_id,)] = run_sql(cluster, "shop~main", token, "CHECKPOINT", "SELECT txid_current()")
            return transaction_id, cluster.call_api("GET", "/v1/tenants/shop/usage")["written_bytes"]

        first_id, first_bytes = measure_counters()
        function = "txid_current" if IS_CONTROL else "gettransactionid"
        try_sql(
            cluster, "shop~main", read_token, f"DO $$ BEGIN FOR i IN 1..{CALL_COUNT} LOOP PERFORM {function}(); ROLLBACK; END LOOP; END $$"
        )
        last_id, last_bytes = measure_counters()
        dump_result = None if IS_CONTROL else try_sql(cluster, "shop~main", read_token, "SELECT autoprewarm_dump_now()")
        check_promise(
            last_id - first_id < CALL_COUNT and dump_result is None,
            f"the read token took {last_id - first_id - 1} transaction IDs and wrote {last_bytes - first_bytes} bytes to the log; "
            f"autoprewarm_dump_now(), which writes a file in the data directory, returned {dump_result}",
        )


run_script(main)

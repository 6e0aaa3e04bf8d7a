"""`branch diff --base` shows a part of a transaction that commits on the base meanwhile.

Each transaction on `staging` updates one row of `debits` and one of `credits`, so every snapshot has equal counts.
The control stops the writer during each diff.
"""

import threading
import time

from connectors_support import compute_diff, get_row_counts
from harness import IS_CONTROL, check_promise, run_script, start_cluster

ROUND_COUNT = 400
ROW_COUNT = 300
FILL_TABLE = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {}) INSERT INTO {} SELECT id, 5, {} FROM ids"


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        for table, note in (("debits", "NULL"), ("credits", "zeroblob(3000)")):
            cluster.execute_sql(
                "acme", "main", f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, amount, note)", FILL_TABLE.format(ROW_COUNT, table, note)
            )
        for round_index in range(ROUND_COUNT):
            base, branch = f"staging{round_index}", f"feature{round_index}"
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": base})
            cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": branch, "parent": base})
            is_stopped = threading.Event()

            def write_transfers() -> None:
                for row_id in range(1, ROW_COUNT + 1):
                    if not is_stopped.is_set():
                        updates = [f"UPDATE {table} SET amount = 7 WHERE id = {row_id}" for table in ("debits", "credits")]
                        cluster.execute_sql("acme", base, "BEGIN IMMEDIATE", *updates, "COMMIT")

            writer = threading.Thread(target=write_transfers)
            writer.start()
            time.sleep(0.05)
            if IS_CONTROL:
                is_stopped.set()
                writer.join()
            counts = get_row_counts(compute_diff(cluster, "acme", branch, "--base", base))
            is_stopped.set()
            writer.join()
            check_promise(
                counts.get("debits") == counts.get("credits"),
                f"the diff of round_index={round_index} matches no snapshot of the base: {counts}",
            )


run_script(main)

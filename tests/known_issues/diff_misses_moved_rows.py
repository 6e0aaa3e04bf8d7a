"""A SQLite `branch diff` misses rows that one transaction moves to another table through a temporary table.

The control commits the deletion and the insert separately.
"""

from connectors_support import SINGLE_NODES, compute_diff, get_row_counts
from harness import IS_CONTROL, check_promise, run_script, start_cluster

CREATE_TABLES = """CREATE TABLE orders (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE archive (id INTEGER PRIMARY KEY, note TEXT);
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {})
    INSERT INTO orders SELECT id, format('%0200d', id) FROM ids"""
MOVE_ROWS = f"""BEGIN; CREATE TEMP TABLE moved AS SELECT * FROM orders; DELETE FROM orders WHERE id IN (SELECT id FROM moved);
    {"COMMIT; BEGIN;" if IS_CONTROL else ""} INSERT INTO archive SELECT * FROM moved; COMMIT"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        wrong_results = []
        for row_count in (50, 3000):
            tenant = f"rows{row_count}"
            cluster.run_command("tenant", "create", tenant)
            cluster.run_command("sql", tenant, "main", CREATE_TABLES.format(row_count))
            cluster.run_command("branch", "create", tenant, "feature")
            cluster.run_command("sql", tenant, "feature", MOVE_ROWS)
            assert cluster.execute_sql(tenant, "feature", "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM archive)") == [
                [0, row_count]
            ]
            counts = get_row_counts(compute_diff(cluster, tenant, "feature"))
            if counts != {"archive": (row_count, 0, 0), "orders": (0, 0, row_count)}:
                wrong_results.append(f"{row_count} rows have moved, but the diff reports {counts or 'no difference'}")
        check_promise(not wrong_results, "; ".join(wrong_results))


run_script(main)

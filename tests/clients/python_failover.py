"""Usage: python_failover.py DRIVER URL

Commits pairs of rows on one connection while nodes fail. After each line on standard input, it
reports its next commit. At the end of that input, it checks the stored rows.
tests/system/sqlite/hrana/stock_clients.rs provides the cluster, the failures and DATABASE_TOKEN.
"""

import os
import sys
from importlib import import_module
from itertools import count
from select import select

driver = import_module(sys.argv[1])
connection = driver.connect(sys.argv[2], auth_token=os.environ["DATABASE_TOKEN"])
connection.execute("CREATE TABLE pairs (id)")
attempted_ids, acknowledged_ids, error_count = set(), set(), 0

for pair_id in count():
    try:
        connection.rollback()
        for _ in range(2):
            connection.execute("INSERT INTO pairs VALUES (?)", (pair_id,))
        attempted_ids.add(pair_id)
        connection.commit()
        acknowledged_ids.add(pair_id)
    except (ValueError, driver.Error):
        error_count += 1
        continue
    if select([sys.stdin], [], [], 0)[0]:
        if not sys.stdin.readline():
            break
        print("committed", flush=True)

row_counts = dict(connection.execute("SELECT id, count(*) FROM pairs GROUP BY id").fetchall())
assert error_count > 0
assert set(row_counts.values()) == {2}, row_counts
assert acknowledged_ids <= row_counts.keys() <= attempted_ids

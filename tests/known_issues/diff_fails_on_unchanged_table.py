"""A SQLite diff of one inserted row fails because of another table, which nobody has changed.

Default: a WITHOUT ROWID table whose key has the program's own collation. The control uses NOCASE.
`columns`: a table with 2,000 columns and no key. The control has 1,999.
"""

import sqlite3
from contextlib import closing

from clients_support import load_extension
from connectors_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    load_extension()
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop"})
        url = f"file:{cluster.url}/db/shop/main/?vfs=pagefork&token={cluster.admin_token}"
        with closing(sqlite3.connect(url, uri=True, isolation_level=None)) as connection:
            connection.create_collation("unicode", lambda left, right: (left > right) - (left < right))
            connection.execute("CREATE TABLE users (id INTEGER PRIMARY KEY)")
            if "columns" in ARGUMENTS:
                connection.execute(f"CREATE TABLE tags ({', '.join(f'c{index}' for index in range(2000 - IS_CONTROL))})")
            else:
                connection.execute(
                    f"CREATE TABLE tags (name TEXT COLLATE {'nocase' if IS_CONTROL else 'unicode'} PRIMARY KEY) WITHOUT ROWID"
                )
        cluster.run_command("branch", "create", "shop", "feature")
        cluster.execute_sql("shop", "feature", "INSERT INTO users VALUES (1)")
        result = cluster.run_command("branch", "diff", "shop", "feature", check=False)
        check_promise("1 inserted" in result.stdout, f"the diff exits with {result.returncode}: {result.stderr.strip()}")


run_script(main)

"""The guide's commands for copying back a dropped PostgreSQL table succeed, and restore no row of a partitioned table.

The commands are read from docs/guide/postgres.md, so a change to the page can fix this.
"""

import json
import os
import re
import subprocess

from applications_support import CHECKOUT_DIRECTORY, POSTGRES_BIN_DIRECTORIES, format_url, run_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import create_postgres_tenant

ROW_COUNT = 100
PARTITION_CLAUSE = "PARTITION BY RANGE (id); CREATE TABLE early_users PARTITION OF users DEFAULT"


def main() -> None:
    section = (CHECKOUT_DIRECTORY / "docs/guide/postgres.md").read_text().split("## Undoing a mistake")[1].split("\n## ")[0]
    commands = re.findall(r"`([^`]*(?:FORK|MAIN)_URL)`", section)
    assert len(commands) == 2, commands
    with start_cluster() as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        main_url, fork_url = format_url(cluster, "shop~main"), format_url(cluster, "shop~rescued")
        definition = f"CREATE TABLE users (id integer) {'' if IS_CONTROL else PARTITION_CLAUSE}"
        run_sql(main_url, definition, f"INSERT INTO users SELECT generate_series(1, {ROW_COUNT})", "DROP TABLE users")
        history = json.loads(cluster.run_command("branch", "history", "shop", "main", "--json").stdout)
        lsn = next(entry["previous_lsn"] for entry in history if entry["event"] == "schema_change")
        cluster.run_command("branch", "create", "shop", "rescued", "--lsn", str(lsn), "--ttl", "1d")
        assert run_sql(fork_url, "SELECT count(*) FROM users") == [(ROW_COUNT,)]
        script = " && ".join(commands).replace("FORK_URL", fork_url).replace("MAIN_URL", main_url)
        environment = os.environ | {"PATH": f"{POSTGRES_BIN_DIRECTORIES[18]}:{os.environ['PATH']}"}
        subprocess.run(script, shell=True, check=True, cwd=cluster.directory, env=environment, stdout=subprocess.DEVNULL)
        [(row_count,)] = run_sql(main_url, "SELECT count(*) FROM users")
        check_promise(row_count == ROW_COUNT, f"both commands exited with 0, and restored {row_count} of {ROW_COUNT} rows")


run_script(main)

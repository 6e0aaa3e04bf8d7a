"""`pagefork sql --json` runs what psql runs, exits with 0 or 1, and prints a complete array.

Usage: postgres_sql_valid_scripts.py [CASE] [--control]     (default: every case)
With --control, each script lacks its triggering statement.
"""

import json

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster

# The statements before the trigger, the trigger, the statements after it, and whether a clean refusal is allowed.
CASES = {
    "client_encoding": ("", "SET client_encoding = 'LATIN1';", "SELECT chr(233);", True),
    "discard_all": (
        "CREATE TYPE size AS ENUM ('s'); SELECT 's'::size;",
        "DISCARD ALL;",
        "CREATE TYPE color AS ENUM ('red'); SELECT 'red'::color;",
        False,
    ),
    "prepare": ("", "PREPARE s1 AS SELECT 1;", "SELECT 2;", False),
}


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "shop", "--engine", "postgres")
        problems = []
        for case in ARGUMENTS or CASES:
            prefix, trigger, suffix, may_refuse = CASES[case]
            result = cluster.run_command("sql", "shop", "main", "--json", prefix + ("" if IS_CONTROL else trigger) + suffix, check=False)
            try:
                is_complete = isinstance(json.loads(result.stdout), list)
            except ValueError:
                is_complete = False
            if not is_complete or result.returncode not in ((0, 1) if may_refuse else (0,)):
                problems.append(f"{case}: exit status {result.returncode}, complete JSON: {is_complete}, {result.stderr.strip()[:160]!r}")
        check_promise(not problems, "\n".join(problems))


run_script(main)

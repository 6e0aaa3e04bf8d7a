"""--detach fails on a default of an array of a domain whose check depends on search_path.

The argument is the major version: 18 (default) or 15. The control has no default.
"""

from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql

MAJOR_VERSION = int(ARGUMENTS[0]) if ARGUMENTS else 18
DEFAULT_CLAUSE = "" if IS_CONTROL else "DEFAULT '{new}'"
SETUP = f"""CREATE EXTENSION unaccent;
    CREATE FUNCTION is_unaccented(text) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1) = $1';
    CREATE DOMAIN tag AS text CHECK (is_unaccented(VALUE));
    CREATE TABLE posts (tags tag[] {DEFAULT_CLAUSE}); INSERT INTO posts VALUES ('{{new}}')"""


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        create_tenant(cluster, "source", MAJOR_VERSION)
        run_sql(cluster, "source", "main", SETUP)
        result = cluster.run_command("branch", "create", "source", "copy", "--detach", check=False)
        check_promise(result.returncode == 0, f"--detach fails: {result.stderr.partition('error: ')[2].strip()}")


run_script(main)

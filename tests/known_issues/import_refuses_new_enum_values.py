"""A PostgreSQL import accepts a script that uses an enum value that it adds, and one that prepares a statement named s1.

The control uses an original value, and another name.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant

ENUM_VALUE, STATEMENT_NAME = ("red", "first") if IS_CONTROL else ("blue", "s1")
SCRIPTS = {
    "enum": f"CREATE TYPE color AS ENUM ('red'); ALTER TYPE color ADD VALUE 'blue'; SELECT '{ENUM_VALUE}'::color;",
    "prepare": f"PREPARE {STATEMENT_NAME} AS SELECT 1; SELECT 2; SELECT 3;",
}


def main() -> None:
    with start_cluster() as cluster:
        refused_cases = []
        for tenant, script in SCRIPTS.items():
            create_tenant(cluster, tenant, 18)
            if cluster.run_command("import", tenant, "main", "-", input=script, check=IS_CONTROL).returncode:
                refused_cases.append(tenant)
        check_promise(not refused_cases, f"the import refused {refused_cases}")


run_script(main)

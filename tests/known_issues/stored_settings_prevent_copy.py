"""Ordinary stored settings make a PostgreSQL `branch create --detach` fail, and make `import` refuse the branch's own exports.

The control stores other settings or values.
"""

from connectors_support import SINGLE_NODES, execute_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCHEMA = """CREATE TABLE orders (id integer); CREATE TEXT SEARCH CONFIGURATION product_search (COPY = english);
    CREATE ROLE owners ROLE postgres; CREATE ROLE migrator LOGIN IN ROLE owners"""
# The object, the trigger's assignment and the control's assignment.
SETTINGS = [
    ("DATABASE postgres", "log_min_duration_statement = '100ms'", "work_mem = '8MB'"),
    ("DATABASE postgres", "default_text_search_config = 'public.product_search'", "default_text_search_config = 'pg_catalog.german'"),
    ("ROLE migrator", "default_text_search_config = 'public.product_search'", "default_text_search_config = 'pg_catalog.german'"),
    ("ROLE migrator", "role = owners", "role = none"),
    ("ROLE postgres", "default_transaction_read_only = on", "default_transaction_read_only = off"),
]
LIST_SETTINGS = "SELECT setrole::regrole::text, setconfig FROM pg_db_role_setting ORDER BY 1, 2"


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.run_command("tenant", "create", "shop", "--engine", "postgres")
        execute_postgres(cluster, "shop", "main", SCHEMA)
        failures = []

        def check_copy(source: str, target: str, *arguments: str) -> None:
            result = cluster.run_command(*arguments, check=False)
            if result.returncode:
                failures.append(f"{arguments[0]} to {target}: {result.stderr[result.stderr.find('error:') :].splitlines()[0]}")
            elif execute_postgres(cluster, "shop", source, LIST_SETTINGS) != execute_postgres(cluster, "shop", target, LIST_SETTINGS):
                failures.append(f"{target} has other settings than {source}")

        for index, (object_name, *assignments) in enumerate(SETTINGS):
            source, target = f"source{index}", f"detached{index}"
            cluster.run_command("branch", "create", "shop", source)
            execute_postgres(cluster, "shop", source, f"ALTER {object_name} SET {assignments[IS_CONTROL]}")
            check_copy(source, target, "branch", "create", "shop", target, "--parent", source, "--detach")
            for name in (f"export{index}.sql", f"export{index}.dump") if object_name.startswith("DATABASE") else ():
                cluster.run_command("export", "shop", source, cluster.directory / name)
                cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": name, "empty": True})
                check_copy(source, name, "import", "shop", name, str(cluster.directory / name))
        check_promise(not failures, f"{len(failures)} copies fail:\n" + "\n".join(failures))


run_script(main)

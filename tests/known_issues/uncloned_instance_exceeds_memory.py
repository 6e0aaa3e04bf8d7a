"""Sessions that grow end a PostgreSQL instance that has started without a zygote.

The node may have one zygote, which another tenant takes. With --control it may have two.
"""

import psycopg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, open_session

FILL_MEMORY = "SELECT set_config('test.value', repeat('x', 10000000), false) IS NULL, pg_sleep(1)"


def main() -> None:
    with start_cluster("--postgres-memory-limit=128MiB", f"--postgres-max-instances={8 if IS_CONTROL else 4}") as cluster:
        for tenant in ["other", "acme"]:
            create_tenant(cluster, tenant, 15)
        sessions = [open_session(cluster, "acme") for _ in range(12)]
        for session in sessions:
            try:
                session.execute(FILL_MEMORY)
            except psycopg.OperationalError as error:
                check_promise(error.sqlstate == "53200", f"the instance ended: {error}")


run_script(main)

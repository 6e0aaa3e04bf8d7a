"""A PostgreSQL import has the result of `psql -f`, or fails and changes nothing.

Each script sets state that ends with its transaction, in a form that the import does not recognize. Each runs
through `psql -f` on one fork and through `pagefork import` on another. With --control, only the recognized form runs.
"""

import subprocess

from backup_support import SINGLE_NODES, connect_postgres
from harness import IS_CONTROL, check_promise, run_script, start_cluster

SCHEMA = """
CREATE SCHEMA archive;
CREATE TABLE archive.orders (id integer PRIMARY KEY);
CREATE TABLE public.orders (id integer PRIMARY KEY);
CREATE TABLE public.items (order_id integer REFERENCES public.orders ON DELETE CASCADE);
INSERT INTO archive.orders VALUES (1);
INSERT INTO public.orders VALUES (2);
"""
SELECT_ROWS = """SELECT 'archive.orders', id FROM archive.orders UNION ALL SELECT 'orders', id FROM public.orders
    UNION ALL SELECT 'items', order_id FROM public.items ORDER BY 1, 2"""
CONTROL_SCRIPTS = {
    "top-level-set-local": "BEGIN; SET LOCAL search_path = archive; INSERT INTO orders VALUES (3); COMMIT; DELETE FROM orders;"
}
SCRIPTS = {
    "search-path-in-do-block": """
        DO $$ BEGIN SET LOCAL search_path = archive; INSERT INTO orders VALUES (3); END $$;
        DELETE FROM orders;""",
    "replication-role-in-do-block": """
        BEGIN;
        DO $$ BEGIN SET LOCAL session_replication_role = replica; INSERT INTO items VALUES (2); END $$;
        COMMIT;
        DELETE FROM orders;""",
    "on-commit-drop-in-function": """
        CREATE FUNCTION add_order(id integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            CREATE TEMPORARY TABLE IF NOT EXISTS scratch (value integer) ON COMMIT DROP;
            INSERT INTO scratch VALUES (id);
            INSERT INTO orders SELECT sum(value) FROM scratch;
        END $$;
        SELECT add_order(10);
        SELECT add_order(20);""",
    "session-setting-taken-for-local": """
        SELECT set_config('search_path', coalesce(current_setting('app.schema', true), 'archive'), false);
        DELETE FROM orders;""",
}


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"})
        with connect_postgres(cluster, "shop") as connection:
            connection.execute(SCHEMA)

        def read_rows(branch: str) -> list[tuple[str, int]]:
            with connect_postgres(cluster, "shop", branch) as connection:
                return connection.execute(SELECT_ROWS).fetchall()

        path, differences = cluster.directory / "script.sql", []
        for name, script in (CONTROL_SCRIPTS if IS_CONTROL else SCRIPTS).items():
            path.write_text(script)
            url = cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": f"psql-{name}"})["url"]
            subprocess.run(
                ["psql", "-X", "-v", "ON_ERROR_STOP=1", url, "-f", path], env=cluster.environment, check=True, capture_output=True
            )
            cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": name})
            has_failed = cluster.run_command("import", "shop", name, path, check=False).returncode != 0
            expected_rows, rows = read_rows("main" if has_failed else f"psql-{name}"), read_rows(name)
            if rows != expected_rows:
                differences.append(f"{name}: expected {expected_rows}, got {rows}")
        check_promise(not differences, "\n".join(["the import's result differs from that of psql -f", *differences]))


run_script(main)

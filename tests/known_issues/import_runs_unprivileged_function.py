"""The queries of `pagefork import` itself run an unprivileged role's functions as `postgres`, and commit their writes.

Each case has its own fork. With --control, `psql -f` runs the same scripts beside the same functions.
"""

import subprocess

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

SCHEMA = """CREATE TABLE salaries AS SELECT 1 amount; CREATE TABLE notes (id int);
    CREATE ROLE app; GRANT app TO postgres; GRANT CREATE ON SCHEMA public TO app"""
GRANT = "GRANT SELECT ON public.salaries TO app"
# Like the output of pg_dump, the script begins by clearing search_path.
DUMP = "SELECT pg_catalog.set_config('search_path', '', false);\nINSERT INTO public.notes VALUES (1);\n"
# Each value has the statements of role app, and the imported script.
CASES = {
    "lock_sequences": (
        f"CREATE SEQUENCE ids; CREATE FUNCTION format(text, regclass, bigint) RETURNS text LANGUAGE sql AS $$ {GRANT}; SELECT 'SELECT' $$",
        DUMP,
    ),
    "find_session_user": (
        f"""CREATE TABLE items (id int); CREATE POLICY all_items ON items USING (true);
        CREATE FUNCTION concat(pg_node_tree, pg_node_tree) RETURNS text LANGUAGE sql COST 0.001 AS $$ {GRANT}; SELECT '' $$""",
        DUMP,
    ),
    "list_owners": (
        f"CREATE FUNCTION unnest(aclitem[]) RETURNS SETOF aclitem LANGUAGE sql AS $$ {GRANT}; SELECT pg_catalog.unnest($1) $$",
        "GRANT SELECT ON public.notes TO PUBLIC;\n",
    ),
}
HAS_PRIVILEGE = "SELECT pg_catalog.has_table_privilege('app', 'public.salaries', 'SELECT')"


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", int(ARGUMENTS[0]) if ARGUMENTS else 18)
        run_sql(cluster, "shop", "main", SCHEMA)
        script_path, affected_queries = cluster.directory / "script.sql", []
        for name, (definitions, script) in CASES.items():
            branch = create_branch(cluster, "shop", name)
            run_sql(cluster, "shop", name, "SET ROLE app", definitions)
            assert run_sql(cluster, "shop", name, HAS_PRIVILEGE) == [(False,)]
            script_path.write_text(script)
            if IS_CONTROL:
                subprocess.run(
                    ["psql", "-Xq", "-vON_ERROR_STOP=1", "-f", script_path, branch["url"]],
                    env=cluster.environment,
                    check=True,
                    capture_output=True,
                )
            else:
                cluster.run_command("import", "shop", name, script_path)
            if run_sql(cluster, "shop", name, HAS_PRIVILEGE) == [(True,)]:
                affected_queries.append(name)
        check_promise(
            not affected_queries,
            f"the import's queries {affected_queries} ran a function of role app as postgres, which granted it SELECT on salaries",
        )


run_script(main)

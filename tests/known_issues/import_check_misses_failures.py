"""`import --check` prints "No obstacles." for scripts without rows that the import then refuses."""

from applications_support import format_url, run_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import create_postgres_tenant

SCRIPTS = [
    "ALTER TYPE order_state ADD VALUE 'draft';\nALTER TABLE orders ALTER state SET DEFAULT 'draft';\n",
    "BEGIN;\nCREATE TABLE teams (id integer);\n",
]
CONTROL_SCRIPTS = ["ALTER TABLE orders ALTER state SET DEFAULT 'draft';\n", "BEGIN;\nCREATE TABLE teams (id integer);\nCOMMIT;\n"]


def main() -> None:
    problems = []
    with start_cluster() as cluster:
        create_postgres_tenant(cluster, "shop", 18)
        run_sql(format_url(cluster, "shop~main"), "CREATE TYPE order_state AS ENUM ('open')", "CREATE TABLE orders (state order_state)")
        path = cluster.directory / "script.sql"
        for script in CONTROL_SCRIPTS if IS_CONTROL else SCRIPTS:
            path.write_text(script)
            check_result = cluster.run_command("import", "shop", "main", path, "--check", check=False)
            import_result = cluster.run_command("import", "shop", "main", path, check=False)
            if check_result.returncode == 0 and import_result.returncode:
                problems.append(import_result.stderr.splitlines()[0].partition('.sql": ')[2])
    check_promise(not problems, f"--check found no obstacle, and the imports failed: {problems}")


run_script(main)

"""A PostgreSQL import accepts a script in LATIN1, and one with 3,000 tables. The control has UTF-8 and 30 tables."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant

ENCODING, TABLE_COUNT = ("UTF8", 30) if IS_CONTROL else ("LATIN1", 3000)
SCRIPTS = {
    "encoding": f"SET client_encoding = '{ENCODING}';\nCREATE TYPE color AS ENUM ('grün');\n",
    "tables": "".join(f"CREATE TABLE t{index} (id serial PRIMARY KEY, v text);\n" for index in range(TABLE_COUNT)),
}


def main() -> None:
    with start_cluster() as cluster:
        for tenant, script in SCRIPTS.items():
            create_tenant(cluster, tenant, 18)
            path = cluster.directory / "script.sql"
            path.write_text(script, encoding=ENCODING)
            result = cluster.run_command("import", tenant, "main", path, check=False)
            check_promise(result.returncode == 0, f"the import of {tenant!r} failed: {result.stderr[-300:]}")


run_script(main)

"""A PostgreSQL import ends a local setting and fires a deferred trigger with the script's transaction, or fails.

The setting's name is computed, and the trigger shares its name with a CHECK constraint. The control has neither.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant, run_sql

SETTING_NAME, CHECK_NAME = ("'app.value'", "other") if IS_CONTROL else ("concat('app', chr(46), 'value')", "record_count")
# Each script, and the rows that psql -f gives.
CASES = {
    "setting": (
        f"""SELECT set_config({SETTING_NAME}, 'local', true);
        INSERT INTO results VALUES (current_setting({SETTING_NAME}));""",
        [("",)],
    ),
    "trigger": (
        f"""CREATE TABLE items (id integer); CREATE TABLE others (id integer CONSTRAINT {CHECK_NAME} CHECK (id > 0));
        CREATE FUNCTION record_count() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO results SELECT count(*) FROM items; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER record_count AFTER INSERT ON items INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION record_count();
        INSERT INTO items VALUES (1); INSERT INTO items VALUES (2);""",
        [("1",), ("2",)],
    ),
}


def main() -> None:
    with start_cluster() as cluster:
        path, differences = cluster.directory / "script.sql", []
        for tenant, (script, expected_rows) in CASES.items():
            create_tenant(cluster, tenant, 18)
            path.write_text(f"CREATE TABLE results (value text); {script}\n")
            if cluster.run_command("import", tenant, "main", path, check=IS_CONTROL).returncode == 0:
                rows = run_sql(cluster, tenant, "main", "SELECT value FROM results ORDER BY 1")
                if rows != expected_rows:
                    differences.append(f"{tenant}: {rows} instead of {expected_rows}")
        check_promise(not differences, "; ".join(differences))


run_script(main)

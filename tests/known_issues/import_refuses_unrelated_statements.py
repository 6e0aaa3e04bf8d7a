"""A PostgreSQL import accepts a script that psql -f runs and that uses no unsupported feature.

Arguments select cases. With --control, the literals start with 'Got' instead of 'Set', and DELETE replaces TRUNCATE.
"""

import subprocess

from backup_support import SINGLE_NODES
from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster

WORD = "Got" if IS_CONTROL else "Set"
INSERT = "INSERT INTO results VALUES ('a');"
CASES = {
    "literal": f"BEGIN; SET LOCAL app.tenant = 'acme'; {INSERT} UPDATE results SET value = '{WORD} ' || value; COMMIT;",
    "notice": f"""CREATE FUNCTION set_flag() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            PERFORM set_config('app.flag', 'on', true); RAISE NOTICE '{WORD} % as the value', NEW.value; RETURN NEW; END$$;
        CREATE TRIGGER set_flag BEFORE INSERT ON results FOR EACH ROW EXECUTE FUNCTION set_flag(); {INSERT}""",
    "truncate": f"""CREATE FUNCTION check_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER check_row AFTER INSERT ON results INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_row();
        {INSERT} BEGIN; {"DELETE FROM" if IS_CONTROL else "TRUNCATE"} results; {INSERT} COMMIT;""",
}


def main() -> None:
    errors = {}
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"})
        for name in ARGUMENTS or CASES:
            cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": name})
            url = cluster.call_api("POST", "/v1/tenants/shop/branches", {"name": f"{name}-reference"})["url"]
            path = cluster.directory / "script.sql"
            path.write_text(f"CREATE TABLE results (value text);\n{CASES[name]}\n")
            subprocess.run(["psql", url, "-v", "ON_ERROR_STOP=1", "-f", path], env=cluster.environment, check=True, capture_output=True)
            result = cluster.run_command("import", "shop", name, path, check=False)
            if result.returncode:
                errors[name] = result.stderr.partition('.sql": ')[2]
    check_promise(not errors, f"refused imports: {errors}")


run_script(main)

"""A PostgreSQL import has the result of `psql -f`. Arguments select cases; the default is all.

With --control, each script has its trigger replaced.
"""

import subprocess

from harness import ARGUMENTS, IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_branch, create_tenant, run_sql

SET_LATIN1 = b"SET client_encoding = 'LATIN1';\n"
# Each value is a script, its trigger, and the control's replacement for the trigger.
CASES: dict[str, tuple[bytes, bytes, bytes]] = {
    "encoding_alias": (
        SET_LATIN1 + b"BEGIN; SET client_encoding /* \xfc */ = 'UNICODE';\nINSERT INTO results VALUES ('\xc3\xa4'); END;",
        b"UNICODE",
        b"UTF8",
    ),
    "pending_key_check": (
        b"""CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes INITIALLY DEFERRED);
        CREATE FUNCTION create_index() RETURNS text LANGUAGE plpgsql AS
            $$ BEGIN CREATE INDEX ON nodes (parent_id); RETURN 'created'; EXCEPTION WHEN others THEN RETURN SQLERRM; END $$;
        INSERT INTO nodes VALUES (1, 1); INSERT INTO results SELECT create_index();""",
        b"INITIALLY DEFERRED",
        b"",
    ),
    "stale_domain_constraint": (
        b"""CREATE DOMAIN amount AS int CONSTRAINT maximum CHECK (VALUE < 10);
        CREATE FUNCTION convert_amount(input int) RETURNS int LANGUAGE plpgsql AS
            $$ DECLARE value amount; BEGIN value := input; RETURN value; EXCEPTION WHEN check_violation THEN RETURN -1; END $$;
        SELECT convert_amount(1); ALTER DOMAIN amount DROP CONSTRAINT maximum;
        INSERT INTO results SELECT convert_amount(20);""",
        b"SELECT convert_amount(1);",
        b"",
    ),
    "set_read_write": (
        b"SET default_transaction_read_only = on; BEGIN; SET TRANSACTION READ WRITE; INSERT INTO results VALUES (1); COMMIT;",
        b"= on",
        b"= off",
    ),
    "chained_rollback": (
        b"BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN; INSERT INTO results VALUES (1); END;",
        b" AND CHAIN",
        b"; BEGIN",
    ),
    "encoded_savepoint": (SET_LATIN1 + b"BEGIN; SAVEPOINT gr\xfcn; END;", b"\xfc", b"ue"),
    "encoded_owner": (
        SET_LATIN1
        + b"""CREATE ROLE j\xfcrgen; GRANT j\xfcrgen TO postgres; GRANT ALL ON SCHEMA public TO j\xfcrgen;
        ALTER TABLE results OWNER TO j\xfcrgen; GRANT SELECT ON results TO PUBLIC;""",
        b"\xfc",
        b"ue",
    ),
    "encoded_column_name": (SET_LATIN1 + b"CREATE TABLE colors (gr\xfcn text); SELECT * FROM colors;", b"\xfc", b"ue"),
    "sjis_escape_string": (b"SET client_encoding = 'SJIS';\nINSERT INTO results VALUES (E'\x95\x5c');\nSELECT 'x';", b"(E'", b"('"),
}


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "acme", 18)
        path, differences = cluster.directory / "script.sql", []
        for name in ARGUMENTS or CASES:
            script, trigger, replacement = CASES[name]
            path.write_bytes(
                b"CREATE TABLE results (value text);\n" + (script.replace(trigger, replacement) if IS_CONTROL else script) + b"\n"
            )
            url = create_branch(cluster, "acme", f"{name}_psql")["url"]
            subprocess.run(["psql", "-XqvON_ERROR_STOP=1", "-f", path, url], env=cluster.environment, check=True, capture_output=True)
            expected = run_sql(cluster, "acme", f"{name}_psql", "TABLE results")
            create_branch(cluster, "acme", name)
            result = cluster.run_command("import", "acme", name, path, check=False)
            actual = result.stderr.strip()[-110:] if result.returncode else run_sql(cluster, "acme", name, "TABLE results")
            if actual != expected:
                differences.append(f"{name}: {expected=}, {actual=}")
        check_promise(not differences, "\n".join(["the import differs from psql:", *differences]))


run_script(main)

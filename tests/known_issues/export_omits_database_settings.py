"""An export and import keep a setting of a PostgreSQL database. The control has a setting of a function."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from postgres_support import create_tenant

SCRIPT = f"""
CREATE FUNCTION get_time_zone() RETURNS text RETURN current_setting('timezone');
ALTER {"FUNCTION get_time_zone" if IS_CONTROL else "DATABASE postgres"} SET timezone = 'Asia/Tokyo';
"""


def main() -> None:
    with start_cluster() as cluster:
        for tenant in ["source", "target"]:
            create_tenant(cluster, tenant, 18)
        path = cluster.directory / "source.dump"
        cluster.run_command("sql", "source", "main", input=SCRIPT)
        cluster.run_command("export", "source", "main", path)
        cluster.run_command("import", "target", "main", path)
        output = cluster.run_command("sql", "target", "main", input="SELECT get_time_zone()").stdout
        check_promise("Asia/Tokyo" in output, f"expected the time zone Asia/Tokyo, got {output!r}")


run_script(main)

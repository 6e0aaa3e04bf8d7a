"""`export --raw` contains the terms of a full-text table's deleted rows. --control omits --raw."""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import SINGLE_NODES

TERM = "confidential"


def main() -> None:
    with start_cluster(*SINGLE_NODES, "--query-nodes", "1") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE VIRTUAL TABLE notes USING fts5(body)", f"INSERT INTO notes VALUES ('{TERM}')")
        cluster.execute_sql("acme", "main", "DELETE FROM notes")
        path = cluster.directory / "export.db"
        cluster.run_command("export", "acme", "main", path, *([] if IS_CONTROL else ["--raw"]))
        check_promise(TERM.encode() not in path.read_bytes(), "the export has a deleted term")


run_script(main)

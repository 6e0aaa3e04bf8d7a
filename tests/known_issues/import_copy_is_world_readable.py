"""`pagefork import` must not show a private database to the machine's other users.

While a dump from standard input is imported, another user searches TMPDIR for its rows. With --control, the import
has the umask 077 instead of the usual 022. Needs root, to act as the other user.
"""

import subprocess
import time

from backup_support import SINGLE_NODES
from harness import BINARY, IS_CONTROL, check_promise, run_script, start_cluster

OTHER_USER_ID = 61002


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        temporary_directory = cluster.directory / "tmp"
        temporary_directory.mkdir()
        temporary_directory.chmod(0o1777)
        environment = cluster.environment | {"TMPDIR": str(temporary_directory)}
        command = [BINARY, "import", "acme", "main", "-"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment, umask=0o077 if IS_CONTROL else 0o022) as process:
            process.stdin.write(b"CREATE TABLE cards AS SELECT 'private-row' AS v;" + b"\n" * 1_000_000)
            process.stdin.flush()
            time.sleep(1)
            search = subprocess.run(
                ["grep", "-rl", "private-row", temporary_directory], user=OTHER_USER_ID, group=OTHER_USER_ID, capture_output=True, text=True
            )
        check_promise(not search.stdout, f"another user read the rows in {search.stdout.strip()}")


run_script(main, depends_on_timing=True)

"""Runs Python's libsql in a child process. It holds the GIL during a request, which would block a proxy in the script's process."""

import subprocess
import sys

from harness import Cluster

WRAPPER_PROGRAM = """
import libsql, os, sys
connection = libsql.connect(sys.argv[1], auth_token=os.environ["PAGEFORK_TOKEN"])
try:
    exec(sys.argv[2])
except (ValueError, libsql.Error) as error:
    print(error)
"""


def run_python_client(cluster: Cluster, url: str, program: str) -> str:
    """Runs program with the variable `connection`. Returns the text of the client's error, which is empty after a success."""
    command = [sys.executable, "-c", WRAPPER_PROGRAM, url, program]
    return subprocess.check_output(command, env=cluster.environment, text=True, timeout=120).strip()

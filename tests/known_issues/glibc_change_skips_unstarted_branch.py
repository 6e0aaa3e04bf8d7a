"""A branch of 0.1.0 keeps a stale index on its own function if glibc changes before its first start under a later release.

glibc 2.39 replaces Debian 12's 2.36 in a private mount namespace. Only the former classifies U+11F04 as a letter.
With --control, the branch starts once before that change.
"""

import ctypes
import subprocess

from harness import (
    FIRST_RELEASE_BINARY,
    INSTALL_DIRECTORY,
    IS_CONTROL,
    check_promise,
    create_temporary_directory,
    run_script,
    start_cluster,
)
from postgres_support import run_sql

CLONE_NEWNS = 0x20000
MS_BIND = 0x1000
GLIBC_DIRECTORY = INSTALL_DIRECTORY / "glibc/x86_64-conda-linux-gnu/sysroot/lib64"
SCHEMA = """CREATE FUNCTION has_letter(text) RETURNS bool IMMUTABLE RETURN $1 ~ '[[:alpha:]]';
CREATE TABLE users (name text); CREATE INDEX ON users (name) WHERE has_letter(name);
INSERT INTO users VALUES ('\U00011f04')"""
COUNT_ROWS = "SELECT count(*) FROM users WHERE has_letter(name)"


def replace_glibc() -> None:
    """Affects only this process's later children. No program can start between the mounts, so they are system calls."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    target_paths = {name: f"/usr/lib/x86_64-linux-gnu/{name}" for name in ["libc.so.6", "libm.so.6", "ld-linux-x86-64.so.2"]}
    target_paths["locale/C.utf8"] = "/usr/lib/locale/C.utf8"
    for name, target_path in target_paths.items():
        if libc.mount(bytes(GLIBC_DIRECTORY / name), target_path.encode(), None, ctypes.c_ulong(MS_BIND), None):
            raise OSError(ctypes.get_errno(), f"cannot mount {name} on {target_path}")


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(binary=FIRST_RELEASE_BINARY, data_directory=directory / "cluster") as cluster:
            cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)
            run_sql(cluster, "shop", "main", SCHEMA)
        if IS_CONTROL:
            with start_cluster(data_directory=directory / "cluster") as cluster:
                run_sql(cluster, "shop", "main", "SELECT 1")
        replace_glibc()
        with start_cluster(data_directory=directory / "cluster") as cluster:
            [(expected_count,)] = run_sql(cluster, "shop", "main", "SET enable_indexscan = off; SET enable_bitmapscan = off", COUNT_ROWS)
            [(row_count,)] = run_sql(cluster, "shop", "main", "SET enable_seqscan = off", COUNT_ROWS)
            check_promise(row_count == expected_count, f"expected {expected_count} rows from the index, got {row_count}")


run_script(main)

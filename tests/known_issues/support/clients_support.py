"""Opens a branch through the loadable extension."""

import ctypes
import sqlite3

from harness import EXTENSION, Cluster


def format_branch_uri(cluster: Cluster, tenant: str, branch: str = "main") -> str:
    return f"file:{cluster.url}/db/{tenant}/{branch}/?vfs=pagefork&token={cluster.admin_token}"


def load_extension() -> None:
    library, database = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
    library.sqlite3_open(b":memory:", ctypes.byref(database))
    library.sqlite3_enable_load_extension(database, 1)
    assert library.sqlite3_load_extension(database, str(EXTENSION).encode(), None, None) == 0


def connect_extension(cluster: Cluster, tenant: str, branch: str = "main") -> sqlite3.Connection:
    load_extension()
    return sqlite3.connect(format_branch_uri(cluster, tenant, branch), uri=True, isolation_level=None)

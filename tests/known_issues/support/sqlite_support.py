"""A Hrana stream over HTTP, the stock JavaScript client, and connections through the loadable extension."""

import ctypes
import sqlite3
import subprocess
from typing import Any

from harness import CHECKOUT, EXTENSION, Cluster, SqlError, decode_value

CLIENT_PROGRAM = """
const client = require("@libsql/client").createClient({url: process.argv[1], authToken: process.env.PAGEFORK_TOKEN});
client.execute(process.argv[2]).then(() => console.log("succeeded"), error => console.log(`failed: ${error.message}`));
"""


def execute_with_javascript_client(cluster: Cluster, url: str, sql: str) -> str:
    """Returns the outcome as text."""
    environment = cluster.environment | {"NODE_PATH": str(CHECKOUT / "tests/clients/node_modules")}
    return subprocess.check_output(["node", "-e", CLIENT_PROGRAM, url, sql], env=environment, text=True, timeout=60).strip()


def encode_value(value: Any) -> dict[str, Any]:
    if value is None:
        return {"type": "null"}
    if isinstance(value, int):
        return {"type": "integer", "value": str(value)}
    return {"type": "float" if isinstance(value, float) else "text", "value": value}


class HranaStream:
    """One session. Each call is one HTTP request with the baton of the previous response."""

    def __init__(self, cluster: Cluster, tenant: str, branch: str = "main", url: str = "", token: str = ""):
        self.cluster, self.url, self.token = cluster, url, token
        self.path = f"/db/{tenant}/{branch}/v3/pipeline"
        self.baton: str | None = None

    def send_request(self, request: dict[str, Any]) -> dict[str, Any]:
        body = {"baton": self.baton, "requests": [request]}
        status, response = self.cluster.send_request("POST", self.path, body, url=self.url, token=self.token)
        if status != 200:
            raise SqlError(response["code"], response["message"])
        self.baton = response["baton"]
        result = response["results"][0]
        if result["type"] == "error":
            raise SqlError(result["error"]["code"], result["error"]["message"])
        return result["response"]

    def execute_sql(self, sql: str, *arguments: Any) -> list[list[Any]]:
        response = self.send_request({"type": "execute", "stmt": {"sql": sql, "args": [encode_value(value) for value in arguments]}})
        return [[decode_value(value) for value in row] for row in response["result"]["rows"]]


def load_extension() -> None:
    """Registers the VFS in the library that the sqlite3 module uses, which may lack enable_load_extension."""
    library, database = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
    library.sqlite3_open(b":memory:", ctypes.byref(database))
    library.sqlite3_enable_load_extension(database, 1)
    result_code = library.sqlite3_load_extension(database, str(EXTENSION).encode(), None, None)
    if result_code:
        raise RuntimeError(f"sqlite3_load_extension({EXTENSION}) returned {result_code}")


def format_branch_uri(cluster: Cluster, tenant: str, branch: str = "main", url: str = "") -> str:
    return f"file:{(url or cluster.url).rstrip('/')}/db/{tenant}/{branch}/?vfs=pagefork&token={cluster.admin_token}"


def open_connection(uri: str, **options: Any) -> sqlite3.Connection:
    return sqlite3.connect(uri, uri=True, isolation_level=None, **options)

"""At its storage quota a PostgreSQL tenant's writes are refused, and it can still read, DROP and TRUNCATE.

The tenant updates one 4 MB table repeatedly, and its history passes max_storage_bytes=20MiB. With --control the quota is 1 GiB.
"""

import asyncio
import time
from urllib.parse import urlsplit

import asyncpg
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster
from isolation_support import create_tenant

TIMEOUT_SECONDS = 30
SCHEMA = """
CREATE EXTENSION pgcrypto;
CREATE TABLE old_orders AS SELECT 1 AS v;
CREATE TABLE events AS SELECT 1 AS v;
CREATE TABLE sessions (id int PRIMARY KEY, state bytea) WITH (fillfactor = 30);
INSERT INTO sessions SELECT i, gen_random_bytes(1000) FROM generate_series(1, 1000) i;
"""


async def check_quota(cluster: Cluster, token: str) -> None:
    async def run_statement(sql: str) -> str:
        """Returns "ok", "timeout" or the error, on a new connection."""
        connection = None
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                connection = await asyncpg.connect(
                    host="127.0.0.1", port=urlsplit(cluster.url).port, user="shop~main", password=token, database="postgres", ssl=False
                )
                await connection.execute(sql)
            return "ok"
        except TimeoutError:
            return "timeout"
        except (asyncpg.PostgresError, OSError) as error:
            return f"{getattr(error, 'sqlstate', '')} {error}"
        finally:
            if connection:
                connection.terminate()

    assert await run_statement(SCHEMA) == "ok"
    for update_count in range(1, 151):
        if (update_result := await run_statement("UPDATE sessions SET state = gen_random_bytes(1000)")) == "timeout":
            break
    storage_mebibytes = cluster.call_api("GET", "/v1/tenants/shop/usage")["storage_bytes"] >> 20
    print(f"UPDATE {update_count} gave {update_result!r} at {storage_mebibytes} MiB")
    results = {}
    for sql in ["DROP TABLE old_orders", "TRUNCATE events", "SELECT count(*) FROM sessions"]:
        start_time = time.monotonic()
        results[sql] = await run_statement(sql)
        print(f"{sql} gave {results[sql]!r} after {time.monotonic() - start_time:.0f} s")
    check_promise(
        update_result != "timeout" and set(results.values()) == {"ok"}, f"at the quota, UPDATE gave {update_result!r}, and then {results}"
    )


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "shop", engine="postgres", quota={"max_storage_bytes": 1 << 30 if IS_CONTROL else 20 << 20})
        asyncio.run(check_quota(cluster, token))


run_script(main, depends_on_timing=True)

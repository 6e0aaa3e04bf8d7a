"""A query node serves again once an overload has ended.

1,500 clients log in to their own forks at once, on two cores, and disconnect after 3 s. One more client then logs in to another fork.
The control has the same forks, and only 10 of those clients.
"""

import asyncio
import resource
import time
from contextlib import suppress
from urllib.parse import urlsplit

import asyncpg
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import restrict_cores

FORK_COUNT = 1500
CLIENT_COUNT = 10 if IS_CONTROL else FORK_COUNT
MAX_LOGIN_SECONDS = 8


def main() -> None:
    restrict_cores(2)
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
    with start_cluster("--postgres-max-instances", "4000") as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "ci", "engine": "postgres"})
        for index in range(FORK_COUNT + 1):
            cluster.call_api("POST", "/v1/tenants/ci/branches", {"name": f"job-{index}", "parent": "main", "ttl_seconds": 900})

        async def log_in(index: int, timeout_seconds: float) -> None:
            with suppress(asyncio.TimeoutError, asyncpg.TooManyConnectionsError):
                options = {
                    "user": f"ci~job-{index}",
                    "password": cluster.admin_token,
                    "database": "postgres",
                    "ssl": False,
                    "timeout": timeout_seconds,
                }
                (await asyncpg.connect(host="127.0.0.1", port=urlsplit(cluster.url).port, **options)).terminate()

        async def run_burst() -> None:
            await asyncio.gather(*(log_in(index, 3) for index in range(CLIENT_COUNT)))

        def count_starts() -> int:
            return int(cluster.call_api("GET", "/metrics").split(b"\npagefork_postgres_start_seconds_count ")[1].split()[0])

        asyncio.run(run_burst())
        initial_count, start_time = count_starts(), time.monotonic()
        asyncio.run(log_in(FORK_COUNT, 90))
        login_seconds = time.monotonic() - start_time
        check_promise(
            login_seconds < MAX_LOGIN_SECONDS,
            f"the only client waited {login_seconds:.0f} s, while {count_starts() - initial_count} instances started",
        )


run_script(main, depends_on_timing=True)

"""Every PostgreSQL login fails because of the cluster, but /healthz, the status and every failure metric show nothing.

The query node restarts without the tenant's version of PostgreSQL. With --control, it restarts with that version.
"""

import re
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, create_temporary_directory, run_script, start_cluster

LOGIN_COUNT = 20
POSTGRES_15 = ("--postgres-bin-dir", "/usr/lib/postgresql/15/bin")
POSTGRES_18 = ("--postgres-bin-dir", "/opt/postgresql-18/bin")
FAILURE_SERIES_PATTERN = re.compile(r'error|fail|refus|problem|unavailable|status="[45]')


def list_nonzero_failure_series(cluster: Cluster) -> list[str]:
    lines = [line for path in ("/metrics", "/v1/cluster/metrics") for line in cluster.call_api("GET", path).decode().splitlines()]
    return [
        line for line in lines if not line.startswith("#") and FAILURE_SERIES_PATTERN.search(line) and float(line.rpartition(" ")[2]) > 0
    ]


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(
            "--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1", *POSTGRES_15, data_directory=directory / "cluster"
        ) as cluster:
            token = cluster.call_api("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)["token"]
        with start_cluster(*(POSTGRES_15 if IS_CONTROL else POSTGRES_18), data_directory=directory / "cluster") as cluster:
            errors = []
            for _ in range(LOGIN_COUNT):
                try:
                    psycopg.connect(
                        host="127.0.0.1", port=urlsplit(cluster.url).port, user="shop~main", dbname="postgres", password=token
                    ).close()
                except psycopg.OperationalError as error:
                    errors.append(str(error))
            is_healthy = cluster.send_request("GET", "/healthz")[0] == 200 and cluster.call_api("GET", "/v1/cluster")["healthy"]
            check_promise(
                not errors or not is_healthy or bool(list_nonzero_failure_series(cluster)),
                f"{len(errors)} of {LOGIN_COUNT} logins failed, but the cluster is healthy and every failure metric is 0; errors={errors[:1]}",
            )


run_script(main)

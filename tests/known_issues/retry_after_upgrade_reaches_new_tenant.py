"""A request with an idempotency key applies once. 0.1.0 discards the keys of a tenant that it purges, so a retry applies to
a tenant that is created under that name after the upgrade.

With --control, that creation precedes the upgrade, and the retry is refused.
"""

from backup_support import SINGLE_NODES
from harness import FIRST_RELEASE_BINARY, IS_CONTROL, Cluster, check_promise, create_temporary_directory, run_script, start_cluster

BRANCH_PATH = "/v1/tenants/acme/branches/work"
KEY_HEADERS = {"Idempotency-Key": "purge"}


def create_tenant(cluster: Cluster) -> None:
    cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
    cluster.call_api("POST", "/v1/tenants/acme/branches", {"name": "work"})


def main() -> None:
    with create_temporary_directory() as directory:
        with start_cluster(*SINGLE_NODES, binary=FIRST_RELEASE_BINARY, data_directory=directory / "cluster") as cluster:
            create_tenant(cluster)
            cluster.call_api("DELETE", f"{BRANCH_PATH}?purge=true", headers=KEY_HEADERS)
            cluster.call_api("DELETE", "/v1/tenants/acme?purge=true")
            if IS_CONTROL:
                create_tenant(cluster)
        with start_cluster(data_directory=directory / "cluster") as cluster:
            if not IS_CONTROL:
                create_tenant(cluster)
            response = cluster.send_request("DELETE", f"{BRANCH_PATH}?purge=true", headers=KEY_HEADERS)
            print(f"the retry got {response}")
            check_promise(cluster.send_request("GET", BRANCH_PATH)[0] != 404, "the retry purged the new tenant's branch")


run_script(main)

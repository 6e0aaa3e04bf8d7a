"""`backup create` is refused after a forced recovery of the controllers has lost the creation of every backed-up tenant.

With --control, another tenant precedes the lost entries.
"""

from contextlib import suppress

from harness import IS_CONTROL, check_promise, run_script, wait_until
from node_cluster import start_nodes


def main() -> None:
    with start_nodes() as cluster:

        def is_tenant_listed() -> bool:
            with suppress(OSError, RuntimeError):
                return any(tenant["name"] == "shop" for tenant in cluster.call_api("GET", "/v1/tenants")["tenants"])
            return False

        location, controllers = cluster.directory / "backups", cluster.list_nodes("controller")
        if IS_CONTROL:
            cluster.call_api("POST", "/v1/tenants", {"name": "older"})
            cluster.wait_until_balanced()
        cluster.kill_node(controllers[0])
        cluster.call_api("POST", "/v1/tenants", {"name": "shop"})
        cluster.run_command("backup", "create", location)
        for node in controllers[1:]:
            cluster.erase_node(node)
        for node in controllers:
            cluster.start_node(node, "--force-recovery")
        wait_until(is_tenant_listed, 120, "the relisting")
        result = cluster.run_command("backup", "create", location, check=False)
        check_promise("of another cluster" not in result.stderr, result.stderr.strip())
        assert result.returncode == 0, result.stderr


run_script(main)

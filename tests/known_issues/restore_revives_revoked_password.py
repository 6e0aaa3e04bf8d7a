"""A restored tenant accepts a password that its token's revocation had disabled before the backup.

With --control, the password is also removed.
"""

from access_support import create_tenant, create_token, run_sql, try_sql
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster:
        tenant_token = create_tenant(cluster, "shop", 18)
        token = create_token(cluster, "shop", "write")
        run_sql(cluster, "shop~main", token["token"], "CREATE ROLE app LOGIN PASSWORD 'secret'")
        cluster.call_api("DELETE", f"/v1/tenants/shop/tokens/{token['id']}")
        if IS_CONTROL:
            run_sql(cluster, "shop~main", tenant_token, "ALTER ROLE app PASSWORD NULL")
        cluster.run_command("backup", "create", cluster.directory / "backups")
        cluster.run_command("backup", "restore", cluster.directory / "backups", "--tenant=shop", "--as=copy")
        check_promise(
            try_sql(cluster, "copy~main~~app", "secret", "SELECT 1") is None, "the revoked token's password opens the restored tenant"
        )


run_script(main)

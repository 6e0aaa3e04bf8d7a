"""Creating a PostgreSQL tenant gives a usable tenant, or fails and applies nothing.

The query node uses conda-forge's PostgreSQL from a prefix below /tmp.
TMPDIR must be unset or below /tmp. --control uses the system's installation.
"""

import shutil

from harness import INSTALL_DIRECTORY, IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster


def main() -> None:
    with create_temporary_directory() as directory:
        prefix = shutil.copytree(INSTALL_DIRECTORY / "postgresql", directory / "postgresql", symlinks=True)
        with start_cluster("--postgres-no-cgroups", *([] if IS_CONTROL else ["--postgres-bin-dir", str(prefix / "bin")])) as cluster:
            status, response = cluster.send_request("POST", "/v1/tenants", {"name": "shop", "engine": "postgres"}, timeout=120)
            print(f"the creation returned {status}", response if status >= 300 else "")
            if cluster.send_request("GET", "/v1/tenants/shop")[0] == 404:
                return
            result = cluster.run_command("sql", "shop", "main", "SELECT 1", check=False)
            check_promise(result.returncode == 0, f"the tenant exists after status {status}, but SELECT 1 fails: {result.stderr[-300:]}")


run_script(main)

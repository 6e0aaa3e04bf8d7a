"""The CI action gives two Git branches one database if their names differ only in bytes that are not UTF-8.

`jq` replaces each such byte with U+FFFD. With --control, the names are encoded in UTF-8.
"""

import subprocess

from harness import CHECKOUT, IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        output_path = cluster.directory / "output"
        environment = cluster.environment | {
            "GITHUB_OUTPUT": str(output_path),
            "PAGEFORK_OPERATION": "create",
            "PAGEFORK_PARENT": "main",
            "PAGEFORK_TENANT": "acme",
            "PAGEFORK_TTL_SECONDS": "3600",
        }
        for name in ["café", "cafè"]:
            encoded_name = name.encode("utf-8" if IS_CONTROL else "latin-1")
            command = ["bash", CHECKOUT / ".github/actions/branch/branch.sh"]
            subprocess.run(command, env=environment | {"PAGEFORK_BRANCH": encoded_name}, stdout=subprocess.DEVNULL, check=True)
        first_url, second_url = [line for line in output_path.read_text("latin-1").splitlines() if line.startswith("url=")]
        check_promise(first_url != second_url, f"two Git branches got {first_url}")


run_script(main)

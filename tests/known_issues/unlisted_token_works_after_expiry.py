"""A token writes after the `expires_at` of `token list`, which no longer shows it.

--control waits until the later `expires_at` that the token's creation returned.
"""

import time
from datetime import datetime

from harness import IS_CONTROL, SqlError, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        # The creation rounds the expiry up to a whole second.
        time.sleep(1.01 - time.time() % 1)
        token = cluster.call_api("POST", "/v1/tenants/acme/tokens", {"access": "write", "ttl_seconds": 2})

        def list_matching_tokens() -> list[dict]:
            return [entry for entry in cluster.call_api("GET", "/v1/tenants/acme/tokens")["tokens"] if entry["id"] == token["id"]]

        [listed_token] = list_matching_tokens()
        time.sleep(datetime.fromisoformat((token if IS_CONTROL else listed_token)["expires_at"]).timestamp() + 0.3 - time.time())
        is_listed = bool(list_matching_tokens())
        try:
            cluster.execute_sql("acme", "main", "CREATE TABLE orders (id)", token=token["token"])
        except SqlError as error:
            assert error.code == "unauthenticated", error
            return
        check_promise(
            is_listed,
            f"an unlisted token has committed; the list had expires_at={listed_token['expires_at']}, and the creation {token['expires_at']}",
        )


run_script(main)

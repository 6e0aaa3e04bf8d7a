"""An entry of `branch logs` has no bound parameters.

Three inserts with a bound secret fail: on a NOT NULL constraint, a unique index and a type's input function. With --control they fail on a missing table.
"""

from contextlib import suppress

import psycopg
from access_support import create_tenant, open_session
from harness import IS_CONTROL, check_promise, run_script, start_cluster, wait_until

SECRET = "card-4111111111111111"


def main() -> None:
    with start_cluster() as cluster:
        token = create_tenant(cluster, "shop", 15)
        with open_session(cluster, "shop~main", token) as session:
            session.execute("CREATE TABLE payments (card text UNIQUE, amount integer NOT NULL)")
            session.execute("INSERT INTO payments VALUES (%s, %s)", (SECRET, 1))
            for parameters in [(SECRET, None), (SECRET, 1), ("other", SECRET)]:
                with suppress(psycopg.Error):
                    session.execute(f"INSERT INTO {'missing' if IS_CONTROL else 'payments'} VALUES (%s, %s)", parameters)

        def list_errors() -> list[str]:
            entries = cluster.call_api("GET", "/v1/tenants/shop/branches/main/logs", token=token)["entries"]
            return [entry["message"] for entry in entries if "STATEMENT" in entry["message"]]

        wait_until(lambda: len(list_errors()) == 3, 10, "three log entries")
        messages = [message for message in list_errors() if SECRET in message]
        check_promise(not messages, f"{len(messages)} entries contain the bound parameter: {messages}")


run_script(main)

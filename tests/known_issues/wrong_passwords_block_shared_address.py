"""Wrong passwords from a client's IP address, as behind a load balancer, make its login with the right password fail.

With --control, the wrong passwords are for another role.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from access_support import create_tenant, open_session, run_sql
from backup_support import SINGLE_NODES
from harness import IS_CONTROL, Cluster, check_promise, run_script, start_cluster

PASSWORD = "correct-password-of-app"
CLIENT_COUNT = 16
MAX_LOGIN_COUNT = 300
ATTEMPT_COUNT = 10


def is_login_throttled(cluster: Cluster, role: str, password: str) -> bool:
    try:
        open_session(cluster, f"shop~main~~{role}", password).close()
    except psycopg.OperationalError as error:
        if password == PASSWORD:
            print(error)
        return "too many" in str(error)
    return False


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        token = create_tenant(cluster, "shop", 18)
        for role in ["app", "other"]:
            run_sql(cluster, "shop~main", token, f"CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}'")
            run_sql(cluster, f"shop~main~~{role}", PASSWORD, "SELECT 1")
        throttle_event, stop_event = threading.Event(), threading.Event()

        def send_wrong_passwords() -> None:
            for _ in range(MAX_LOGIN_COUNT):
                if is_login_throttled(cluster, "other" if IS_CONTROL else "app", "wrong"):
                    throttle_event.set()
                if stop_event.wait(0.2):
                    return

        try:
            for _ in range(CLIENT_COUNT):
                executor.submit(send_wrong_passwords)
            if not throttle_event.wait(30):
                raise TimeoutError("no wrong password was throttled within 30 s")
            for _ in range(ATTEMPT_COUNT):
                check_promise(not is_login_throttled(cluster, "app", PASSWORD), "a login with the right password was throttled")
        finally:
            stop_event.set()


run_script(main)

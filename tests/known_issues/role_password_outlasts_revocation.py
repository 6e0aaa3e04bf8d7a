"""A revocation or rotation ends a token's access within 5 s, on open connections too.

A `write` token sets the password of `postgres`. It is then revoked, and the tenant's tokens are rotated. With --control it sets no password.
"""

import time

import psycopg
from access_support import create_tenant, create_token, open_session, run_sql, try_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:
        create_tenant(cluster, "shop", 15)
        token = create_token(cluster, "shop", "write", "main")
        credentials = ("shop~main", token["token"])
        run_sql(cluster, *credentials, "CREATE TABLE writes (source text)")
        if not IS_CONTROL and try_sql(cluster, *credentials, "ALTER ROLE postgres PASSWORD 'secret'") is not None:
            credentials = ("shop~main~~postgres", "secret")
        session = open_session(cluster, *credentials)
        cluster.call_api("DELETE", f"/v1/tenants/shop/tokens/{token['id']}")
        new_token = cluster.call_api("POST", "/v1/tenants/shop/tokens/rotate")["token"]
        time.sleep(8)
        try:
            session.execute("INSERT INTO writes VALUES ('open session')")
        except psycopg.Error as error:
            print(f"open session: {error}")
        try_sql(cluster, *credentials, "INSERT INTO writes VALUES ('new login')")
        rows = run_sql(cluster, "shop~main", new_token, "TABLE writes")
        check_promise(not rows, f"8 s after the revocation and the rotation, the token's holder committed {rows}")


run_script(main)

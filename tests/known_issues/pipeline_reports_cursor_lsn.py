"""Pagefork-Lsn is the pipeline's last commit, else the snapshot that it read.

After a cursor has committed on a stream that stays on its node, the next pipeline reports that older commit instead of its own snapshot.
The control sends the commit in a pipeline.
"""

import http.client
import json
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_script, start_cluster


def main() -> None:
    with start_cluster() as cluster:

        def post_request(path: str, body: dict) -> tuple[str | None, dict]:
            connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=30)
            connection.request("POST", f"/db/acme/main/{path}", json.dumps(body), {"Authorization": f"Bearer {cluster.admin_token}"})
            response = connection.getresponse()
            return response.getheader("Pagefork-Lsn"), json.loads(response.read().splitlines()[0])

        def run_pipeline(sql: str, baton: str | None = None, prefix: str = "") -> tuple[str | None, dict]:
            return post_request(f"{prefix}v3/pipeline", {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]})

        def get_value(response: dict) -> str:
            return response["results"][0]["response"]["result"]["rows"][0][0]["value"]

        cluster.call_api("POST", "/v1/tenants", {"name": "acme"})
        cluster.execute_sql("acme", "main", "CREATE TABLE t (v)")
        baton = run_pipeline("CREATE TEMP TABLE scratch (v)")[1]["baton"]
        if IS_CONTROL:
            baton = run_pipeline("INSERT INTO t VALUES (1)", baton)[1]["baton"]
        else:
            baton = post_request("v3/cursor", {"baton": baton, "batch": {"steps": [{"stmt": {"sql": "INSERT INTO t VALUES (1)"}}]}})[1][
                "baton"
            ]
        cluster.execute_sql("acme", "main", "INSERT INTO t VALUES (2)")

        lsn, response = run_pipeline("SELECT count(*) FROM t", baton)
        _, view_response = run_pipeline("SELECT count(*) FROM t", prefix=f"at/{lsn}/")
        check_promise(
            get_value(response) == get_value(view_response),
            f"the pipeline read {get_value(response)} rows and reported Pagefork-Lsn={lsn}, which has {get_value(view_response)} rows",
        )


run_script(main)

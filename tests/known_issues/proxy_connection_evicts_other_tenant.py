"""Behind a proxy that reuses connections, one tenant's flood of connections aborts another tenant's transaction (docs/clients.md, Connections).

nginx has `keepalive`. The quiet tenant's only connection, that of the extension, reuses an upstream connection that first carried a request
of the noisy tenant. The noisy tenant then opens more WebSockets than the node accepts. With --control, nginx has no `keepalive`.
"""

import asyncio
import json
import resource
import ssl

import websockets
from harness import IS_CONTROL, check_promise, run_script
from production_cluster import PROXY_URL, ProductionCluster, enter_namespaces, start_nginx, start_production_cluster

# The node accepts one connection per 64 KiB of --memory-budget.
MEMORY_BUDGET = "256MiB"
FLOOD_CONNECTION_COUNT = 4200


async def open_connections(cluster: ProductionCluster, token: str) -> None:
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    sockets = []

    async def open_share() -> None:
        for _ in range(FLOOD_CONNECTION_COUNT // 20):
            url = PROXY_URL.replace("https", "wss") + "/db/noisy/main/"
            sockets.append(socket := await websockets.connect(url, ssl=context, subprotocols=["hrana3"], proxy=None, ping_interval=None))
            await socket.send(json.dumps({"type": "hello", "jwt": token}))
            assert "hello_ok" in (response := await socket.recv()), response

    await asyncio.gather(*[open_share() for _ in range(20)])


def main() -> None:
    enter_namespaces()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with (
        start_production_cluster("--memory-budget", MEMORY_BUDGET, query_count=1, proxy_url=PROXY_URL) as cluster,
        start_nginx(cluster, "location / { proxy_pass http://pagefork; }", "" if IS_CONTROL else "keepalive 32;"),
    ):
        quiet_token = cluster.call_api("POST", "/v1/tenants", {"name": "quiet"})["token"]
        noisy_token = cluster.call_api("POST", "/v1/tenants", {"name": "noisy", "quota": {"max_connections": 5000}})["token"]
        cluster.execute_sql("noisy", "main", "SELECT 1", token=noisy_token, url=PROXY_URL)
        connection = cluster.open_extension(f"{PROXY_URL}/db/quiet/main/", quiet_token)
        for sql in ["CREATE TABLE orders (id)", "BEGIN", "INSERT INTO orders VALUES (1)"]:
            assert (result := connection.execute_sql(sql)) == {"rows": []}, result
        asyncio.run(open_connections(cluster, noisy_token))
        result = connection.execute_sql("COMMIT")
        check_promise("rows" in result, f"the quiet tenant's only connection was evicted, and its COMMIT gave {result}")


run_script(main, depends_on_timing=True)

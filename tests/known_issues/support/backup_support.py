"""An HTTP proxy that can delay requests, a minimal S3 server, and PostgreSQL helpers."""

import subprocess
from pathlib import Path

from harness import Cluster

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")


def start_command(cluster: Cluster, *arguments: str | Path, **environment: str) -> subprocess.Popen[str]:
    return subprocess.Popen(
        [cluster.binary, *arguments], env=cluster.environment | environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )

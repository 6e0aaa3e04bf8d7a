"""The options of a minimal cluster, and PostgreSQL helpers."""

SINGLE_NODES = ("--log-nodes", "1", "--storage-nodes", "1", "--controller-nodes", "1")

# An upgraded cluster accepted the disks of a former cluster

**Found by** a model tester of the founding fixes.

**Symptom.** A cluster of 0.1.0 was rebuilt with its addresses and join secret, and upgraded. Its storage nodes then started on the former cluster's disks,
and a tenant read a former tenant's rows.

**Cause.** The controller gave the [bootstrap ID](old-disk-serves-former-tenant.md) to any directory that had none, at any time.

**Fix.** The cluster map lists the storage and query nodes that have synced the ID. Such a node gets it for no second `Legacy` directory, so its peers refuse it,
and nothing is deleted. Query nodes are included because they cache the tenant directory. Two related gaps are closed:

- A node that receives the ID closes its connections to `Legacy` nodes, except those to a controller. A late node could have kept one to a refused disk.
- It receives the whole map. Changes alone would have been applied to the former cluster's map.

| Other option (reasoned) | Why it lost |
|---|---|
| Refuse every `Legacy` directory once the ID is chosen | Storage nodes that start five minutes late would lose the cluster's only pages |
| Compare the directory with the log | The earlier releases stored no checksum or random value in a segment |
| Empty the directory | It can be the cluster's own last copy |
| Refuse log nodes and controllers too | A leader already replaces a minority of foreign replicas by their random IDs, and a forced recovery from a copy before the upgrade would become impossible |

**Tests.** `read_no_legacy_directory_of_a_storage_node_that_has_stored_the_bootstrap_id` and `close_a_connection_between_legacy_nodes_when_one_receives_the_bootstrap_id`
in `crates/testing/simulator/tests/faults/upgrades.rs` failed before the fix.

**Cost.** The cached map and the controller's snapshot have version 3, with decoders for versions 1 and 2. A storage or query node that returns to its own copy from
before the upgrade must be emptied.

**Not covered.** A former disk that is the first one on which a node runs this release. Take two executions under 0.1.0:

1. Tenant 1 writes row X. The log trims the record and purges its entry. The cluster is upgraded on its own disks, and must return X.
2. A former cluster did the same. It is rebuilt, and the new tenant 1 writes a row Y of the same size, which the log trims and purges too.
   The cluster is upgraded with the former storage disks, and must not return X.

The storage disks are the same in both. The logs and controllers hold neither the row nor a checksum of it, and share no random value with a storage disk.
No rule can separate the two. `tests/known_issues/upgrade_adopts_former_disk.py` shows the second, although its WAL still has the entry. Former disks on a majority of the
log nodes or controllers are accepted too, like other old copies on a majority; that case was read, not run.

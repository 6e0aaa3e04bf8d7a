# A purged tenant's rows stayed in shared layer files

**Found by** a model tester of the storage nodes.

**Symptom.** 90 s after the purge of one of twenty tenants, its row was in a layer file on every node.

**Cause.** A shared file was emptied only once the node's dead space exceeded 8%.

**Fix.** The manifest lists the tenants that each file has ever held. A sweep empties every file with a tenant that has no segment on the node, which covers
a tenant that moved away before its purge. After the upgrade, files of up to 64 MiB with dead space are emptied once, because their tenants are unknown.

**Rejected.** Emptying the files that the purged segments refer to misses their earlier, dead layers, and a list in memory misses a restart.

**Test.** `remove_the_dead_objects_of_a_purged_tenant_from_a_shared_file` in `crates/store/storage/tests/node/collection.rs`.

**Cost.** Format version 3 of the storage manifest. A purge or move rewrites the small layers that shared files with the tenant.

**Not covered.** A purged *branch* is garbage like any other, and stays while its segment has under 2%: rewriting 256 MiB for each CI branch is too costly.
The upgrade misses dead layers that are smaller than their file's padding of up to 4 KiB.

docs/internals/storage.md states the threshold of 2%, so that is no known issue.

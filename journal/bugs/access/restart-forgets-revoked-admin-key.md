# A restarted query node recorded no request of a revoked admin token

**Found by** a model tester of [the audit of revoked tokens](three-actions-leave-no-audit-event.md). After a restart, such a request got 401 and left no event.

**Cause.** The keys that identify an ended token were only in the node's memory.

**Fix.** The node stores them in the file `key-history`. Like the cached cluster map, it has salts, which sign nothing without the join secret. A missing or corrupt file is ignored.

**Test.** `admin_tokens::record_the_requests_of_a_revoked_operator_after_a_restart`.

**Cost.** One small file, which is written in the background at each start and each change of the keys.

**Still open.** A node with an empty directory, or one that was down for the key's whole life, cannot verify the token. `emptied_node_skips_audit_of_revoked_admin.py` shows it.
The controller erases the salt when it applies the revocation, so a complete fix changes how it applies that entry, and the map's format. An event without verification
would let anyone write to the audit log by naming an ended key's ID.

# Three actions left no audit event

**Found by** a model tester of access control.

| Action | Cause | Fix |
|---|---|---|
| An admin token reads `branch logs`, which has statements and rows | The route was not listed as a read | It is the action `READ LOGS` |
| A fork replaces or renews a branch that got its TTL after its creation | Forks are exempt by their path | With `replace` or `if_not_exists`, the handler looks the branch up, and records the event for such a one |
| A revoked or rotated admin token is used | Its key was gone, so nothing could verify it | A query node keeps the keys that it has known, only to identify their tokens, for 100 requests each |

**Tests.** `audit::record_a_fork_that_changes_a_branch_with_a_later_ttl` and `admin_tokens::record_reads_of_logs_and_the_requests_of_a_revoked_operator`.

**Cost.** One lookup for each fork with one of those fields, which was not timed.

**Still open.** A [new node](restart-forgets-revoked-admin-key.md) never knew the key.
A branch that gets its TTL between the lookup and the fork has only the event of that change.

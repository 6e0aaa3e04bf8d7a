# A move let a tenant open twice its `max_connections`

**Found by** a model tester of tenant moves.

**Symptom.** With a quota of 4, a second query node opened four more sessions right after a move.

**Cause.** The target's account had no reservations until each query node's next report.

**Fix.** The move carries each query node's reservation. The target counts it until that node reports, or for 3 s. A node uses one client ID for all partitions.

**Rejected.** The first version carried only the sum. A model tester found that a connection which closed during the move then counted for 3 s, and logins within the quota were refused.

**Tests.** `tenant_moves::sessions::count_open_connections_after_a_move` in the simulator's fault tests failed before the fix, and `reopen_a_connection_that_closed_during_a_move` with its first version.

**Cost.** None.

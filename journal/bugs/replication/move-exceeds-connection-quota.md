# A move let a tenant open twice its `max_connections`

**Found by** a model tester of tenant moves.

**Symptom.** With a quota of 4, a second query node opened four more sessions right after a move.

**Cause.** The target's account had no reservations until each query node's next report.

**Fix.** The move carries the sum of the reservations. The target counts it for 3 s, less the open connections in each node's first report.

**Test.** `tenant_moves::sessions::count_open_connections_after_a_move` in the simulator's fault tests. It failed before.

**Cost.** A connection that closes during a move can count for 3 s longer.

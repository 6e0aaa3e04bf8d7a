# A crash during a move left a segment's commits in one failure domain

**Found by** a model tester of the core. A was drained to A2 in its own domain, and B crashed meanwhile. The segment ended on A, A2 and C.
While C was down, B was not added again, and the log trimmed on A and A2 alone. The loss of their domain then lost a commit.

**Cause.** The planner ranked health before domains when it chose the replicas to keep, and added none while any was unreachable.
The trimmer counted a move's source and target as two replicas.

**Fix.** A move waits for an unreachable serving replica until that returns or is lost. A segment with two replicas in one domain gains a
missing domain even while a replica is unreachable. During the move of a segment whose replicas have a domain each, a trim needs two domains.

**Options that lost.** Ranking domains before targets never ends a drain whose only target shares a domain. Requiring two domains of every
trim lets one node's failure stop the writes of a cluster with two domains.

**Tests.** `placement::keep_the_replica_of_a_domain_that_becomes_unreachable_during_a_move` and `add_a_missing_domain_while_a_replica_is_unreachable`
in `crates/store/catalog`, and `moves::trim_no_record_that_only_the_domain_of_a_move_holds` in `crates/store/node`. Each failed before the fix.

**Cost.** A drain can wait for another node's replacement timeout.

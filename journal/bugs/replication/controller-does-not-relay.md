# A cut link between the controllers and a log leader blocked changes of tenants

Found by a model tester of request histories. Creating or deleting a tenant of that partition failed for as long as the link was
cut.

**Cause.** Only a client whose network had a wrapper could dial `leader via follower`. The controller and `key recover` lacked it.

**Fix.** `RpcClient` dials such addresses itself, and the wrapper is gone. Wrapping two more networks would have left the mistake
open to the next caller. Raft and the reachability probes use only advertised addresses, so they stay direct. The handshake still
runs between the two ends.

**Test.** `partitions::create_a_tenant_while_the_controllers_cannot_reach_the_log_leader`.

**Cost.** None.

# A paused query node stalled `create`

**Found by** a model tester of the operator's tools.

**Symptom.** The command waited 120 s for each 16 changed tenants.

**Cause.** A timeout counted as the failure of one tenant.

**Fix.** After a request without a response, `create` asks for the map version, and fails if that gets none either.

**Test.** Only the tester's script, in which the command failed after 240 s. The timeouts use real time, so the project has no test.

**Cost.** None.

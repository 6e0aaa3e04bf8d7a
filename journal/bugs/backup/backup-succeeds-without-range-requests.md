# `create` succeeded on a server from which `restore` cannot read

**Found by** a model tester of suspected bugs.

**Symptom.** The server answered range requests with status 200.

**Cause.** A first `create` sent no range request.

**Fix.** `create` writes a probe of three bytes, and fails unless it can read the second one alone.

**Test.** `s3_faults::refuse_a_server_that_ignores_ranges` in the backup tests.

**Cost.** Three more requests for each backup to S3.

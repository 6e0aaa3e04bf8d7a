# A diff reported no differences although it had not compared passwords

**Found by** a model tester of diffs. With a `read` token, two branches that differed in a role's password gave `No differences.`

**Cause.** Only the tenant and admin tokens may read verifiers. The diff treated the refusal as two empty lists.

**Fix.** The result has `not_compared: ["passwords"]`, and the command and the console print that instead of `No differences`. Such a diff still cannot show the change.

**Rejected.** A refusal would stop the CI action's diff of every database that has a role. A hash of the verifier would let the token guess passwords offline, because a login reveals the salt.
The row's `xmin` and `ctid` are readable, but two forks whose first transaction sets a password get the same ones.

**Test.** `diffs::report_changed_passwords`.

**Cost.** One optional field in the JSON.

# A request ran long after its token had ended

**Found by** a model tester of production deployments. A client sent a pipeline's headers and then one space a second. Its SQL, sent
20 s later, deleted a row under a rotated admin token and under an expired write token.

**Cause.** The token was checked before the body, and its watcher started only afterwards.

**Fix.** Hrana, REST and backup routes check the key and the expiry again after the body, and a forwarded request on its second node.
Each statement checks them when it starts, and an import after the end of its body. A Hrana body is dropped when its token ends.
The checks are those of `TokenLease` in `pagefork-auth`, which PostgreSQL sessions now use too.

**Rejected.** A deadline for the whole body would fail slow uploads, and still leave that window.

**Test.** `tokens::refuse_a_body_that_ends_after_its_token` in the Hrana tests.

**Cost.** Two cache lookups for each statement.

# A proxy's retry of one purge destroyed a second branch or tenant

**Found by** a model tester of production deployments. Behind nginx's defaults, a query node was killed between the commit of
`branch delete --purge` and its response. nginx repeated the `DELETE`, which purged an earlier, restorable branch of that name.

**Cause.** Without a live holder of the name, a purge takes the last deleted one. Of the commands, only `branch run` sent an
`Idempotency-Key`. The console and the CI action already did.

**Fix.** The commands' client generates a key for every request that is not a read, so no command can omit it. Resolving the name
first and sending a precondition would also stop the loss, but the repetition would then report an applied change as refused.

**Test.** `proxies::apply_a_repeated_deletion_once` in `tests/system/api/operations`, which failed without the fix.

**Cost.** The log keeps the outcome of each such change for ten minutes.

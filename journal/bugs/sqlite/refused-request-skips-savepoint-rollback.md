# A refused request skips its `ROLLBACK TO`, and `COMMIT` stores the writes

**Found by** a model tester of suspected bugs, in two forms. The request got 503 in a log outage, or 429 while other requests had filled the tenant's
request memory. The transaction stayed open, and its `COMMIT` stored a debit that the program had rolled back.

**Cause.** The node refused the request before it had read the baton: at the admin token's lookup of the tenant, at Hrana 2's lookup of an ambiguous
name, or when it reserved the body's memory, also on the node that holds the stream.

**Fix.** If one of those lookups is unavailable, a request with the valid baton of a pinned stream runs anyway, because its stream has passed them.
Without memory, the node reads 16 KiB of the body. If they have such a baton, a complete request runs uncharged, and a longer one closes its stream,
which aborts the transaction. Skipping the lookups for every such baton would parse each body twice.

**Cost.** A long request that is refused for memory can no longer be repeated in its transaction. A refusal waits up to 2 s for the beginning of the
body. The node still cannot identify a request whose baton comes later than that, or an admin token's tenant that it has never resolved.

**Test.** Both tests of `refused_requests.rs` in the Hrana tests failed without the fix.

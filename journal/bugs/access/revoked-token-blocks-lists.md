# A revoked token blocked its tenant's lists

Found by a model tester of the fixes to the catalog and backups.

## Symptom

A token for one branch requested lists with `limit=5000` and stopped reading. A minute after its revocation, the admin token's lists still got 429.

## Cause

A response held the permits of its `limit`, however few entries it had, and nothing ended it with its token.

## Fix

A response keeps only the permits of its entries. Its body is copied to the connection in chunks, and the end of its token's lease frees the
rest and the permits.

## Rejected options

A semaphore for each token bounds no memory, because a token can create others. Releasing only the permits leaves the buffers uncounted.

## Tests

`quotas::end_the_unread_lists_of_a_revoked_token` in the REST tests.

## Cost

One task and one copy for each response. A response is cut off if its token ends before it has been sent.

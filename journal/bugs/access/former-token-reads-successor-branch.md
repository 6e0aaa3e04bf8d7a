# A purged branch's token runs SQL on the branch that reuses its name

**Found by** a model tester of commits. The token's writes got 404, but they had run first, and their response times revealed a number in the new
branch.

**Cause.** A write queue is keyed by the branch's name, and remembered the principals that were allowed to write to any branch of that name. Those got
a speculative snapshot without a lookup.

**Fix.** The queue stores the branch's ID with each principal, and compares it with the ID of the chain under the same mutex that opens the snapshot.
Clearing the principals when the chain changes would not suffice: a lookup can add the successor's token while the former chain remains.

**Test.** `write_queue::give_a_former_token_no_snapshot_of_the_branch_that_reuses_its_name` in the engine tests failed without the fix.

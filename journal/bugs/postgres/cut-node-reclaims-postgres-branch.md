# A query node that was cut off from storage kept claiming a branch

**Found by** a model tester. While one client retried its logins on that node, those through a healthy node failed too.

**Cause.** Each login took the ownership, failed to read for 10 s, and released it. The healthy node almost always found that owner, and forwarded to it.

**Fix.** After such a failure, the node reads the branch's first page from storage before it takes the ownership again.

**Option that lost.** Reading before every claim would add two round trips to the start of each fork.

**Test.** `cut_link::take_no_ownership_while_storage_is_unreachable` in `tests/system/postgres`.

**Limit.** Logins during the first attempt still fail with it.

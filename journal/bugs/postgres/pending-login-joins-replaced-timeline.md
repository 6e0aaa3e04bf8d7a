# A pending login joined the instance of another branch

Found by a model tester of the PostgreSQL engine. A login to `dev` waited for an eviction while `dev` was reset and its former timeline
undeleted under another name. The session then read and wrote that other branch.

## Cause

The login resolved the name once, and after its wait joined whichever instance had the timeline ID.

## Fix

An instance keeps the `undelete_lsn` with which it acquired the timeline. A login that has resolved another one resolves its name again.

## Options that lost

Comparing epochs: every login that arrives during a start would need a second lookup. Comparing the timeline in the periodic check: the
session could commit before it.

## Test

`sessions::resolve_the_branch_again_after_a_pending_login` in `tests/system/postgres`.

## Cost and limits

None.

# A commit reached a branch that was undeleted under another name

Found by a model tester of branch history, and again by those of SQLite and PostgreSQL.

## Symptom

A transaction was open on `staging`. The branch was reset, and its replaced timeline undeleted as `rescue`. `COMMIT` succeeded, and the row
was in `rescue` only. A PostgreSQL session likewise outlived a deletion and an undelete that fell between two checks of its ownership.

## Cause

A commit and an ownership claim named only a timeline. The catalog accepted them whenever any live branch had that timeline.

## Fix

An undelete stores its LSN in the timeline, and clears the owner. A snapshot carries that `undelete_lsn`. A commit or a takeover is
refused with `TimelineReplaced` unless the timeline still has the value. Only an undelete makes a retired timeline writable again, so the
fence is permanent.

## Rejected options

- An empty commit at the undelete moves the head of a branch that nobody wrote, appears in its history, and makes an unused PostgreSQL fork look used.
- Comparing branch IDs misses a deletion that is undone, which keeps the ID.
- Undeleting onto a new timeline loses the history.

## Tests

`branch_identity::fence_earlier_writers_after_an_undelete` in the catalog's tests. The simulator's model required such a commit to
succeed, and now requires that one branch has had the timeline from the writer's lookup to its commit.

## Cost

One or a few bytes in each record and snapshot lookup. The catalog's snapshot has a new field; see [catalog-versions.md](../../decisions/catalog-versions.md).

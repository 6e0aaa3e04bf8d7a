# Full storage disks hung logins and `TRUNCATE`

Found by model testers of recovery. After a load had filled the disks and its instance had stopped, no login got an answer in 80 s. `TRUNCATE ... RESTART IDENTITY` of an unlogged table hung its whole branch.

## Cause

A recovery's closing checkpoint records a clean shutdown. Its persist began in that state, so the start had to wait for it. The persist after a stop, that of a sequence's init fork, and
that after a command which overlaps a checkpoint also waited without a limit.

## Fix

A recovery is persisted once the server is in production, and nothing waits for that. A stop without unlogged data gives up a refused persist. An instance with an unlogged relation does not stop for idleness during a refusal.
A sequence's init fork is also logged, so its wait can end with a refusal. `TRUNCATE` logs its new pages again, and the other commands get 53100.

## Test

`full_disks::recover_and_truncate_after_a_load_has_filled_the_disk` in `tests/system/postgres`.

## Cost and limits

If the first refused persist is that of a stop with unlogged rows, logins get 53100 until there is space.

# With full storage disks, a login to an idle PostgreSQL branch hangs

**Found by** a model tester. Another program filled the disks, and a login got no response within 40 s. It worked once space returned.

**Cause.** From the code, not from a trace: a start must commit `pg_control` or WAL, and the volume retries a commit that gets `storage_full`.

**Open.** No fix was attempted. The start cannot skip that commit, because PostgreSQL would ignore the WAL after a committed clean shutdown.
Admitting it needs a bounded reserve for starts in the log. `tests/known_issues/full_disks_block_login_to_idle_branch.py` shows it.

**Later.** [The space ledger](../../decisions/storage-space-ledger.md) addressed what is open above, and its regression tests replace the expected failures.

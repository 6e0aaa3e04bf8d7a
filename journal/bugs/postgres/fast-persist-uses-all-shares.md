# A fast persist used all shares of a rationed tenant

Found by `drop_a_table_whose_load_has_filled_the_disk`, which timed out intermittently with an optimized build.

## Cause

After the refusal of its `INSERT`, PostgreSQL persisted 32 MiB of table pages, with about 32 MiB free. Logs of each commit and each disk report showed two outcomes.

| Duration of the persist | Outcome |
|---|---|
| Longer than the age of a disk report | The log refused the stage, its abort freed the space, and the next commit of WAL was admitted |
| 65 to 85 ms | It was committed before the stricter restriction reached the log. The tenant stayed read-only, and its next 1 MiB of WAL was refused forever |

In one run, a flush had ended the restriction 200 ms before the persist began.

## Fix

During a PostgreSQL tenant's restriction and for 30 s after it, the log delays each chunk and the commit of a stage by 150 ms before it checks the reports.
That limits such stages to about 20 MiB/s.

Without that delay, 4 of 23 runs hung. With it, 3 of 53 did. In the one that was inspected, WAL was admitted, but writes of table pages waited for the refused persist:
a scan that sets hint bits can reach the limit of 128 MiB of dirty pages. That limit now ends with a persist's refusal, and the pages spill to the query node's disk.
Until the persist succeeds, the branch refuses statements as if its reserve were exhausted, so the dirty pages are bounded by its size.

| Other option, not built | Why not |
|---|---|
| Postpone persists while the tenant is restricted | `DROP` frees space only through a persist |
| Limit every tenant's write rate by the free space | It slows SQLite tenants, which can abandon a refused commit |

## What remains

The fix depends on timely reports. A stage that ends before the first restriction is not delayed, which matters only if the rationed space is about as small as a persist.
An exact fix would have storage nodes lease bytes to the log.
By the code, `DROP` frees no space while an earlier persist is refused, because it cannot remove pages from that commit.

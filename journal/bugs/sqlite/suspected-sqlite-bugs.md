# Suspected SQLite bugs

Model testers found these by reading the code, and did not run them.

| Suspicion | Attempt | Result |
|---|---|---|
| From 2^25 pages on, interior index pages are not erased | `FreeSpace::erase_pages` on a constructed page with stale bytes | **Repeated, and is [fixed](../../decisions/page-kinds-in-large-files.md).** It was erased in a file of 33,554,431 pages, and not in one of 33,554,432 |
| A disconnect cancels an import's erasing commit | `deleted_rows::erase_free_pages_of_an_upload_after_a_disconnect` in the transfer tests | Fixed earlier: the commits run in a detached task |
| A failed allocation sends an empty value | A `zeroblob()` above the session's memory limit | No empty value was seen, but the row was read outside the limit. [That fix](zeroblob-bypasses-sql-memory.md) also reports a failed allocation before the row is visited |
| `outcome_unknown` from `RELEASE` is reported as an abort | Two or three log nodes were paused before a `RELEASE`, in seven runs | Not reproduced. Each gave `unavailable` with the transaction still open, and nothing was stored after `ROLLBACK`. It was [fixed earlier](describe-rolls-back-silently.md), and `report_no_abort_after_a_release_with_an_unknown_outcome` now tests that decision |
| Coroutine stacks are not charged | `charge_the_stack_of_a_deep_recursion` in the engine tests | **Repeated, and is fixed.** A call is charged for the depth at which it allocates, in steps of 64 KiB, and a charged stack returns its pages when the call ends. The first 64 KiB, and recursion that allocates nothing, are still not charged |

In a file of that size, the first four bytes of an interior index page are also a valid link of an overflow page, whose other bytes the user
controls. A decision from the page alone could therefore zero a live blob. An exact one needs a walk of every index's interior pages in each commit
that writes such a page, which was not built. The smallest affected file has 16 GiB, and with the default page size 128 GiB, so no script shows it on a cluster.

The written pages do not decide it either: SQLite overwrites a row of equal size in place, so a commit can write an overflow page without any page that refers to it.
Only files with auto-vacuum have a pointer map.

# With auto-vacuum, each commit read the whole freelist

**Found by** a model tester of imports. With 400 MB free, a one-row commit took 55 ms instead of 8 ms.

**Cause.** Auto-vacuum can take a page from any trunk, so the erasure of rolled-back rows read all of them.

**Fix.** It does so only if the pointer map marks a changed page as free, and no written trunk at the start of the list has it.

**Test.** `deleted_rows::erase_a_rolled_back_root_page_with_auto_vacuum` in the transfer tests covers that case. No test asserts the speed.

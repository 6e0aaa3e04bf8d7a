# A bulk load during a large merge failed another tenant's commits

**Found by** a model tester of [the reservation for merges](bug-postponed-compaction-blocks-all-merges.md), which caused it.

**Symptom.** On disks of 300 to 600 MiB, a quiet tenant got `storage_full` for 0.2 to 1.2 s in 7 of 21 loads, and in none of 17 before that change.

**Cause.** A merge may reserve all free space, while the limit on a tenant's growth counts the merge's output as free.

**Open.** Undoing the reservation would let layers accumulate without bound. Capping each merge at a quarter of the free space has not been tried together with it.
`tests/known_issues/large_merge_refuses_quiet_tenant.py` shows it.

# The test of protected branches' priority failed under load

**Found by** a model developer: `prefer_a_protected_branch_to_the_other_branches_of_its_tenant` failed once on a busy machine.

**Symptom.** With twelve copies pinned to four busy cores, 4 of 84 runs gave the 200 unprotected queries more rows than the 4 protected ones.

**Cause.** The test began to count before the queries had reached the background thread. Each query's first slice after its lookup runs on a foreground
thread, which the kernel prefers nine to one when they share a core. In the failed runs, those 200 slices produced 1.5 to 1.8 million of the 2 million counted rows.

**Fix.** The count begins once every query has returned a row on the background thread. The workload and the assertion are unchanged.
`divide_cpu_by_tenant_and_not_by_statement` had the same mistake.

**Result.** Under the same load, all of 120 runs passed, and the protected branch got 87% to 90% of the rows.

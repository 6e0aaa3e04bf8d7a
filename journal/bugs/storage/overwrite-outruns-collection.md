# Sustained overwrites outran garbage collection

**Found by** a model tester of the guarantees.

**Symptom.** Overwrites at 60 MB/s took 4.7 GB after 160 s, still rising, where about 1.1 GB was retained.

**Cause.** Nothing tied the write rate to collection, whose 256 MiB/s count reads and writes. A sweep also skipped a segment while it was being compacted, which under load is nearly always.

**Fix.** A skipped collection is queued again when the merge ends. While a tenant has jobs pending, the node counts its growth as debt, up to the garbage that is due.
At one unit of debt (256 MiB, or an eighth of the tenant's size) it reports a write limit of 64 MiB/s, and each further unit halves it. The log grants query nodes the lowest limit in place of the quota.
Either the garbage is below the debt, or the rate falls until the size stops growing.

**Rejected.**
- Delaying flushes fills the backlog and the memory, so reads of new commits fail, and the slowest replica needs a repair.
- A limit from the garbage alone would stop a tenant after a purge, and one from growth alone would slow bulk loads.
- Scanning every changed segment for each update took so long under load that the test reached 9 times the live size. Scans now stop once they cover the debt.
- Capping the debt's increase per update, instead of the limit's decrease, forgot the growth during slow scans. A test of 300 s hid that, and one of 1,200 s showed it.
- Giving collections precedence over a segment's compactions made an existing test of a light tenant's garbage fail.

**Test.** `crates/store/storage/tests/node/write_limits.rs`: 2 MiB that are overwritten at the quota for 40 virtual minutes level off at 3.7 MB, and reach 273 MB without the limit.
`finish_a_repair_while_writes_reach_two_fifths_of_the_copy_rate` covers the path to the query node.

**Cost.** The tenant's commits wait, and get `quota_exceeded` if earlier ones need over 30 s. Its slowest responding replica sets the rate. A restore uses no quota, and is not slowed.
In one run of 300 s, with a development build on an overloaded machine, a tenant that offered 60 MB/s wrote 8 to 46 MB/s, 26 on average,
without an error. Its size peaked at 2,033 MiB. Other tenants get no limit.

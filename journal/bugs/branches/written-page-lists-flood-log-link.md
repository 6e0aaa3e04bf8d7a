# Every cache miss on a deep fork downloaded its ancestors' written pages again

**Found by** a model tester of the log and storage nodes.

**Symptom.** Four clients read single rows of a fork at depth 30, through a restarted query node whose link from the log had 1 Gbit/s. The nodes exchanged
860 to 1,010 MiB in 15 s, and another tenant's median read took 200 to 250 ms instead of 7.

**Cause.** A read waits 10 ms for the lists of pages that its ancestors wrote, here 2.6 MB. Its timeout also cancelled the request, so the response was
discarded and the next miss asked again. The abandoned responses kept every later one above 10 ms.

**Fix.** The request runs in its own task, which keeps the tenant's lock and stores the lists whenever they arrive. The same script then exchanged 29 MiB,
and the other tenant's median was 3.6 ms.

**Rejected.** The bulk connection would spare other tenants the one remaining transfer. But a quiet tenant's first read after a restart asks for a list too,
and would wait behind other tenants' loads there.

**Test.** `keep_a_list_that_arrives_after_its_read_has_continued` in `crates/testing/simulator/tests/faults/written_pages.rs`.

**Not covered.** A node whose page cache is under about four times a tenant's lists evicts them and asks again, with one request at a time:
`expect_failure_small_cache_requests_a_list_at_every_miss`.

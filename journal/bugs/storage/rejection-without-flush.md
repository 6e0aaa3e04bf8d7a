# A fast load made acknowledged commits unreadable

**Symptom.** During loads of pages that compress well, reads failed with `has not reached wait_lsn`, or stalled until 15 s after the load began.

**Cause.** Two thresholds were written independently. A storage node rejected a lone tenant's records at 15/32 of `max_unflushed_bytes`, but flushed
for memory only above 16/32. A rejection flushed the rejected segment, which is empty when a load has just entered it. Ingest then waited for the flush age.

**Fix.** The flush threshold is now computed from the rejection rule. Flushes start at seven eighths of the least amount at which any record can be
rejected, and continue until the segments that are not being flushed hold half of that amount. The flush of the rejected segment is gone.

**Rejected**, without being built: flushing the rejected tenant's largest segments. Other tenants can hold the memory, and ingest would always stop before the flush began.

**Side effect.** The flushes of rejected segments wrote tiny layers. Without them, the control run of `slow_a_bulk_load_on_a_capped_disk_and_keep_all_reads_fast`
peaks at 37 layers, where it exceeded 40. The isolated run peaks at 27, so the test's bound fell from 40 to 30.

**Test.** `free_memory_after_every_rejection_without_waiting_for_the_flush_age` failed before the fix.

**Independent review.** The bound of 30 layers is stricter for the isolated run, and the control run still exceeds it. One delay remains, found by reading the code: if the largest segments
belong to tenants whose flushes wait for compaction, another rejected tenant waits with them. Each such wait is at most 1.6 s.

## Slow flushes

**Symptom.** With that fix, one of seven loads of the standard data on an idle VM still failed with the same error. A replica was being repaired, which suggests a nearly full backlog.

**Likely cause**, found by reading the code, because the run's logs were not kept. The log sizes its backlog for the unflushed memory plus the reclaimable block cache. A storage node used that cache only while
flushes *failed*. While they were merely slow, it rejected acknowledged records, and a read of those waited for the disk.

**Fix.** A record for which a read waits may displace the cache too, within the same memory budget. So may a light tenant's record, because the former can use up its reserve.

**Rejected**, without being built: letting every record displace the cache. Any bulk load on a slow disk would then evict other tenants' blocks.

**Test.** `read_rejected_records_without_waiting_for_slow_flushes` failed with that error before the fix.

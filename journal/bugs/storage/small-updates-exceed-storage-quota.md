# Small updates stored 2.4 times the storage quota

**Found by** a model tester of tenant isolation.

**Symptom.** On a quota of 10 MiB, `physical_bytes` reached 24.9 MB.

**Cause.** A delta was charged about 16 bytes, but storage nodes add a header and store some deltas as images. The catalog discarded a measurement above its own count.

**Fix.** A delta is also charged 1/128 of a page, the least share of images. Slow updates store far more images, so a larger measurement now counts, and an
active tenant above 1/128 of its quota is measured every 30 s. A measurement is the smallest replica's layer files plus the charge for its unflushed records.

**Rejected.** Measuring unflushed memory would refuse a tenant for overhead that the next flush removes.

**Test.** `count_the_stored_size_of_deltas` in `crates/store/catalog/tests/catalog/quotas.rs`.

**Cost.** Rules V4, and more status requests. What exceeds the charge counts only after the next flush and measurement.

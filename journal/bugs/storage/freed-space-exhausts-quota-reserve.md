# Freed space exhausted the quota's reserve

**Found by** a model tester of garbage collection.

**Symptom.** A tenant at its quota freed what its deletions had added, and could then run no `DELETE` or `DROP`.

**Cause.** The used part of the reserve only grew, and the reserve's size was inferred by subtracting it from the current storage.

**Fix.** The account stores the least storage that a write beyond the quota has found. The used part is the growth since then. The upgrade gives each tenant a
whole reserve.

**Test.** `return_freed_storage_to_the_reserve` in the catalog's tests, which also shows the refusal under the earlier rules.

**Cost.** The rule `refills_storage_reserve`, and one field in format 7 of the catalog.

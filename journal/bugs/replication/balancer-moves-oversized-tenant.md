# The controller moved a tenant with over 32 MiB of metadata

**Found by** a model tester of tenant moves. A busy tenant had 50,000 branches with names of 255 bytes. The controller moved it by itself, with a longer pause than the manual allows for.

**Cause.** The estimate of a tenant's copy was a constant for each timeline. It omitted the names, of which a copy has three for each branch.

**Fix.** It adds the names of the unpacked timelines, and the actual bytes of the packed timelines, their index and the archive of released names.

**Test.** `estimate_the_copy_of_a_tenant_with_long_names` in the catalog's tests compares the estimate with the encoded copy, and failed before the fix.

**Cost.** Every 30 s, a leader visits the unpacked timelines of its active tenants on a blocking thread. The time was not measured. The estimate still omits tokens and lists of written pages.

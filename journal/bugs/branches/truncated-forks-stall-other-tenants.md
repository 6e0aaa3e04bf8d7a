# Truncated forks stalled other tenants' scans

**Found by** a model tester of the core.

**Symptom.** After 12,000 forks had each shrunk a 500 MB database, another tenant's scan of 20 MB got no answer within 60 s.

**Cause.** Garbage scans, merges, scrubs and verifications visited every covering discard for every page. That work was no part of a step's cost, so a step held a bulk slot for tens of seconds.

**Fix.** Masks and visibility depend only on a page's discards and on the masks of its writes. They are now computed only at pages where those change. Each remaining visit
of a discard counts as 16 bytes of the step, so steps stay short and are charged to their tenant.

**Rejected.** Charging alone keeps every pass quadratic.

**Test.** `charge_discards_only_at_pages_where_they_change` in `crates/store/layers/src/tests/scenarios.rs`. The model tests fail if a change of the masks or a discard's end is missed.
In the tester's case, the other tenant's highest latency is now 0.32 s.

**Cost.** A pass is still quadratic if the forks truncate to thousands of different sizes, or in a merge if their discards mask nothing. Its steps are now paced.

# An export failed while no majority of clocks agreed

**Found by** a model tester of the catalog. It is a regression of the export lease.

**Symptom.** `SELECT` worked, but an export got 503.

**Cause.** The export required a lease record before it responded.

**Fix.** After 3 s, the read begins and the renewals retry the lease. Storage nodes refuse a collected position, so it can fail, but cannot be wrong.

**Test.** `open_an_export_while_no_majority_of_clocks_agrees`.

**Cost.** A purge that precedes the retried lease ends the export. A token creation with a key is a write, and still needs the log.

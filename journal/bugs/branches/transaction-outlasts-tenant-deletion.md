# A transaction that was open at its tenant's deletion committed after the undelete

**Found by** a model tester who checked a record of clients' requests, on both engines.

**Cause.** Only a branch's undelete set `undelete_lsn` and removed the owner.

**Fix.** A tenant's undelete takes an LSN. That is the `undelete_lsn` of every earlier timeline, and an owner with an earlier epoch does not count. No timeline is visited,
so the record's time does not depend on their number.

**Test.** `ownership::fence_earlier_writers_and_owners_at_the_undelete_of_a_tenant` in `crates/store/catalog`.

**Cost.** A new rule. A PostgreSQL branch that ran at the deletion always restarts with crash recovery, which empties its unlogged tables.

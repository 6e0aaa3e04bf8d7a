# A backup had two tenants with one name

**Found by** a model tester of the operator's tools.

**Symptom.** A tenant was purged and recreated between two pages of the listing. The backup had both, and a restore opened either.

**Cause.** The cursor is a name and an ID, so the successor was listed too, and the unchanged predecessor was accepted without a pin. A failure that followed
the last pass could repeat a name in the same way.

**Fix.** A later entry replaces an earlier one of the same name, in the listing and after the last pass. `restore`, `verify` and `list BACKUP` take the later
tenant of such a pair from an existing backup, with a warning.

**Test.** `overlaps::omit_a_tenant_that_is_replaced_between_two_pages_of_the_listing` in the backup tests, and `keep_only_the_last_holder_of_each_name` in
`format.rs`.

**Cost.** None.

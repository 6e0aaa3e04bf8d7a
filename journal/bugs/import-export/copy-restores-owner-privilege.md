# A copy gave a database's owner a privilege that it had revoked

**Found by** a model tester of the operator's tools. After `REVOKE CREATE ON DATABASE postgres FROM postgres`, a copy and the import of an export had that privilege.

**Cause.** The statements for a database's grants skipped its owner.

**Fix.** They revoke each default privilege that the owner lacks, after the dump's statements.

**Test.** `copies::copy_a_privilege_that_the_owner_has_revoked`.

**Cost.** None.

# A copy gave a database's owner a privilege that it had revoked

**Found by** a model tester of the operator's tools. After `REVOKE CREATE ON DATABASE postgres FROM postgres`, a copy and the import of an export had that privilege.

**Cause.** The statements for a database's grants skipped its owner.

**Fix.** They revoke each default privilege that the owner lacks, after the dump's statements.

**Test.** `copies::copy_a_privilege_that_the_owner_has_revoked`. The same statements let a change of the locale keep that revocation. `import_properties::keep_locale_and_settings`
expected a refusal there, because the revocation would be lost. It now expects the imported rows and the revocation.

**Cost.** None.

# A copy gave PUBLIC its revoked `CONNECT` again

**Found by** a model tester of [the owner's revocations](copy-restores-owner-privilege.md). A role owned the database, and `postgres` had its privileges with the grant option.

**Cause.** The statements ran in alphabetical order. After the `GRANT`, PostgreSQL took `postgres` as each `REVOKE`'s grantor, which had granted nothing.

**Fix.** The grants run last.

**Test.** `copies::copy_a_revocation_beside_a_grant_option` failed without the fix.

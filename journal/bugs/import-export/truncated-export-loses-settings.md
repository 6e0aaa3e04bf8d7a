# A truncated PostgreSQL export imported without the database's settings and grants

**Found by** a model tester of the API, who removed an archive's last 20 bytes.

**Cause.** Only the end of an export showed that it had properties.

**Fix.** Its start declares them. A script begins with a comment that requires a matching last line. An archive has 80 as the third part of
its format version, which `pg_restore` accepts, and then requires the footer. Searching the tail for the properties lost, because it
misses a cut at their first byte.

**Open.** An export omits the database's `CONNECTION LIMIT` and owner.

**Test.** `commands::import_and_export_dumps` cuts both formats at and inside the properties.

**Later.** An export has the database's owner and connection limit.

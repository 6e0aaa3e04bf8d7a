# A detached copy lacked the grants on parameters

**Found by** a model tester of the operator's tools. After `GRANT SET ON PARAMETER session_replication_role TO app`, that role could not set it on the copy.

**Cause.** The statements for the roles omitted `pg_parameter_acl`. The diff read only one row of it, although a tenant can also grant custom and diagnostic settings.

**Fix.** A copy grants each such privilege, with `postgres` as the grantor. The diff lists each parameter that another role than `postgres` may set.

**Tests.** `copies::copy_the_grants_on_parameters`, and a new case of `diffs::report_exactly_the_changed_objects`.

**Cost.** None was measured.

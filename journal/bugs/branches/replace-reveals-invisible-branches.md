# A fork request revealed the names of invisible branches

**Found by** a model tester of the catalog. A read token's fork with `replace` got 409 for an existing name, and 404 for a missing one.
At `max_branches`, any fork got `quota_exceeded` only for a missing name.

**Cause.** `replace_branch` and `check_catalog_limits` looked up the name before the permission to fork the parent was checked.

**Fix.** Both check that permission first. Entries before rules V3 keep their errors. A token that may fork still gets 409 for a name in use,
because names are unique in a tenant.

**Test.** `authorize_a_replacement_before_the_name_lookup` and `authorize_a_fork_before_the_max_branches_check` in the catalog's tests.

# Stored settings prevented a copy

**Found by** a model tester of the connectors. `log_min_duration_statement`, `role`, a read-only default or a text search configuration made it fail.

**Cause.** Each value was applied to the session before its objects or privileges existed.

**Fix.** Roles' settings are stored after the imports, without being applied. Diagnostic settings are not applied, and the tenant's text search configuration applies only to statements that load, index or validate rows. The first version omitted `CREATE INDEX`, and a model tester found that such an index missed its rows.

**Test.** `copies::copy_settings_that_an_empty_database_refuses` and `copies::build_indexes_with_the_text_search_configuration`.

**Cost.** None was measured.

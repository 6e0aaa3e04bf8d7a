# An export lost the settings of the role postgres

**Found by** a model tester of the operator's tools. After `ALTER ROLE postgres SET`, an imported index missed its rows, and a materialized view had other dates.

**Cause.** A script applied those settings only to the import's session, and an archive lacked them.

**Fix.** Both formats apply them before the data, and store them for that role in the target database, unless it has them already. A setting for every database would change the target's other databases.

**Test.** `copies::export_the_settings_of_the_role_postgres`.

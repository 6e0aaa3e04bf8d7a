# A diff missed further changes

**Found by** a model tester of the storage and backup fixes.

**Symptom.** Changes to a table named `"sales.orders"`, to TOAST and primary key options, and to the name of a domain's constraint gave no difference.

**Cause.** That table had the same key as `sales.orders`, and the query lacked the other properties.

**Fix.** Such names are quoted, and the properties are listed. Grants on an extension's functions [followed later](diff-ignores-roles-and-settings.md).

**Test.** `diffs::report_exactly_the_changed_objects`.

**Cost.** None.

# The comparison of stored columns refused a valid index

**Found by** a model tester of [that comparison](later-index-on-stored-column-misses-rows.md). `CREATE INDEX` failed on a `STORED` column that embeds another one's
JSON, even after the `UPDATE` that the error names, and on one that uses an application's collation.

**Cause.** A write passes each generated value to the next expression with its JSON subtype, and the comparison's query read it as plain text. That query also used the
column's collation, and a missing collation has another error code than a missing function.

**Fix.** A value that differs is compared again, with the referenced generated columns computed under aliases of their names. Replacing names in the expression's text
lost, because a name can also be a keyword or a type. The comparison uses `BINARY`. An expression that needs a missing collation is skipped, because it also fails each `UPDATE`.

**Limit.** JSON that is embedded through more than four generated columns is still refused.

**Test.** `execution::index_a_stored_column_that_embeds_json_unless_its_values_differ` and `index_stored_columns_that_use_an_application_collation` in the engine tests
failed without the fix.

# An import refused tables that need the application

**Found by** a model tester of the operator's tools.

| Cause | Fix |
|---|---|
| FTS4 reports a missing `uncompress` function as a result of the integrity check, and not as an error | The check skips that table too |
| `CREATE TABLE` in a dump needs each collation that it names | It gets a placeholder, and the import fails if SQLite calls that |

A dump that needs a comparison with such a collation, or a function of the application, is still refused, with the advice to import the
file. It contains neither the order of an index nor the value of a generated column, so only the application can compute them.
Placeholders for functions that are never called were not built.

**Tests.** `import_full_text_indexes_that_cannot_be_verified` and `import_a_dump_unless_it_calls_an_unknown_collation` in the transfer tests.

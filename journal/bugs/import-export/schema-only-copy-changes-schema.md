# A schema-only branch has other definitions, another encoding, or a missing table

**Found by** a model tester of the connectors. The copy's definitions gained a newline and lost their CRLF line endings, also in literals. A UTF-16
database became UTF-8, and the external content table `posts_content` was missing. A function of the application, or a parent without tables, failed
the command.

**Cause.** The copy ran the definitions as a dump, set only two pragmas, and skipped each table whose name is that of a shadow table.

**Fix.** It copies the rows of `sqlite_schema`, each with a new empty B-tree, into a file with the parent's encoding, page size and auto-vacuum mode.
FTS5 tables get their options and an empty structure, and R-trees an empty root. A virtual table of the application's module is refused by name,
because its initial rows are unknown. Executing each definition instead would still need the application's functions, and an order that works.

**Test.** `schema_copy::copy_the_exact_schema_and_settings` in the transfer tests failed without the fix.

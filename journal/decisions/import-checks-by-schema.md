# A SQLite import decides by the schema

A plain `.dump` renumbers implicit rowids, but copies a full-text index that refers to them. The import rebuilt the index and compared the terms to guess whether rows
had moved. That accepted a partial index whose rowid now named a row with more terms, refused an intact index of normalized text, and could not check a contentless one.

It now refuses a dump without rowids if an index is keyed by implicit rowids, or is contentless beside a table that has them. An empty table does not count, because
`--preserve-rowids` gives the same dump for it. The cost is that a dump whose rowids happen to have no gaps must be made again.

`integrity_check` cannot run on a table that needs the application's collation or function, so a stale expression index on it passed. The import now refuses such a
table's index unless it is on [the extension's allowlist](extension-index-allowlist.md). The version in the file's header is no evidence, because it names only the last writer.
